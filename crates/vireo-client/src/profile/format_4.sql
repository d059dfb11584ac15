-- Raises format 3 to format 4. Every time is on a relay's clock.

-- `job` is set for a row that the library itself has queued, and `key` once that row is sealed.
ALTER TABLE outbox ADD COLUMN job BLOB;
ALTER TABLE outbox ADD COLUMN key BLOB;
CREATE INDEX outbox_key ON outbox (key) WHERE key IS NOT NULL;
ALTER TABLE outbox_queued ADD COLUMN message_id BLOB;

-- The messages of this account, from their sealing or the arrival of their copy.
CREATE TABLE sent (
    id INTEGER PRIMARY KEY,
    message_id BLOB NOT NULL UNIQUE,
    key BLOB NOT NULL,
    recipient BLOB NOT NULL,
    -- The sending device; NULL for this one.
    device BLOB,
    -- x'00' is pending.
    status BLOB NOT NULL,
    -- Whether the history has an entry for the failure.
    is_reported INTEGER NOT NULL DEFAULT 0,
    -- A deleted message keeps its content until it is saved, and its row until it has an outcome.
    is_deleted INTEGER NOT NULL DEFAULT 0,
    resend_count INTEGER NOT NULL DEFAULT 0,
    -- The history's cursor at the insertion.
    incarnation INTEGER NOT NULL,
    position INTEGER NOT NULL,
    content BLOB
);
CREATE INDEX sent_key ON sent (key);
CREATE INDEX sent_recipient ON sent (recipient, key);
CREATE INDEX sent_pending ON sent (recipient, key) WHERE status = x'00' AND device IS NULL;
CREATE INDEX sent_erasable ON sent (id) WHERE is_deleted AND (content IS NOT NULL OR status = x'01' OR is_reported);

-- The ids of the messages that this device has shown.
CREATE TABLE received (
    sender BLOB NOT NULL,
    message_id BLOB NOT NULL,
    received_at INTEGER NOT NULL,
    PRIMARY KEY (sender, message_id)
) WITHOUT ROWID;

-- The unreadable messages whose content this device waits for.
CREATE TABLE repairs (
    sender BLOB NOT NULL,
    message_id BLOB NOT NULL,
    repair BLOB NOT NULL,
    PRIMARY KEY (sender, message_id)
) WITHOUT ROWID;

-- The empty `account` stands for all accounts together.
CREATE TABLE resend_quotas (
    account BLOB PRIMARY KEY,
    started_at INTEGER NOT NULL,
    cost INTEGER NOT NULL
) WITHOUT ROWID;

-- The run that generated the session's sending ratchet key.
ALTER TABLE olm_sessions ADD COLUMN run_id INTEGER;
-- Whether the peer has asked for a new session from this key.
ALTER TABLE fallback_prekeys ADD COLUMN is_requested INTEGER NOT NULL DEFAULT 0;

-- The history's messages by sender, through `indexed_position`. The first read by contact fills it.
CREATE TABLE history_senders (
    incarnation INTEGER NOT NULL,
    position INTEGER NOT NULL,
    sender BLOB NOT NULL,
    key BLOB NOT NULL,
    PRIMARY KEY (incarnation, position)
) WITHOUT ROWID;
CREATE INDEX history_senders_key ON history_senders (sender, key);
ALTER TABLE cursors ADD COLUMN indexed_position INTEGER NOT NULL DEFAULT 0;
