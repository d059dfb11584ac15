//! A running writer: it registers and starts its segments, and stops gracefully.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;
use vireo_mirror_rules::RegisterOutcome;
use vireo_protocol::mirror::{MirrorAddress, MirrorOperation, MirrorRegister, SegmentId};
use vireo_storage::{CommitError, CommitLog, Urgency};

use crate::backfill::compute_first_needed_epoch;
use crate::image_mirror::{ImageMirror, ImageMirrorState, RETURN_TIMEOUT};
use crate::link::{Link, LinkState};
use crate::lost_copy::{CopyMonitor, Listings, may_have_lost_copy};
use crate::pipeline::Pipeline;
use crate::start::Writer;
use crate::survey::OpenMirror;
use crate::{MirrorSource, SourceError, SourceNode, SourceState, run_blocking};

pub(crate) struct Supervisor<'a> {
    pub source: &'a Arc<MirrorSource>,
    pub pipeline: Arc<Pipeline>,
    pub register: Arc<Mutex<MirrorRegister>>,
    /// The links and the maintenance of the current segment.
    tasks: JoinSet<()>,
    /// Kept until it is proposed, so that abandoned switches leave one empty segment on a mirror.
    pub next_segment: Mutex<SegmentId>,
    /// When a former mirror first opened a next segment. Unless that is proposed, it keeps its copy.
    pub former_mirror_opened_at: Mutex<Option<Instant>>,
    /// The times of the last switches.
    pub switch_times: VecDeque<Instant>,
    /// Complete copies have replaced the segments before this epoch, even if the register still lists them.
    pub first_needed_epoch: u64,
    /// Whether the current mirror was the image mirror of the previous segment.
    pub is_promoted: bool,
    /// When a damaged store may be repaired.
    repair_at: Instant,
    listings: Arc<Mutex<Listings>>,
    /// See [`SourceNode::prepare_segment`].
    prepare_segment: &'a (dyn Fn() + Sync),
}

/// Why a writer ends by itself.
pub(crate) enum WriterEnd {
    /// A new start must repair the store, or replace a register that is full or rolled back.
    Restart,
    Fatal(SourceError),
}

impl From<SourceError> for WriterEnd {
    fn from(error: SourceError) -> Self {
        Self::Fatal(error)
    }
}

impl MirrorSource {
    /// Commits until `stop` is cancelled, or until the relay needs a new start.
    pub(crate) async fn serve(
        self: &Arc<Self>,
        writer: Writer,
        log: CommitLog,
        node: &impl SourceNode,
        stop: &CancellationToken,
        repair_at: Instant,
    ) -> Result<(), SourceError> {
        let Writer { rules, register, mirrors } = writer;
        let database = self.options.database.clone();
        let threads = Pipeline::start(
            &database,
            log,
            rules,
            self.chain_key.clone(),
            self.writer_records.clone(),
        )?;
        let queue = threads.pipeline.queue.clone();
        let listings = self.list_declared_losses().into_iter().map(|mirror| (mirror, Vec::new()));
        let mut supervisor = Supervisor {
            source: self,
            pipeline: threads.pipeline.clone(),
            register: Arc::default(),
            tasks: JoinSet::new(),
            next_segment: Mutex::new(SegmentId(rand::random())),
            former_mirror_opened_at: Mutex::default(),
            switch_times: VecDeque::new(),
            first_needed_epoch: 0,
            is_promoted: false,
            repair_at,
            listings: Arc::new(Mutex::new(listings.collect())),
            prepare_segment: &|| node.prepare_segment(),
        };
        let (start_epoch, mut takeover_epochs) = (register.epoch, self.takeover_epoch.subscribe());
        let wait_for_takeover =
            async { takeover_epochs.wait_for(|&epoch| epoch > start_epoch).await.is_ok() };
        node.prepare_segment();
        supervisor.start_segment(register, mirrors);
        let start_term = async {
            self.wait_for_first_copy().await;
            node.start_term(&queue).await
        };
        let result = tokio::select! {
            () = stop.cancelled() => Ok(()),
            Err(error) = start_term => Err(error.into()),
            Err(end) = supervisor.replace_mirrors() => match end {
                WriterEnd::Restart => Ok(()),
                WriterEnd::Fatal(error) => Err(error),
            },
            true = wait_for_takeover => Err(SourceError::TakenOver),
            never = self.maintain_fallback_exporters() => match never {},
            never = self.maintain_notes(node, &threads.pipeline) => match never {},
        };
        node.end_term();
        let result = match stop.is_cancelled() {
            true => result,
            false => result.and(self.withdraw_register().await.map_err(SourceError::from)),
        };
        if result.is_ok() {
            let (sender, closed) = tokio::sync::oneshot::channel();
            queue.create_writer().commit_with(Urgency::Immediate, move |_| {
                queue.close(CommitError::Closed);
                let _ = sender.send(());
            });
            let close_segment = async {
                // An unanswered proposal would keep the next process from resuming this segment.
                let _ = tokio::join!(closed, self.call_directory(MirrorOperation::Read));
                supervisor.append_segment(Vec::new(), None).await
            };
            // Without this segment, the next start only has to seal the mirrors first.
            let _ = timeout_at(Instant::now() + STOP_TIMEOUT, close_segment).await;
        }
        supervisor.tasks.shutdown().await;
        self.progress.lock().links.clear();
        self.progress.lock().image_mirror = None;
        self.progress.lock().status.is_copy_missing = false;
        self.update_status(|status| status.state = SourceState::Starting);
        let close_store = move || {
            threads.join();
            database.write_checkpoint()
        };
        let close_result = run_blocking(close_store).await;
        result.and(close_result.map_err(SourceError::from))
    }

    /// A commit cannot be restored without the older data. A damaged store cannot be copied, so it serves
    /// its intact accounts at once.
    async fn wait_for_first_copy(&self) {
        while let status = self.get_status()
            && status.awaits_first_copy
            && status.mirrors.iter().filter(|mirror| mirror.is_complete).count()
                < self.options.config.quorum
            && !self.options.database.has_found_damage()
        {
            sleep(BASE_POLL_INTERVAL).await;
        }
        self.update_status(|status| status.awaits_first_copy = false);
    }
}

impl Supervisor<'_> {
    /// Fails unless the register is as this writer has left it.
    pub async fn check_register(&self) -> Result<(), WriterEnd> {
        let register = self.apply_operation(MirrorOperation::Read).await?;
        self.pipeline.update_rules(|rules| match rules.handle_register(&register) {
            RegisterOutcome::Unchanged if register.epoch + 1 == rules.next_epoch() => Ok(()),
            RegisterOutcome::Unchanged => Err(WriterEnd::Restart),
            _ => Err(SourceError::RunningCopy.into()),
        })
    }

    /// The current mirror need not be complete: the damage may be what stops its backfill.
    pub fn check_store(&self) -> Result<(), WriterEnd> {
        if self.source.options.database.has_found_damage()
            && Instant::now() >= self.repair_at
            && !self.source.list_links().is_empty()
        {
            tracing::error!("the store is damaged; the relay restores it from its mirror");
            return Err(WriterEnd::Restart);
        }
        Ok(())
    }

    pub fn discard_next_segment(&self) {
        *self.next_segment.lock() = SegmentId(rand::random());
    }

    /// Makes `mirrors` the current ones. With none, it records a graceful stop.
    pub async fn append_segment(
        &mut self,
        mirrors: Vec<OpenMirror>,
        image_mirror: Option<MirrorAddress>,
    ) -> Result<(), SourceError> {
        let id = mirrors.first().map_or(SegmentId(rand::random()), |mirror| mirror.handle.id);
        self.discard_next_segment();
        let quorum = self.source.options.config.quorum.min(mirrors.len());
        let segment_mirrors: Vec<_> = mirrors.iter().map(OpenMirror::to_segment_mirror).collect();
        let segment = self.pipeline.update_rules(|rules| {
            let is_needed = quorum > 0 || !rules.is_unmirrored();
            is_needed.then(|| rules.propose_segment(id, segment_mirrors, quorum, image_mirror))?
        });
        let Some(segment) = segment else { return Ok(()) };
        self.source.withdraw_register().await?;
        let operation = self.source.create_append(segment, false);
        let register = self.apply_operation(operation).await?;
        (self.prepare_segment)();
        if self.pipeline.update_rules(|rules| rules.handle_register(&register))
            != RegisterOutcome::Activated
        {
            return Err(SourceError::RunningCopy);
        }
        self.start_segment(register, mirrors);
        Ok(())
    }

    async fn apply_operation(
        &self,
        operation: MirrorOperation,
    ) -> Result<MirrorRegister, SourceError> {
        let result = self.source.call_directory(operation).await?;
        if result.takeover_phase.is_taken_over() {
            Err(SourceError::TakenOver)
        } else {
            Ok(result.register)
        }
    }

    fn start_segment(&mut self, register: MirrorRegister, mirrors: Vec<OpenMirror>) {
        let (source, mut links) = (self.source, Vec::new());
        *self.former_mirror_opened_at.lock() = None;
        source.bulk_rate.lock().reset_commit_latency();
        let previous_image_mirror = source.get_image_mirror();
        self.is_promoted = previous_image_mirror.as_ref().is_some_and(|previous| {
            mirrors.iter().any(|mirror| mirror.address == previous.address)
        });
        let backfill_delay = self.compute_backfill_delay(&mirrors);
        let image_mirror = register.segments.last().and_then(|last| last.image_mirror.clone());
        let image_mirror = image_mirror.map(|address| {
            let may_return = self.is_promoted && self.may_mirror_return(&mirrors);
            let return_deadline = may_return.then(|| Instant::now() + RETURN_TIMEOUT);
            let has_image = previous_image_mirror.is_some_and(|previous| {
                previous.address == address && previous.state.lock().has_image
            });
            let state =
                ImageMirrorState { has_image, return_deadline, ..ImageMirrorState::default() };
            Arc::new(ImageMirror { address, state: Mutex::new(state) })
        });
        source.progress.lock().image_mirror = image_mirror.clone();
        let base_sequence = self.pipeline.update_rules(|rules| rules.confirmed_sequence());
        let previous_links = source.list_links();
        let is_copy_missing = may_have_lost_copy(&previous_links);
        self.pipeline.update_rules(|rules| rules.set_copy_missing(is_copy_missing));
        self.first_needed_epoch =
            self.first_needed_epoch.max(compute_first_needed_epoch(&previous_links));
        source.writer_records.store_register(register.clone());
        let synced_sequence = mirrors
            .first()
            .map_or(0, |first| self.pipeline.start_segment(first.handle.id, mirrors.len()));
        (self.register, self.tasks) = (Arc::new(Mutex::new(register)), JoinSet::new());
        for (index, OpenMirror { address, handle, connection }) in mirrors.into_iter().enumerate() {
            tracing::info!(epoch = handle.epoch, "commits go to {address}");
            let state = Mutex::new(LinkState { synced_sequence, ..LinkState::default() });
            let link = Arc::new(Link { address, handle, index, started_at: Instant::now(), state });
            self.tasks.spawn(source.clone().run_link(
                self.pipeline.clone(),
                link.clone(),
                connection,
            ));
            let is_new = previous_links.iter().all(|previous| previous.address != link.address);
            let backfill = source.clone().run_backfill(link.clone(), self.register.clone());
            let (backfill_source, backfill_link) = (source.clone(), link.clone());
            self.tasks.spawn(async move {
                // Until then the log has a gap, behind which a former copy would look useless.
                while backfill_link.state.lock().synced_sequence < base_sequence {
                    sleep(BASE_POLL_INTERVAL).await;
                }
                let start_time =
                    Instant::now() + if is_new { backfill_delay } else { Duration::ZERO };
                while Instant::now() < start_time
                    && !backfill_source.progress.lock().status.is_copy_missing
                {
                    sleep(BASE_POLL_INTERVAL).await;
                }
                backfill.await
            });
            links.push(link);
        }
        let state = if links.is_empty() { SourceState::Unmirrored } else { SourceState::Copying };
        if !links.is_empty() {
            self.tasks
                .spawn(source.clone().drop_old_segments(links.clone(), self.register.clone()));
            let monitor = CopyMonitor {
                source: source.clone(),
                pipeline: self.pipeline.clone(),
                register: self.register.clone(),
                links: links.clone(),
                listings: self.listings.clone(),
            };
            self.tasks.spawn(monitor.run());
        }
        let mut progress = source.progress.lock();
        (progress.status.state, progress.status.wait_reason, progress.links) = (state, None, links);
        progress.register = Some(self.register.clone());
        if let Some(mirror) = image_mirror {
            tracing::info!("images go to {}", mirror.address);
            self.tasks.spawn(source.clone().maintain_image_mirror(mirror, self.register.clone()));
        }
    }
}

const BASE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A graceful stop does not wait for an unreachable mirror or directory.
const STOP_TIMEOUT: Duration = Duration::from_millis(1500);
