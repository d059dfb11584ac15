-- Raises format 6 to format 7: attachments. Only the messages hold their keys.

-- The uploads to which no message refers yet, so that a repeated call resumes them.
CREATE TABLE unsent_uploads (
    -- A hash of the file's digest.
    tag BLOB PRIMARY KEY,
    salt BLOB NOT NULL,
    started_at INTEGER NOT NULL
) WITHOUT ROWID;

-- The attachments of the messages that this account has sent.
CREATE TABLE sent_attachments (
    attachment_id BLOB NOT NULL,
    message_id BLOB NOT NULL,
    -- A row outlasts its message until then, because the recipient still refers to the attachment.
    expires_at INTEGER NOT NULL,
    -- Whether this device has sent the message, and this account owns the attachment.
    is_releasable INTEGER NOT NULL,
    -- Whether the message has been deleted for everyone.
    is_deleted INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (attachment_id, message_id)
) WITHOUT ROWID;
CREATE INDEX sent_attachments_message ON sent_attachments (message_id);
CREATE INDEX sent_attachments_deleted ON sent_attachments (attachment_id) WHERE is_deleted;

-- Part of the index of the history.
CREATE TABLE received_attachments (
    attachment_id BLOB NOT NULL,
    incarnation INTEGER NOT NULL,
    position INTEGER NOT NULL,
    -- When the sender was last told that the attachment is unavailable.
    reported_at INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (attachment_id, incarnation, position)
) WITHOUT ROWID;
