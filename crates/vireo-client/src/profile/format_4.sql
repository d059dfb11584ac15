-- Raises format 3 to format 4. Every time is on a relay's clock.

-- `job` is set for a row that the library itself has queued, and `key` once that row is sealed.
ALTER TABLE outbox ADD COLUMN job BLOB;
-- The recipient of a notice that is repeated after a recovery of either account.
ALTER TABLE outbox ADD COLUMN repeat_for BLOB;
CREATE INDEX outbox_repeated ON outbox (repeat_for) WHERE repeat_for IS NOT NULL;
ALTER TABLE outbox ADD COLUMN key BLOB;
CREATE INDEX outbox_key ON outbox (key) WHERE key IS NOT NULL;
ALTER TABLE outbox_queued ADD COLUMN message_id BLOB;
-- Set if the message may have been sent before. It is then only for the addressees of this key.
ALTER TABLE outbox_queued ADD COLUMN addressee_key BLOB;

-- The outbox rows that the home must save before the timeline is acknowledged.
CREATE TABLE outbox_replies (id INTEGER PRIMARY KEY);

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
    -- A deleted message keeps its content until it is saved, and its row while it can fail.
    is_deleted INTEGER NOT NULL DEFAULT 0,
    -- As in `outbox_queued`.
    addressee_key BLOB,
    -- The device of each resend.
    resent_to BLOB NOT NULL DEFAULT x'00',
    -- Whether a device of the recipient has answered an offer with "shown".
    is_confirmed INTEGER NOT NULL DEFAULT 0,
    -- The history's cursor at the insertion.
    incarnation INTEGER NOT NULL,
    position INTEGER NOT NULL,
    is_erased INTEGER NOT NULL DEFAULT 0
);
-- Separate, so that a change of status does not rewrite the content, and erasing frees its pages.
CREATE TABLE sent_contents (id INTEGER PRIMARY KEY, content BLOB NOT NULL);
CREATE INDEX sent_key ON sent (key);
CREATE INDEX sent_recipient ON sent (recipient, key);
CREATE INDEX sent_pending ON sent (recipient, key) WHERE status = x'00' AND device IS NULL;
CREATE INDEX sent_erasable ON sent (id) WHERE is_deleted AND NOT is_erased;

-- The accounts whose recovery could lose an envelope of this device.
CREATE TABLE recipients (
    account BLOB PRIMARY KEY,
    -- The messages to earlier incarnations have been offered.
    incarnation INTEGER NOT NULL,
    -- Whether the device list has changed since the last review.
    has_changed INTEGER NOT NULL DEFAULT 0,
    sent_at INTEGER NOT NULL,
    -- When `incarnation` was last taken to be current.
    checked_at INTEGER NOT NULL,
    next_check_at INTEGER NOT NULL
) WITHOUT ROWID;
CREATE INDEX recipients_changed ON recipients (account) WHERE has_changed;

-- A device was listed for each message to its account with a key above `after_key`.
CREATE TABLE addressees (
    account BLOB NOT NULL,
    device BLOB NOT NULL,
    after_key BLOB NOT NULL,
    PRIMARY KEY (account, device)
) WITHOUT ROWID;

-- The offered messages that no device has confirmed or requested yet.
CREATE TABLE offers (
    recipient BLOB NOT NULL,
    message_id BLOB NOT NULL,
    offered_at INTEGER NOT NULL,
    -- Whether a device has answered that it lacks the message and may not request it.
    is_missing INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (recipient, message_id)
) WITHOUT ROWID;

-- Format 3 has shown each flow up to `last_key` without recording ids.
CREATE TABLE migrated_flows AS SELECT peer, last_key FROM incoming_flows;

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

-- The highest incarnation of the sender's device list in the flow.
ALTER TABLE incoming_flows ADD COLUMN incarnation INTEGER NOT NULL DEFAULT 1;
