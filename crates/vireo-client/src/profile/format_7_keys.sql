-- When the row first needed keys from its recipient's home, on the own home's clock.
ALTER TABLE outbox ADD COLUMN keys_awaited_since INTEGER;

-- Set while the message has an early copy, whose readers do not know that the home has saved it.
ALTER TABLE sent ADD COLUMN is_unconfirmed INTEGER NOT NULL DEFAULT 0;
CREATE INDEX sent_unconfirmed ON sent (id) WHERE is_unconfirmed AND device IS NULL;

-- No call scans a table that has a row for each contact.
CREATE INDEX recipients_due ON recipients (next_check_at);
CREATE INDEX recipients_recent ON recipients (sent_at);
CREATE INDEX read_ranges_overdue ON read_ranges (unsent_since) WHERE unsent_since IS NOT NULL;
CREATE INDEX migrated_flows_peer ON migrated_flows (peer);

-- What remains of each row of `received` after a year.
CREATE TABLE received_digests (digest INTEGER PRIMARY KEY);
-- The messages for which the history has the failure `undeliverable`.
CREATE TABLE undeliverable_messages (
    sender BLOB NOT NULL,
    message_id BLOB NOT NULL,
    reported_at INTEGER NOT NULL,
    PRIMARY KEY (sender, message_id)
) WITHOUT ROWID;
