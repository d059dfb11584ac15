"""End-to-end encrypted, exactly-once messaging on a Vireo federation.

Start with `Client.open_or_create`. Calls retry without limit: bound them with `asyncio.wait_for`.
"""

import atexit
from collections import deque
from collections.abc import AsyncIterator

from ._native import (
    Client,
    ConversationMessage,
    Cursor,
    Device,
    Draft,
    Entry,
    EntryKind,
    Error,
    ExpiryReason,
    LinkRequest,
    Message,
    OutboxMessage,
    Outcome,
    Route,
    SendResult,
    SentStatus,
    StandbyPreferences,
    Status,
    Timeline,
)
from ._native import prepare_exit as _prepare_exit

__all__ = [
    "Client",
    "ConversationMessage",
    "Cursor",
    "Device",
    "Draft",
    "Entry",
    "EntryKind",
    "Error",
    "ExpiryReason",
    "LinkRequest",
    "Message",
    "OutboxMessage",
    "Outcome",
    "Route",
    "SendResult",
    "SentStatus",
    "StandbyPreferences",
    "Status",
    "Timeline",
    "stream_timeline",
]


def stream_timeline(client: Client, after: Cursor | None = None) -> AsyncIterator[Entry]:
    """Yield every entry after the cursor `after`, once and in order: stored ones, then new ones.

    The iterator continues without a gap after a cancellation or an error.
    """
    return _TimelineIterator(client, after)


class _TimelineIterator(AsyncIterator[Entry]):
    """Not an asynchronous generator, which the first timeout of `asyncio.wait_for` would end."""

    def __init__(self, client: Client, after: Cursor | None) -> None:
        self._client = client
        self._after = after
        self._entries: deque[Entry] = deque()

    async def __anext__(self) -> Entry:
        if not self._entries:
            # A cancellation can discard a batch that a `Timeline` has already returned.
            timeline = await self._client.open_timeline(self._after)
            self._entries.extend(await timeline.next_entries())
            self._after = self._entries[-1].cursor
        return self._entries.popleft()


atexit.register(_prepare_exit)
