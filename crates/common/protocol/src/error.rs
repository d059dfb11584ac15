//! The refusals that a relay sends to a device.

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;
use utoipa::ToSchema;

use crate::{AccountId, CommittedRoute, DecodeError, InvalidSignature};

/// A refused request. Nothing was changed by this attempt, unless the code is `unavailable`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{detail}")]
pub struct ApiError {
    /// The cause, for programs.
    pub code: ErrorCode,
    /// The cause, for people.
    pub detail: String,
    /// The account's newer route, with `moved` and `route_conflict`.
    pub route: Option<Box<CommittedRoute>>,
    /// The suggested delay before a retry.
    pub retry_after_ms: Option<u32>,
}

impl ApiError {
    /// Creates an error without a route or a retry delay.
    pub fn new(code: ErrorCode, detail: impl Into<String>) -> Self {
        Self { code, detail: detail.into(), route: None, retry_after_ms: None }
    }

    /// Creates the redirect to the home that `route` names.
    pub fn new_moved(route: CommittedRoute) -> Self {
        let detail =
            format!("the account's home is {} at route version {}", route.home, route.rank());
        Self::new(ErrorCode::Moved, detail).with_route(route)
    }

    /// Creates the error for an account that the directory does not know.
    pub fn new_not_registered(account: AccountId) -> Self {
        Self::new(
            ErrorCode::AccountNotFound,
            format!("{account} is not registered in this federation"),
        )
    }

    /// Creates the error for an address of another account.
    pub fn new_address_taken(address: &crate::Address) -> Self {
        Self::new(ErrorCode::AddressTaken, format!("{address} is taken; choose another name"))
    }

    /// Attaches the account's newer route.
    pub fn with_route(self, route: CommittedRoute) -> Self {
        Self { route: Some(Box::new(route)), ..self }
    }

    /// Attaches a retry delay.
    pub fn with_retry_after_ms(self, retry_after_ms: u32) -> Self {
        Self { retry_after_ms: Some(retry_after_ms), ..self }
    }

    /// Returns a `too_large` error that names the parameter if `value` exceeds `maximum`.
    pub fn check_limit(name: &str, value: usize, maximum: usize) -> Result<(), Self> {
        if value > maximum {
            return Err(Self::new(
                ErrorCode::TooLarge,
                format!("{name} is {value}; the maximum is {maximum}"),
            ));
        }
        Ok(())
    }
}

impl From<InvalidSignature> for ApiError {
    fn from(error: InvalidSignature) -> Self {
        Self::new(ErrorCode::InvalidSignature, error.to_string())
    }
}

impl From<DecodeError> for ApiError {
    fn from(error: DecodeError) -> Self {
        Self::new(ErrorCode::InvalidRequest, error.to_string())
    }
}

/// The cause of a refusal.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
    IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    /// The request is malformed or inconsistent.
    InvalidRequest,
    /// A signature does not verify.
    InvalidSignature,
    /// A length or count exceeds its limit.
    TooLarge,
    /// The request needs a login by an active device of the account.
    Unauthorized,
    /// The relay does not admit this registration, move or recovery.
    NotAdmitted,
    /// The account is not registered in the federation.
    AccountNotFound,
    /// The account has been closed.
    AccountClosed,
    /// The message, relay or other resource does not exist.
    NotFound,
    /// The account's home is the relay that `route` names.
    Moved,
    /// The account is changing home.
    Moving,
    /// Another route has been committed for the requested version.
    RouteConflict,
    /// The home has a different device list of the same or a higher version.
    DeviceListConflict,
    /// The message key was used with different content.
    KeyConflict,
    /// The outcome of the message key is no longer known here.
    KeyTooOld,
    /// The message key is over 5 minutes in the future.
    KeyInFuture,
    /// The message key is not above the last key of its flow.
    KeyOutOfOrder,
    /// The message that `after` names has not been saved.
    AfterNotSaved,
    /// The request names an earlier incarnation: the account has been recovered since.
    StaleIncarnation,
    /// The account's outbox is full.
    QuotaExceeded,
    /// The device or the account exceeds its request rate, or its messages for an hour.
    RateLimited,
    /// The relay has more work than it can complete.
    Overloaded,
    /// The node cannot serve now. The request may or may not have taken effect.
    Unavailable,
    /// Stored data that the request needs is damaged.
    DataDamaged,
    /// The home's operator has suspended the account, which can still read and move. Needs protocol
    /// version 4.
    AccountSuspended,
    /// The address belongs to another account. Needs protocol version 4.
    AddressTaken,
}

impl ErrorCode {
    /// Returns the code's name in snake case, as in JSON.
    pub fn name(self) -> &'static str {
        self.into()
    }

    /// Returns whether the same request can succeed later at the same relay.
    pub fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::Moving
                | Self::KeyInFuture
                | Self::AfterNotSaved
                | Self::QuotaExceeded
                | Self::RateLimited
                | Self::Overloaded
                | Self::Unavailable
        )
    }
}
