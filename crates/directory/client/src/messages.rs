//! Messages between a directory node and its clients.
//!
//! A connection is TLS 1.3. The node proves the federation's key, and the client's key decides
//! what it may request. Requests are pipelined, may complete in any order, and are idempotent.

use serde::{Deserialize, Serialize};
use vireo_protocol::{
    AccountId, ApiError, CommittedRoute, Receipt, Register, RegisterOperation, RelayDescriptor,
    RelayId, Route, Signed, Timestamp,
};

/// The ALPN identifier of the directory protocol.
pub const DIRECTORY_PROTOCOL: &[u8] = b"vireo-directory/1";
/// Maximum number of operations in one request.
pub const MAX_OPERATION_COUNT: usize = 1024;
/// Maximum number of relays that a directory has ever admitted.
pub const MAX_RELAY_COUNT: usize = 65_536;
/// The request id of a [`Response::Status`] that a node sends because its status changed.
pub const UNSOLICITED_REQUEST_ID: u64 = 0;

/// A frame from a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestFrame {
    /// Chosen by the client, from 1, and echoed in the response.
    pub request_id: u64,
    /// The request.
    pub request: Request,
}

/// A frame from a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResponseFrame {
    /// The id of the request.
    pub request_id: u64,
    /// The result. After the code `unavailable` the client tries another node.
    pub result: Result<Response, ApiError>,
}

/// A request to the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// From any client to any node. Answered with `Status`.
    GetStatus,
    /// From any client.
    Read(Query, Consistency),
    /// From an admitted relay to the leader.
    Relay(RelayRequest),
    /// From a holder of the federation's key to the leader. Answered with `Done`.
    SetAdmission {
        /// The relay.
        relay: RelayId,
        /// Whether to admit the relay or to revoke its admission.
        is_admitted: bool,
    },
    /// From a holder of the federation's key to the leader. Answered with `Done`.
    RemoveMember {
        /// The node's `address`.
        address: String,
    },
}

/// How recent the answer to a [`Query`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// Any node answers, from committed state that may be out of date.
    Stale,
    /// The leader answers, and the answer includes every change that completed before the request.
    Linearizable,
}

/// A read of public data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Answered with `Routes`.
    Routes(Vec<AccountId>),
    /// Answered with `Relays`, which has one record or none.
    Relay(RelayId),
    /// Answered with `Relays`: one page in id order, which is empty after the last relay.
    Relays {
        /// The last relay of the previous page.
        after: Option<RelayId>,
    },
    /// Answered with `Changes`.
    Changes {
        /// The `sequence` of the previous page. If absent, the page is empty and has the newest one.
        after: Option<u64>,
    },
}

/// A request of a relay on its own behalf.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayRequest {
    /// Applies the operations in order. Answered with `Registers`.
    ApplyOperations(Vec<RegisterOperation>),
    /// Stores the descriptor if its version is higher than the stored one. Answered with `Done`.
    PublishDescriptor(Signed<RelayDescriptor>),
    /// Renews the lease, and may replace the stored receipt. Answered with `Renewal`.
    RenewLease(Option<ReceiptUpdate>),
    /// Ends the relay's membership and its lease permanently. Answered with `Done`.
    Decommission {
        /// A new relay that inherits the admission.
        successor: Option<RelayId>,
    },
    /// Makes the leader connect to each address of the relay's descriptor. Answered with `Probes`.
    ProbeAddresses,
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

/// The successful result of a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The change is durable.
    Done,
    /// The status of the answering node.
    Status(NodeStatus),
    /// The route of each requested account, in order.
    Routes(Vec<Option<CommittedRoute>>),
    /// Relay records.
    Relays(Vec<RelayRecord>),
    /// A page of the change feed.
    Changes(ChangePage),
    /// The result of each operation, in order.
    Registers(Vec<OperationResult>),
    /// The answer to a lease renewal.
    Renewal(Renewal),
    /// The result for each probed address.
    Probes(Vec<ProbeResult>),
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

/// A hint that a cached value is out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A route above version 1 has been committed.
    Route {
        /// The account.
        account: AccountId,
        /// The committed version.
        version: u64,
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
    /// Whether the update was ignored because a process with another boot id is renewing the lease.
    pub has_running_copy: bool,
    /// The federation's delivery window.
    pub delivery_window_ms: u64,
    /// The leader's clock.
    pub time: Timestamp,
}
