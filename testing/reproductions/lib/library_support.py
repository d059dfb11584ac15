"""Shared code of the library-* reproductions. They need the Python package."""

import asyncio
import sys
import traceback
from collections.abc import Awaitable, Callable

import vireo

from .cluster import Cluster

IS_CONTROL = "--control" in sys.argv


def run_check(
    check: Callable[[Cluster], Awaitable[bool]],
    relay_count: int,
    *options: str,
    timeout_s: float = 170,
) -> None:
    """Exits with 0 if `check` returns True, with 1 if it returns False, and with 2 if it raises."""
    try:
        with Cluster(relay_count, *options) as cluster:
            holds = asyncio.run(asyncio.wait_for(check(cluster), timeout_s))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the promise holds" if holds else "the promise is broken")
    sys.exit(0 if holds else 1)


async def create_client(cluster: Cluster, name: str, relay_index: int) -> vireo.Client:
    return await vireo.Client.open_or_create(str(cluster.root / name), cluster.get_url(relay_index))


async def link_client(
    cluster: Cluster, name: str, approver: vireo.Client, share_account_key: bool = False
) -> vireo.Client:
    request = await vireo.LinkRequest.create(
        str(cluster.root / name), cluster.get_url(0), approver.get_account_id()
    )
    await approver.approve_link(request.get_code(), share_account_key)
    return await request.wait_for_approval()


async def read_entries(client: vireo.Client, synchronize: bool = True) -> list[vireo.Entry]:
    """Returns the stored entries, except those of the kind CONTROL."""
    if synchronize:
        await client.synchronize()
    entries: list[vireo.Entry] = []
    while page := await client.read_history(entries[-1].cursor if entries else None):
        entries += page
    return [entry for entry in entries if entry.kind != vireo.EntryKind.CONTROL]


async def read_contents(client: vireo.Client) -> list[bytes]:
    return [entry.message.content for entry in await read_entries(client) if entry.message]


async def read_conversation(client: vireo.Client, contact: str) -> list[vireo.ConversationMessage]:
    """Returns the whole conversation, oldest first."""
    messages: list[vireo.ConversationMessage] = []
    while page := await client.read_conversation(
        contact, messages[-1].key if messages else None, 10_000
    ):
        messages += page
    return messages[::-1]
