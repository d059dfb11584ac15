"""Send, then print the seconds in `close`: `send_and_close.py PROFILE URL RECIPIENT TEXT`."""

import asyncio
import sys
import time

import vireo


async def send_text(profile: str, relay_url: str, recipient: str, text: str) -> None:
    client = await vireo.Client.open_or_create(profile, relay_url)
    await client.wait_for_outcome((await client.send(recipient, text.encode())).key)
    start_time = time.monotonic()
    await client.close()
    print(time.monotonic() - start_time)


asyncio.run(send_text(*sys.argv[1:]))
