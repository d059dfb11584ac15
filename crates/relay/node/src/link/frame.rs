//! The frames of a peer link. `docs/peer-links.md` is their specification.

use serde::{Deserialize, Serialize};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{ApiError, KeyBundle, KeyQuery, PeerMessage, Receipt, Signed};
use vireo_transport::FrameCodec;

/// The ALPN name of peer links. Versions are negotiated in `Hello`.
pub const PEER_PROTOCOL: &[u8] = b"vireo-peer";

/// One frame, in either direction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkFrame {
    /// The first frame of each side. Its layout is the same in every protocol version.
    Hello {
        /// The versions that the side supports. The link uses the highest common one.
        protocol_versions: Vec<u32>,
    },
    /// The side's own newest receipt, or the last one that it got from the other side.
    Receipt(Signed<Receipt>),
    /// Allows deliveries while fewer than `completed_bytes + window_bytes` have been sent.
    Credit {
        /// The total size of this connection's deliveries that the side has processed.
        completed_bytes: u64,
        /// The other side's current share of the receive budget.
        window_bytes: u64,
    },
    /// Asks for a `Credit` frame as a liveness check.
    Ping,
    /// A message for a partition.
    Message(PeerMessage),
    /// Asks for the keys of an account whose home is the other side.
    KeyRequest(u64, KeyQuery),
    /// Answers the `KeyRequest` with the same id.
    KeyResponse(u64, Result<KeyBundle, ApiError>),
}

/// Creates the codec of a peer link.
pub fn create_link_codec() -> FrameCodec<LinkFrame> {
    FrameCodec::new(MAX_FRAME_BYTES)
}
