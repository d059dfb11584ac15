-- Raises format 5 to format 6.

CREATE INDEX outbox_queued_message ON outbox_queued (message_id, recipient);

-- The sent messages that no current home has confirmed: sealed, or queued again after a refusal.
CREATE VIEW unsaved AS SELECT id, key FROM sent
WHERE key IN (SELECT key FROM outbox_sealed)
OR EXISTS (SELECT 1 FROM outbox_queued WHERE message_id = sent.message_id);
