"""End-to-end encrypted, exactly-once messaging on a Vireo federation.

Start with `Client.open_or_create`. Calls retry without limit: bound them with `asyncio.wait_for`.
"""

import sys
from collections import deque
from collections.abc import AsyncIterator

from ._calls import install_driver as _install_driver
from ._native import (
    Attachment,
    Client,
    Conversation,
    ConversationMessage,
    Cursor,
    Device,
    Draft,
    Edit,
    Entry,
    EntryKind,
    EphemeralMessage,
    EphemeralStream,
    Error,
    ExpiryReason,
    Group,
    GroupChange,
    GroupChangeKind,
    GroupStatus,
    LinkRequest,
    MemberOutcome,
    Message,
    OutboxMessage,
    Outcome,
    Progress,
    Route,
    Scope,
    SendResult,
    SentMessage,
    SentStatus,
    StandbyPreferences,
    Status,
    StoredAttachment,
    Timeline,
)
from ._profile_guard import install_guard as _install_guard

__all__ = [
    "Attachment",
    "Client",
    "Conversation",
    "ConversationMessage",
    "Cursor",
    "Device",
    "Draft",
    "Edit",
    "Entry",
    "EntryKind",
    "EphemeralMessage",
    "EphemeralStream",
    "Error",
    "ExpiryReason",
    "Group",
    "GroupChange",
    "GroupChangeKind",
    "GroupStatus",
    "LinkRequest",
    "MemberOutcome",
    "Message",
    "OutboxMessage",
    "Outcome",
    "Progress",
    "Route",
    "Scope",
    "SendResult",
    "SentMessage",
    "SentStatus",
    "StandbyPreferences",
    "Status",
    "StoredAttachment",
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
        while not self._entries:
            after = self._after
            entries = await (await self._client.open_timeline(after)).next_entries()
            # Another task that shares this iterator may have loaded the same entries.
            if self._after is after:
                self._entries.extend(entries)
                self._after = entries[-1].cursor
        return self._entries.popleft()


_install_driver()
if sys.platform != "win32" and not (sys.platform == "linux" and sys.maxsize > 2**32):
    _install_guard()
