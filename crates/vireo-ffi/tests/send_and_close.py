"""Send one message and exit: `send_and_close.py PROFILE RELAY_URL RECIPIENT TEXT`."""

import asyncio
import sys

import vireo


async def send_text(profile: str, relay_url: str, recipient: str, text: str) -> None:
    client = await vireo.Client.open_or_create(profile, relay_url)
    await client.wait_for_outcome((await client.send(recipient, text.encode())).key)
    await client.close()


asyncio.run(send_text(*sys.argv[1:]))
