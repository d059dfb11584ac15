"""Interrupt a call at each step of its wake-up: `interrupt_event_loop.py PROFILE RELAY_URL`.

A signal handler can raise its exception at the start of any Python function, also in the event loop.
"""

import asyncio
import gc
import sys
from contextlib import suppress
from types import FrameType

import vireo

PROFILE, RELAY_URL = sys.argv[1:]


def schedule_interrupt(function_count: int) -> None:
    def count_function(frame: FrameType, _event: str, _argument: object) -> None:
        nonlocal function_count
        if frame.f_globals["__name__"].startswith(("asyncio.", "vireo._calls")):
            function_count -= 1
        if function_count < 0:
            raise KeyboardInterrupt  # Also ends the tracing.

    sys.settrace(count_function)


async def write_until_interrupted(client: vireo.Client, function_count: int) -> None:
    schedule_interrupt(function_count)
    while True:
        await client.set_contact("self", client.get_account_id())


gc.disable()  # A destructor would discard the exception.
client = asyncio.run(vireo.Client.open_or_create(PROFILE, RELAY_URL))
for function_count in range(100):
    with suppress(KeyboardInterrupt):
        asyncio.run(write_until_interrupted(client, function_count))
print("finished")
