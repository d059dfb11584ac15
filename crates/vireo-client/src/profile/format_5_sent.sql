-- Raises format 4 to format 5: sent messages, their statuses and the outbox.

-- The device's wall clock, which is only displayed.
ALTER TABLE outbox_queued ADD COLUMN queued_at INTEGER NOT NULL DEFAULT 0;

-- A message was sent after this time on the home's clock, and after the entry at its cursor.
ALTER TABLE sent ADD COLUMN sent_after INTEGER NOT NULL DEFAULT 0;
UPDATE sent SET position = position - 1 WHERE device IS NOT NULL AND position > 0;
CREATE INDEX sent_retained ON sent (device IS NULL) WHERE NOT is_deleted;

-- Each device also polls for the outcomes of the others' messages.
DROP INDEX sent_pending;
CREATE INDEX sent_pending ON sent (recipient, key) WHERE status = x'00';

-- The messages whose outcome the home had dropped when its timeline ended at this cursor.
CREATE TABLE dropped_outcomes (
    incarnation INTEGER NOT NULL,
    position INTEGER NOT NULL,
    key BLOB NOT NULL,
    PRIMARY KEY (incarnation, position, key)
) WITHOUT ROWID;

-- One row: the last entry that stands for missing ones. Format 4 has not recorded it.
CREATE TABLE last_gap AS
SELECT incarnation, position, 0 AS stored_at FROM cursors UNION ALL SELECT 1, 0, 0
ORDER BY 1 DESC, 2 DESC LIMIT 1;

-- The failures of other devices' messages whose copy has not arrived, for 30 days.
CREATE TABLE early_failures (key BLOB PRIMARY KEY, status BLOB NOT NULL) WITHOUT ROWID;
