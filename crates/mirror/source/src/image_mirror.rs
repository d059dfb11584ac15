//! Keeps a recent image of a large store on a second mirror, which gets no commits.
//!
//! That image bounds the log that a restore replays, and the upload for which commits wait after the
//! loss of the first mirror's disk. See `journal/image-mirrors.md`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use vireo_mirror_rules::{
    Coverage, FormerCopy, SegmentCopy, Trim, compute_image_mirror_lag, find_expired_log,
    has_room_as_image_mirror,
};
use vireo_protocol::directory::Consistency;
use vireo_protocol::mirror::{
    MirrorAddress, MirrorRefusal, MirrorRegister, MirrorRequest, SegmentHandle,
};
use vireo_transport::LINK_MONITOR;

use crate::MirrorSource;
use crate::backfill::{POLL_INTERVAL, compute_min_pack_epoch, send_trims};
use crate::client::{Connection, MirrorError};
use crate::image_upload::{DirectoryCache, ImageUpload};
use crate::transfer::plan_full_reads;

/// The image mirror of the current segment.
pub(crate) struct ImageMirror {
    pub address: MirrorAddress,
    pub state: Mutex<ImageMirrorState>,
}

#[derive(Clone, Default)]
pub(crate) struct ImageMirrorState {
    /// Whether it has all packs of an image, as far as is known.
    pub has_image: bool,
    /// The oldest segment that holds its packs; 0 while that is unknown.
    pub first_needed_epoch: u64,
    /// Until this time it may return with the complete copy that it had before it failed as the mirror
    /// of the commits. It then needs only the log since, so that is kept.
    pub return_deadline: Option<Instant>,
    /// The last error, and when the errors began.
    pub problem: Option<(MirrorError, Instant)>,
    /// The segments before this epoch must be dropped, because they hold deleted messages.
    pub min_pack_epoch: u64,
}

impl ImageMirrorState {
    pub fn may_return(&self) -> bool {
        self.return_deadline.is_some_and(|deadline| Instant::now() < deadline)
    }

    /// Returns why the next segment needs another image mirror, or a new start on this one.
    pub fn find_failure(&self) -> Option<&MirrorError> {
        let (error, start_time) = self.problem.as_ref()?;
        let is_lasting = error.is_damage() || matches!(error, MirrorError::Unsuitable(_));
        (!self.may_return() && (is_lasting || start_time.elapsed() > RETURN_TIMEOUT))
            .then_some(error)
    }
}

/// The maintenance of the image mirror during one segment.
struct Maintenance<'a> {
    source: &'a MirrorSource,
    mirror: &'a ImageMirror,
    register: &'a Mutex<MirrorRegister>,
    /// Has the boot id of a start of the mirror during which this segment was the register's last.
    handle: Option<SegmentHandle>,
    sent_trims: Vec<Trim>,
    damaged_count: usize,
    directories: DirectoryCache,
    /// The index of the last image that this task has seen, and the store's flushed bytes at that index.
    flushed_bytes: Option<(u64, u64)>,
    /// The store's number of checkpoints and its size, when a plan was last found not to be due.
    planned_sizes: Option<(u64, u64)>,
    checked_at: Instant,
}

impl MirrorSource {
    pub(crate) fn get_image_mirror(&self) -> Option<Arc<ImageMirror>> {
        self.progress.lock().image_mirror.clone()
    }

    /// Returns whether the image mirror may return with a complete copy, which needs only a catch-up.
    pub(crate) fn awaits_returning_mirror(&self) -> bool {
        self.get_image_mirror().is_some_and(|mirror| mirror.state.lock().may_return())
    }

    pub(crate) async fn maintain_image_mirror(
        self: Arc<Self>,
        mirror: Arc<ImageMirror>,
        register: Arc<Mutex<MirrorRegister>>,
    ) {
        let mut maintenance = Maintenance {
            source: &self,
            mirror: &mirror,
            register: &register,
            handle: None,
            sent_trims: Vec::new(),
            damaged_count: 0,
            directories: DirectoryCache::new(),
            flushed_bytes: None,
            planned_sizes: None,
            checked_at: *self.checked_at.lock(),
        };
        loop {
            let Err(error) = maintenance.run_connection().await;
            tracing::debug!(mirror = %mirror.address, %error, "cannot maintain the image mirror");
            mirror.record_problem(error);
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl ImageMirror {
    fn record_problem(&self, error: MirrorError) {
        let problem = &mut self.state.lock().problem;
        // A mirror that has forged data may not report that as damage.
        if problem.as_ref().is_none_or(|(previous, _)| !previous.is_damage()) {
            *problem = Some((error, problem.take().map_or(Instant::now(), |problem| problem.1)));
        }
    }

    fn clear_problem(&self) {
        self.state.lock().problem.take_if(|(error, _)| !error.is_damage());
    }
}

impl Maintenance<'_> {
    async fn run_connection(&mut self) -> Result<Infallible, MirrorError> {
        let mut connection = self.source.connect(&self.mirror.address).await?;
        connection.is_image_mirror = true;
        let epoch = self.register.lock().epoch;
        // An earlier writer must trim no pack that this one reuses.
        connection.fetch_segments(MirrorRequest::Seal { epoch: epoch - 1 }).await?;
        loop {
            let has_changed = self.run_step(&mut connection).await?;
            self.mirror.clear_problem();
            if !has_changed {
                sleep(STEP_INTERVAL).await;
            }
        }
    }

    /// Returns whether the mirror's copy has changed.
    async fn run_step(&mut self, connection: &mut Connection) -> Result<bool, MirrorError> {
        let (source, address) = (self.source, &self.mirror.address);
        let offer = source.fetch_offer(connection, address).await?;
        let summaries = connection.fetch_segments(MirrorRequest::ListSegments).await?;
        let register = self.register.lock().clone();
        let all_copies = source.convert_summaries(&register, 0, &summaries);
        let copies = Vec::from_iter(all_copies.iter().filter(|copy| !copy.is_damaged).cloned());
        let image = Coverage::compute_for_newest_image(&copies);
        self.update_state(&register, &copies, image.as_ref());
        source.report_damaged_copies(
            address,
            all_copies.len() - copies.len(),
            &mut self.damaged_count,
        );
        if all_copies.iter().any(|copy| copy.is_damaged && copy.epoch == register.epoch) {
            return Err(MirrorRefusal::Damaged("it has changed or lost an image".into()).into());
        }
        let database = &source.options.database;
        let store_bytes = database.collect_statistics().estimate_store_bytes();
        let has_room = has_room_as_image_mirror(&offer, store_bytes);
        if !connection.serves_pages || !has_room {
            let reason = "it is draining, has too little room, or runs an earlier release";
            return Err(MirrorError::Unsuitable(reason.into()));
        }
        // Until the mirror of the commits is complete, this one's older data may be the only copy.
        let links = source.list_links();
        if source.awaits_returning_mirror()
            || !links.iter().all(|link| link.state.lock().is_complete())
        {
            return Ok(false);
        }
        let handle = self.fetch_handle(&register, offer.boot_id).await?;
        let is_restoring = database.get_partial_files().is_some();
        let trims =
            image.as_ref().filter(|_| !is_restoring).map(|image| image.list_trims(&all_copies));
        if send_trims(connection, handle, trims.unwrap_or_default(), &mut self.sent_trims).await? {
            return Ok(true);
        }
        if let Some(image) = &image
            && self.checked_at.elapsed() >= source.options.config.check_interval
            && !LINK_MONITOR.is_congested()
        {
            source
                .read_back(connection, address, plan_full_reads(image).unwrap_or_default())
                .await?;
            self.checked_at = Instant::now();
        }
        let min_log_index = links.iter().map(|link| link.state.lock().checkpoint_index).max();
        let upload =
            self.plan_due_image(connection, &copies, image, min_log_index.unwrap_or(0)).await?;
        let Some((mut upload, lag)) = upload else { return Ok(false) };
        // The lag rises with the commits during a long upload.
        while !source.upload_pack(connection, handle, &mut upload, self.raise_lag(lag)).await? {
            self.mirror.clear_problem();
        }
        self.flushed_bytes = Some((upload.get_index(), upload.flushed_bytes));
        Ok(true)
    }

    fn update_state(
        &self,
        register: &MirrorRegister,
        copies: &[SegmentCopy],
        image: Option<&Coverage>,
    ) {
        let expired_index = self.source.options.database.get_expired_index();
        let expired_log = image.and_then(|image| find_expired_log(image, copies, expired_index));
        let mut state = self.mirror.state.lock();
        if !FormerCopy::find(register, copies).is_some_and(|copy| copy.is_complete) {
            state.return_deadline = None;
        }
        let holders = copies.iter().filter(|copy| !copy.parts.is_empty());
        let first_epoch = holders.map(|copy| copy.epoch).fold(register.epoch, u64::min);
        state.first_needed_epoch = if state.may_return() { 0 } else { first_epoch };
        state.has_image = image.is_some();
        state.min_pack_epoch =
            state.min_pack_epoch.max(compute_min_pack_epoch(register, expired_log));
    }

    /// A restart of the mirror forgets its seals, so a replaced writer must not adopt its new boot id.
    async fn fetch_handle(
        &mut self,
        register: &MirrorRegister,
        boot_id: u64,
    ) -> Result<SegmentHandle, MirrorError> {
        if let Some(handle) = self.handle.filter(|handle| handle.boot_id == boot_id) {
            return Ok(handle);
        }
        let (directory, relay) = (&self.source.options.directory, self.source.options.key.to_id());
        let stored = directory.read_mirror_register(relay, Consistency::Linearizable).await;
        if stored
            .map_err(MirrorError::from_transport)?
            .is_none_or(|(_, stored)| stored.epoch != register.epoch)
        {
            return Err(MirrorRefusal::Sealed.into());
        }
        let segment = register.segments.last().expect("the register lists the image mirror");
        Ok(*self.handle.insert(SegmentHandle { id: segment.id, epoch: segment.epoch, boot_id }))
    }

    /// Returns the next image and the argument of its pacer, if one is due. The mirror of the commits
    /// has the log only after `min_log_index`.
    async fn plan_due_image(
        &mut self,
        connection: &mut Connection,
        copies: &[SegmentCopy],
        image: Option<Coverage<'_>>,
        min_log_index: u64,
    ) -> Result<Option<(ImageUpload, f64)>, MirrorError> {
        let (source, database) = (self.source, &self.source.options.database);
        let (statistics, min_epoch) =
            (database.collect_statistics(), self.mirror.state.lock().min_pack_epoch);
        let is_restoring = statistics.missing_bytes > 0;
        let is_usable = image.as_ref().is_some_and(|image| {
            let has_deleted_rows = image.get_first_needed_epoch() < min_epoch
                || image
                    .find_image()
                    .is_some_and(|label| label.expired_index != database.get_expired_index());
            image.checkpoint_index >= min_log_index && (is_restoring || !has_deleted_rows)
        });
        let image_index = image.map(|image| image.checkpoint_index);
        self.flushed_bytes.take_if(|(index, _)| Some(*index) != image_index);
        let sizes = Some((statistics.checkpoint_count, statistics.disk_bytes));
        if is_usable && self.planned_sizes == sizes {
            return Ok(None);
        }
        self.planned_sizes = None;
        let upload = source
            .plan_image(connection, &self.mirror.address, copies, min_epoch, &mut self.directories)
            .await?;
        if image_index == Some(upload.get_index()) {
            self.flushed_bytes = Some((upload.get_index(), upload.flushed_bytes));
        }
        let lag = match self.flushed_bytes.filter(|_| is_usable) {
            Some((_, bytes)) => {
                compute_image_mirror_lag(upload.flushed_bytes - bytes, upload.unsent_bytes)
            }
            None => Some(FIRST_IMAGE_LAG),
        };
        self.planned_sizes = sizes.filter(|_| lag.is_none());
        Ok(lag.map(|lag| (upload, lag)))
    }

    fn raise_lag(&self, lag: f64) -> f64 {
        let commit_bytes = self.source.options.database.collect_statistics().commit_bytes;
        let log_bytes = self.flushed_bytes.map_or(0, |(_, bytes)| commit_bytes - bytes);
        compute_image_mirror_lag(log_bytes, 0).map_or(lag, |current| current.max(lag))
    }
}

/// Covers the reboot of a machine. A new image mirror costs a copy of the store.
pub(crate) const RETURN_TIMEOUT: Duration = Duration::from_mins(1);
/// The largest relays commit about 100 MB in this time.
const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// Pauses half as long as a compaction.
const FIRST_IMAGE_LAG: f64 = 0.5;
