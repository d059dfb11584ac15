"""Answer each message with its own content: `echo_bot.py PROFILE RELAY_URL [INVITE]`."""

import asyncio
import sys

import vireo


async def run_bot(profile: str, relay_url: str, invite: str | None = None) -> None:
    client = await vireo.Client.open_or_create(profile, relay_url, invite)
    print(client.get_account_id(), flush=True)
    async for entry in vireo.stream_timeline(client):
        if message := entry.message:
            # The key makes this safe to repeat if the bot is killed before delete_history.
            key = f"{message.sender}/{message.key}"
            reply = vireo.Draft(
                recipient=message.sender, content=message.content, idempotency_key=key
            )
            await client.enqueue([reply])
        await client.delete_history(entry.cursor)


asyncio.run(run_bot(*sys.argv[1:]))
