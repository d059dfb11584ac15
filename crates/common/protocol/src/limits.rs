//! Limits that every implementation enforces.

use std::time::Duration;

/// Maximum length of an envelope's ciphertext.
pub const MAX_CIPHERTEXT_BYTES: usize = 256 * 1024;
/// Maximum number of copies in one submit.
pub const MAX_SUBMIT_RECIPIENTS: usize = 1024;
/// Maximum length of the bytes that so many copies share. Each copy's digest covers them again.
pub const MAX_SHARED_BODY_BYTES: usize = 16 * 1024;
/// Maximum length of the bytes that proportionally fewer copies share.
pub const MAX_LARGE_SHARED_BODY_BYTES: usize = 64 * 1024;
/// Maximum length of a frame or HTTP body. It holds one page plus the entry that overflows it.
pub const MAX_FRAME_BYTES: usize = 1024 * 1024;
/// Size at which a timeline page or a move chunk ends.
pub const PAGE_BYTES: usize = 512 * 1024;
/// Maximum number of entries in a timeline page.
pub const MAX_PAGE_ENTRIES: u32 = 1000;
/// Maximum length of an envelope's Merkle proof; one signature covers at most 128 envelopes.
pub const MAX_PROOF_LENGTH: usize = 7;
/// Maximum number of unrevoked devices of an account.
pub const MAX_ACTIVE_DEVICES: usize = 32;
/// Maximum length of a device list, revoked devices included.
pub const MAX_LISTED_DEVICES: usize = 1024;
/// Maximum number of stored one-time prekeys of a device.
pub const MAX_PREKEYS_PER_DEVICE: usize = 200;
/// Maximum number of standby routes of an account.
pub const MAX_STANDBY_ROUTES: usize = 3;
/// Maximum number of relays that a standby policy names.
pub const MAX_PREFERRED_HOMES: usize = 8;
/// Maximum route version: the highest integer that every JSON parser represents exactly.
pub const MAX_ROUTE_VERSION: u64 = (1 << 53) - 1;
/// Maximum number of hops of one route version.
pub const MAX_HOP_COUNT: u16 = (1 << 11) - 1;
/// Maximum number of senders that an account blocks.
pub const MAX_BLOCKED_SENDERS: u64 = 100_000;
/// Maximum number of blocked senders in one page of an account's settings.
pub const MAX_PAGE_BLOCKED_SENDERS: usize = 4096;
/// Maximum length of a Web Push endpoint URL.
pub const MAX_PUSH_ENDPOINT_BYTES: usize = 2048;
/// Maximum number of accounts in one route lookup.
pub const MAX_LOOKUP_ACCOUNTS: usize = 2048;
/// Maximum distance of a message key into the future, and of a relay's clock from the directory's.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(300);
/// Default time between a message key's timestamp and its deadline.
pub const DEFAULT_DELIVERY_WINDOW: Duration = Duration::from_secs(7 * 24 * 3600);
/// Maximum length of the reason of a report, a suspension or a block.
pub const MAX_REASON_BYTES: usize = 500;
