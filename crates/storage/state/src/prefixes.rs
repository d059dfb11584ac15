//! The registry of every storage key prefix. The values are part of the storage format.
//!
//! A [`Key`](crate::Key) can only be built from an entry of this file. Compilation fails if two
//! prefixes of one module overlap.

use strum::{FromRepr, VariantArray};

use crate::Keyspace;

macro_rules! register_prefixes {
    ($($(#[doc = $doc:literal])+ $name:ident = $keyspace:ident, $bytes:expr;)+) => {
        use super::{Keyspace, Prefix, are_disjoint};

        $(
            $(#[doc = $doc])+
            pub const $name: Prefix = Prefix { keyspace: Keyspace::$keyspace, bytes: &$bytes };
        )+
        pub(super) const ALL: &[Prefix] = &[$($name),+];
        const _: () = assert!(are_disjoint(ALL), "two key prefixes overlap");
    };
}

/// The rows of every store.
pub(crate) mod common {
    register_prefixes! {
        /// By name: the progress of a [`Migration`](crate::Migration).
        MIGRATIONS = Records, [0xfe];
    }
}

/// A relay's rows that belong to no slot.
pub mod relay {
    register_prefixes! {
        /// By invite id.
        INVITES = Records, [0xf0];
        /// By relay id.
        PAUSED_PEERS = Records, [0xf1];
        /// By kind and id: the operator's suspensions, blocks and limits.
        RESTRICTIONS = Records, [0xf2];
        /// By reported account and reporter.
        ABUSE_REPORTS = Records, [0xf3];
        /// By the digest of an address that the relay has granted.
        ADDRESSES = Records, [0xf8, b'a'];
        /// One row: the progress of the pass that applies the retention of accounts.
        RETENTION_PASS = Records, [0xf8, b'R'];
        /// One row: `drain.successors`, for an exporter.
        SUCCESSORS = Records, [0xf8, b'S'];
        /// One row: the successors that the command of the running drain has named.
        DRAIN_SUCCESSORS = Records, [0xf8, b'D'];
        /// By account id: the route version with which a takeover has moved the account away.
        RETURN_INVITES = Records, [0xf8, b'r'];
        /// One row: the blocked relays, for an exporter.
        BLOCKLIST = Records, [0xf8, b'k'];
        /// By big-endian boot id: the last receipt index of that boot.
        BOOTS = Records, [0xf8, b'b'];
        /// One row, while a forward step of the clocks delays expiry.
        CLOCK_STEP = Records, [0xf8, b'c'];
        /// One row: the last known addresses of the directory.
        DIRECTORY_ADDRESSES = Records, [0xf8, b'd'];
        /// One row: the federation in which the store has served.
        FEDERATION = Records, [0xf8, b'f'];
        /// One row: a receipt that proves that the store was rolled back.
        ROLLBACK_EVIDENCE = Records, [0xf8, b'e'];
        /// One row: the last boot that evidence of an unknown boot cannot withdraw.
        WITHDRAWAL_FLOOR = Records, [0xf8, b'w'];
        /// One empty row, which is written to test whether the relay can commit.
        WRITE_PROBE = Records, [0xf8, b'p'];
        /// One row: the latest receipt.
        RECEIPT_HEAD = Records, [0xf8, b'h'];
        /// One row: the position of the last mirrored commit in its hash chain.
        MIRROR_HEAD = Records, [0xf8, b'm'];
        /// One row, present while the relay drains.
        DRAIN_SETTINGS = Records, [0xf9];
    }
}

/// A relay's rows of one slot. The slot's number precedes the prefix.
pub mod slot {
    register_prefixes! {
        /// One row: the slot's counters.
        COUNTERS = Records, [0];
        /// By account id.
        ACCOUNT_ENTRIES = Records, [1];
        /// By peer, storage id, recipient and device: the flows with unresolved messages.
        PEER_QUEUES = Queues, [2];
        /// By timer kind, due time, account id and storage id.
        TIMERS = Queues, [3];
        /// One row: the changes of the counters while their own row is unreadable.
        COUNTER_DELTAS = Records, [4];
        /// By account id: the recovery that replaces a pending move.
        DEFERRED_CLAIMS = Records, [16];
    }
}

/// The directory's rows.
pub mod directory {
    register_prefixes! {
        /// By account id.
        REGISTERS = Records, *b"a";
        /// By big-endian sequence number, from 1.
        CHANGES = Queues, *b"c";
        /// One row: the highest sequence number of [`CHANGES`].
        CHANGE_SEQUENCE = Queues, *b"C";
        /// One row: the longest duration, in milliseconds, of a lease that may not have ended.
        LONGEST_LEASE = Queues, *b"l";
        /// By relay id.
        MIRROR_REGISTERS = Queues, *b"m";
        /// By big-endian generation and clock id: a time that the clock of that term has reached.
        TERM_CLOCKS = Queues, *b"K";
        /// By the id of the claimed home, then account id.
        CLAIM_NOTICES = Queues, *b"n";
        /// By relay id.
        RECEIPTS = Queues, *b"p";
        /// By relay id.
        RELAYS = Queues, *b"r";
        /// One row: the number of rows of [`RELAYS`].
        RELAY_COUNT = Queues, *b"R";
        /// By relay id: how many more accounts the closing relay may gain.
        CLOSING_RELAYS = Queues, *b"x";
        /// By relay id.
        TAKEOVERS = Queues, *b"t";
        /// By relay id: its segments' keys and tails.
        DEPOSITS = Queues, *b"k";
        /// By the id of an exporter: the relays that it exports.
        EXPORTS = Queues, *b"e";
        /// By relay id: whether each of its mirrors agrees to be its exporter.
        EXPORT_CONSENTS = Queues, *b"E";
        /// By relay id: the offers of the relays that export it if none of its mirrors can.
        FALLBACK_EXPORTERS = Queues, *b"F";
        /// By relay id, once a takeover has moved one of its accounts by a standby policy.
        POLICY_EXPORTS = Queues, *b"T";
        /// One row: the last decision, and the stage of a repair.
        HISTORY_HEAD = Queues, *b"H";
        /// By big-endian term id: the sequence number of the last decision of an earlier term.
        TERMS = Queues, *b"h";
        /// By big-endian sequence number: the current snapshot of each relay.
        SNAPSHOTS = Queues, *b"s";
        /// By relay id: the sequence number of its snapshot.
        SNAPSHOT_SEQUENCES = Queues, *b"S";
        /// By relay id: the part of its snapshot that follows the row of [`SNAPSHOTS`].
        SNAPSHOT_EXTENSIONS = Queues, *b"X";
        /// By relay id, from the end of a repair until the relay has returned.
        REPAIR_MARKS = Queues, *b"O";
        /// By relay id: the last report that it has finished for a repair.
        REPORTS = Queues, *b"o";
        /// By relay id, if its first start may be among the lost decisions. The value has no meaning.
        POSSIBLE_STARTS = Queues, *b"u";
        /// One row: the generation of the last repair to which a relay with data has reported.
        EVIDENCE_GENERATION = Queues, *b"G";
        /// One row, if the last repair lacks snapshots: the absent relays, until it ends.
        ABSENT_RELAYS = Queues, *b"g";
        /// Only release ae6e30d has used these rows.
        DEFERRED_ROUTES = Queues, *b"d";
        /// By relay id: the takeover that the operator has requested during a repair.
        REPAIR_TAKEOVERS = Queues, *b"V";
        /// One row: the generation of the last repair for which the operator has confirmed the relays.
        CONFIRMED_GENERATION = Queues, *b"B";
        /// By relay id, while others renew their leases and it does not.
        SILENT_RELAYS = Queues, *b"q";
        /// One row: the last Raft term whose leader knew that no decision is lost.
        CONFIRMED_TERM = Queues, *b"Q";
        /// By relay id: the boots of its stale copies.
        WITHDRAWN_BOOTS = Queues, *b"w";
        /// By relay id: the receipt that caused the last withdrawal of boots.
        ROLLBACK_EVIDENCE = Queues, *b"W";
        /// By relay id: the generation of the last repair to whose first stage it has sent its routes.
        EARLY_REPORTS = Queues, *b"P";
        /// By big-endian sequence number, from 1.
        AUDIT_LOG = Queues, *b"j";
        /// One row: the highest sequence number of [`AUDIT_LOG`].
        AUDIT_SEQUENCE = Queues, *b"J";
        /// One row: the addresses of the nodes, as [`AUDIT_LOG`] last shows them.
        AUDITED_NODES = Queues, *b"N";
        /// By the id of a revoked relay: the milliseconds until a declaration of its loss takes effect.
        PENDING_LOSSES = Queues, *b"L";
        /// By relay id: the record with which it has joined a fleet.
        FLEETS = Queues, *b"f";
        /// By relay id: the time before which no takeover of it starts by itself.
        TAKEOVER_DEFERRALS = Queues, *b"Y";
        /// By account id.
        DEVICE_LISTS = Records, *b"y";
        /// By account id.
        CLOSURES = Records, *b"z";
        /// By account id.
        SETTINGS = Records, *b"Z";
        /// By relay id.
        DOMAINS = Queues, *b"D";
        /// By the digest of an address.
        ADDRESSES = Records, *b"@";
        /// By account id: the digest of its address.
        ACCOUNT_ADDRESSES = Records, *b"A";
    }
}

/// The tables of one copy of an account. The copy's storage id precedes the tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromRepr, VariantArray)]
#[repr(u8)]
pub enum AccountTable {
    /// One row.
    Header = 0,
    /// One row.
    Devices = 1,
    /// One row.
    StandbyRoutes = 2,
    /// One row.
    PushSubscriptions = 3,
    /// By device id.
    Cursors = 4,
    /// By device id.
    Prekeys = 5,
    /// By account id.
    BlockedSenders = 6,
    /// By message key.
    KeyRecords = 7,
    /// By recipient and device id.
    OutgoingFlows = 8,
    /// By sender and device id.
    FlowRecords = 9,
    /// By recipient, device id and message key.
    Outbox = 10,
    /// By big-endian position.
    Timeline = 11,
    /// By device id.
    ReadFloors = 12,
    /// One row.
    StandbyPolicy = 13,
    /// By sender, device id and message key.
    MessageIndex = 14,
    /// By message key: the bytes that outbox rows share. With a further byte 0: the number of those rows.
    SharedBodies = 15,
    /// One row.
    BlockChanges = 16,
    /// By attachment id.
    Attachments = 17,
    /// By attachment id and big-endian index.
    AttachmentChunks = 18,
}

impl AccountTable {
    /// Returns the keyspace of the table's rows.
    pub const fn keyspace(self) -> Keyspace {
        match self {
            Self::KeyRecords => Keyspace::MessageKeys,
            Self::Outbox | Self::SharedBodies => Keyspace::Queues,
            Self::Timeline | Self::MessageIndex | Self::AttachmentChunks => Keyspace::Timelines,
            _ => Keyspace::Records,
        }
    }
}

/// The keyspace and leading key bytes of one kind of row.
#[derive(Clone, Copy, Debug)]
pub struct Prefix {
    pub(crate) keyspace: Keyspace,
    pub(crate) bytes: &'static [u8],
}

/// A slot's number is below this value, and the second byte of a storage id is at least this value.
pub(crate) const HIGH_BIT: u8 = 0x80;
const _: () = assert!(have_high_bit(common::ALL, HIGH_BIT), "a common prefix overlaps a slot");
const _: () = assert!(have_high_bit(directory::ALL, 0), "a directory prefix is not ASCII");
const _: () = assert!(!do_overlap(common::ALL, relay::ALL), "a relay prefix is a common one");
const _: () = assert!(have_high_bit(relay::ALL, HIGH_BIT), "a relay prefix overlaps a slot");
const _: () = assert!(have_high_bit(slot::ALL, 0), "a slot prefix overlaps a storage id");

const fn have_high_bit(prefixes: &[Prefix], expected: u8) -> bool {
    let [first, others @ ..] = prefixes else { return true };
    first.bytes[0] & HIGH_BIT == expected && have_high_bit(others, expected)
}

const fn are_disjoint(prefixes: &[Prefix]) -> bool {
    let [first, others @ ..] = prefixes else { return true };
    !do_overlap(std::slice::from_ref(first), others) && are_disjoint(others)
}

const fn do_overlap(left: &[Prefix], right: &[Prefix]) -> bool {
    let [first, others @ ..] = left else { return false };
    let mut index = 0;
    while index < right.len() {
        if is_either_a_prefix(first.bytes, right[index].bytes) {
            return true;
        }
        index += 1;
    }
    do_overlap(others, right)
}

const fn is_either_a_prefix(left: &[u8], right: &[u8]) -> bool {
    match (left, right) {
        ([left_byte, left @ ..], [right_byte, right @ ..]) => {
            *left_byte == *right_byte && is_either_a_prefix(left, right)
        }
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_and_nested_prefixes_overlap() {
        let outer = Prefix { keyspace: Keyspace::Records, bytes: &[0xf8] };
        assert!(!are_disjoint(&[relay::INVITES, relay::BOOTS, relay::BOOTS]));
        assert!(!are_disjoint(&[relay::BOOTS, relay::INVITES, outer]));
        assert!(!are_disjoint(&[outer, relay::BOOTS]));
    }
}
