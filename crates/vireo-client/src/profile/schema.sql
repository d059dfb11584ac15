-- BLOB columns hold the protocol's binary encoding; `pickle` columns hold vodozemac's JSON.

CREATE TABLE properties (name TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;

CREATE TABLE contacts (name TEXT PRIMARY KEY, account BLOB NOT NULL) WITHOUT ROWID;

-- The highest verified device list of each correspondent and of this account.
CREATE TABLE device_lists (
    account BLOB PRIMARY KEY,
    devices BLOB NOT NULL,
    refresh_failed_at INTEGER NOT NULL DEFAULT 0
);

CREATE TABLE fallback_prekeys (peer BLOB PRIMARY KEY, key BLOB NOT NULL) WITHOUT ROWID;

-- `owner` is this device, or one whose keys it inherited when it was linked.
CREATE TABLE olm_accounts (owner BLOB PRIMARY KEY, pickle TEXT NOT NULL, expires_at INTEGER);

-- A session is reinserted on each use, so `id` is the order of use.
CREATE TABLE olm_sessions (
    id INTEGER PRIMARY KEY,
    owner BLOB NOT NULL,
    peer BLOB NOT NULL,
    tag BLOB NOT NULL,
    pickle TEXT NOT NULL,
    can_send INTEGER NOT NULL,
    used_at INTEGER NOT NULL,
    UNIQUE (owner, peer, tag)
);

-- A message is in `outbox_queued`, then in `outbox_sealed`, and then has a `result`. The bodies
-- have their own tables, so that their pages are freed.
CREATE TABLE outbox (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    idempotency_key TEXT,
    digest BLOB,
    finished_at INTEGER,
    result BLOB
);
CREATE UNIQUE INDEX outbox_idempotency ON outbox (idempotency_key) WHERE idempotency_key IS NOT NULL;

CREATE TABLE outbox_queued (id INTEGER PRIMARY KEY, recipient BLOB NOT NULL, content BLOB NOT NULL);
CREATE INDEX outbox_queued_recipient ON outbox_queued (recipient, id);

CREATE TABLE outbox_sealed (
    id INTEGER PRIMARY KEY,
    key BLOB NOT NULL UNIQUE,
    incarnation INTEGER NOT NULL,
    envelope BLOB NOT NULL
);

-- The highest message key received from each device, which exposes a repeat or a reordering.
CREATE TABLE incoming_flows (peer BLOB PRIMARY KEY, last_key BLOB NOT NULL) WITHOUT ROWID;

CREATE TABLE history (
    incarnation INTEGER NOT NULL,
    position INTEGER NOT NULL,
    entry BLOB NOT NULL,
    PRIMARY KEY (incarnation, position)
);

-- The last position stored of each incarnation, which deleting history does not lower.
CREATE TABLE cursors (incarnation INTEGER PRIMARY KEY, position INTEGER NOT NULL);
