"""Exit while calls are in flight: `exit_with_calls.py PROFILE RELAY_URL`."""

import asyncio
import atexit
import sys
import time


@atexit.register
def call_at_exit() -> None:
    """Registered before the package's own handler, so it runs after that."""
    asyncio.run(client.list_contacts())
    print("finished")


import vireo


class SlowFinalizer:
    """Keeps the interpreter finalizing while the calls complete."""

    def __del__(self, sleep=time.sleep) -> None:
        sleep(1.5)


async def start_calls() -> list[asyncio.Task]:
    drafts = [vireo.Draft(recipient=client.get_account_id(), content=b"text")] * 300
    tasks = [asyncio.ensure_future(client.send_batch(drafts))]
    await client.list_outbox()
    await client.list_outbox()
    return tasks


loop = asyncio.new_event_loop()
client = loop.run_until_complete(vireo.Client.open_or_create(*sys.argv[1:]))
tasks = loop.run_until_complete(start_calls())
sys.modules["slow_finalizer"] = SlowFinalizer()
