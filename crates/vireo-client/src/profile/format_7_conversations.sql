-- Raises format 6 to format 7: ids, edits, deletions and read markers.

-- The index of the history gains the ids of messages and edits. The next read by contact fills it.
DROP TABLE history_senders;
UPDATE cursors SET indexed_position = 0;
CREATE TABLE history_senders (
    incarnation INTEGER NOT NULL,
    position INTEGER NOT NULL,
    sender BLOB NOT NULL,
    key BLOB NOT NULL,
    -- For an edit, the id of the edited message.
    message_id BLOB NOT NULL,
    -- 0 unless the entry is an edit.
    revision INTEGER NOT NULL,
    is_silent INTEGER NOT NULL,
    -- The sender, or the address of the message's group.
    conversation BLOB NOT NULL,
    PRIMARY KEY (incarnation, position)
) WITHOUT ROWID;
CREATE INDEX history_senders_key ON history_senders (conversation, key) WHERE revision = 0;
CREATE INDEX history_senders_id ON history_senders (message_id, revision);
CREATE INDEX history_senders_unsilent ON history_senders (conversation) WHERE revision = 0 AND NOT is_silent;

-- For the messages in `outbox_queued` and `sent` that do not have the default attributes.
CREATE TABLE sent_attributes (
    message_id BLOB PRIMARY KEY,
    attributes BLOB NOT NULL,
    -- Both are set for an edit.
    target_id BLOB,
    revision INTEGER
) WITHOUT ROWID;
CREATE INDEX sent_edits ON sent_attributes (target_id, revision) WHERE target_id IS NOT NULL;

-- Keeps a later envelope, copy or edit from bringing a deleted message back.
CREATE TABLE deleted_messages (
    message_id BLOB NOT NULL,
    author BLOB NOT NULL,
    key BLOB,
    -- Set for a message of this account that the profile has had.
    recipient BLOB,
    -- 0 until the next garbage collection, because a deletion works offline.
    deleted_at INTEGER NOT NULL DEFAULT 0,
    -- Whether the history has an entry for the deletion.
    is_reported INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (message_id, author)
) WITHOUT ROWID;

CREATE TABLE expiring_messages (
    expires_at INTEGER NOT NULL,
    author BLOB NOT NULL,
    message_id BLOB NOT NULL,
    PRIMARY KEY (expires_at, author, message_id)
) WITHOUT ROWID;

-- The last entry that the application has marked as read, for each contact.
CREATE TABLE read_markers (
    contact BLOB PRIMARY KEY,
    incarnation INTEGER NOT NULL,
    position INTEGER NOT NULL
) WITHOUT ROWID;
