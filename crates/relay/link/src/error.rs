//! What a peer can do wrong.

use vireo_protocol::SUPPORTED_PROTOCOL_VERSIONS;

/// A frame that the protocol does not allow. The connection is closed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum PeerViolation {
    #[error("the first frame is not Hello")]
    MissingHello,
    #[error(
        "no common protocol version: the peer has {peer_versions:?}, this relay has \
         {SUPPORTED_PROTOCOL_VERSIONS:?}; upgrade the relay with the lower one"
    )]
    NoCommonVersion { peer_versions: Vec<u32> },
    #[error("a handshake frame follows the handshake")]
    RepeatedHandshake,
    #[error("a frame of protocol version 4 is on a connection of version 3")]
    FrameOfLaterVersion,
    #[error("a Pong frame answers no Ping")]
    UnsolicitedPong,
}
