-- The outbox row of a message of this device, by which its provisional key is resolved.
ALTER TABLE sent ADD COLUMN outbox_id INTEGER;
