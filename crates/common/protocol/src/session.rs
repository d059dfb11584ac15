//! The WebSocket session between a device and a relay (`GET /v1/socket`).
//!
//! Each binary WebSocket message is one encoded frame. The relay sends `Hello` first. Requests may
//! be pipelined, also directly behind `Login`; those for one account take effect in order.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::directory::{ForwardedRequest, ForwardedResponse};
use crate::{
    AccountId, AccountRequest, AccountResponse, ApiError, Cursor, DeviceId, EncryptedTagKey,
    Ephemeral, ErrorCode, FederationInfo, FleetRecord, InitialSettings, KeyQuery,
    MIN_PROTOCOL_VERSION, MessageKey, MessageStatus, MoveOrRecover, Nonce, PROTOCOL_VERSION,
    Placement, Receipt, RelayDescriptor, RelayId, Signable, Signed, TimelineEntry, Timestamp,
};

/// A frame from a device.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientFrame {
    /// Chosen by the device and echoed in the response.
    pub request_id: u64,
    /// The request.
    pub request: Request,
}

/// A request on a session.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// Authenticates the session and ends any earlier subscription. Answered with `Account(Account)`.
    Login(Signed<Login>),
    /// A request for the logged-in account. Answered with `Account`.
    Account(AccountRequest),
    /// Pushes every entry after the cursor, stored or new. Answered with `Subscribed` first.
    Subscribe(Cursor),
    /// Gets the keys of any account of the federation; needs a login. Answered with `Account(Keys)`.
    GetKeys(KeyQuery),
    /// Registers, moves or recovers an account; needs no login. Answered with `Account(Placement)`.
    ///
    /// From protocol version 4, the client states that the key signs no other first route.
    Place {
        /// The request.
        placement: Placement,
        /// An invite code, if the relay requires one.
        invite: Option<String>,
    },
    /// Gets one relay's descriptor; needs no login. Answered with `Relays`.
    GetRelay(RelayId),
    /// Gets the descriptors of up to 16 other relays, drawn at random, as standby destinations;
    /// needs no login. Answered with `Relays`.
    SampleRelays,
    /// Presents the last receipt that this relay issued to the device. Answered with `Account(Done)`.
    PresentReceipt(Signed<Receipt>),
    /// Reads the relay's clock, as in `Hello`; needs no login. Answered with `Time`.
    GetTime,
    /// Like `Place`, for a recovery whose settings apply from its first moment.
    Recover {
        /// The request.
        placement: Placement,
        /// An invite code, if the relay requires one.
        invite: Option<String>,
        /// The account's settings.
        settings: Signed<InitialSettings>,
    },
    /// Like `Recover`, but tries a move first. Answered with the move's `Account(Placement)`, and
    /// once the recovery has committed, with `route_conflict`.
    MoveOrRecover {
        /// The request.
        request: Box<MoveOrRecover>,
        /// An invite code, if the relay requires one.
        invite: Option<String>,
    },
    /// For how many milliseconds, at most 1,000, `Resolved` may wait for another frame. It starts
    /// at 0. Unless it is 0, a successful response to [`NOTIFICATION_REQUEST_ID`] waits for the next
    /// frame, ping or pong. Needs a login. Answered with `Account(Done)`.
    SetNotificationDelay(u32),
    /// Gets a device's tag key. Needs protocol version 4. Answered with `TagKey`.
    GetTagKey {
        /// The device.
        device: DeviceId,
        /// The relay that is to issue the key. Another than this one needs a login.
        relay: RelayId,
    },
    /// Forwards a message of the logged-in device to the recipient's subscribed devices, once. Needs protocol
    /// version 4. Answered with `Account(Done)`.
    SendEphemeral(Box<Signed<Ephemeral>>),
    /// Reports a sender to the operators of both homes. Needs a login and protocol version 4.
    /// Answered with `Account(Done)`.
    Report(Report),
    /// Gets the record of this relay's fleet; needs no login. Needs protocol version 4. Answered with `Fleet`.
    GetFleet,
    /// Passes a request to the directory; needs no login. Needs protocol version 4. Answered with `Forwarded`.
    ForwardToDirectory(ForwardedRequest),
    /// Binds an address of the relay's domain to the logged-in account. Needs protocol version 4.
    /// Answered with `Address`.
    ClaimAddress(Signed<crate::AddressClaim>),
    /// Gets a chunk of any account's attachment. Without a login, only that account's home answers.
    /// Needs protocol version 4. Answered with `Account(Chunk)`.
    GetChunk(crate::attachment::ChunkQuery),
}

/// An account's complaint about another, from which it has received a message.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// The reported account.
    pub sender: AccountId,
    /// Text for the operators, of at most 500 bytes.
    #[serde(default)]
    pub reason: String,
}

/// The id of any number of requests whose responses the device does not wait for.
pub const NOTIFICATION_REQUEST_ID: u64 = 0;
/// A relay lowers a longer [`Request::SetNotificationDelay`] to this.
pub const MAX_NOTIFICATION_DELAY: std::time::Duration = std::time::Duration::from_secs(1);

/// The successful result of a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Response {
    /// A result that concerns an account.
    Account(AccountResponse),
    /// The subscription has started.
    Subscribed {
        /// The incarnation of the entries that follow.
        incarnation: u64,
        /// Entries below this position have been dropped and are not pushed.
        first_retained_position: u64,
        /// The position of the newest entry.
        last_position: u64,
    },
    /// Relay descriptors.
    Relays(Vec<Signed<RelayDescriptor>>),
    /// The time on the relay's clock.
    Time(Timestamp),
    /// A device's key for the tags of its envelopes.
    TagKey(EncryptedTagKey),
    /// The record of the relay's fleet, if it is a cell.
    Fleet(Option<Signed<FleetRecord>>),
    /// The directory's response.
    Forwarded(Box<Signed<ForwardedResponse>>),
    /// The binding of the account's address.
    Address(Box<crate::AddressBinding>),
}

/// A frame from a relay.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RelayFrame {
    /// The first frame.
    Hello {
        /// The relay and its federation.
        info: RelayInfo,
        /// The challenge for logins on this connection.
        nonce: Nonce,
    },
    /// The answer to a request.
    Response {
        /// The id of the request.
        request_id: u64,
        /// The result.
        result: Result<Response, ApiError>,
    },
    /// The next entry of the subscription.
    Entry(TimelineEntry),
    /// A message of the logged-in device has its final status.
    Resolved {
        /// The message's key.
        key: MessageKey,
        /// The final status.
        status: MessageStatus,
    },
    /// A receipt to keep and to present on the next connection.
    Receipt(Signed<Receipt>),
    /// The last frame: why the relay closes the connection, for example `moved`.
    Closing(ApiError),
    /// An unverified message that no timeline has. Needs protocol version 4.
    Ephemeral(Box<Signed<Ephemeral>>),
    /// Corrects the [`crate::SubmitExtension::RecipientHome`] of a submit.
    RecipientHome {
        /// The recipient.
        recipient: AccountId,
        /// Its home, as far as this relay knows.
        home: RelayId,
    },
}

/// A relay's description of itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct RelayInfo {
    /// The relay's id and addresses.
    pub descriptor: Signed<RelayDescriptor>,
    /// The relay's federation.
    pub federation: FederationInfo,
    /// The relay's clock, from which a device corrects its message keys.
    pub time: Timestamp,
}

impl RelayInfo {
    /// Returns the protocol version of a session with this relay, or none if there is no common one.
    pub fn get_protocol_version(&self) -> Option<u32> {
        crate::select_protocol_version(&self.descriptor.protocol_versions)
    }
}

/// The query string of `GET /v1/socket`.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct SocketQuery {
    /// The newest protocol version that the device implements; absent for version 3.
    pub protocol_version: Option<u32>,
}

impl SocketQuery {
    /// Returns the protocol version of the session.
    pub fn get_protocol_version(self) -> Result<u32, ApiError> {
        match self.protocol_version.unwrap_or(MIN_PROTOCOL_VERSION) {
            version @ MIN_PROTOCOL_VERSION.. => Ok(version.min(PROTOCOL_VERSION)),
            version => Err(ApiError::new(
                ErrorCode::InvalidRequest,
                format!("protocol_version is {version}; the minimum is {MIN_PROTOCOL_VERSION}"),
            )),
        }
    }
}

/// A device's answer to a relay's challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Login {
    /// The relay that issued the challenge.
    pub relay: RelayId,
    /// The challenge.
    pub nonce: Nonce,
    /// The account.
    pub account: AccountId,
    /// The device, which signs the login.
    pub device: DeviceId,
}

impl Signable for Login {
    const DOMAIN: &'static str = "vireo/login/1";

    fn get_signer(&self) -> [u8; 32] {
        self.device.0
    }
}

/// On a WebSocket handshake, asks a follower to wait a few seconds for leadership before refusing.
pub const WAIT_FOR_LEADERSHIP_HEADER: &str = "vireo-wait-for-leadership";
/// On a follower's status 503, holds the client URL of the relay's leader.
pub const LEADER_HEADER: &str = "vireo-leader";
/// The longest time between two messages of `GET /v1/leader`.
pub const LEADER_REPORT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(45);

/// Returns the time over which a node with `connection_count` connections closes those of
/// `GET /v1/leader`, once it is no longer a follower. Each device then opens another.
pub fn compute_watch_closing_period(connection_count: u64) -> std::time::Duration {
    const CLOSINGS_PER_SECOND: u64 = 300;
    const MAX_PERIOD_MS: u64 = 30_000;
    let period_ms = connection_count.saturating_mul(1000) / CLOSINGS_PER_SECOND;
    std::time::Duration::from_millis(period_ms.min(MAX_PERIOD_MS))
}
