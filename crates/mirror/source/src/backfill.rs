//! Keeps each mirror's copy complete, intact and within a multiple of the size of the store.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use vireo_mirror_rules::{
    Coverage, PackId, Refresh, RefreshBudget, SegmentCopy, Trim, apply_operation,
    compute_image_lag, find_expired_log, has_room_for_images, list_abandoned_parts,
    list_replaced_damage,
};
use vireo_protocol::mirror::{
    MirrorAddress, MirrorOffer, MirrorOperation, MirrorRefusal, MirrorRegister, MirrorRequest,
    SegmentHandle,
};
use vireo_transport::LINK_MONITOR;

use crate::client::{Connection, MirrorError};
use crate::image_upload::{DirectoryCache, ImageUpload};
use crate::link::Link;
use crate::quota::{CopyUsage, RefreshSchedule, can_grow_parts};
use crate::transfer::{PlannedRead, plan_full_reads};
use crate::{MirrorSource, run_blocking};

/// The maintenance of one mirror during one segment.
struct Backfill<'a> {
    source: &'a MirrorSource,
    link: &'a Link,
    register: &'a Mutex<MirrorRegister>,
    sent_trims: Vec<Trim>,
    damaged_count: usize,
    checked_at: Instant,
    refresh_schedule: RefreshSchedule,
    upload: Option<ImageUpload>,
    /// The packs of an upload that a connection error has ended, until the next plan reuses them.
    interrupted_packs: Vec<PackId>,
    directories: DirectoryCache,
}

/// The segments that may share the cause of known damage. They complete no copy until they are read back.
#[derive(Default)]
pub(crate) struct SuspectSegments {
    last_epoch: u64,
    checked_mirrors: Vec<MirrorAddress>,
}

impl SuspectSegments {
    fn record_damage(&mut self, epoch: u64) {
        if epoch > self.last_epoch {
            *self = Self { last_epoch: epoch, checked_mirrors: Vec::new() };
        }
    }
}

impl MirrorSource {
    /// Maintains the mirror of `link`. It has its own connection, so that commits do not queue
    /// behind checkpoints.
    pub(crate) async fn run_backfill(
        self: Arc<Self>,
        link: Arc<Link>,
        register: Arc<Mutex<MirrorRegister>>,
    ) {
        let mut backfill = Backfill {
            source: &self,
            link: &link,
            register: &register,
            sent_trims: Vec::new(),
            damaged_count: 0,
            refresh_schedule: RefreshSchedule::default(),
            upload: None,
            interrupted_packs: Vec::new(),
            directories: DirectoryCache::new(),
            checked_at: *self.checked_at.lock(),
        };
        loop {
            let started_at = Instant::now();
            let Err(error) = backfill.run_connection().await;
            tracing::debug!(mirror = %link.address, %error, "cannot maintain the mirror's copy");
            // A transfer that fails for a lasting reason would otherwise be repeated without pause.
            let is_lasting =
                matches!(error, MirrorError::Store(_) | MirrorError::Refused(MirrorRefusal::Full));
            link.state.lock().is_upload_blocked |= is_lasting;
            if let Some(upload) = backfill.upload.take().filter(|_| !is_lasting) {
                backfill.interrupted_packs = upload.pack_ids;
            }
            let pause = if is_lasting {
                (started_at.elapsed() * 10).min(MAX_RETRY_DELAY)
            } else {
                Duration::ZERO
            };
            sleep(POLL_INTERVAL + pause).await;
        }
    }

    /// Reports that `mirror` lists `count` damaged segments, if that is above `previous_count`.
    pub(crate) fn report_damaged_copies(
        &self,
        mirror: &MirrorAddress,
        count: usize,
        previous_count: &mut usize,
    ) {
        if count > std::mem::replace(previous_count, count) {
            tracing::error!(
                "{mirror} has changed or lost some of this relay's data, which is sent again"
            );
            self.update_status(|status| status.damage_count += 1);
        }
    }

    /// Drops the segments that no mirror of the current one needs, and then the former mirrors.
    pub(crate) async fn drop_old_segments(
        self: Arc<Self>,
        links: Vec<Arc<Link>>,
        register: Arc<Mutex<MirrorRegister>>,
    ) {
        while register.lock().segments.len() > 1 {
            sleep(DROP_INTERVAL).await;
            let mut expected = register.lock().clone();
            let (epoch, segments) = (expected.epoch, &expected.segments);
            let image_epoch =
                self.get_image_mirror().map(|mirror| mirror.state.lock().first_needed_epoch);
            let needed_epoch =
                compute_first_needed_epoch(&links).min(image_epoch.unwrap_or(u64::MAX));
            let operation = match segments.partition_point(|segment| segment.epoch < needed_epoch) {
                0 => MirrorOperation::ReleaseFormerMirrors { epoch },
                index => MirrorOperation::DropBefore { epoch, first_retained: segments[index].id },
            };
            if needed_epoch > 0
                && self.options.database.get_partial_files().is_none()
                && links.iter().all(|link| !link.state.lock().is_damaged)
                && apply_operation(&mut expected, operation.clone()) == Ok(true)
                && let Ok(result) = self.options.directory.apply_mirror_operation(operation).await
                && result.register.epoch == epoch
            {
                *register.lock() = result.register;
            }
        }
    }
}

/// Returns the epoch of the first segment that the mirrors of `links` need: 0 unless all are complete.
pub(crate) fn compute_first_needed_epoch(links: &[Arc<Link>]) -> u64 {
    let epochs =
        links.iter().map(|link| link.state.lock().first_needed_epoch.min(link.handle.epoch));
    epochs.min().unwrap_or(0)
}

/// Returns the epoch before which no segment may hold a needed pack, so that the relay can drop those.
pub(crate) fn compute_min_pack_epoch(
    register: &MirrorRegister,
    expired_log: Option<&SegmentCopy>,
) -> u64 {
    match register.segments.len() > MAX_IDLE_SEGMENT_COUNT {
        true => register.epoch,
        false => expired_log.map_or(0, |copy| register.epoch.min(copy.epoch + 1)),
    }
}

/// Sends `trims` unless they equal `sent_trims`, and returns whether it has.
pub(crate) async fn send_trims(
    connection: &mut Connection,
    handle: SegmentHandle,
    trims: Vec<Trim>,
    sent_trims: &mut Vec<Trim>,
) -> Result<bool, MirrorError> {
    if trims == *sent_trims {
        return Ok(false);
    }
    for Trim { segment, through_index, part_ids } in trims.clone() {
        connection.call(MirrorRequest::Trim { handle, segment, through_index, part_ids }).await?;
    }
    *sent_trims = trims;
    Ok(true)
}

impl Backfill<'_> {
    async fn run_connection(&mut self) -> Result<Infallible, MirrorError> {
        let (address, epoch) = (&self.link.address, self.link.handle.epoch);
        let mut connection = self.source.connect(address).await?;
        let segments = self.register.lock().segments.clone();
        if segments.iter().any(|segment| segment.image_mirror.as_ref() == Some(address)) {
            // No start has sealed an image mirror, and a late trim could remove a pack that is reused.
            connection.fetch_segments(MirrorRequest::Seal { epoch: epoch - 1 }).await?;
        }
        loop {
            if !self.run_step(&mut connection).await? {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Returns whether the mirror's copy has changed.
    async fn run_step(&mut self, connection: &mut Connection) -> Result<bool, MirrorError> {
        let (source, handle) = (self.source, self.link.handle);
        let offer = source.fetch_offer(connection, &self.link.address).await?;
        let summaries = connection.fetch_segments(MirrorRequest::ListSegments).await?;
        let register = self.register.lock().clone();
        let mut copies = source.convert_summaries(&register, 0, &summaries);
        let segment = register.segments.last().expect("the register lists the link's segment");
        if offer.boot_id != handle.boot_id {
            // A mirror that has resumed the segment accepts commits, but no trim until the next one.
            self.update_usage(&offer, &Coverage::compute_for_mirror(&copies, segment), &copies);
            return Ok(false);
        }
        let damaged_trims = list_replaced_damage(&register, &copies);
        if self.remove_damaged_copies(&mut copies) {
            // Only a new segment can replace the log of the current one.
            return Ok(false);
        }
        let coverage = Coverage::compute_for_mirror(&copies, segment);
        self.check_suspect_segments(connection, &coverage, &copies).await?;
        self.link.state.lock().checkpoint_index = coverage.checkpoint_index;
        self.link.state.lock().first_needed_epoch = coverage.get_first_needed_epoch();

        let target_index = self.update_usage(&offer, &coverage, &copies);

        let mut trims = match coverage.is_complete || self.damaged_count > 0 {
            true => [coverage.list_trims(&copies), damaged_trims].concat(),
            false => list_abandoned_parts(&register, &copies),
        };
        let database = source.options.database.clone();
        let store_bytes = database.collect_statistics().estimate_store_bytes();
        let is_restoring = database.get_partial_files().is_some();
        let uses_images = connection.serves_pages
            && (is_restoring || has_room_for_images(&coverage, &offer, store_bytes));
        // The first plan may reuse any pack.
        let keeps_all_packs =
            is_restoring || (uses_images && !coverage.is_complete && self.upload.is_none());
        self.retain_needed_data(&mut trims, &copies, keeps_all_packs);
        if send_trims(connection, handle, trims, &mut self.sent_trims).await? {
            return Ok(true);
        }
        let image_mirror = source.get_image_mirror();
        let image_lag =
            compute_image_lag(&coverage, &copies, &offer, store_bytes, image_mirror.is_some());
        if let Some(upload) = &mut self.upload {
            let is_urgent = !coverage.is_complete || target_index.is_some();
            let lag = if is_urgent { 1.0 } else { image_lag.unwrap_or(0.0) };
            if source.upload_pack(connection, handle, upload, lag).await? {
                self.upload = None;
            }
            self.link.state.lock().is_upload_blocked = false;
            return Ok(true);
        }
        if coverage.is_complete
            && self.checked_at.elapsed() >= source.options.config.check_interval
            && !LINK_MONITOR.is_congested()
        {
            self.check_copy(connection, plan_full_reads(&coverage).unwrap_or_default()).await?;
            self.checked_at = Instant::now();
            *source.checked_at.lock() = self.checked_at;
            return Ok(true);
        }
        let checkpoint_index = database.last_checkpoint().index;
        let min_index =
            if coverage.is_complete { target_index } else { Some(coverage.checkpoint_index) };
        if let Some(min_index) = min_index.filter(|&index| checkpoint_index < index) {
            let is_applied = database.applied_index() >= min_index;
            if is_applied {
                run_blocking(move || database.write_checkpoint()).await?;
            }
            return Ok(is_applied);
        }
        let statistics = database.collect_statistics();

        let min_log_index = match register.segments.len() > MAX_IDLE_SEGMENT_COUNT {
            true => checkpoint_index,
            false => target_index.unwrap_or(0).max(database.get_expired_index()),
        };
        // Parts of a checkpoint that cannot be completed would take the room that deletions need.
        let (part_bytes, log_bytes) = coverage.sum_needed_bytes(&copies);
        let growth_bytes = statistics.disk_bytes.saturating_sub(part_bytes).min(log_bytes);
        let has_room = can_grow_parts(&offer, growth_bytes);
        if !has_room {
            self.refresh_schedule = RefreshSchedule::default();
        }
        let status = source.progress.lock().status.clone();
        let budget = RefreshBudget {
            commit_bytes: statistics.commit_bytes,
            sent_part_bytes: status.checkpoint_bytes.saturating_sub(status.image_mirror_bytes),
            available_bytes: offer.available_bytes,
        };
        let refresh = Refresh::plan(&coverage, &copies, store_bytes, min_log_index, budget)
            .filter(|_| has_room && checkpoint_index > coverage.checkpoint_index);
        let expired_log =
            find_expired_log(&coverage, &copies, database.get_expired_index()).filter(|_| has_room);
        self.link.state.lock().has_expired_log =
            expired_log.is_some_and(|copy| copy.segment == handle.id);
        let expired_log = expired_log.filter(|copy| copy.epoch < handle.epoch);
        let mut min_epoch = compute_min_pack_epoch(&register, expired_log);
        if let Some(mirror) = image_mirror {
            // A segment is dropped only once neither mirror needs it.
            let min_pack_epoch = &mut mirror.state.lock().min_pack_epoch;
            *min_pack_epoch = min_epoch.max(*min_pack_epoch);
            min_epoch = *min_pack_epoch;
        }
        let needs_expired_segment = has_room
            && (1..min_epoch).contains(&coverage.get_first_needed_epoch())
            && checkpoint_index
                >= coverage.checkpoint_index.max(find_base_index(&register, min_epoch));
        // A lagging mirror cannot use a part that is ahead of its log.
        if checkpoint_index > coverage.target_index {
            return Ok(false);
        }
        let image = coverage.find_image();
        if uses_images {
            let is_outdated = checkpoint_index > coverage.checkpoint_index
                && (image_lag.is_some() || coverage.checkpoint_index < min_log_index);
            let has_deleted_rows = needs_expired_segment
                || image.is_some_and(|image| image.expired_index != database.get_expired_index());
            if !coverage.is_complete
                || (has_room && is_outdated)
                || (has_deleted_rows && !is_restoring)
            {
                let (address, directories) = (&self.link.address, &mut self.directories);
                let upload =
                    source.plan_image(connection, address, &copies, min_epoch, directories).await;
                self.upload = Some(upload.inspect_err(|error| self.record_read_error(error))?);
            }
            self.interrupted_packs.clear();
            return Ok(self.upload.is_some());
        }
        self.interrupted_packs.clear();
        let refresh = refresh.filter(|_| image.is_none());
        let is_due =
            !coverage.is_complete || refresh.is_some() || needs_expired_segment || image.is_some();
        if is_due {
            source.upload_part(connection, handle, coverage.next_key, refresh).await?;
            self.link.state.lock().is_upload_blocked = false;
        }
        Ok(is_due)
    }

    /// Removes from `trims` the packs of an unfinished upload, and the log that a returning mirror needs.
    fn retain_needed_data(
        &self,
        trims: &mut [Trim],
        copies: &[SegmentCopy],
        keeps_all_packs: bool,
    ) {
        let upload_ids = self.upload.iter().flat_map(|upload| &upload.pack_ids);
        let upload_ids = BTreeSet::from_iter(upload_ids.chain(&self.interrupted_packs));
        let parts = copies.iter().flat_map(|copy| &copy.parts);
        let needed = parts.filter(|part| {
            part.label
                .pack
                .as_ref()
                .is_some_and(|pack| keeps_all_packs || upload_ids.contains(&pack.id))
        });
        let needed_ids = BTreeSet::from_iter(needed.map(|part| part.id));
        let keeps_log = self.source.awaits_returning_mirror();
        for trim in trims {
            trim.part_ids.retain(|id| !needed_ids.contains(id));
            if keeps_log {
                trim.through_index = 0;
            }
        }
    }

    /// Returns the index that all parts must reach, if the mirror is short of room.
    fn update_usage(
        &mut self,
        offer: &MirrorOffer,
        coverage: &Coverage,
        copies: &[SegmentCopy],
    ) -> Option<u64> {
        let database = &self.source.options.database;
        let (part_bytes, log_bytes) = coverage.sum_needed_bytes(copies);
        // The offer already lacks the room that the unfinished image has taken.
        let part_bytes = part_bytes.saturating_add(coverage.sum_later_pack_bytes(copies));
        let store_bytes = database.collect_statistics().disk_bytes;
        // A draining mirror offers nothing, but still accepts commits.
        let usage = (offer.available_bytes > 0).then(|| {
            CopyUsage::new(offer, coverage.is_complete, store_bytes, part_bytes, log_bytes)
        });
        self.link.state.lock().usage = usage;
        let is_full = usage.is_some_and(|usage| usage.is_full());
        self.source.placement.lock().record_fullness(&self.link.address, is_full, Instant::now());
        if is_full {
            // Until a sweep, `store_bytes` includes deleted bodies.
            database.request_sweep();
        }
        let (part_index, applied_index) = (coverage.checkpoint_index, database.applied_index());
        let target_index = usage.and_then(|usage| {
            self.refresh_schedule.poll_target(usage, part_index, applied_index, Instant::now())
        });
        self.link.state.lock().needs_room = target_index.is_some();
        target_index
    }

    /// Returns whether the current segment is among the damaged ones.
    fn remove_damaged_copies(&mut self, copies: &mut Vec<SegmentCopy>) -> bool {
        let damaged: Vec<_> = copies.extract_if(.., |copy| copy.is_damaged).collect();
        self.source.report_damaged_copies(
            &self.link.address,
            damaged.len(),
            &mut self.damaged_count,
        );
        damaged
            .iter()
            .for_each(|copy| self.source.suspect_segments.lock().record_damage(copy.epoch));
        let mut state = self.link.state.lock();
        state.is_damaged |= damaged.iter().any(|copy| copy.segment == self.link.handle.id);
        state.is_damaged
    }

    async fn check_suspect_segments(
        &mut self,
        connection: &mut Connection,
        coverage: &Coverage<'_>,
        copies: &[SegmentCopy],
    ) -> Result<(), MirrorError> {
        let (suspects, mirror) = (&self.source.suspect_segments, &self.link.address);
        let last_epoch = suspects.lock().last_epoch;
        let is_checked = last_epoch == 0 || suspects.lock().checked_mirrors.contains(mirror);
        if !is_checked && let Some(mut reads) = plan_full_reads(coverage) {
            reads.retain(|read| {
                copies.iter().any(|copy| copy.segment == read.segment && copy.epoch <= last_epoch)
            });
            self.check_copy(connection, reads).await?;
            let mut suspects = suspects.lock();
            if suspects.last_epoch == last_epoch {
                suspects.checked_mirrors.push(mirror.clone());
            }
        }
        Ok(())
    }

    async fn check_copy(
        &mut self,
        connection: &mut Connection,
        reads: Vec<PlannedRead>,
    ) -> Result<(), MirrorError> {
        let result = self.source.read_back(connection, &self.link.address, reads).await;
        result.inspect_err(|error| self.record_read_error(error))
    }

    /// After damage, only a new segment makes the mirror complete, because it may ignore the report.
    fn record_read_error(&mut self, error: &MirrorError) {
        if error.is_damage() {
            self.checked_at = Instant::now();
            self.source.suspect_segments.lock().record_damage(self.link.handle.epoch);
            self.link.state.lock().is_damaged = true;
        }
    }
}

/// Returns the index at which the segments before `epoch` end.
fn find_base_index(register: &MirrorRegister, epoch: u64) -> u64 {
    let segment = register.segments.iter().find(|segment| segment.epoch >= epoch);
    segment.map_or(0, |segment| segment.base.index)
}

pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(1);
const DROP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(1);
/// Restarts add segments to a copy that is complete. Above this number, a checkpoint replaces them.
const MAX_IDLE_SEGMENT_COUNT: usize = 32;
