//! The directory's signed evidence of its own history, and the requests that repair a restored
//! directory from it. See `docs/directory-repair.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::ReceiptUpdate;
use crate::{
    AccountId, Blob, CommittedRoute, FederationId, Receipt, RelayId, RouteRank, Signable, Signed,
};

/// Maximum number of routes in one [`RestoreRoutes`], which fits the request size of any client.
pub const MAX_RESTORED_ROUTE_COUNT: usize = 256;
/// Maximum number of relay ids in an answer: half of a frame.
pub const MAX_LISTED_RELAY_COUNT: usize = 16_384;
/// A page of snapshots ends with the one that reaches this size.
pub const SNAPSHOT_PAGE_BYTES: usize = 32 << 10;
/// A sequence number holds its generation above this many bits.
pub const GENERATION_SHIFT: u32 = 40;

/// The directory's statement that a decision is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryReceipt {
    /// The signer.
    pub federation: FederationId,
    /// The random id of the leadership term that made the decision.
    pub term_id: u64,
    /// Rises with each decision.
    pub sequence: u64,
}

impl DirectoryReceipt {
    /// Returns a counter that the start of each repair raises.
    pub fn get_generation(&self) -> u64 {
        self.sequence >> GENERATION_SHIFT
    }
}

impl Signable for DirectoryReceipt {
    const DOMAIN: &'static str = "vireo/directory-receipt/1";

    fn get_signer(&self) -> [u8; 32] {
        self.federation.0
    }
}

/// What the directory has decided about one relay: its admission, mirror register and takeover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelaySnapshot {
    /// The signer.
    pub federation: FederationId,
    /// The relay.
    pub relay: RelayId,
    /// The sequence number of the last of those decisions.
    pub sequence: u64,
    /// Only the directory decodes it.
    pub content: Blob,
}

impl Signable for RelaySnapshot {
    const DOMAIN: &'static str = "vireo/relay-snapshot/1";

    fn get_signer(&self) -> [u8; 32] {
        self.federation.0
    }
}

/// The directory's stored receipts of one relay and of the relays for which it keeps them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptPage {
    /// The signer.
    pub federation: FederationId,
    /// At most one for each relay.
    pub receipts: Vec<(RelayId, Signed<Receipt>)>,
}

impl Signable for ReceiptPage {
    const DOMAIN: &'static str = "vireo/receipt-page/1";

    fn get_signer(&self) -> [u8; 32] {
        self.federation.0
    }
}

/// What each node of a relay keeps in case the directory is restored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DirectoryEvidence {
    /// The newest receipt.
    pub receipt: Option<Signed<DirectoryReceipt>>,
    /// The newest snapshot of each relay, so at most [`MAX_RELAY_COUNT`](super::MAX_RELAY_COUNT).
    pub snapshots: BTreeMap<RelayId, Signed<RelaySnapshot>>,
    /// The highest sequence number in `snapshots`.
    pub snapshot_sequence: u64,
}

impl DirectoryEvidence {
    /// Keeps whatever is newer, because responses arrive in any order.
    pub fn add_records(
        &mut self,
        receipt: Option<Signed<DirectoryReceipt>>,
        snapshots: Vec<Signed<RelaySnapshot>>,
    ) {
        self.receipt = receipt.into_iter().chain(self.receipt).max_by_key(|item| item.sequence);
        for snapshot in snapshots {
            self.snapshot_sequence = snapshot.sequence.max(self.snapshot_sequence);
            let stored = self.snapshots.get(&snapshot.relay);
            if stored.is_none_or(|stored| stored.sequence < snapshot.sequence) {
                self.snapshots.insert(snapshot.relay, snapshot);
            }
        }
    }
}

/// From a relay: another request, which the leader handles only if its history contains `receipt`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedRequest {
    /// The caller's [`DirectoryEvidence::receipt`].
    pub receipt: Option<Signed<DirectoryReceipt>>,
    /// The caller's [`DirectoryEvidence::snapshot_sequence`].
    pub snapshot_sequence: u64,
    /// An encoded [`Request`](super::Request), so that decoding a frame does not recurse.
    pub request: Blob,
}

/// The answer to a [`CheckedRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedResponse {
    /// An encoded `Result<Response, ApiError>`.
    pub result: Blob,
    /// Covers every decision that `result` reports. Absent if the caller has it already.
    pub receipt: Option<Signed<DirectoryReceipt>>,
    /// The next snapshots after the caller's, with a lease renewal or a mirror operation.
    pub snapshots: Vec<Signed<RelaySnapshot>>,
    /// What the caller must send for a repair.
    pub requested_report: Option<ReportId>,
}

/// One of the two reports that a repair needs from each relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReportId {
    /// The generation that the repair has started.
    pub generation: u64,
    /// The content of the report.
    pub stage: RepairStage,
}

/// What a repair collects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RepairStage {
    /// Relay snapshots, which a relay can send before it has opened or restored its store.
    Snapshots,
    /// Routes. The mirror registers are current again, so relays can start.
    Routes,
}

/// From any client: merges the snapshots in [`RepairStage::Snapshots`], and otherwise does nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreSnapshots(pub Vec<Signed<RelaySnapshot>>);

/// From a relay: reads its [`ReceiptPage`]. One that is not admitted gets only its own receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadReceipts;

/// From any client: merges the receipts in [`RepairStage::Snapshots`], and otherwise does nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreReceipts(pub Signed<ReceiptPage>);

/// From any client: stores each route that outranks its register. Outside a repair, the route's home
/// must not have finished its report, and only that home or its exporter can replace a route to a
/// relay that is not decommissioned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreRoutes(pub Vec<CommittedRoute>);

/// From a relay that has sent all of a report since it was requested.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishReport(pub ReportId);

/// From a relay: lists the relays that are not continuous during a repair. A directory of release ae6e30d
/// lists those that a repair has skipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListUnreportedRelays;

/// The answer to [`ListUnreportedRelays`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnreportedRelays {
    /// The caller's takeover epoch, which each late report of one of its accounts raises.
    pub epoch: u32,
    /// At most [`MAX_LISTED_RELAY_COUNT`].
    pub relays: Vec<RelayId>,
}

impl UnreportedRelays {
    /// Returns whether a register of the caller with `fence_epoch` may lack a move to `destination`,
    /// or to any relay if that is unknown.
    pub fn may_lack_move(&self, fence_epoch: u64, destination: Option<RelayId>) -> bool {
        fence_epoch >> 32 != u64::from(self.epoch)
            || self.relays.len() >= MAX_LISTED_RELAY_COUNT
            || self.relays.iter().any(|&relay| destination.is_none_or(|id| id == relay))
    }
}

/// From a returning relay without a valid lease, to a directory of release ae6e30d that has skipped relays:
/// its return must wait for their reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportLeaseGap;

/// From any client: lists up to 16,384 relays that the current repair takes over, and whose snapshots it may
/// lack. `None` if there is none, unless no relay with data has reported, so that the directory may lack relays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListAbsentRelays;

/// From a relay, after a `Create` was refused because the directory may lack decisions: the account's key has
/// signed no other first route, so no missing relay can have registered it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterOnlyRoute(pub Signed<crate::Route>);

/// From a relay that commits, after a refused renewal: lists the takeovers for which it must report to the repair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRepairExports;

/// From an exporter that has sent the routes in its copy. Answered with whether a repair is in progress, whose end
/// starts the export again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishExportReport {
    /// The export.
    pub id: crate::takeover::TakeoverId,
    /// That of the caller's receipt before it sent the first route.
    pub generation: u64,
}

/// From an administrator: reads the progress of the repair, if there is one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRepair;

/// The answer to [`ReadRepair`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairStatus {
    /// The report that the directory collects.
    pub report: ReportId,
    /// The relays that it waits for, up to 16,384.
    pub missing_relays: Vec<RelayId>,
}

/// From an administrator: the directory knows all relays, so the repair need not wait for one that has kept its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmRelays(pub ReportId);

/// From an administrator: lists up to 16,384 relays for whose receipts the directory waits after a
/// start of all its nodes. Empty if it does not wait.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListMissingWitnesses;

/// From an administrator: ends that wait, because the nodes' disks are current.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmHistory;

/// From a relay, if the directory refuses its renewal because decisions may be lost. Answered with
/// `None` unless the directory extends the lease.
///
/// The caller has got a receipt of `term_id`, has then made the commit of `update`, and has then
/// found its lease valid. So no lost decision has taken it over or recovered one of its accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtendLease {
    /// The [`DirectoryReceipt::term_id`] of the caller's newest receipt.
    pub term_id: u64,
    /// As in [`RenewLease`](super::RenewLease).
    pub update: ReceiptUpdate,
    /// Whether that receipt covers every answer that any process of the relay has got.
    pub has_all_receipts: bool,
}

/// From a relay that has sent its snapshots and then its routes while the first stage of a repair
/// waits for others. Answered with false unless the directory has just extended its lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishEarlyReport {
    /// The generation of the repair.
    pub generation: u64,
}

/// From a home, if the directory refuses an `AbortMove` because decisions may be lost: the same
/// operation, with the only relay that can have committed the move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbortMoveTo {
    /// The fenced account.
    pub account: AccountId,
    /// The rank of its route.
    pub rank: RouteRank,
    /// The epoch of the fence.
    pub fence_epoch: u64,
    /// The relay that may hold the release.
    pub destination: RelayId,
}

/// From an administrator: copies the answering node's store on its own machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteBackup {
    /// An absolute path that does not exist.
    pub output_directory: String,
}
