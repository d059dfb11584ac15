//! The directory's record of a takeover, and the requests that change it. See `docs/takeover.md`.

use serde::{Deserialize, Serialize};

use crate::mirror::{LogPosition, MirrorAddress, MirrorRegister, SegmentId};
use crate::{Blob, Receipt, RegisterOperation, RelayId, Signable, Signed};

/// A repair of the directory raises each [`Takeover::epoch`] to a multiple of this.
pub const REPAIR_EPOCH_STEP: u32 = 1024;
/// It also raises it to at least this many times the generation, which leaves room for 4,095 repairs.
pub const EPOCHS_PER_GENERATION: u64 = 1 << 20;
/// Maximum number of offers in a [`SetFallbackExporters`].
pub const MAX_FALLBACK_EXPORTER_COUNT: usize = 3;
/// Maximum length of [`ExportOffer::encrypted_mask_key`].
pub const MAX_ENCRYPTED_MASK_KEY_BYTES: usize = 128;

/// Whether another relay exports the accounts of `relay` from its mirrors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    /// The relay whose accounts are exported.
    pub relay: RelayId,
    /// Raised by each change of `exporter`, which voids every release of the relay's accounts.
    pub epoch: u32,
    /// The progress.
    pub phase: TakeoverPhase,
    /// The only relay that can release the accounts. Present while [`TakeoverPhase::is_taken_over`].
    pub exporter: Option<RelayId>,
    /// The epoch to which the start of the takeover raised the mirror register.
    pub register_epoch: u64,
    /// The end of the sealed log.
    pub base: Option<LogPosition>,
    /// For how long the relay has not renewed its lease while others did.
    pub silence_ms: u64,
    /// Whether the federation's operator has declared the relay's disk lost.
    pub is_disk_lost: bool,
    /// The mirrors that the federation's operator has declared lost.
    pub lost_mirrors: Vec<MirrorAddress>,
    /// The accounts that the exporter has not moved yet.
    pub remaining_count: Option<u64>,
    /// Why the exporter cannot continue.
    pub wait_reason: Option<String>,
}

impl Takeover {
    /// Returns the record of a relay that has never been taken over.
    pub fn new(relay: RelayId) -> Self {
        Self {
            relay,
            epoch: 0,
            phase: TakeoverPhase::Inactive,
            exporter: None,
            register_epoch: 0,
            base: None,
            silence_ms: 0,
            is_disk_lost: false,
            lost_mirrors: Vec::new(),
            remaining_count: None,
            wait_reason: None,
        }
    }

    /// Returns whether a repair of the directory may have started this epoch. An account with a
    /// later route has then not necessarily left with all of its data.
    pub fn follows_repair(&self) -> bool {
        self.epoch.is_multiple_of(REPAIR_EPOCH_STEP)
    }

    /// Returns the id under which the exporter acts.
    pub fn to_id(&self) -> TakeoverId {
        TakeoverId { relay: self.relay, epoch: self.epoch }
    }
}

/// The progress of a [`Takeover`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TakeoverPhase {
    /// The relay serves its own accounts.
    Inactive,
    /// The exporter seals and reads the mirrors. The relay may still be serving.
    Sealing,
    /// The relay confirms nothing, and the exporter holds all that it has confirmed.
    Exporting,
    /// Every account has left.
    Complete,
    /// The relay has started again, and gets no lease until it has committed the departures.
    Returning,
}

impl TakeoverPhase {
    /// Returns whether an exporter acts in place of the relay.
    pub fn is_taken_over(self) -> bool {
        !matches!(self, Self::Inactive | Self::Returning)
    }

    /// Returns whether the relay is known to serve nothing.
    pub fn is_sealed(self) -> bool {
        matches!(self, Self::Exporting | Self::Complete)
    }
}

/// What a lease renewal tells a relay about takeovers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakeoverNotice {
    /// The relay's own takeover, unless that is inactive.
    pub own: Option<Box<Takeover>>,
    /// The incomplete takeovers whose exporter it is.
    pub exports: Vec<TakeoverId>,
}

/// One exporter's assignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TakeoverId {
    /// The relay that is taken over.
    pub relay: RelayId,
    /// The [`Takeover::epoch`].
    pub epoch: u32,
}

/// From any client: a linearizable read of a relay's [`Takeover`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadTakeover(pub RelayId);

/// From an admitted relay that is running but cannot commit: restarts its `takeover_delay`. It grants
/// no lease, qualifies no exporter, and prevents no [`StartTakeover`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportLiveness;

/// From a holder of the federation's key: starts a takeover, or replaces its exporter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartTakeover {
    /// A relay that does not renew its lease.
    pub relay: RelayId,
    /// By default, a running relay that is one of its mirrors.
    pub exporter: Option<RelayId>,
}

/// From a holder of the federation's key: declares that something will never return.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeclareLoss {
    /// A relay that does not renew its lease.
    pub relay: RelayId,
    /// What is lost.
    pub loss: Loss,
}

/// The subject of a [`DeclareLoss`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// The relay's disk, so that mirrors which have restarted suffice for the export.
    Disk,
    /// The relay's mirror at this address, which then counts as sealed and empty.
    Mirror(String),
    /// The relay and all its mirrors, which decommissions it.
    RelayAndMirrors,
}

/// From the exporter: reads what it needs to restore the relay's store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadExport(pub TakeoverId);

/// The answer to [`ReadExport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportAssignment {
    /// The takeover.
    pub takeover: Takeover,
    /// The relay's mirror register.
    pub register: MirrorRegister,
    /// What the relay and its mirrors have deposited.
    pub deposit: Deposit,
    /// The relay's stored receipt, which the restored store must contain.
    pub receipt: Option<Signed<Receipt>>,
}

/// What the directory keeps for the exporter of one relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    /// The keys of registered segments. They are encrypted in the directory's store.
    pub keys: Vec<(SegmentId, Blob)>,
    /// The tails that mirrors of the last segment have recorded, by their index in it.
    pub tails: Vec<(usize, Option<LogPosition>)>,
}

/// From the exporter: records its progress. Answered with the resulting [`Takeover`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportExport(pub TakeoverId, pub ExportProgress);

/// The subject of a [`ReportExport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExportProgress {
    /// The exporter cannot continue, for this reason.
    Waiting(String),
    /// The mirrors are sealed, and their log ends here. The first report stays.
    Sealed(LogPosition),
    /// The restored store contains the receipt, and hosts this many accounts.
    Exporting(u64),
    /// No account is left, and none is arriving.
    Complete,
}

/// From the exporter: applies register operations as the relay that is taken over. One that would
/// give that relay an account only reads the register.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApplyExportOperations(pub TakeoverId, pub Vec<RegisterOperation>);

/// From a returning relay that has committed the departures: lets it get a lease again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishReturn {
    /// The [`Takeover::epoch`] that the relay read before it looked for departures.
    pub epoch: u32,
}

/// From a mirror that has sealed a segment: records its tail, which then outlasts a restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordTail {
    /// The mirrored relay.
    pub relay: RelayId,
    /// The request has no effect unless this is the register's last segment.
    pub segment: SegmentId,
    /// The mirror's boot id. The request has no effect unless the segment names it.
    pub boot_id: u64,
    /// The last complete record of the segment.
    pub tail: Option<LogPosition>,
}

/// From a relay that stores a listed segment of `relay`: states whether the directory may make it
/// that relay's exporter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetExportConsent {
    /// The mirrored relay. The request has no effect unless its register names the caller.
    pub relay: RelayId,
    /// False if the caller has blocked `relay`.
    pub has_consent: bool,
}

/// From any client: reads whether an earlier takeover of the relay has moved accounts by their
/// standby policies, and the federation's operator has not approved another since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IsTakeoverRepeated(pub RelayId);

/// A relay's consent to be the exporter of another, whose mirror it need not be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportOffer {
    /// The relay that consents, and signs the offer.
    pub exporter: RelayId,
    /// The relay that it would export.
    pub relay: RelayId,
    /// The mask key of `relay`, which only `exporter` can decrypt.
    pub encrypted_mask_key: Blob,
}

impl Signable for ExportOffer {
    const DOMAIN: &'static str = "vireo/export-offer/1";

    fn get_signer(&self) -> [u8; 32] {
        self.exporter.0
    }
}

/// From a relay: replaces the relays that export it if none of its mirrors can, best first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetFallbackExporters(pub Vec<Signed<ExportOffer>>);

/// From any client: reads the last [`SetFallbackExporters`] of a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadFallbackExporters(pub RelayId);

/// From a relay: no takeover of it starts by itself for this long. Replaces an earlier deferral, and
/// 0 ends that. Answered with the end of the deferral. Needs protocol version 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferTakeover {
    /// At most [`Self::MAX_DURATION_MS`].
    pub duration_ms: u64,
}

impl DeferTakeover {
    /// 30 days, which bounds how long the users of a relay that never returns wait.
    pub const MAX_DURATION_MS: u64 = 30 * 24 * 3_600_000;
}
