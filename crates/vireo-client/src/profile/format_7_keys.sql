-- When the row first needed keys from its recipient's home, on the own home's clock.
ALTER TABLE outbox ADD COLUMN keys_awaited_since INTEGER;
