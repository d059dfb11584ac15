"""Answer each message with its own content: `echo_bot.py PROFILE RELAY_URL [INVITE]`."""

import asyncio
import sys

import vireo

MAX_CONTENT_BYTES = 244 * 1024


async def run_bot(profile: str, relay_url: str, invite: str | None = None) -> None:
    client = await vireo.Client.open_or_create(profile, relay_url, invite)
    account = client.get_account_id()
    print(account, flush=True)
    timeline = await client.open_timeline()
    while entries := await timeline.next_entries():
        replies = [create_reply(entry.message) for entry in entries if entry.message]
        # A reply to the bot's own account would be answered again.
        await client.enqueue([reply for reply in replies if reply.recipient != account])
        await client.delete_history(entries[-1].cursor)


def create_reply(message: vireo.Message) -> vireo.Draft:
    # The key makes this safe to repeat if the bot is killed before delete_history.
    key = f"{message.sender}/{message.key}"
    # A profile of an earlier release can hold a message that is too long to send.
    content = message.content[:MAX_CONTENT_BYTES]
    return vireo.Draft(recipient=message.sender, content=content, idempotency_key=key)


asyncio.run(run_bot(*sys.argv[1:]))
