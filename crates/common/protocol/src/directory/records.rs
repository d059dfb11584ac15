//! The values in the directory's requests and responses.

use serde::{Deserialize, Serialize};

use crate::takeover::TakeoverNotice;
use crate::{
    AccountId, ApiError, Receipt, Register, RelayDescriptor, RelayId, Route, RouteRank, Signed,
    Timestamp,
};

/// How recent the answer to a read is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// Any node answers, from committed state that may be out of date.
    Stale,
    /// The leader answers, and the answer includes every change that completed before the request.
    Linearizable,
}

/// A conditional write of a relay's receipt.
///
/// It takes effect if the stored receipt has the same boot id and a lower index, or has another
/// boot id and equals `expected`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptUpdate {
    /// The new receipt.
    pub receipt: Signed<Receipt>,
    /// The stored receipt that the relay has found in its own history.
    pub expected: Option<Receipt>,
}

/// Whether the directory can open a TCP connection to one address of a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeResult {
    /// A peer address or client URL of the descriptor.
    pub address: String,
    /// Why the connection failed.
    pub error: Option<String>,
}

/// The register's value after an operation, or the error of an operation that was not applied.
pub type OperationResult = Result<Option<Register>, ApiError>;

/// A node's view of the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Whether the node has caught up and answers queries.
    pub is_ready: bool,
    /// The Raft term.
    pub term: u64,
    /// The `address` of the leader of that term, if known.
    pub leader: Option<String>,
    /// Every node of the directory.
    pub members: Vec<DirectoryMember>,
    /// The sequence number of the newest change feed entry that the node has applied.
    pub change_sequence: u64,
    /// The federation's delivery window.
    pub delivery_window_ms: u64,
    /// The node's clock.
    pub time: Timestamp,
}

/// One node of the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryMember {
    /// The `host:port` address for clients.
    pub address: String,
    /// False for a read replica.
    pub is_voter: bool,
}

/// What the directory publishes about a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayRecord {
    /// The relay.
    pub relay: RelayId,
    /// Whether the relay is a member of the federation.
    pub admission: Admission,
    /// The newest descriptor; absent before the first start and unless the relay is admitted.
    pub descriptor: Option<Signed<RelayDescriptor>>,
    /// Whether the relay has registered as closing.
    pub is_closing: bool,
    /// The relay that exports its accounts, while it is taken over.
    pub exporter: Option<RelayId>,
}

/// A relay's membership in the federation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Admission {
    /// The relay may hold a lease and host accounts.
    Admitted,
    /// The federation has withdrawn the admission, and can restore it.
    Revoked,
    /// The relay's operator has ended the membership permanently.
    Decommissioned,
}

/// Consecutive entries of the change feed. Entries that are no longer retained are skipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangePage {
    /// The entries, oldest first.
    pub changes: Vec<Change>,
    /// The sequence number after which the next page starts.
    pub sequence: u64,
    /// Whether the feed has later entries.
    pub has_more: bool,
}

/// The number of a relay's accounts in one range of account ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountCountPage {
    /// The accounts in the range whose committed route or stored claim names the relay.
    pub account_count: u64,
    /// The last account of the range, unless no later one exists.
    pub cursor: Option<AccountId>,
}

/// A hint that a cached value is out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A route other than an account's first has been committed.
    Route {
        /// The account.
        account: AccountId,
        /// The rank of the committed route.
        rank: RouteRank,
    },
    /// A relay's descriptor or admission has changed.
    Relay(RelayId),
}

/// The answer to a lease renewal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// The lease, counted from when the relay sent the request. It takes effect once the relay has
    /// recorded `claims` and found `receipt` in its history. Absent if `claims` is incomplete or
    /// `has_running_copy` is true.
    pub lease_ms: Option<u64>,
    /// Claims against this relay's accounts that it has not acknowledged, committed or not.
    pub claims: Vec<Signed<Route>>,
    /// The stored receipt, after any update.
    pub receipt: Option<Signed<Receipt>>,
    /// Boots of stale copies that have stopped. Their receipts show no rollback.
    pub withdrawn_boot_ids: Vec<u64>,
    /// Whether the update was ignored because a process with another boot id is renewing the lease.
    pub has_running_copy: bool,
    /// The takeovers in which the relay has a part. There is no lease during its own.
    pub takeovers: TakeoverNotice,
    /// The version of the stored descriptor, so that the relay notices when it must publish again.
    pub descriptor_version: Option<u64>,
    /// The federation's delivery window.
    pub delivery_window_ms: u64,
    /// The leader's clock.
    pub time: Timestamp,
}
