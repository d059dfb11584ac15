-- Raises format 4 to format 5: received messages, repairs and sessions.

-- The key of the last envelope for each recipient.
CREATE TABLE outgoing_flows (recipient BLOB PRIMARY KEY, last_key BLOB NOT NULL) WITHOUT ROWID;
INSERT INTO outgoing_flows SELECT account, value FROM device_lists, properties WHERE name = 'last_key';

-- Consecutive envelopes of an incoming flow whose messages this device has all shown.
CREATE TABLE read_ranges (
    sender BLOB NOT NULL,
    -- Whether the flow's next message extends the range.
    is_open INTEGER NOT NULL,
    device_prefix BLOB NOT NULL,
    first_key BLOB NOT NULL,
    last_key BLOB NOT NULL,
    incarnation INTEGER NOT NULL,
    -- The time of the first read that no sent receipt covers.
    unsent_since INTEGER,
    PRIMARY KEY (sender, is_open, device_prefix, first_key)
) WITHOUT ROWID;
CREATE INDEX read_ranges_unsent ON read_ranges (sender, unsent_since) WHERE unsent_since IS NOT NULL;

-- The ranges that the devices of other accounts have reported.
CREATE TABLE receipts (
    account BLOB NOT NULL,
    reader BLOB NOT NULL,
    device_prefix BLOB NOT NULL,
    incarnation INTEGER NOT NULL,
    first_key BLOB NOT NULL,
    -- The prefixes of the account's active devices, in the list that came with the receipt.
    listed_devices BLOB NOT NULL,
    last_key BLOB NOT NULL,
    PRIMARY KEY (account, reader, device_prefix, incarnation, first_key, listed_devices)
) WITHOUT ROWID;
-- This account's incarnation when the message got its key.
ALTER TABLE sent ADD COLUMN key_incarnation INTEGER NOT NULL DEFAULT 1;
-- The last restored device that is known to have shown the message without sending a receipt.
ALTER TABLE sent ADD COLUMN replayed_by BLOB;

CREATE TABLE resends (
    message_id BLOB NOT NULL,
    requester BLOB NOT NULL,
    original_key BLOB NOT NULL,
    -- Whether a permitted request waits for its quota.
    is_due INTEGER NOT NULL,
    -- The envelope of the last resend.
    key BLOB,
    key_incarnation INTEGER,
    PRIMARY KEY (message_id, requester)
) WITHOUT ROWID;
CREATE INDEX resends_due ON resends (requester, original_key) WHERE is_due;

-- Entries from an archive that wait for a position after the history's cursor.
CREATE TABLE deferred_entries (
    id INTEGER PRIMARY KEY,
    notice_id BLOB NOT NULL UNIQUE,
    -- Set for a message with a header.
    message_id BLOB,
    kind BLOB NOT NULL
);

-- Whether the device that sent a copied message has reported that it no longer has it.
ALTER TABLE sent ADD COLUMN is_orphaned INTEGER NOT NULL DEFAULT 0;
-- The devices that have answered that they lack the message.
ALTER TABLE offers ADD COLUMN missing_devices BLOB NOT NULL DEFAULT x'';
-- When this device last learned of a recovery of the account.
ALTER TABLE recipients ADD COLUMN recovered_at INTEGER NOT NULL DEFAULT 0;
INSERT OR IGNORE INTO recipients (account, incarnation, sent_at, checked_at, next_check_at)
SELECT DISTINCT recipient, 1, time, time, 0
FROM sent, (SELECT coalesce(max(used_at), 0) AS time FROM olm_sessions) WHERE device IS NOT NULL;

-- 0, or for a transient session 1 if this device has started it and 2 if the peer has.
ALTER TABLE olm_sessions ADD COLUMN kind BLOB NOT NULL DEFAULT x'00';
