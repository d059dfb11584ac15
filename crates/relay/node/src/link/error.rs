//! Why a connection to a peer failed.

use std::time::Duration;

use vireo_directory_client::DirectoryError;
use vireo_link::PeerViolation;
use vireo_transport::{DialError, FrameError};

#[derive(Debug, thiserror::Error)]
pub(super) enum LinkError {
    #[error("the peer is in peers.blocklist")]
    Blocklisted,
    #[error("the peer is not an admitted relay of this federation")]
    NotAdmitted,
    #[error("the peer has this relay's key")]
    SameKey,
    #[error("the peer's descriptor has no address")]
    NoAddress,
    #[error("this node is not serving")]
    NotServing,
    #[error("the peer's node is not serving")]
    PeerNotServing,
    #[error("no answer within {0:?}")]
    Stalled(Duration),
    #[error("the peer's receipt shows a rollback")]
    Rollback,
    #[error(transparent)]
    Violation(#[from] PeerViolation),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Dial(#[from] DialError),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
}
