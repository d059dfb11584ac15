-- Raises format 5 to format 6.

CREATE INDEX outbox_queued_message ON outbox_queued (message_id, recipient);

-- The sent messages that no current home has confirmed: sealed, or queued again after a refusal.
CREATE VIEW unsaved AS SELECT id, key FROM sent
WHERE key IN (SELECT key FROM outbox_sealed)
OR EXISTS (SELECT 1 FROM outbox_queued WHERE message_id = sent.message_id);

-- The offered messages that this device lacks and has not requested yet.
CREATE TABLE offered_messages (
    -- The sending account and device.
    peer BLOB NOT NULL,
    key BLOB NOT NULL,
    message_id BLOB NOT NULL,
    offered_at INTEGER NOT NULL,
    PRIMARY KEY (peer, key, message_id)
) WITHOUT ROWID;

-- Format 5 started a repair for every offered id. A device of an account that this one has not written
-- to keeps 256. `repair` starts with the peer, the id, the key, and x'00' if it has no token.
INSERT INTO offered_messages
SELECT peer, key, message_id, (SELECT coalesce(max(started_at), 0) FROM resend_quotas) FROM (
    SELECT substr(repair, 1, 64) AS peer, substr(repair, 81, 16) AS key, message_id,
    row_number() OVER (PARTITION BY substr(repair, 1, 64) ORDER BY substr(repair, 81, 16)) AS row_index
    FROM repairs WHERE substr(repair, 97, 1) = x'00'
    AND NOT EXISTS (SELECT 1 FROM sent WHERE recipient = sender)
) WHERE row_index > 256;
DELETE FROM repairs WHERE (sender, message_id) IN (SELECT substr(peer, 1, 32), message_id FROM offered_messages);

-- Format 5 had one total for all accounts, which any of them could exhaust.
DELETE FROM resend_quotas WHERE length(account) = 0;

-- The cursor and the time of the entry in its archive; NULL if format 5 has deferred it.
ALTER TABLE deferred_entries ADD COLUMN origin BLOB;

-- Set for a row with an idempotency key, unless format 5 has queued it.
ALTER TABLE outbox ADD COLUMN keyed_recipient BLOB;

-- Lists the sessions with a peer in their order of use.
CREATE INDEX olm_sessions_peer ON olm_sessions (owner, peer);
