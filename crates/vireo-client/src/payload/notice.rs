//! The notices that libraries exchange.

use serde::{Deserialize, Serialize};
use vireo_protocol::{
    AccountId, Address, AddressBinding, Cursor, DeviceId, MessageKey, RelayId, RouteRank, Timestamp,
};

use super::attributes::Target;
use super::{Original, RepairToken};
use crate::message_id::HeaderId;
use crate::{RepairFailure, SentStatus};

/// A signed message between libraries. It is not encrypted, so that it needs no working session.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// Asks `device` to send a message again.
    RepairRequest { device: DeviceId, original: Original, token: Option<RepairToken> },
    /// Tells the requesting `device` that no resend follows.
    RepairRefused { device: DeviceId, id: HeaderId, reason: RepairFailure },
    /// From the requester to itself: ends the repair, unless the content has arrived by then.
    RepairEnded { sender: AccountId, original: Original, reason: RepairFailure },
    /// Tells the sending account that the requester no longer waits.
    RepairAbandoned { original: Original, reason: RepairFailure },
    /// Asks `device` of the same account to send the envelope of copies with `key` again.
    CopyRequest { device: DeviceId, key: MessageKey },
    /// From a device to its own account: the timeline entry for a failure that the home does not
    /// report.
    Undelivered {
        recipient: AccountId,
        key: MessageKey,
        outbox_id: Option<u64>,
        status: SentStatus,
    },
    /// From a device to its own account: the timeline entry for a change of the device list.
    DevicesChanged { added: Vec<DeviceId>, removed: Vec<DeviceId> },
    /// Names delivered messages that may be lost. Each of `devices` requests those that it lacks.
    Offer { devices: Vec<DeviceId>, originals: Vec<Original> },
    /// The messages that a device has shown, and those that it lacks and may not request.
    OfferAnswer { shown: Vec<HeaderId>, missing: Vec<HeaderId> },
    /// From a restored profile to `device`: asks for a new session, and names the messages that it
    /// had shown before the restore and cannot decrypt now.
    Replayed { device: DeviceId, ids: Vec<HeaderId> },
    /// From a device to its own account: the timeline entry for its resends.
    Resent { recipient: AccountId, device: DeviceId, keys: Vec<MessageKey> },
    /// From a device to itself: the position for an entry that it has read from an archive.
    Placeholder { id: PlaceholderId },
    /// From a device to its own account: it lacks these messages, which a device of `recipient`
    /// lacks too. With `is_requested`, it has refused that device's request.
    NotStored { recipient: AccountId, ids: Vec<HeaderId>, is_requested: bool },
    /// A message that its sender took for a possible repetition is new to this device.
    FirstRead { id: HeaderId },
    /// From a device to itself: the entries that it acknowledges without having shown their message.
    /// A restored profile resumes their repairs.
    Unshown { cursors: Vec<Cursor> },
    /// From a device to its own account: `devices` have no copies of its messages up to `key`.
    CopiesOmitted { devices: Vec<DeviceId>, key: MessageKey },
    /// From a device to its own account, after a recovery: whether each sender was blocked at that time.
    Blocks { observations: Vec<(AccountId, HomeTime, bool)> },
    /// From a recovering device to its own account: the home that keeps an archive for `devices`.
    FormerHome { archive: Archive, devices: Vec<DeviceId> },
    /// From a device to itself: it has read each of these archives only up to the given position. It
    /// shows any further entry at a later [`Notice::Placeholder`].
    UnreadArchives { archives: Vec<(Archive, u64)> },
    /// From an imported device to its own account: the home's highest key while `device` was the only one.
    OnlyDeviceKey { device: DeviceId, key: MessageKey },
    /// Deletes a message: from its `author` to both accounts, or else from a device to its own account.
    Deleted { author: AccountId, target: Target, is_for_everyone: bool },
    /// Asks `device` of the same account to repeat the envelopes of copies in `range`.
    CopyRangeRequest { device: DeviceId, range: KeyRange },
    /// Ends the answer to the request of `device`, which has yet to request `range`.
    CopyRangeRest { device: DeviceId, range: KeyRange },
    /// From a device to its own account: a drain or a takeover has committed the route of `rank`.
    HomeChanged { rank: RouteRank, home: RelayId, previous_home: Option<RelayId> },
    /// Only queued: it is sent as an [`Extension::Addresses`](super::Extension::Addresses).
    Addresses(AddressNotice),
    /// To the sender of an attachment, which a device of the recipient could not download.
    AttachmentUnavailable { id: vireo_protocol::attachment::AttachmentId },
}

/// What a device tells others about addresses, encrypted.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum AddressNotice {
    /// The sender's own binding.
    Sender(Box<AddressBinding>),
    /// To the own account: addresses that the device has pinned.
    Pins(Vec<AddressBinding>),
    /// To the own account: the timeline entry for a second binding of a pinned address.
    Conflict { address: Address, pinned: AccountId, claimant: AccountId },
    /// To the own account: contacts that the user has accepted.
    Accepted(Vec<AccountId>),
}

/// Includes both ends.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct KeyRange {
    pub first: MessageKey,
    pub last: MessageKey,
}

impl Notice {
    /// Has no effect other than that of its envelope's extensions.
    pub const EMPTY: Self = Self::OfferAnswer { shown: Vec::new(), missing: Vec::new() };

    pub(super) fn count_ids(&self) -> usize {
        match self {
            Self::Offer { originals, .. } => originals.len(),
            Self::Blocks { observations } => observations.len(),
            Self::OfferAnswer { shown, missing } => shown.len() + missing.len(),
            Self::Replayed { ids, .. } | Self::NotStored { ids, .. } => ids.len(),
            _ => 0,
        }
    }

    /// Lists the ids of the receiving account's messages.
    pub fn list_receiver_ids(&mut self) -> Vec<&mut HeaderId> {
        match self {
            Self::RepairRequest { original, .. } | Self::RepairAbandoned { original, .. } => {
                vec![&mut original.id]
            }
            Self::OfferAnswer { shown, missing } => shown.iter_mut().chain(missing).collect(),
            Self::Replayed { ids, .. } => ids.iter_mut().collect(),
            Self::FirstRead { id } => vec![id],
            _ => Vec::new(),
        }
    }

    /// Lists the ids of the sending account's messages that a repair concerns.
    pub fn list_sender_ids(&mut self) -> Vec<&mut HeaderId> {
        match self {
            Self::Offer { originals, .. } => {
                originals.iter_mut().map(|original| &mut original.id).collect()
            }
            Self::RepairRefused { id, .. } => vec![id],
            _ => Vec::new(),
        }
    }

    /// Returns whether the notice is the envelope's content. Any other is an extension beside [`Self::EMPTY`],
    /// so that a client that does not know it skips it.
    pub fn is_content(&self) -> bool {
        matches!(
            self,
            Self::RepairRequest { .. }
                | Self::RepairRefused { .. }
                | Self::RepairEnded { .. }
                | Self::RepairAbandoned { .. }
                | Self::CopyRequest { .. }
                | Self::Undelivered { .. }
                | Self::DevicesChanged { .. }
                | Self::Offer { .. }
                | Self::OfferAnswer { .. }
        )
    }

    /// Returns whether only this notice records that a timeline entry was not read.
    pub fn is_reply(&self) -> bool {
        matches!(
            self,
            Self::RepairRequest { .. }
                | Self::RepairAbandoned { .. }
                | Self::OfferAnswer { .. }
                | Self::Replayed { .. }
                | Self::Unshown { .. }
                | Self::UnreadArchives { .. }
        )
    }

    /// Returns whether the notice asks `own_device` for a new session.
    pub fn is_request_to(&self, own_device: DeviceId) -> bool {
        matches!(self, Self::RepairRequest { device, .. } | Self::CopyRequest { device, .. } | Self::CopyRangeRequest { device, .. } | Self::Replayed { device, .. } if *device == own_device)
    }

    /// Returns whether `own_device` handles the notice even if it does not read its timeline.
    pub fn is_handled_by_scan(&self, own_device: DeviceId) -> bool {
        self.is_request_to(own_device)
            || matches!(
                self,
                Self::RepairRequest { .. }
                    | Self::OfferAnswer { .. }
                    | Self::FirstRead { .. }
                    | Self::Deleted { .. }
            )
    }
}

/// A relay that was a home in `incarnation`. Only the last one has the archive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Archive {
    pub relay: RelayId,
    pub incarnation: u64,
}

/// A time on the clock of the account's home.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct HomeTime {
    pub incarnation: u64,
    pub timestamp: Timestamp,
}

/// Bounds the work for one notice. An offer of this many messages has 32 KiB.
pub(crate) const MAX_NOTICE_IDS: usize = 1024;

/// The cursor of an entry in its archive: the incarnation and the position, both big-endian. An
/// earlier release chose random bytes, which name no archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PlaceholderId(pub [u8; 16]);

impl From<Cursor> for PlaceholderId {
    fn from(Cursor { incarnation, position }: Cursor) -> Self {
        Self((u128::from(incarnation) << 64 | u128::from(position)).to_be_bytes())
    }
}

impl From<PlaceholderId> for Cursor {
    fn from(id: PlaceholderId) -> Self {
        let value = u128::from_be_bytes(id.0);
        Self { incarnation: (value >> 64) as u64, position: value as u64 }
    }
}
