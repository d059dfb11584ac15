//! Each request to the directory, paired with the type of its response.

use serde::{Deserialize, Serialize};

use super::addresses::*;
use super::audit_log::*;
use super::forwarding::*;
use super::repair::*;
use super::settings::*;
use super::{
    AccountCountPage, Admission, ChangePage, Consistency, NodeStatus, OperationResult, ProbeResult,
    ReceiptUpdate, RelayRecord, Renewal,
};
use crate::mirror::{MirrorOperation, MirrorOperationResult, MirrorRegister};
use crate::takeover::*;
use crate::{
    AccountClosure, AccountId, AddressBinding, CommittedRoute, DeviceList, Domain, FleetRecord,
    Receipt, RegisterOperation, RelayDescriptor, RelayId, Signed,
};

/// A request with the type of its response.
pub trait TypedRequest: Into<Request> {
    /// The successful result.
    type Output;

    /// Returns `None` if `response` answers another kind of request.
    fn extract_output(response: Response) -> Option<Self::Output>;
}

macro_rules! define_requests {
    ($($name:ident -> $output:ty, $(@ $unsolicited:ident,)?)+) => {
        /// The wire form of a [`TypedRequest`].
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[allow(missing_docs, reason = "each variant has the name of its documented type")]
        pub enum Request {
            $($name($name),)+
        }

        /// The successful result of the [`Request`] of the same name. `Receiving` is unsolicited:
        /// a part of a request has arrived.
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[allow(missing_docs, reason = "each variant has the name of its documented request")]
        pub enum Response {
            $($name($output), $($unsolicited,)?)+
        }

        $(
            impl From<$name> for Request {
                fn from(request: $name) -> Self {
                    Self::$name(request)
                }
            }

            impl TypedRequest for $name {
                type Output = $output;

                fn extract_output(response: Response) -> Option<$output> {
                    if let Response::$name(output) = response { Some(output) } else { None }
                }
            }
        )+
    };
}

// The order is part of the wire format, so a new request goes last.
define_requests! {
    GetStatus -> NodeStatus,
    ReadRoutes -> Vec<Option<CommittedRoute>>,
    ReadRelay -> Option<RelayRecord>,
    ListRelays -> Vec<RelayRecord>,
    ReadChanges -> ChangePage,
    CountAccounts -> AccountCountPage,
    ApplyOperations -> Vec<OperationResult>,
    PublishDescriptor -> (),
    RenewLease -> Renewal,
    ReportRollback -> Vec<u64>,
    Decommission -> (),
    ProbeAddresses -> Vec<ProbeResult>,
    SetAdmission -> (),
    RemoveMember -> (),
    ReadMirrorRegister -> Option<(Admission, MirrorRegister)>,
    MirrorOperation -> MirrorOperationResult,
    ProbePeerPort -> Option<String>,
    CloseRelay -> (),
    ReadTakeover -> Takeover,
    StartTakeover -> Takeover,
    DeclareLoss -> (),
    ReadExport -> Box<ExportAssignment>,
    ReportExport -> Takeover,
    ApplyExportOperations -> Vec<OperationResult>,
    FinishReturn -> (),
    RecordTail -> (),
    @Receiving,
    SetExportConsent -> (),
    IsTakeoverRepeated -> bool,
    CountRelayAccounts -> AccountCountPage,
    ReadClaimDelay -> u64,
    ReportLiveness -> (),
    CheckedRequest -> Box<CheckedResponse>,
    RestoreSnapshots -> (),
    RestoreRoutes -> (),
    FinishReport -> (),
    ReadRepair -> Option<RepairStatus>,
    ConfirmRelays -> (),
    WriteBackup -> (),
    RecordClosure -> (),
    ReadClosure -> Option<Signed<AccountClosure>>,
    ReadReceipts -> Signed<ReceiptPage>,
    RestoreReceipts -> (),
    ReportPeerReceipt -> (),
    SetFallbackExporters -> (),
    ReadFallbackExporters -> Vec<Signed<ExportOffer>>,
    ListMissingWitnesses -> Vec<RelayId>,
    ConfirmHistory -> (),
    ReplaceMemberKey -> Vec<String>,
    UpdateMemberKey -> (),
    RecordDeviceList -> Option<Signed<DeviceList>>,
    ReadDeviceList -> Option<Signed<DeviceList>>,
    ListUnreportedRelays -> UnreportedRelays,
    ReportLeaseGap -> (),
    ListAbsentRelays -> Option<Vec<RelayId>>,
    ExtendLease -> Option<Renewal>,
    AbortMoveTo -> OperationResult,
    ReadAuditLog -> Vec<AuditEntry>,
    FinishEarlyReport -> bool,
    JoinFleet -> (),
    ReadFleet -> Option<Signed<FleetRecord>>,
    DeferTakeover -> Option<crate::Timestamp>,
    RecordSettings -> bool,
    ReadSettings -> Option<Box<Signed<SealedSettings>>>,
    ForwardedRequest -> Box<Signed<ForwardedResponse>>,
    SetDomain -> (),
    ReadDomain -> Option<Domain>,
    BindAddress -> Box<AddressBinding>,
    ReadAddresses -> Vec<Option<AddressBinding>>,
    ReadOwnAddress -> Option<Box<AddressBinding>>,
    RestoreAddresses -> (),
    ListRepairExports -> Vec<TakeoverId>,
    FinishExportReport -> bool,
    RegisterOnlyRoute -> OperationResult,
}

impl Request {
    /// Returns whether a directory that has lost decisions could answer the request wrongly.
    pub fn needs_current_history(&self) -> bool {
        self.needs_leader()
            && !matches!(
                self,
                Self::RestoreSnapshots(_)
                    | Self::RestoreReceipts(_)
                    | Self::RestoreRoutes(_)
                    // Its content is checked instead.
                    | Self::ForwardedRequest(_)
                    | Self::RestoreAddresses(_)
                    | Self::FinishReport(_)
                    | Self::ReadRepair(_)
                    | Self::ConfirmRelays(_)
                    | Self::ListMissingWitnesses(_)
                    | Self::ConfirmHistory(_)
                    | Self::ReadAuditLog(_)
                    | Self::FinishEarlyReport(_)
                    | Self::ExtendLease(_)
                    | Self::AbortMoveTo(_)
                    | Self::RegisterOnlyRoute(_)
                    | Self::RemoveMember(_)
                    | Self::ReplaceMemberKey(_)
            )
    }

    /// Returns false if any ready node can answer the request.
    pub fn needs_leader(&self) -> bool {
        match self {
            Self::GetStatus(_)
            | Self::ReadChanges(_)
            | Self::WriteBackup(_)
            | Self::UpdateMemberKey(_) => false,
            Self::ReadRoutes(ReadRoutes { consistency, .. })
            | Self::ReadAddresses(ReadAddresses { consistency, .. })
            | Self::ReadMirrorRegister(ReadMirrorRegister { consistency, .. })
            | Self::ReadRelay(ReadRelay { consistency, .. }) => {
                *consistency == Consistency::Linearizable
            }
            Self::ForwardedRequest(forwarded) => {
                forwarded.decode_request().is_ok_and(|request| request.needs_leader())
            }
            _ => true,
        }
    }
}

/// From any client: stores the closure of a registered account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordClosure(pub Signed<AccountClosure>);

/// From any client: reads the stored closure of an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadClosure(pub AccountId);

/// From any client: stores the device list of a registered account if its version is the highest, at
/// most once a second. Returns the list that was stored before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordDeviceList(pub Signed<DeviceList>);

impl RecordDeviceList {
    /// Exceeds the 32 active and 16 revoked devices that the library lists.
    pub const MAX_DEVICE_COUNT: usize = 64;
}

/// From any client: reads the stored device list of an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadDeviceList(pub AccountId);

/// From any client: reads the status of the answering node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetStatus;

/// From any client: reads the route of each account, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRoutes {
    /// The accounts.
    pub accounts: Vec<AccountId>,
    /// How recent the routes are.
    pub consistency: Consistency,
}

/// From any client: reads the record of one relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRelay {
    /// The relay.
    pub relay: RelayId,
    /// How recent the record is.
    pub consistency: Consistency,
}

/// From any client: reads the admission and the mirror register of one relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadMirrorRegister {
    /// The relay.
    pub relay: RelayId,
    /// How recent the answer is.
    pub consistency: Consistency,
}

/// From any client: reads one linearizable page of relays in id order, empty after the last relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRelays {
    /// The last relay of the previous page.
    pub after: Option<RelayId>,
}

/// From any client: reads a page of the change feed, which may be out of date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadChanges {
    /// The `sequence` of the previous page. If absent, the page is empty and has the newest one.
    pub after: Option<u64>,
}

/// From an admitted relay: counts the accounts whose home it is, in one linearizable page of all
/// accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountAccounts {
    /// The `cursor` of the previous page.
    pub after: Option<AccountId>,
}

/// From an administrator: [`CountAccounts`] for any relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountRelayAccounts(pub RelayId, pub CountAccounts);

/// From any client: for how many milliseconds a recovery from this relay should try a move first,
/// because the relay may return or be taken over. 0 if it renews its lease or is decommissioned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadClaimDelay(pub RelayId);

/// From an admitted relay: applies the operations in order, with one result for each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApplyOperations(pub Vec<RegisterOperation>);

/// From an admitted relay: stores its descriptor if the version is higher than the stored one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishDescriptor(pub Signed<RelayDescriptor>);

/// From an admitted relay that the record lists: stores it as the relay's fleet, unless the stored
/// one is of the same fleet and has the same or a higher version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinFleet(pub Signed<FleetRecord>);

/// From any client: reads the record with which a relay has last joined a fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadFleet(pub RelayId);

/// From an admitted relay: renews its lease, and may replace its stored receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewLease(pub Option<ReceiptUpdate>);

/// From an admitted relay: the last receipt of a peer that it no longer reaches. It replaces that
/// peer's stored receipt if it has the same boot id and a higher index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportPeerReceipt(pub Signed<Receipt>);

/// From an admitted relay that has stopped because its store lacks a receipt. Answered with all of
/// the relay's withdrawn boot ids.
///
/// If the stored receipt is of one of `forked_boot_ids`, those are withdrawn and `evidence` replaces it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportRollback {
    /// The receipt that the store lacks.
    pub evidence: Signed<Receipt>,
    /// The boots that the store has started since it was copied from the one that issued `evidence`.
    pub forked_boot_ids: Vec<u64>,
}

/// From an admitted relay: registers it as closing, so that standby routes and hops from it commit.
/// Only [`SetAdmission`] undoes that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseRelay;

/// From an admitted relay: ends its membership and its lease permanently.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decommission {
    /// The new key of the relay. The request fails unless that is admitted.
    pub successor: Option<RelayId>,
}

/// From an admitted relay: makes the leader connect to each address of the relay's descriptor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeAddresses;

/// From a relay: tries a TLS handshake with it. The answer is the cause if that fails.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbePeerPort {
    /// One of the `peer_addresses` of the relay's descriptor.
    pub address: String,
}

/// From an administrator: admits and reopens a relay, or revokes its admission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAdmission {
    /// The relay.
    pub relay: RelayId,
    /// False to revoke the admission.
    pub is_admitted: bool,
}

/// From an administrator: removes a node from the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoveMember {
    /// The node's `address`.
    pub address: String,
}

/// From an administrator: gives the members a new member key. Answered with the addresses of those
/// that did not get it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplaceMemberKey {
    /// The request waits until the leader no longer lists this node.
    pub removed_address: Option<String>,
}

/// From the leader to each member: one step of a [`ReplaceMemberKey`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateMemberKey {
    /// Orders concurrent replacements.
    pub version: u64,
    /// The new secret key.
    pub seed: [u8; 32],
    /// What the node does with it.
    pub step: KeyUpdateStep,
}

impl std::fmt::Debug for UpdateMemberKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "UpdateMemberKey({}, {:?})", self.version, self.step)
    }
}

/// See [`UpdateMemberKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyUpdateStep {
    /// Accepts the key beside the earlier ones.
    Accept,
    /// Authenticates itself with it.
    Use,
    /// Accepts no earlier key.
    RevokeOthers,
}

impl KeyUpdateStep {
    /// The steps in order.
    pub const ALL: [Self; 3] = [Self::Accept, Self::Use, Self::RevokeOthers];
}
