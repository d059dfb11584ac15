//! Requests that a device makes for its account, and their responses.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::attachment::{AttachmentRequest, StoredAttachment};
use crate::{
    AccountClosure, AccountId, ApiError, Blob, CommittedRoute, DeviceList, Envelope, Extensions,
    InitialSettings, KeyBundle, MessageKey, MessageStatus, Prekey, RelayId, Route, SettingsPage,
    SettingsQuery, SignatureChecks, Signed, StandbyPolicy, SubmitMany, Tag, TimelinePage, Verify,
};

/// A request of a logged-in device to its account's home.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AccountRequest {
    /// Saves a message. Answered with `Saved`.
    Submit(Submit),
    /// Answered with `Status`.
    GetStatus(MessageKey),
    /// Answered with `Timeline`.
    ReadTimeline(ReadTimeline),
    /// Raises the device's cursor: it has stored every entry up to the position. Answered with `Done`.
    Acknowledge(Cursor),
    /// Answered with `Account`.
    GetAccount,
    /// Replaces the device list with a higher version. Answered with `Done`.
    SetDevices(Signed<DeviceList>),
    /// Stores prekeys of this device. Answered with `Done`.
    AddPrekeys(PrekeyUpload),
    /// Replaces the standby routes. Answered with `Done`.
    SetStandbyRoutes(Vec<Signed<Route>>),
    /// Blocks or unblocks a sender. Answered with `Done`.
    SetBlocked {
        /// The sending account.
        sender: AccountId,
        /// Whether its messages expire instead of being appended.
        blocked: bool,
    },
    /// Sets or removes this device's wake-up endpoint. Answered with `Done`.
    SetPushSubscription(Option<PushSubscription>),
    /// Closes the account permanently; needs a login with the account key. Answered with `Done`.
    CloseAccount,
    /// Answered with `Settings`.
    GetSettings(SettingsQuery),
    /// Stores the policy of the current or the next route version. Answered with `Done`.
    SetStandbyPolicy(Signed<StandbyPolicy>),
    /// Answered with `StandbyPolicy`.
    GetStandbyPolicy,
    /// Until the next recovery, a device that is added cannot read the entries that any device has
    /// acknowledged by then. Answered with `Done`.
    HideHistory,
    /// Answered with `HighestKey`.
    GetHighestKey,
    /// Has the effect of the `Submit` of each copy, in order. Needs protocol version 4. Answered with `SavedMany`.
    SubmitMany(Box<SubmitMany>),
    /// Needs protocol version 4. Answered with `BlockChanges`.
    GetBlockChanges,
    /// Repeats a `SetBlocked` that a recovery has lost, unless `GetBlockChanges` lists `sender`. It is not listed
    /// itself. Needs protocol version 4. Answered with `Done`.
    RepeatBlocked {
        /// The sending account.
        sender: AccountId,
        /// Whether its messages expire instead of being appended.
        blocked: bool,
    },
    /// Needs protocol version 4.
    Attachment(AttachmentRequest),
    /// Has the effect of `GetStatus` for consecutive keys. Needs protocol version 4. Answered with `Statuses`.
    GetStatuses {
        /// The first key.
        first_key: MessageKey,
        /// The number of keys.
        key_count: u8,
    },
    /// Like `CloseAccount`, from any device. The home keeps the signature for a repair of the directory. Needs
    /// protocol version 4. Answered with `Done`.
    StoreClosure(Signed<AccountClosure>),
}

impl Verify for AccountRequest {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        match self {
            Self::Submit(submit) => {
                checks.add_tagged_envelope(&submit.envelope, submit.get_home_tag())
            }
            Self::SubmitMany(submit) => submit.add_checks(checks),
            Self::SetDevices(devices) => devices.add_checks(checks),
            Self::StoreClosure(closure) => closure.add_checks(checks),
            Self::SetStandbyRoutes(routes) => routes.add_checks(checks),
            Self::SetStandbyPolicy(policy) => {
                policy.add_checks(checks);
                policy.record.add_checks(checks);
            }
            Self::GetStatus(_)
            | Self::ReadTimeline(_)
            | Self::Acknowledge(_)
            | Self::GetAccount
            | Self::AddPrekeys(_)
            | Self::SetBlocked { .. }
            | Self::SetPushSubscription(_)
            | Self::GetSettings(_)
            | Self::GetStandbyPolicy
            | Self::HideHistory
            | Self::GetHighestKey
            | Self::GetBlockChanges
            | Self::GetStatuses { .. }
            | Self::RepeatBlocked { .. }
            | Self::Attachment(_)
            | Self::CloseAccount => {}
        }
    }
}

/// A request to save a message.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Submit {
    /// The message.
    pub envelope: Envelope,
    /// The previous key of the flow, if its result is outstanding. It must be saved first.
    pub after: Option<MessageKey>,
    /// The sending account's incarnation at the first attempt with this key.
    pub incarnation: u64,
    /// Needs protocol version 4.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    #[schema(ignore)]
    #[schema(value_type = Object)]
    pub extensions: Extensions<SubmitExtension>,
}

impl Submit {
    /// Creates a request without extensions.
    pub fn new(envelope: Envelope, after: Option<MessageKey>, incarnation: u64) -> Self {
        Self { envelope, after, incarnation, extensions: Extensions::default() }
    }

    /// Returns the tag for the sender's home.
    pub fn get_home_tag(&self) -> Option<Tag> {
        self.extensions.iter().find_map(|extension| match *extension {
            SubmitExtension::HomeTag(tag) => Some(tag),
            _ => None,
        })
    }

    /// Returns the relay that the device takes for the recipient's home.
    pub fn get_recipient_home(&self) -> Option<RelayId> {
        self.extensions.iter().find_map(|extension| match *extension {
            SubmitExtension::RecipientHome(home) => Some(home),
            _ => None,
        })
    }

    /// Returns the tag for the recipient's home.
    pub fn get_recipient_tag(&self) -> Option<Tag> {
        self.extensions.iter().find_map(|extension| match *extension {
            SubmitExtension::RecipientTag(tag) => Some(tag),
            _ => None,
        })
    }
}

/// The optional fields of a [`Submit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SubmitExtension {
    /// The envelope's tag for the sender's home.
    HomeTag(Tag),
    /// Its tag for the recipient's home.
    RecipientTag(Tag),
    /// The relay that the device takes for the recipient's home. If the sender's home knows another,
    /// it sends [`crate::RelayFrame::RecipientHome`].
    RecipientHome(RelayId),
}

/// A position in a timeline; position 0 precedes the first entry.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct Cursor {
    /// The account's incarnation.
    pub incarnation: u64,
    /// The position in that incarnation.
    pub position: u64,
}

/// A request for timeline entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct ReadTimeline {
    /// The last entry that the device has. With an earlier incarnation, the page starts at the
    /// first entry of the current one.
    pub after: Cursor,
    /// Maximum number of entries; at most 1,000 are returned.
    pub limit: u32,
    /// Reads the timeline that this relay kept after the account was recovered elsewhere.
    pub archived: bool,
}

/// New prekeys of one device.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct PrekeyUpload {
    /// Increases with each upload. A repeated upload is ignored, so no one-time key is issued twice.
    pub sequence: u64,
    /// One-time keys are appended, displacing the oldest past 200; a fallback key replaces the last.
    pub prekeys: Vec<Signed<Prekey>>,
}

/// Where the home sends content-free wake-ups for a device (RFC 8030).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct PushSubscription {
    /// The URL of the push resource.
    pub endpoint: String,
    /// The P-256 secret key (32 bytes) that the subscription is restricted to (RFC 8292), if any.
    /// The device chooses it, so that it stays valid when the account moves.
    pub vapid_key: Option<Blob>,
}

/// A request to become an account's home. The account's signature authorizes it; repeating it is
/// safe and returns its progress. Answered with `Placement`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Placement {
    /// The new route, which names the receiving relay.
    pub route: Signed<Route>,
    /// The initial state for a registration (version 1) or a recovery; absent for a move.
    pub initial_state: Option<InitialState>,
}

/// The state with which a registered or recovered account starts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct InitialState {
    /// The account's devices.
    pub devices: Signed<DeviceList>,
    /// Standby routes for the version after the new route.
    #[schema(max_items = 3)]
    pub standby_routes: Vec<Signed<Route>>,
}

impl Verify for Placement {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        self.route.add_checks(checks);
        if let Some(initial_state) = &self.initial_state {
            initial_state.devices.add_checks(checks);
            initial_state.standby_routes.add_checks(checks);
        }
    }
}

/// A move that becomes a recovery if the current home is decommissioned, cannot read the account's
/// data, or has not released it after `delay_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MoveOrRecover {
    /// The route of `recovery`, but with the current incarnation.
    pub move_route: Signed<Route>,
    /// The recovery.
    pub recovery: Placement,
    /// The settings with which the recovered account starts.
    pub settings: Signed<InitialSettings>,
    /// Counts from the first request. A copy that progresses gets up to an hour more.
    pub delay_ms: u64,
}

impl Verify for MoveOrRecover {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        self.move_route.add_checks(checks);
        self.recovery.add_checks(checks);
        self.settings.add_checks(checks);
    }
}

/// The successful result of a request.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AccountResponse {
    /// The change is durable.
    Done,
    /// The message is durable, by this or an earlier attempt, and has this status now.
    Saved(MessageStatus),
    /// The status of a message.
    Status(MessageStatus),
    /// Timeline entries.
    Timeline(TimelinePage),
    /// The account as the requesting device sees it.
    Account(Box<AccountInfo>),
    /// The progress of a registration, move or recovery.
    Placement(PlacementStatus),
    /// An account's device list and prekeys.
    Keys(KeyBundle),
    /// One page of the account's settings.
    Settings(SettingsPage),
    /// The last stored standby policy, which may be for another route version.
    StandbyPolicy(Option<Signed<StandbyPolicy>>),
    /// The highest key that any device has saved in this incarnation, or the all-zero key.
    HighestKey(MessageKey),
    /// For each copy, what its `Submit` would have returned. No copy is saved if the whole request is refused.
    SavedMany(Vec<Result<MessageStatus, ApiError>>),
    /// The last `SetBlocked` of this incarnation for each of the last 64 senders, oldest first.
    BlockChanges(Vec<crate::BlockChange>),
    /// An attachment of the account.
    Attachment(StoredAttachment),
    /// One page of the account's attachments.
    Attachments(Vec<StoredAttachment>),
    /// The ciphertext of one chunk of an attachment.
    Chunk(Blob),
    /// For each key, its status or the code of the error that `GetStatus` would have returned.
    Statuses(Vec<Result<MessageStatus, crate::ErrorCode>>),
}

/// An account as one of its devices sees it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct AccountInfo {
    /// The current route.
    pub route: CommittedRoute,
    /// The current device list.
    pub devices: Signed<DeviceList>,
    /// The position of the newest timeline entry.
    pub last_position: u64,
    /// The highest position that this device has acknowledged.
    pub acknowledged_position: u64,
    /// The number of unresolved outgoing messages.
    pub pending_message_count: u64,
    /// The size of the retained timeline entries.
    pub timeline_bytes: u64,
    /// The number of this device's unclaimed one-time prekeys.
    pub prekey_count: u32,
    /// Whether this device has a fallback prekey.
    pub has_fallback_prekey: bool,
    /// The destinations of the standby routes for the next version.
    pub standby_homes: Vec<RelayId>,
    /// Whether the account has been closed.
    pub closed: bool,
}

/// The progress of a registration, move or recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PlacementStatus {
    /// The relay is the home and serves the account.
    Complete(CommittedRoute),
    /// The relay waits for the directory.
    AwaitingDirectory,
    /// The relay copies the account from its current home.
    Copying {
        /// The current home.
        source: RelayId,
        /// Whether the link to the current home is up.
        source_reachable: bool,
        /// The size of the data copied in this attempt.
        copied_bytes: u64,
        /// The approximate size of the account; 0 until the current home answers.
        estimated_bytes: u64,
    },
    /// The directory holds the claim until the current home acknowledges it or loses its lease.
    Claiming {
        /// The current home.
        source: RelayId,
    },
}
