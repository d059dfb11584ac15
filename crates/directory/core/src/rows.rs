//! The directory's storage format. `tests.rs` fixes its bytes, with those of the embedded records.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vireo_protocol::directory::{
    Admission, AuditEntry, Change, RelayRecord, RepairStage, ReportId, SealedSettings,
};
use vireo_protocol::mirror::MirrorRegister;
use vireo_protocol::takeover::{Deposit, ExportOffer, Takeover, TakeoverId};
use vireo_protocol::{
    AccountClosure, AccountId, CommittedRoute, DeviceList, Domain, Receipt, Register,
    RelayDescriptor, RelayId, Route, Signed, Timestamp,
};
use vireo_state::prefixes::directory as prefixes;
use vireo_state::{Key, ReadError, RowSource};

pub(crate) const REGISTERS: Key<RegisterRow> = Key::new(prefixes::REGISTERS);
pub(crate) const CLOSURES: Key<Signed<AccountClosure>> = Key::new(prefixes::CLOSURES);
/// Each with the time at which it was stored.
pub(crate) const DEVICE_LISTS: Key<(Signed<DeviceList>, Timestamp)> =
    Key::new(prefixes::DEVICE_LISTS);
/// Each with the time at which the token bucket of its writes is full again.
pub(crate) const SETTINGS: Key<(Signed<SealedSettings>, Timestamp)> = Key::new(prefixes::SETTINGS);
pub(crate) const RELAYS: Key<RelayRow> = Key::new(prefixes::RELAYS);
pub(crate) const DOMAINS: Key<DomainRow> = Key::new(prefixes::DOMAINS);
pub(crate) const CLOSING_RELAYS: Key<u32> = Key::new(prefixes::CLOSING_RELAYS);
pub(crate) const RELAY_COUNT: Key<usize> = Key::new(prefixes::RELAY_COUNT);
pub(crate) const RECEIPTS: Key<Signed<Receipt>> = Key::new(prefixes::RECEIPTS);
pub(crate) const WITHDRAWN_BOOTS: Key<Vec<u64>> = Key::new(prefixes::WITHDRAWN_BOOTS);
pub(crate) const ROLLBACK_EVIDENCE: Key<Signed<Receipt>> = Key::new(prefixes::ROLLBACK_EVIDENCE);
pub(crate) const MIRROR_REGISTERS: Key<MirrorRegister> = Key::new(prefixes::MIRROR_REGISTERS);
pub(crate) const TAKEOVERS: Key<Takeover> = Key::new(prefixes::TAKEOVERS);
pub(crate) const DEPOSITS: Key<Deposit> = Key::new(prefixes::DEPOSITS);
pub(crate) const EXPORTS: Key<Vec<TakeoverId>> = Key::new(prefixes::EXPORTS);
pub(crate) const EXPORT_CONSENTS: Key<BTreeMap<RelayId, bool>> =
    Key::new(prefixes::EXPORT_CONSENTS);
pub(crate) const FALLBACK_EXPORTERS: Key<Vec<Signed<ExportOffer>>> =
    Key::new(prefixes::FALLBACK_EXPORTERS);
pub(crate) const POLICY_EXPORTS: Key<PolicyExport> = Key::new(prefixes::POLICY_EXPORTS);
pub(crate) const CLAIM_NOTICES: Key<ClaimNotice> = Key::new(prefixes::CLAIM_NOTICES);
pub(crate) const TERM_CLOCKS: Key<u64> = Key::new(prefixes::TERM_CLOCKS);
pub(crate) const LONGEST_LEASE: Key<u64> = Key::new(prefixes::LONGEST_LEASE);
pub(crate) const CHANGES: Key<Change> = Key::new(prefixes::CHANGES);
pub(crate) const CHANGE_SEQUENCE: Key<u64> = Key::new(prefixes::CHANGE_SEQUENCE);
pub(crate) const HISTORY_HEAD: Key<HistoryHead> = Key::new(prefixes::HISTORY_HEAD);
pub(crate) const TERMS: Key<u64> = Key::new(prefixes::TERMS);
pub(crate) const SNAPSHOTS: Key<SnapshotRow> = Key::new(prefixes::SNAPSHOTS);
pub(crate) const SNAPSHOT_SEQUENCES: Key<u64> = Key::new(prefixes::SNAPSHOT_SEQUENCES);
pub(crate) const SNAPSHOT_EXTENSIONS: Key<SnapshotExtension> =
    Key::new(prefixes::SNAPSHOT_EXTENSIONS);
pub(crate) const REPAIR_MARKS: Key<RepairMark> = Key::new(prefixes::REPAIR_MARKS);
pub(crate) const REPAIR_TAKEOVERS: Key<RepairTakeover> = Key::new(prefixes::REPAIR_TAKEOVERS);
pub(crate) const CONFIRMED_GENERATION: Key<u64> = Key::new(prefixes::CONFIRMED_GENERATION);
pub(crate) const REPORTS: Key<ReportId> = Key::new(prefixes::REPORTS);
pub(crate) const POSSIBLE_STARTS: Key<u64> = Key::new(prefixes::POSSIBLE_STARTS);
pub(crate) const EVIDENCE_GENERATION: Key<u64> = Key::new(prefixes::EVIDENCE_GENERATION);
pub(crate) const ABSENT_RELAYS: Key<Vec<RelayId>> = Key::new(prefixes::ABSENT_RELAYS);
pub(crate) const SILENT_RELAYS: Key<()> = Key::new(prefixes::SILENT_RELAYS);
pub(crate) const EARLY_REPORTS: Key<u64> = Key::new(prefixes::EARLY_REPORTS);
pub(crate) const AUDIT_LOG: Key<AuditEntry> = Key::new(prefixes::AUDIT_LOG);
pub(crate) const AUDIT_SEQUENCE: Key<u64> = Key::new(prefixes::AUDIT_SEQUENCE);
pub(crate) const AUDITED_NODES: Key<BTreeSet<String>> = Key::new(prefixes::AUDITED_NODES);
pub(crate) const PENDING_LOSSES: Key<u64> = Key::new(prefixes::PENDING_LOSSES);
pub(crate) const CONFIRMED_TERM: Key<u64> = Key::new(prefixes::CONFIRMED_TERM);

pub(crate) fn build_snapshot_key(sequence: u64) -> Key<SnapshotRow> {
    SNAPSHOTS.join(&sequence.to_be_bytes())
}

pub(crate) fn build_change_key(sequence: u64) -> Key<Change> {
    CHANGES.join(&sequence.to_be_bytes())
}

pub(crate) fn build_notice_key(home: RelayId, account: AccountId) -> Key<ClaimNotice> {
    CLAIM_NOTICES.join(&home.0).join(&account.0)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RelayRow {
    pub relay: RelayId,
    pub admission: Admission,
    pub descriptor: Option<Signed<RelayDescriptor>>,
}

impl RelayRow {
    pub fn into_record(self, source: &mut impl RowSource) -> Result<RelayRecord, ReadError> {
        let Self { relay, admission, descriptor } = self;
        let is_closing = CLOSING_RELAYS.join(&relay.0).read(source)?.is_some();
        let exporter =
            TAKEOVERS.join(&relay.0).read(source)?.and_then(|takeover| takeover.exporter);
        Ok(RelayRecord { relay, admission, descriptor, is_closing, exporter })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DomainRow {
    /// The number of the decision.
    pub sequence: u64,
    pub domain: Domain,
}

/// The part of a [`Register`] that is stored for each account.
#[derive(Serialize, Deserialize)]
pub(crate) struct RegisterRow {
    pub route: CommittedRoute,
    fence_epoch: u64,
    claim: Option<Signed<Route>>,
}

impl RegisterRow {
    /// Returns whether `relay` is the home, or becomes it when the stored claim commits.
    pub fn names_relay(&self, relay: RelayId) -> bool {
        self.route.home == relay || self.claim.is_some_and(|claim| claim.home == relay)
    }

    /// Each epoch of the home's `takeover` acts as an `AbortMove` of all its accounts.
    pub fn into_register(self, takeover: &Takeover) -> Register {
        let Self { route, fence_epoch, claim } = self;
        let fence_epoch = fence_epoch.max(u64::from(takeover.epoch) << 32);
        Register { route, fence_epoch, claim, exporter: takeover.exporter }
    }
}

impl From<Register> for RegisterRow {
    fn from(Register { route, fence_epoch, claim, .. }: Register) -> Self {
        Self { route, fence_epoch, claim }
    }
}

/// Which takeover of a relay first moved an account by its standby policy.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PolicyExport {
    Current,
    /// The relay has returned since.
    Earlier,
}

/// The end of the directory's history.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct HistoryHead {
    /// The replication group of the last leader.
    pub group_id: Option<u64>,
    pub term_id: u64,
    pub sequence: u64,
    pub repair_stage: Option<RepairStage>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotRow {
    pub relay: RelayId,
    pub sequence: u64,
    pub content: SnapshotContent,
}

/// The decisions about one relay. Relays store this format too.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotContent {
    /// The generation of the last finished repair.
    pub generation: u64,
    pub admission: Admission,
    /// Counts the changes of `admission`.
    pub admission_version: u64,
    /// Present while the relay is closing.
    pub remaining_arrival_count: Option<u32>,
    /// Counts closings and reopenings.
    pub closing_version: u64,
    /// Absent if it is too large.
    pub mirrors: Option<(MirrorRegister, Deposit)>,
    /// Without the fields that only show progress.
    pub takeover: Takeover,
    pub withdrawn_boot_ids: Vec<u64>,
}

/// Follows the [`SnapshotContent`] in a relay's copy, unless an earlier release has signed that.
/// The relay's [`ROLLBACK_EVIDENCE`] and [`DomainRow`] come last, if it has them.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotExtension {
    /// The sequence number of the decision that last changed the other fields.
    pub sequence: u64,
    pub descriptor: Option<Signed<RelayDescriptor>>,
    pub export_consents: BTreeMap<RelayId, bool>,
    pub fallback_exporters: Vec<Signed<ExportOffer>>,
    pub policy_export: Option<PolicyExport>,
    pub possible_start: Option<u64>,
}

/// Marks a relay that has not returned since a repair.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RepairMark {
    /// From release ae6e30d: no exporter has reported the relay's routes.
    Unreported,
    /// From that release: an exporter has, or the takeover was complete.
    Waiting,
    Reported,
}

/// A takeover of a relay for which a repair waits.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RepairTakeover {
    pub generation: u64,
    /// The one that the operator has named.
    pub exporter: Option<RelayId>,
    /// Whether this repair has given it an exporter.
    pub is_assigned: bool,
    /// Whether the exporter has reported the relay's routes.
    pub has_report: bool,
}

/// A claim that the claimed home has not acknowledged.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ClaimNotice {
    pub claim: Signed<Route>,
    /// Identifies the leadership term whose monotonic clock `lease_end_ms` refers to.
    pub clock_id: u64,
    /// The end of the home's last lease that was granted without this notice.
    pub lease_end_ms: u64,
}
