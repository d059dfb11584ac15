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

-- A row has exactly one of `content` (queued), `envelope` (sealed) and `result` (finished).
CREATE TABLE outbox (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    recipient BLOB NOT NULL,
    idempotency_key TEXT,
    digest BLOB,
    key BLOB,
    incarnation INTEGER,
    finished_at INTEGER,
    result BLOB,
    content BLOB,
    envelope BLOB
);
CREATE UNIQUE INDEX outbox_idempotency ON outbox (idempotency_key) WHERE idempotency_key IS NOT NULL;
CREATE INDEX outbox_queued ON outbox (recipient, id) WHERE content IS NOT NULL;
CREATE INDEX outbox_sealed ON outbox (key) WHERE envelope IS NOT NULL;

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
