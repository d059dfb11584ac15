-- Raises format 6 to format 7: groups. A message to a group has its address as `recipient`.
CREATE TABLE groups (
    id BLOB PRIMARY KEY,
    summary BLOB NOT NULL,
    is_accepted INTEGER NOT NULL,
    -- The version of this account's device list that the members have been sent.
    announced_version INTEGER NOT NULL
) WITHOUT ROWID;
CREATE INDEX groups_announced ON groups (announced_version);
CREATE INDEX groups_unaccepted ON groups (id) WHERE NOT is_accepted;
-- The signed records. No message needs them, because `groups` and `group_members` have what they imply.
CREATE TABLE group_states (id BLOB PRIMARY KEY, state BLOB NOT NULL);
-- Each account that is or was a member.
CREATE TABLE group_members (
    group_id BLOB NOT NULL,
    account BLOB NOT NULL,
    generation INTEGER NOT NULL,
    is_member INTEGER NOT NULL,
    -- The audience version from which this device encrypts for the account; NULL while it does not.
    joined_version INTEGER,
    -- When it stopped.
    left_at INTEGER NOT NULL DEFAULT 0,
    -- The chain of this device that each listed device of the account has been sent.
    chain_id BLOB,
    PRIMARY KEY (group_id, account)
) WITHOUT ROWID;
CREATE INDEX group_members_account ON group_members (account);
-- The audience of each message of this account: the members that had joined by `audience_version`.
CREATE TABLE group_messages (message_id BLOB PRIMARY KEY, audience_version INTEGER NOT NULL) WITHOUT ROWID;
-- The last difference of records that this device has answered, for each account.
CREATE TABLE group_exchanges (
    group_id BLOB NOT NULL,
    account BLOB NOT NULL,
    digests BLOB NOT NULL,
    started_at INTEGER NOT NULL,
    PRIMARY KEY (group_id, account)
) WITHOUT ROWID;

CREATE TABLE outbound_chains (
    group_id BLOB PRIMARY KEY,
    chain_id BLOB NOT NULL,
    pickle TEXT NOT NULL,
    run_id INTEGER NOT NULL,
    created_at INTEGER NOT NULL
);
CREATE TABLE inbound_chains (
    id INTEGER PRIMARY KEY,
    peer BLOB NOT NULL,
    chain_id BLOB NOT NULL,
    group_id BLOB NOT NULL,
    pickle TEXT NOT NULL,
    used_at INTEGER NOT NULL,
    -- Whether a removed device of this account may have the chain.
    is_exposed INTEGER NOT NULL DEFAULT 0,
    UNIQUE (peer, chain_id)
);

-- The row that is finished when this one and its siblings are. Without a job, this row is a delivery.
ALTER TABLE outbox ADD COLUMN parent_id INTEGER;
CREATE INDEX outbox_children ON outbox (parent_id, finished_at) WHERE parent_id IS NOT NULL;
-- The unfinished rows that have children, and the key of their result.
CREATE TABLE outbox_parents (id INTEGER PRIMARY KEY, key BLOB NOT NULL);
-- The ciphertexts of the rows of `outbox_sealed` whose envelope has none.
CREATE TABLE outbox_uploads (first_key BLOB PRIMARY KEY, last_key BLOB NOT NULL, upload BLOB NOT NULL);
-- Set for a delivery: the row of its message, which has the content. A delivery is in no conversation.
ALTER TABLE sent ADD COLUMN parent_id INTEGER;
CREATE INDEX sent_deliveries ON sent (parent_id, status) WHERE parent_id IS NOT NULL;

DROP VIEW unsaved;
CREATE VIEW unsaved AS SELECT id, key FROM sent
WHERE key IN (SELECT key FROM outbox_sealed)
   OR EXISTS (SELECT 1 FROM outbox_queued WHERE message_id = sent.message_id)
   OR EXISTS (SELECT 1 FROM outbox WHERE outbox.parent_id = sent.outbox_id AND finished_at IS NULL);

-- The groups of which a gap in the timeline may have dropped a removal, until a member confirms the records.
CREATE TABLE unconfirmed_groups (
    group_id BLOB PRIMARY KEY,
    -- When a message first waited, and when this device last asked.
    waiting_since INTEGER,
    asked_at INTEGER,
    -- The first member that has confirmed them, and when.
    confirmed_by BLOB,
    confirmed_at INTEGER
) WITHOUT ROWID;
