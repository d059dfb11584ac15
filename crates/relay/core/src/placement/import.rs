//! The destination's side of a move.

use std::time::Duration;

use vireo_protocol::{
    AccountId, ApiError, Chunk, Digest, ErrorCode, PeerMessage, PlacementStatus, Pull, PullReply,
    PullResult, RelayId, Release, RouteRank, Signed,
};
use vireo_reliability::Backoff;

use super::consistency::RowSummary;
use super::reconcile::archive_import;
use super::rows::parse_rows;
use super::{PlacementHandler, Transfers};
use crate::account::create_disk_full_error;
use crate::store::{
    AccountEntry, DeviceCursor, INITIAL_DIGEST, PendingRoute, Stage, StorageId, extend_digest,
};
use crate::transaction::Transaction;
use crate::{Host, LinkState, Result, Rule, RuntimeStatus};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Import {
    pub source: RelayId,
    /// The rank of the route that names `source`.
    pub source_rank: RouteRank,
    /// The outstanding request.
    pull: Pull,
    /// When `pull` was first sent or `silent_duration` last updated, or the end of the source's
    /// cooldown if that is later.
    pub pulled_at: Duration,
    /// For how long `pull` has been unanswered while this relay was working.
    silent_duration: Duration,
    repeat_at: Duration,
    repeat_count: u32,
    digest: Digest,
    copied_bytes: u64,
    estimated_bytes: u64,
    /// Whether an earlier copy of unknown size may still occupy a scarce disk.
    follows_discard: bool,
    summary: RowSummary,
}

impl Import {
    pub fn get_progress(&self, host: &mut dyn Host) -> PlacementStatus {
        let Self { source, copied_bytes, estimated_bytes, .. } = *self;
        let source_reachable = host.get_link_state(source) == LinkState::Up;
        PlacementStatus::Copying { source, source_reachable, copied_bytes, estimated_bytes }
    }

    /// Returns the space that other offered accounts must leave. The copied rows still count,
    /// because the free space shows them late. A silent source reserves nothing.
    pub fn get_reserved_bytes(&self) -> u64 {
        let is_reserved = self.pull.route.standby && self.repeat_count < STALLED_PULL_COUNT;
        if is_reserved { compute_reservation(self.estimated_bytes) } else { 0 }
    }

    /// Records that this import replaces a copy which has just been discarded.
    pub fn record_discard(&mut self, runtime: &RuntimeStatus) {
        self.follows_discard = runtime.free_bytes < MAX_IMPORT_BYTES;
    }

    fn refuse_export(&self, cause: &str) -> Result<(), ApiError> {
        let (account, source) = (self.pull.route.account, self.source);
        let detail = format!("the export of {account} from {source} is invalid: {cause}");
        Err(ApiError::new(ErrorCode::DataDamaged, detail))
    }
}

/// The backoff of a copy that has met a full disk. It may have filled the disk itself, which
/// suspends every account's submits, so each further pause is four times as long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ImportPause {
    duration: Duration,
    ends_at: Duration,
    /// The size of the account, if that exceeded the free space or its copy has met a full disk.
    needed_bytes: Option<u64>,
    /// Whether only the estimate has stopped the copy, which then resumes as soon as it fits.
    is_estimated: bool,
    /// A bound on the space that discarded copies occupy until `reclaimed_at`.
    discarded_bytes: u64,
    reclaimed_at: Duration,
}

impl ImportPause {
    /// Returns whether the next attempt has had enough time to end.
    pub fn is_obsolete(&self, uptime: Duration) -> bool {
        uptime >= self.ends_at + Duration::from_hours(24)
    }

    fn get_discarded_bytes(&self, uptime: Duration) -> u64 {
        if uptime < self.reclaimed_at { self.discarded_bytes } else { 0 }
    }

    /// Starts the next pause, in which the copy of `import` is discarded.
    fn restart(&mut self, import: &Import, uptime: Duration) {
        self.duration = Duration::from_secs((import.copied_bytes / PAUSED_BYTES_PER_SECOND).max(1))
            .max(4 * self.duration)
            .min(MAX_IMPORT_PAUSE);
        self.ends_at = uptime + self.duration;
        let byte_count = if import.follows_discard { u64::MAX } else { import.copied_bytes };
        if byte_count > 0 {
            self.discarded_bytes = self.get_discarded_bytes(uptime).saturating_add(byte_count);
            self.reclaimed_at = uptime + RECLAMATION_DELAY;
        }
    }
}

impl PlacementHandler<'_> {
    /// Starts to copy the account from `source`, unless a copy is in progress or must wait.
    ///
    /// Afterwards the route has a storage id, which records that this relay has accepted it.
    /// A complete import stays until `source` answers.
    pub(super) fn start_import(
        &mut self,
        pending: &mut PendingRoute,
        source: RelayId,
        source_rank: RouteRank,
    ) -> Result {
        let earlier_storage = pending.storage;
        if earlier_storage.is_none() {
            pending.storage = Some(self.allocate_storage()?);
        }
        // Each source may have one import, so that unreachable ones cannot exclude the others.
        let imports = &self.transfers.imports;
        if self.import.is_some()
            || self.is_waiting_for_space()
            || (self.transfers.are_imports_full(Some(self.account))
                && imports
                    .iter()
                    .any(|(account, import)| *account != self.account && import.source == source))
        {
            return Ok(());
        }
        if earlier_storage.is_some() && pending.stage == Stage::Copy {
            self.replace_storage(pending)?;
        }
        let pull = Pull {
            route: pending.route,
            transfer_id: self.transaction.host.generate_random(),
            chunk_index: 0,
        };
        let mut import = Import {
            source,
            source_rank,
            pull,
            pulled_at: self.transaction.runtime.uptime,
            silent_duration: Duration::ZERO,
            repeat_at: Duration::ZERO,
            repeat_count: 0,
            digest: INITIAL_DIGEST,
            copied_bytes: 0,
            estimated_bytes: 0,
            follows_discard: false,
            summary: RowSummary::new(self.transaction.host.generate_random()),
        };
        // A pause has counted the copy that it has discarded.
        if earlier_storage.is_some()
            && self.import_pause.is_none_or(|pause| pause.needed_bytes.is_none())
        {
            import.record_discard(self.transaction.runtime);
        }
        self.import = Some(import);
        self.repeat_pull();
        Ok(())
    }

    pub(super) fn is_waiting_for_space(&self) -> bool {
        let runtime = self.transaction.runtime;
        !runtime.has_disk_space
            || self.import_pause.is_some_and(|pause| {
                runtime.uptime < pause.ends_at
                    && !(pause.is_estimated && pause.needed_bytes <= Some(runtime.free_bytes))
            })
    }

    /// Ends the pause of a move whose account still exceeds the free space, and returns its error.
    pub(super) fn take_size_error(&mut self) -> Option<ApiError> {
        let RuntimeStatus { free_bytes, has_disk_space, uptime, .. } = *self.transaction.runtime;
        if !has_disk_space {
            return None;
        }
        let pause = self.import_pause.take_if(|pause| {
            pause.needed_bytes > Some(free_bytes.saturating_add(pause.get_discarded_bytes(uptime)))
        })?;
        let detail = format!(
            "the account has {} bytes, and the destination has space for {free_bytes}; choose another relay",
            pause.needed_bytes?
        );
        Some(ApiError::new(ErrorCode::NotAdmitted, detail))
    }

    /// Reserves space for an offered account until the next poll. Returns the relay's reservations.
    fn reserve_import_space(&mut self, estimated_bytes: u64) -> u64 {
        let byte_count = self.transfers.sum_reserved_bytes() + compute_reservation(estimated_bytes);
        self.transaction.host.set_reserved_bytes(byte_count);
        byte_count + self.transaction.host.sum_other_reservations()
    }

    /// Discards the partial copy of `pending`, and keeps the route.
    fn replace_storage(&mut self, pending: &mut PendingRoute) -> Result {
        let storage = pending.storage.replace(self.allocate_storage()?);
        self.discard_import(storage);
        Ok(())
    }

    /// Returns whether the import has been repeated for about a minute without a reply.
    pub(super) fn is_import_stalled(&self) -> bool {
        check_import(self.import.as_ref(), self.transfers, |import| {
            import.repeat_count >= STALLED_PULL_COUNT
        })
    }

    /// Counts the source's silence at an answer of the directory, which shows that this relay runs and
    /// releases its outputs. Most of a longer interval between two answers may be this relay's own stall.
    pub(super) fn count_source_silence(&mut self) {
        let Some(import) = &mut self.import else { return };
        let interval = self.transaction.runtime.uptime.saturating_sub(import.pulled_at);
        import.pulled_at += interval;
        import.silent_duration += interval.min(MAX_COUNTED_INTERVAL);
        if interval >= MIN_STALL_INTERVAL {
            self.postpone_claim_after_stall();
        }
    }

    /// Returns whether the import's next chunk is overdue, and this relay has served meanwhile.
    pub(super) fn is_import_idle(&mut self, source: RelayId) -> bool {
        // The first import from a source waits behind no other.
        if self.import.is_none()
            && self.transfers.imports.values().all(|import| import.source != source)
        {
            return false;
        }
        let Transaction { host, service_duration, .. } = &mut self.transaction;
        check_import(self.import.as_ref(), self.transfers, |import| {
            let timeout = match (import.copied_bytes, host.get_link_state(import.source)) {
                (0, LinkState::Unreachable) => UNREACHABLE_SOURCE_TIMEOUT,
                (0, _) => FIRST_CHUNK_TIMEOUT,
                _ => CHUNK_TIMEOUT,
            };
            import.silent_duration.min(*service_duration)
                >= timeout + host.get_transit_time(import.source)
        })
    }

    pub(super) fn discard_import(&mut self, storage: Option<StorageId>) {
        self.import = None;
        if let Some(storage) = storage {
            self.schedule_deletion(storage);
        }
    }

    /// Sends the outstanding request of the account's import, if it is due.
    pub(super) fn repeat_pull(&mut self) {
        let uptime = self.transaction.runtime.uptime;
        let Some(import) = &mut self.import else { return };
        if import.repeat_count > 0
            && uptime < import.repeat_at + self.transaction.host.get_transit_time(import.source)
        {
            return;
        }
        // After a full chunk the next may take seconds to read, and a repeat would double it.
        let is_large = import.copied_bytes >= self.transaction.config.chunk_bytes as u64 / 2;
        let initial_interval = if is_large { MAX_PULL_INTERVAL / 2 } else { MIN_PULL_INTERVAL };
        import.repeat_at = uptime
            + Backoff::new(initial_interval, MAX_PULL_INTERVAL).compute_delay(import.repeat_count);
        import.repeat_count = import.repeat_count.saturating_add(1);
        let (source, pull) = (import.source, import.pull);
        self.transaction.send_message(source, PeerMessage::Pull(pull));
    }

    pub fn handle_pull_reply(
        &mut self,
        mut entry: AccountEntry,
        peer: RelayId,
        reply: &PullReply,
    ) -> Result {
        let is_expected = |import: &mut Import| {
            (import.source, import.pull.transfer_id, import.pull.chunk_index)
                == (peer, reply.transfer_id, reply.chunk_index)
        };
        let import = self.import.take_if(is_expected);
        let is_import_kept = import.is_some()
            && entry.pending.as_ref().is_some_and(|pending| pending.stage != Stage::Copy);
        if is_import_kept && matches!(reply.result, PullResult::Damaged) {
            archive_import(&mut entry);
        }
        let (Some(import), Some(pending)) = (import, entry.pending.as_deref_mut()) else {
            return Ok(());
        };
        if is_import_kept {
            // Any other answer shows that the import which a repair has voided is not the only copy.
            self.transaction.record_rule(Rule::ImportDiscarded);
            pending.stage = Stage::Copy;
            self.replace_storage(pending)?;
        }
        let runtime = self.transaction.runtime;
        // A source must not be able to prevent a recovery with a false estimate.
        let needed_bytes = match &reply.result {
            PullResult::Chunk(chunk) if reply.chunk_index == 0 && self.deferred_claim.is_none() => {
                let byte_count = match pending.route.standby {
                    true => self.reserve_import_space(chunk.estimated_bytes),
                    false => chunk.estimated_bytes,
                };
                Some(byte_count)
                    .filter(|bytes| runtime.has_disk_space && *bytes > runtime.free_bytes)
            }
            _ => None,
        };
        let has_disk_space = runtime.has_disk_space && needed_bytes.is_none();
        let result = match &reply.result {
            // The source repeats the offer of a standby route, but no device may repeat another.
            PullResult::Chunk(_) if !has_disk_space && pending.route.standby => {
                Err(create_disk_full_error())
            }
            PullResult::Chunk(chunk) if !has_disk_space => {
                let pause = self.import_pause.get_or_insert_default();
                pause.restart(&import, runtime.uptime);
                pause.is_estimated = needed_bytes.is_some();
                pause.needed_bytes =
                    needed_bytes.or((import.copied_bytes > 0).then_some(chunk.estimated_bytes));
                self.replace_storage(pending)?;
                Ok(())
            }
            PullResult::Chunk(chunk) => {
                // The free space no longer says whether the account fits, because the copy uses it.
                if let Some(pause) = &mut self.import_pause {
                    pause.needed_bytes = None;
                }
                self.apply_chunk(pending, import, chunk)?
            }
            PullResult::Restart => {
                self.start_import(pending, peer, import.source_rank)?;
                Ok(())
            }
            PullResult::NotOffered => Err(ApiError::new(
                ErrorCode::NotAdmitted,
                format!("{peer} has not offered this standby route"),
            )),
            PullResult::Damaged => Err(ApiError::new(
                ErrorCode::DataDamaged,
                format!(
                    "{peer} cannot read all of the account's data, and still serves the rest. Its \
                     operator sees the cause in `vireo admin accounts`. Unless that is repaired, \
                     recover the account at another relay"
                ),
            )),
        };
        match result {
            Ok(()) if pending.stage == Stage::Copy => {}
            Ok(()) => self.send_pending_operation(&entry),
            Err(error) if error.code == ErrorCode::DataDamaged && self.deferred_claim.is_some() => {
                self.start_deferred_claim(&mut entry)
            }
            Err(error) => self.fail_placement(&mut entry, &error),
        }
        self.save_entry(&mut entry);
        self.answer_waiters(&entry, false);
        Ok(())
    }

    /// Stores a chunk, and requests the next or completes the import. The inner error refuses it.
    fn apply_chunk(
        &mut self,
        pending: &mut PendingRoute,
        mut import: Import,
        chunk: &Chunk,
    ) -> Result<Result<(), ApiError>> {
        let route = pending.route.record;
        let storage = pending.storage.expect("an import has a storage id");
        import.digest = extend_digest(import.digest, &chunk.rows);
        for row in &chunk.rows {
            import.copied_bytes +=
                (row.key.len() + row.value.as_ref().map_or(0, |value| value.len())) as u64;
        }
        if import.copied_bytes > MAX_IMPORT_BYTES {
            return Ok(import.refuse_export(&format!("it exceeds {MAX_IMPORT_BYTES} bytes")));
        }
        match parse_rows(&route, storage, &chunk.rows) {
            Ok(rows) => self.import_rows(route.account, rows, &mut import.summary)?,
            Err(cause) => return Ok(import.refuse_export(&cause)),
        }
        let Some(release) = chunk.release else {
            import.pull.chunk_index += 1;
            (import.pulled_at, import.silent_duration) =
                (self.transaction.runtime.uptime, Duration::ZERO);
            (import.repeat_at, import.repeat_count, import.estimated_bytes) =
                (Duration::ZERO, 0, chunk.estimated_bytes);
            self.import = Some(import);
            self.repeat_pull();
            return Ok(Ok(()));
        };
        self.finish_import(pending, storage, &import, release)
    }

    /// Checks the complete copy in `storage` against `release`. The inner error refuses it.
    fn finish_import(
        &mut self,
        pending: &mut PendingRoute,
        storage: StorageId,
        import: &Import,
        release: Signed<Release>,
    ) -> Result<Result<(), ApiError>> {
        let (route, source) = (pending.route.record, import.source);
        let RouteRank { version, hop_count } = import.source_rank;
        // The source may have become the home again, by hops that the register has not yet shown.
        let hop_count = hop_count.max(release.rank.hop_count);
        let expected_release = Release {
            account: route.account,
            rank: RouteRank { version, hop_count },
            fence_epoch: release.fence_epoch,
            source,
            destination: route.home,
            digest: release.digest,
        };
        if *release != expected_release {
            return Ok(import.refuse_export("the release belongs to another move"));
        }
        if release.digest != import.digest {
            // The chunks come from two exports. The next read of the register starts the copy again.
            return Ok(Ok(()));
        }
        let (Some(header), Some(_)) = (
            self.transaction.read_row(&storage.header_key())?,
            self.transaction.read_row(&storage.devices_key())?,
        ) else {
            return Ok(import.refuse_export("the header or the device list is missing"));
        };
        if let Some(cause) = import.summary.find_contradiction(&header) {
            return Ok(import.refuse_export(&cause));
        }
        // A relay of version 3 answers a fence probe without recording it.
        if self.transaction.host.get_protocol_version(source) < 4 {
            self.transaction.write_row(&storage.fence_cursor_key(), &DeviceCursor::default());
        }
        self.transaction.record_rule(Rule::Imported);
        pending.stage = Stage::Imported(release);
        Ok(Ok(()))
    }
}

impl Transfers {
    /// Returns whether a further import must wait for those of other accounts than `excluded`.
    ///
    /// A drain limits the bytes of its own moves, so an offered account counts as small until it has
    /// copied `MAX_SMALL_IMPORT_BYTES`, or its source has stopped answering.
    fn are_imports_full(&self, excluded: Option<AccountId>) -> bool {
        if self.imports.len() < MAX_IMPORTS {
            return false;
        }
        let get_weight = |(account, import): (&AccountId, &Import)| match import {
            _ if Some(*account) == excluded => 0,
            Import { pull, repeat_count: ..=2, .. }
                if pull.route.standby && import.copied_bytes < MAX_SMALL_IMPORT_BYTES =>
            {
                1
            }
            _ => SMALL_IMPORTS_PER_IMPORT,
        };
        self.imports.iter().map(get_weight).sum::<usize>() >= MAX_IMPORTS * SMALL_IMPORTS_PER_IMPORT
    }
}

/// The log holds the newest rows of a copy a second time.
fn compute_reservation(estimated_bytes: u64) -> u64 {
    estimated_bytes.min(MAX_IMPORT_BYTES) + estimated_bytes.min(MAX_LOGGED_BYTES)
}

/// Returns whether `condition` holds for an account's `import`, or for all that it waits behind.
fn check_import(
    import: Option<&Import>,
    transfers: &Transfers,
    mut condition: impl FnMut(&Import) -> bool,
) -> bool {
    match import {
        Some(import) => condition(import),
        None => transfers.are_imports_full(None) && transfers.imports.values().all(condition),
    }
}

/// Bounds the chunks in transit to one partition, which is the moves' share of memory and links.
const MAX_IMPORTS: usize = 32;
const SMALL_IMPORTS_PER_IMPORT: usize = 32;
const MAX_SMALL_IMPORT_BYTES: u64 = 64 << 10;
const MAX_IMPORT_BYTES: u64 = 64 << 30;
/// About two write buffers.
const MAX_LOGGED_BYTES: u64 = 256 << 20;
/// A copy that meets a full disk waits a second for each of these that it has discarded.
const PAUSED_BYTES_PER_SECOND: u64 = 1 << 20;
const MAX_IMPORT_PAUSE: Duration = Duration::from_hours(6);
/// A checkpoint and a compaction free the space of a discarded copy after about 30 s.
const RECLAMATION_DELAY: Duration = Duration::from_mins(2);
const MIN_PULL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PULL_INTERVAL: Duration = Duration::from_secs(8);
const UNREACHABLE_SOURCE_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_CHUNK_TIMEOUT: Duration = Duration::from_secs(30);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
/// Twice the interval between two reads of the register.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(2);
const MIN_STALL_INTERVAL: Duration = Duration::from_secs(10);
/// About a minute of unanswered pulls, which outlasts the fence at a running source.
const STALLED_PULL_COUNT: u32 = 12;
