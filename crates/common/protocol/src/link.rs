//! The frames of a link between two relays. `docs/peer-links.md` is their specification.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, ApiError, Blob, DeliverExtension, DeviceId, Digest, EncryptedTagKey, Envelope,
    Ephemeral, Extensions, FlowOperation, Hop, KeyBundle, KeyQuery, MessageKey, PeerMessage,
    Receipt, Signature, Signed,
};

/// The ALPN name of peer links. It has no version, so that relays of any two versions exchange
/// `Hello` and can both report what they lack.
pub const PEER_PROTOCOL: &[u8] = b"vireo-peer";

/// One frame, in either direction.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LinkFrame {
    /// The dialer's first frame, and the acceptor's answer. Its layout is the same in every version.
    Hello {
        /// The versions that the side supports. The link uses the highest common one.
        protocol_versions: Vec<u32>,
    },
    /// The side's own newest receipt, or the last one that it got from the other side.
    Receipt(Signed<Receipt>),
    /// Allows deliveries while fewer than `completed_bytes + window_bytes` have been sent. A side
    /// also repeats it to report that bytes are arriving.
    Credit {
        /// The total size of this connection's deliveries that the side has processed.
        completed_bytes: u64,
        /// The other side's current share of the receive budget.
        window_bytes: u64,
    },
    /// Asks for a `Pong`. A side has at most one unanswered.
    Ping,
    /// A message for a partition.
    Message(PeerMessage),
    /// Asks for the keys of an account whose home is the other side.
    KeyRequest(u64, KeyQuery),
    /// Answers the `KeyRequest` with the same id.
    KeyResponse(u64, Result<KeyBundle, ApiError>),
    /// Answers a `Ping`, after every frame that the side had queued when that arrived.
    Pong,
    /// `Hello` from a dialer whose current connection is silent.
    FailoverHello {
        /// The versions that the side supports.
        protocol_versions: Vec<u32>,
    },
    /// Refuses a `FailoverHello`, because this node is the one that has the current connection.
    AlreadyConnected,
    /// Tells the operator of the other side why an `OfferMove` starts no move.
    OfferRefused(OfferRefusal),
    /// Asks for the other side's tag key for a device. Needs protocol version 4.
    TagKeyRequest(u64, DeviceId),
    /// Answers the `TagKeyRequest` with the same id; none if the device's id is no usable public key.
    TagKeyResponse(u64, Option<EncryptedTagKey>),
    /// For the subscribed devices of an account whose home is the other side. Needs protocol version 4.
    Ephemeral(Box<Signed<Ephemeral>>),
    /// A `Deliver` with an unsigned route, without the fields that the link implies. This and the
    /// next two need protocol version 4.
    CompactDeliver(CompactDeliver),
    /// The `Delivered` verdict of a `CompactDeliver` of this connection.
    CompactDelivered {
        /// That of the request.
        reference: u64,
        /// See [`crate::FlowReply::is_recipient_offline`].
        is_recipient_offline: bool,
    },
    /// A receipt with the relay and the boot id of the side's previous one on this connection.
    CompactReceipt {
        /// That of the receipt.
        durable_index: u64,
        /// That of the receipt.
        signature: Signature,
    },
    /// A `CompactDeliver` whose envelope is given by its difference from a recent one. Needs protocol version 4.
    CompactCopy(CompactDeliver<EnvelopeDelta>),
    /// Asks for a chunk of an attachment whose owner's home is the other side. Needs protocol version 4.
    ChunkRequest(u64, crate::attachment::ChunkQuery),
    /// Answers the `ChunkRequest` with the same id.
    ChunkResponse(u64, Result<Blob, ApiError>),
}

/// An envelope with the sender and the device of a *base*: the last copy of the same body that this
/// side has sent on this connection. It then replaces that base.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnvelopeDelta {
    /// The index of the base, from the most recently used.
    pub base_index: u8,
    /// The key minus that of the base, as big-endian integers.
    pub key_offset: i16,
    /// The receiving account.
    pub recipient: AccountId,
    /// How many bytes the ciphertext starts and ends with that start and end the base's.
    pub shared_lengths: (u16, u16),
    /// The bytes between those.
    pub part: Blob,
    /// The first digests of the proof.
    pub proof_start: Vec<Digest>,
    /// How many of the last digests of the base's proof follow them.
    pub shared_digest_count: u8,
    /// None if it is that of the base.
    pub signature: Option<Signature>,
}

/// A [`crate::FlowRequest`] whose route has the envelope's sender as its account, and the sending
/// side as its home.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CompactDeliver<E = Envelope> {
    /// Identifies the request in a `CompactDelivered`; none if its answer must be a `Message`.
    pub reference: Option<u64>,
    /// The `version`, `incarnation`, `standby` and `hop` of the sender's route.
    pub route: (u64, u64, bool, Option<Hop>),
    /// That of the request.
    pub incarnation: u64,
    /// That of the request.
    pub attempt: u32,
    /// That of the request.
    pub backlog: bool,
    /// That of the operation.
    pub envelope: E,
    /// That of the operation.
    pub previous_key: Option<MessageKey>,
    /// Those of the operation, except `UnsignedRoute`.
    pub extensions: Extensions<DeliverExtension>,
}

impl<E> CompactDeliver<E> {
    /// Returns this request with another form of its envelope.
    pub fn with_envelope<F>(self, envelope: F) -> CompactDeliver<F> {
        let Self {
            reference, route, incarnation, attempt, backlog, previous_key, extensions, ..
        } = self;
        CompactDeliver {
            reference,
            route,
            incarnation,
            attempt,
            backlog,
            envelope,
            previous_key,
            extensions,
        }
    }
}

impl LinkFrame {
    /// Returns the frame's form in protocol version 3, if it has one.
    pub fn into_version_3(mut self) -> Option<Self> {
        match &mut self {
            Self::TagKeyRequest(..) | Self::TagKeyResponse(..) | Self::Ephemeral(_) => return None,
            Self::ChunkRequest(..) | Self::ChunkResponse(..) => return None,
            Self::Message(PeerMessage::FlowRequest(request)) => {
                if let FlowOperation::Deliver { extensions, .. } = &mut request.operation {
                    extensions.0.clear();
                }
            }
            _ => {}
        }
        Some(self)
    }
}

/// Why a relay accepts no offered account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum OfferRefusal {
    #[error("its [admission] section or peers.blocklist excludes the account's home")]
    NotAdmitted,
    #[error("it is draining or closing")]
    Closing,
    #[error("its disk is nearly full")]
    DiskFull,
    #[error("the directory cannot reach its peer port")]
    PeerPortUnreachable,
}
