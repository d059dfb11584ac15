//! Identifiers and records with placeholder signatures.

use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, ApiError, COPIES_PER_SIGNATURE, CommittedRoute,
    Device, DeviceId, DeviceList, EncryptionKey, Envelope, Extensions, FlowId, InitialState,
    Message, MessageCopy, MessageKey, MessageStatus, Placement, PreferredHome, RelayId, Route,
    SharedBody, Signature, Signed, StandbyPolicy, Submit, SubmitExtension, SubmitMany, Tag,
    Timestamp,
};

/// The wall-clock time at which every run starts.
pub const START_TIME: Timestamp = Timestamp(1_800_000_000_000);
pub const DEVICES_PER_ACCOUNT: usize = 2;
/// The only timeline quota that a simulated account reaches.
pub const SMALL_TIMELINE_QUOTA: u64 = 2000;

pub fn create_relay_id(index: usize) -> RelayId {
    RelayId([index as u8 + 1; 32])
}

/// Returns whether `create_relay_id` can return `relay`.
pub fn is_relay_id(relay: RelayId) -> bool {
    relay.0[0] > 0 && relay == create_relay_id(get_relay_index(relay))
}

pub fn get_relay_index(relay: RelayId) -> usize {
    usize::from(relay.0[0]) - 1
}

/// Spreads consecutive indexes over the slots.
pub fn create_account_id(index: usize) -> AccountId {
    let mut bytes = [index as u8; 32];
    bytes[0] = (index as u8).wrapping_mul(0x86);
    AccountId(bytes)
}

pub fn get_account_index(account: AccountId) -> usize {
    account.0[1].into()
}

pub fn create_device_id(index: usize) -> DeviceId {
    DeviceId([index as u8; 32])
}

pub fn get_device_index(device: DeviceId) -> usize {
    device.0[0].into()
}

pub fn sign_record<T>(record: T) -> Signed<T> {
    Signed { record, signature: SIGNATURE }
}

pub fn commit_route(route: Signed<Route>) -> CommittedRoute {
    CommittedRoute {
        route: route.record,
        account_signature: SIGNATURE,
        directory_signature: SIGNATURE,
    }
}

pub fn create_envelope(flow: FlowId, key: MessageKey, content: u8) -> Envelope {
    Envelope {
        message: Message { flow, key, ciphertext: vec![content].into() },
        proof: Vec::new(),
        signature: SIGNATURE,
    }
}

/// Creates a request with consecutive keys. Every second copy has a part of its own.
pub fn create_copies(flows: &[FlowId], first_key: MessageKey, incarnation: u64) -> SubmitMany {
    let create_copy = |(index, flow): (usize, &FlowId)| {
        MessageCopy::new(flow.recipient, vec![index as u8; index % 2].into())
    };
    SubmitMany {
        sender: flows[0].sender,
        device: flows[0].device,
        first_key,
        body: SharedBody { head: vec![8].into(), tail: first_key.0.to_vec().into() },
        copies: flows.iter().enumerate().map(create_copy).collect(),
        signatures: vec![SIGNATURE; flows.len().div_ceil(COPIES_PER_SIGNATURE)],
        first_after: None,
        incarnation,
    }
}

/// Returns the submits that `request` consists of, if any.
pub fn list_submits(request: &AccountRequest) -> Vec<Submit> {
    match request {
        AccountRequest::Submit(submit) => vec![submit.clone()],
        AccountRequest::SubmitMany(request) => request.to_submits(),
        _ => Vec::new(),
    }
}

/// Returns the result of each of the submits of `request`.
pub fn list_submit_results(
    request: &AccountRequest,
    result: &Result<AccountResponse, ApiError>,
) -> Vec<(Submit, Result<MessageStatus, ApiError>)> {
    let submits = list_submits(request);
    let results = match result {
        Ok(AccountResponse::Saved(status)) => vec![Ok(*status)],
        Ok(AccountResponse::SavedMany(results)) => results.clone(),
        Ok(_) => Vec::new(),
        Err(error) => vec![Err(error.clone()); submits.len()],
    };
    assert_eq!(results.len(), submits.len(), "each submit has one result");
    submits.into_iter().zip(results).collect()
}

pub fn has_valid_signature(envelope: &Envelope) -> bool {
    envelope.signature == SIGNATURE
}

/// Creates a request whose device has tagged an invalid signature, for its home and for `tagged_relay`.
pub fn create_invalid_submit(
    flow: FlowId,
    key: MessageKey,
    incarnation: u64,
    tagged_relay: RelayId,
) -> Submit {
    let envelope = Envelope { signature: Signature([1; 64]), ..create_envelope(flow, key, 0) };
    let extensions = Extensions(vec![SubmitExtension::RecipientTag(create_tag(tagged_relay))]);
    Submit { envelope, after: None, incarnation, extensions }
}

/// Returns the tag that is valid at `relay`, for any envelope.
pub fn create_tag(relay: RelayId) -> Tag {
    Tag([relay.0[0]; 16])
}

pub fn create_move(route: Route) -> Placement {
    Placement { route: sign_record(route), initial_state: None }
}

/// Creates the request that allows hops of the version of `route` to any relay.
pub fn create_policy_request(route: Route) -> AccountRequest {
    let Route { account, version, incarnation, .. } = route;
    let preferred_homes = vec![PreferredHome { home: create_relay_id(0), signature: SIGNATURE }];
    AccountRequest::SetStandbyPolicy(sign_record(StandbyPolicy {
        account,
        version,
        incarnation,
        preferred_homes,
        any_relay: Some(SIGNATURE),
    }))
}

/// Creates the request for a registration or a recovery.
pub fn create_initial_placement(route: Route) -> Placement {
    let create_device = |index| Device {
        id: create_device_id(index),
        encryption_key: EncryptionKey([0; 32]),
        revoked: false,
    };
    let devices = (0..DEVICES_PER_ACCOUNT).map(create_device).collect();
    let devices = sign_record(DeviceList { account: route.account, version: 1, devices });
    Placement {
        route: sign_record(route),
        initial_state: Some(InitialState { devices, standby_routes: Vec::new() }),
    }
}

const SIGNATURE: Signature = Signature([0; 64]);
