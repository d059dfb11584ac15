"""Interrupt calls from a signal handler: `interrupt_calls.py PROFILE RELAY_URL`."""

import asyncio
import signal
import sys
import time
from contextlib import suppress

import vireo


async def count_discarded_interrupts(profile: str, relay_url: str) -> int:
    client = await vireo.Client.open_or_create(profile, relay_url)
    discarded_count = 0
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    for delay_us in range(100, 1100):
        with suppress(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, delay_us / 1e6)
            while signal.getitimer(signal.ITIMER_REAL)[0]:
                # The first poll completes this call, so the event loop is never interrupted.
                with suppress(vireo.Error.Failed):
                    calls.append(client.get_status("invalid"))
                    calls[-1].send(None)
            time.sleep(0.2)  # noqa: ASYNC251
            discarded_count += 1
    return discarded_count


# Keeps the coroutines, because a destructor also discards exceptions.
calls = []
print(asyncio.run(count_discarded_interrupts(*sys.argv[1:])), "discarded")
