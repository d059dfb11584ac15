//! The reasons for which a request fails.

use vireo_mirror_rules::InvalidSegment;
use vireo_protocol::{AccountId, Address, ApiError, ErrorCode, InvalidSignature, RelayId};
use vireo_state::ReadError;

/// Why a request has no effect. The caller rolls back its writes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum RequestError {
    #[error(
        "the federation has not admitted this relay; ask the directory's operator to run `vireo \
         directory admit {0}`"
    )]
    NotAdmitted(RelayId),
    #[error("{0} is permanently decommissioned")]
    Decommissioned(RelayId),
    #[error("{0} is closing and can gain no more accounts")]
    Closing(RelayId),
    #[error("{0} has never been admitted")]
    UnknownRelay(RelayId),
    #[error("{0} is a point of small order, for which anyone can sign")]
    SmallOrderId(RelayId),
    #[error("a process of {0} is running and renews its lease; stop it first")]
    RelayRunning(RelayId),
    #[error("{0} is taken over, and must start again from its mirrors")]
    TakenOver(RelayId),
    #[error("{0} is not taken over; run `vireo directory take-over` first")]
    NotTakenOver(RelayId),
    #[error("the caller is not the exporter of {0}")]
    NotExporter(RelayId),
    #[error(
        "{0} may have renewed its lease in the last 3 seconds; if it is running, stop it or run \
         `vireo directory revoke` first"
    )]
    NotSilent(RelayId),
    #[error(
        "{0} has no mirror that another relay can read, so its accounts cannot be exported; a start \
         of the relay with its key serves them again, from its disk or a directory node's mirror"
    )]
    NotExportable(RelayId),
    #[error(
        "no running relay is a mirror or a fallback exporter of {0}; start one, or name a relay \
         with `vireo directory take-over --exporter`"
    )]
    NoExporter(RelayId),
    #[error("{exporter} cannot read the copy on a directory node, expected one of {expected:?}")]
    NotFallbackExporter { exporter: RelayId, expected: Vec<RelayId> },
    #[error("the offer of {0} is not another relay's offer to export the caller")]
    ForeignOffer(RelayId),
    #[error("the exporter {0} is not an admitted relay that renews its lease")]
    ExporterNotRunning(RelayId),
    #[error("{relay} has no mirror at {address:?}")]
    UnknownMirror { relay: RelayId, address: String },
    #[error("the descriptor names {named}, but the caller is {caller}")]
    ForeignDescriptor { named: RelayId, caller: RelayId },
    #[error(
        "the directory was restored from older data, and this request waits until the relays have \
         repaired it; its operator can run `vireo directory repair`"
    )]
    Repairing,
    #[error(
        "the directory may lack decisions about the account, and waits for other relays; its \
         operator can run `vireo directory repair`"
    )]
    Unconfirmed,
    #[error("the account has recorded another device list within the last second")]
    DeviceListTooFrequent,
    #[error("the account has recorded its settings more than once a second, beyond a burst of 32")]
    SettingsTooFrequent,
    #[error(
        "the settings do not name the incarnation and the newest device list of a registered account"
    )]
    OutdatedSettings,
    #[error("{relay} is not the home of {account}")]
    NotHome { relay: RelayId, account: AccountId },
    #[error("{address} is not in the domain of {relay}")]
    ForeignDomain { relay: RelayId, address: Address },
    #[error("{0} is taken")]
    AddressTaken(Address),
    #[error("the account already has the address {0}, which is permanent")]
    AccountHasAddress(Address),
    #[error(transparent)]
    LimitExceeded(ApiError),
    #[error(transparent)]
    InvalidSignature(#[from] InvalidSignature),
    #[error(transparent)]
    InvalidSegment(#[from] InvalidSegment),
    #[error(transparent)]
    Read(#[from] ReadError),
}

impl RequestError {
    pub(crate) fn check_limit(name: &str, actual: usize, maximum: usize) -> Result<(), Self> {
        ApiError::check_limit(name, actual, maximum).map_err(Self::LimitExceeded)
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        let code = match error {
            RequestError::NotAdmitted(_) | RequestError::Closing(_) => ErrorCode::NotAdmitted,
            RequestError::Decommissioned(_) => ErrorCode::Unauthorized,
            RequestError::DeviceListTooFrequent | RequestError::SettingsTooFrequent => {
                ErrorCode::RateLimited
            }
            RequestError::OutdatedSettings => ErrorCode::StaleIncarnation,
            RequestError::AddressTaken(address) => return Self::new_address_taken(&address),
            RequestError::NotHome { .. } => ErrorCode::Moving,
            RequestError::UnknownRelay(_) => ErrorCode::NotFound,
            RequestError::InvalidSegment(_)
            | RequestError::RelayRunning(_)
            | RequestError::TakenOver(_)
            | RequestError::NotTakenOver(_)
            | RequestError::NotExporter(_)
            | RequestError::NotSilent(_)
            | RequestError::NotExportable(_)
            | RequestError::NoExporter(_)
            | RequestError::NotFallbackExporter { .. }
            | RequestError::ForeignOffer(_)
            | RequestError::ExporterNotRunning(_)
            | RequestError::UnknownMirror { .. }
            | RequestError::SmallOrderId(_)
            | RequestError::ForeignDomain { .. }
            | RequestError::AccountHasAddress(_)
            | RequestError::ForeignDescriptor { .. } => ErrorCode::InvalidRequest,
            // The client repeats the request at another node.
            RequestError::Read(_) | RequestError::Repairing | RequestError::Unconfirmed => {
                ErrorCode::Unavailable
            }
            RequestError::LimitExceeded(error) => return error,
            RequestError::InvalidSignature(error) => return error.into(),
        };
        Self::new(code, error.to_string())
    }
}
