"""End-to-end encrypted, exactly-once messaging on a Vireo federation.

Start with `Client.open_or_create`. Calls retry without limit: bound them with `asyncio.wait_for`.
"""

from collections.abc import AsyncIterator

from ._native import (
    Client,
    Cursor,
    Device,
    Draft,
    Entry,
    EntryKind,
    Error,
    ExpiryReason,
    LinkRequest,
    Message,
    Outcome,
    Route,
    SendResult,
    Status,
    Timeline,
)

__all__ = [
    "Client",
    "Cursor",
    "Device",
    "Draft",
    "Entry",
    "EntryKind",
    "Error",
    "ExpiryReason",
    "LinkRequest",
    "Message",
    "Outcome",
    "Route",
    "SendResult",
    "Status",
    "Timeline",
    "stream_timeline",
]


async def stream_timeline(client: Client, after: Cursor | None = None) -> AsyncIterator[Entry]:
    """Yield every entry after the cursor `after`, once and in order: stored ones, then new ones."""
    timeline = await client.open_timeline(after)
    while True:
        for entry in await timeline.next_entries():
            yield entry
