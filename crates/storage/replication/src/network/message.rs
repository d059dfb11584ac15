//! The frames of a replication connection.

use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use vireo_storage::Image;

use crate::Member;
use crate::election::Impairment;
use crate::startup::Progress;
use crate::types::{GroupId, LogId, Membership, NodeKey, SnapshotMeta, Types, Vote};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered by every node, even while it starts.
    GetReport,
    Leader(GroupId, LeaderRequest),
    Raft(NodeKey, RaftRequest),
    /// The first frame of a connection, with the sender's `replication.address`. It has no response.
    Hello(String),
    /// Refused until the node has caught up.
    GetImpairment,
    /// Has the log id of the sender's restart record.
    GetTimeWithoutStart(Option<LogId>),
}

/// The leader answers each of these with [`Response::Committed`] once it is complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LeaderRequest {
    /// Only commits an empty entry.
    Barrier,
    /// Idempotent. Refused until the node has caught up.
    Join(Member),
    Remove {
        address: String,
    },
    TransferLeadership {
        address: String,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub request: AppendEntriesRequest<Types>,
    /// The first index that the leader's log retains.
    pub first_index: u64,
    /// A leader without a quorum still sends to the nodes that it reaches.
    pub has_quorum: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RaftRequest {
    Append(Append),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Precedes the opening of the checkpoint, which an unreachable node must not cause.
    ProbeSnapshot {
        is_damaged: bool,
    },
    /// The files of a checkpoint, and the other fields of [`vireo_storage::OpenImage`].
    StartSnapshot {
        image: Box<Image>,
        metadata: Bytes,
        max_written_index: u64,
    },
    SnapshotChunk(Bytes),
    /// Installs the chunks that this connection has carried since `StartSnapshot`.
    InstallSnapshot(Vote, SnapshotMeta),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Refused(String),
    /// `None` from a node that belongs to no group yet.
    Report(Option<Report>),
    /// The leader's vote, and an entry that it appended and committed after the request arrived.
    Committed(Progress),
    Append(StreamAppendResult<Types>),
    Vote(VoteResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    ReadyForChunk,
    Snapshot(SnapshotResponse<Types>),
    /// Answers no request: bytes of a slowly arriving one have been received.
    Receiving,
    Impairment(Impairment),
    TimeWithoutStart(Option<Duration>),
}

/// A node's state, including what it has not made durable yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub key: NodeKey,
    pub progress: Progress,
    /// The last membership in the node's log, committed or not.
    pub membership: Membership,
    pub is_leader: bool,
}
