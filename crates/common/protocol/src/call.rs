//! The requests of a device, each paired with the type of its result.

use crate::attachment::StoredAttachment;
use crate::directory::{ForwardedRequest, ForwardedResponse};
use crate::{
    AccountInfo, AccountRequest, AccountResponse, ApiError, DeviceId, EncryptedTagKey, Ephemeral,
    ErrorCode, FleetRecord, InitialSettings, KeyBundle, KeyQuery, Login, MessageKey, MessageStatus,
    MoveOrRecover, Placement, PlacementStatus, ReadTimeline, RelayDescriptor, RelayId, Request,
    Response, SettingsPage, SettingsQuery, Signed, StandbyPolicy, Submit, SubmitMany, TimelinePage,
    Timestamp,
};

/// A request whose response holds an `Output`.
#[derive(Clone, Debug)]
pub struct Call<Output, Body = Request> {
    /// What to send.
    pub request: Body,
    /// Converts the response.
    pub parse_response: fn(Response) -> Result<Output, UnexpectedResponse>,
}

/// A [`Call`] for the logged-in account.
pub type AccountCall<Output> = Call<Output, AccountRequest>;

/// A response has another variant than its request specifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the response is not `{expected}`")]
pub struct UnexpectedResponse {
    /// The specified variant.
    pub expected: &'static str,
}

/// For a relay, whose partition has then answered with an unknown effect.
impl From<UnexpectedResponse> for ApiError {
    fn from(error: UnexpectedResponse) -> Self {
        Self::new(ErrorCode::Unavailable, error.to_string())
    }
}

impl<Output> From<AccountCall<Output>> for Call<Output> {
    fn from(call: AccountCall<Output>) -> Self {
        Self { request: Request::Account(call.request), parse_response: call.parse_response }
    }
}

/// [`AccountRequest::Submit`].
pub fn submit_message(submit: Submit) -> AccountCall<MessageStatus> {
    Call { request: AccountRequest::Submit(submit), parse_response: Response::into_saved }
}

/// [`AccountRequest::SubmitMany`].
pub fn submit_copies(submit: SubmitMany) -> AccountCall<Vec<Result<MessageStatus, ApiError>>> {
    Call {
        request: AccountRequest::SubmitMany(Box::new(submit)),
        parse_response: Response::into_saved_many,
    }
}

/// [`AccountRequest::GetStatus`].
pub fn get_status(key: MessageKey) -> AccountCall<MessageStatus> {
    Call { request: AccountRequest::GetStatus(key), parse_response: Response::into_status }
}

/// [`AccountRequest::ReadTimeline`].
pub fn read_timeline(read: ReadTimeline) -> AccountCall<TimelinePage> {
    Call { request: AccountRequest::ReadTimeline(read), parse_response: Response::into_timeline }
}

/// [`AccountRequest::GetAccount`].
pub fn get_account() -> AccountCall<Box<AccountInfo>> {
    Call { request: AccountRequest::GetAccount, parse_response: Response::into_account }
}

/// [`AccountRequest::GetSettings`].
pub fn get_settings(query: SettingsQuery) -> AccountCall<SettingsPage> {
    Call { request: AccountRequest::GetSettings(query), parse_response: Response::into_settings }
}

/// [`AccountRequest::GetStandbyPolicy`].
pub fn get_standby_policy() -> AccountCall<Option<Signed<StandbyPolicy>>> {
    Call {
        request: AccountRequest::GetStandbyPolicy,
        parse_response: Response::into_standby_policy,
    }
}

/// [`AccountRequest::GetHighestKey`].
pub fn get_highest_key() -> AccountCall<MessageKey> {
    Call { request: AccountRequest::GetHighestKey, parse_response: Response::into_highest_key }
}

/// [`AccountRequest::GetStatuses`].
pub fn get_statuses(
    first_key: MessageKey,
    key_count: u8,
) -> AccountCall<Vec<Result<MessageStatus, crate::ErrorCode>>> {
    Call {
        request: AccountRequest::GetStatuses { first_key, key_count },
        parse_response: Response::into_statuses,
    }
}

/// [`AccountRequest::GetBlockChanges`].
pub fn get_block_changes() -> AccountCall<Vec<crate::BlockChange>> {
    Call { request: AccountRequest::GetBlockChanges, parse_response: Response::into_block_changes }
}

/// A `request` that is answered with `Done`.
pub fn update_account(request: AccountRequest) -> AccountCall<()> {
    Call { request, parse_response: Response::into_done }
}

/// [`Request::Login`].
pub fn log_in(login: Signed<Login>) -> Call<Box<AccountInfo>> {
    Call { request: Request::Login(login), parse_response: Response::into_account }
}

/// [`Request::GetKeys`].
pub fn get_keys(query: KeyQuery) -> Call<KeyBundle> {
    Call { request: Request::GetKeys(query), parse_response: Response::into_keys }
}

/// [`Request::GetTagKey`].
pub fn get_tag_key(device: DeviceId, relay: RelayId) -> Call<EncryptedTagKey> {
    Call { request: Request::GetTagKey { device, relay }, parse_response: Response::into_tag_key }
}

/// [`Request::SendEphemeral`].
pub fn send_ephemeral(message: Signed<Ephemeral>) -> Call<()> {
    Call { request: Request::SendEphemeral(Box::new(message)), parse_response: Response::into_done }
}

/// [`Request::Report`].
pub fn report_sender(report: crate::Report) -> Call<()> {
    Call { request: Request::Report(report), parse_response: Response::into_done }
}

/// [`Request::Place`].
pub fn place_account(placement: Placement, invite: Option<String>) -> Call<PlacementStatus> {
    Call { request: Request::Place { placement, invite }, parse_response: Response::into_placement }
}

/// [`Request::Recover`].
pub fn recover_account(
    placement: Placement,
    invite: Option<String>,
    settings: Signed<InitialSettings>,
) -> Call<PlacementStatus> {
    Call {
        request: Request::Recover { placement, invite, settings },
        parse_response: Response::into_placement,
    }
}

/// [`Request::MoveOrRecover`].
pub fn move_or_recover(request: MoveOrRecover, invite: Option<String>) -> Call<PlacementStatus> {
    Call {
        request: Request::MoveOrRecover { request: Box::new(request), invite },
        parse_response: Response::into_placement,
    }
}

/// [`Request::GetRelay`].
pub fn get_relay(relay: RelayId) -> Call<Vec<Signed<RelayDescriptor>>> {
    Call { request: Request::GetRelay(relay), parse_response: Response::into_relays }
}

/// [`Request::GetFleet`].
pub fn get_fleet() -> Call<Option<Signed<FleetRecord>>> {
    Call { request: Request::GetFleet, parse_response: Response::into_fleet }
}

/// [`Request::ForwardToDirectory`].
pub fn forward_to_directory(request: ForwardedRequest) -> Call<Box<Signed<ForwardedResponse>>> {
    Call { request: Request::ForwardToDirectory(request), parse_response: Response::into_forwarded }
}

/// [`Request::ClaimAddress`].
pub fn claim_address(claim: Signed<crate::AddressClaim>) -> Call<Box<crate::AddressBinding>> {
    Call { request: Request::ClaimAddress(claim), parse_response: Response::into_address }
}

/// [`Request::SampleRelays`].
pub fn sample_relays() -> Call<Vec<Signed<RelayDescriptor>>> {
    Call { request: Request::SampleRelays, parse_response: Response::into_relays }
}

/// Defines one method of [`Response`] for each variant, which returns its content.
macro_rules! define_parsers {
    ($($name:ident -> $output:ty { $variant:literal, $pattern:pat => $content:expr })*) => {
        impl Response {$(
            #[doc = concat!("Returns the content of `", $variant, "`.")]
            pub fn $name(self) -> Result<$output, UnexpectedResponse> {
                match self {
                    $pattern => Ok($content),
                    _ => Err(UnexpectedResponse { expected: $variant }),
                }
            }
        )*}
    };
}

define_parsers! {
    into_done -> () { "Done", Self::Account(AccountResponse::Done) => () }
    into_saved -> MessageStatus { "Saved", Self::Account(AccountResponse::Saved(status)) => status }
    into_saved_many -> Vec<Result<MessageStatus, ApiError>> {
        "SavedMany", Self::Account(AccountResponse::SavedMany(results)) => results
    }
    into_status -> MessageStatus {
        "Status", Self::Account(AccountResponse::Status(status)) => status
    }
    into_timeline -> TimelinePage {
        "Timeline", Self::Account(AccountResponse::Timeline(page)) => page
    }
    into_account -> Box<AccountInfo> {
        "Account", Self::Account(AccountResponse::Account(info)) => info
    }
    into_placement -> PlacementStatus {
        "Placement", Self::Account(AccountResponse::Placement(status)) => status
    }
    into_settings -> SettingsPage {
        "Settings", Self::Account(AccountResponse::Settings(page)) => page
    }
    into_standby_policy -> Option<Signed<StandbyPolicy>> {
        "StandbyPolicy", Self::Account(AccountResponse::StandbyPolicy(policy)) => policy
    }
    into_highest_key -> MessageKey {
        "HighestKey", Self::Account(AccountResponse::HighestKey(key)) => key
    }
    into_statuses -> Vec<Result<MessageStatus, crate::ErrorCode>> {
        "Statuses", Self::Account(AccountResponse::Statuses(statuses)) => statuses
    }
    into_block_changes -> Vec<crate::BlockChange> {
        "BlockChanges", Self::Account(AccountResponse::BlockChanges(changes)) => changes
    }
    into_attachment -> StoredAttachment {
        "Attachment", Self::Account(AccountResponse::Attachment(attachment)) => attachment
    }
    into_attachments -> Vec<StoredAttachment> {
        "Attachments", Self::Account(AccountResponse::Attachments(attachments)) => attachments
    }
    into_chunk -> crate::Blob { "Chunk", Self::Account(AccountResponse::Chunk(chunk)) => chunk }
    into_keys -> KeyBundle { "Keys", Self::Account(AccountResponse::Keys(bundle)) => bundle }
    into_relays -> Vec<Signed<RelayDescriptor>> { "Relays", Self::Relays(relays) => relays }
    into_tag_key -> EncryptedTagKey { "TagKey", Self::TagKey(key) => key }
    into_fleet -> Option<Signed<FleetRecord>> { "Fleet", Self::Fleet(record) => record }
    into_forwarded -> Box<Signed<ForwardedResponse>> {
        "Forwarded", Self::Forwarded(response) => response
    }
    into_address -> Box<crate::AddressBinding> { "Address", Self::Address(binding) => binding }
    into_time -> Timestamp { "Time", Self::Time(time) => time }
}
