-- The first binding that this device has seen of each address. `is_shared`: the account's other devices have it.
CREATE TABLE addresses (
    address TEXT NOT NULL UNIQUE,
    account BLOB NOT NULL,
    binding BLOB NOT NULL,
    is_shared INTEGER NOT NULL
);
CREATE INDEX addresses_account ON addresses (account);
CREATE INDEX addresses_unshared ON addresses (is_shared) WHERE NOT is_shared;

CREATE TABLE address_conflicts (
    address TEXT NOT NULL,
    claimant BLOB NOT NULL,
    is_shown INTEGER NOT NULL,
    PRIMARY KEY (address, claimant)
) WITHOUT ROWID;

-- When this device last sent the own address to each account.
CREATE TABLE address_recipients (account BLOB PRIMARY KEY, sent_at INTEGER NOT NULL) WITHOUT ROWID;

CREATE TABLE accepted_contacts (account BLOB PRIMARY KEY, is_shared INTEGER NOT NULL) WITHOUT ROWID;
CREATE INDEX accepted_contacts_unshared ON accepted_contacts (is_shared) WHERE NOT is_shared;
