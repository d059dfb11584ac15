//! A running writer: it replaces mirrors that fail, and stops gracefully.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;
use vireo_mirror_rules::RegisterOutcome;
use vireo_protocol::mirror::{
    MAX_SEGMENT_COUNT, MirrorAddress, MirrorOperation, MirrorRefusal, MirrorRegister, SegmentId,
};
use vireo_reliability::Backoff;
use vireo_storage::{CommitError, CommitLog, Urgency};

use crate::client::MirrorError;
use crate::link::{Link, LinkState};
use crate::pipeline::Pipeline;
use crate::start::Writer;
use crate::survey::OpenMirror;
use crate::{MirrorSource, RETRY_BACKOFF, SourceError, SourceNode, SourceState, run_blocking};

struct Supervisor<'a> {
    source: &'a Arc<MirrorSource>,
    pipeline: Arc<Pipeline>,
    register: Arc<Mutex<MirrorRegister>>,
    /// The links and the maintenance of the current segment.
    tasks: JoinSet<()>,
    /// Kept until it is proposed, so that abandoned switches leave one empty segment on a mirror.
    next_segment: SegmentId,
    /// The times of the last switches.
    switch_times: VecDeque<Instant>,
    /// When a damaged store may be repaired.
    repair_at: Instant,
}

/// Why a writer ends by itself.
enum WriterEnd {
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
        let threads = Pipeline::start(&database, log, rules, self.chain_key.clone())?;
        let queue = threads.pipeline.queue.clone();
        let mut supervisor = Supervisor {
            source: self,
            pipeline: threads.pipeline.clone(),
            register: Arc::default(),
            tasks: JoinSet::new(),
            next_segment: SegmentId(rand::random()),
            switch_times: VecDeque::new(),
            repair_at,
        };
        let (start_epoch, mut takeover_epochs) = (register.epoch, self.takeover_epoch.subscribe());
        let wait_for_takeover =
            async { takeover_epochs.wait_for(|&epoch| epoch > start_epoch).await.is_ok() };
        supervisor.start_segment(register, mirrors);
        let result = tokio::select! {
            () = stop.cancelled() => Ok(()),
            Err(error) = node.start_term(&queue) => Err(error.into()),
            Err(end) = supervisor.replace_mirrors() => match end {
                WriterEnd::Restart => Ok(()),
                WriterEnd::Fatal(error) => Err(error),
            },
            true = wait_for_takeover => Err(SourceError::TakenOver),
        };
        node.end_term();
        if result.is_ok() {
            let (sender, closed) = tokio::sync::oneshot::channel();
            queue.create_writer().commit_with(Urgency::Immediate, move |_| {
                queue.close(CommitError::Closed);
                let _ = sender.send(());
            });
            let close_segment = async {
                let _ = closed.await;
                supervisor.append_segment(Vec::new()).await
            };
            // Without this segment, the next start only has to seal the mirrors first.
            let _ = timeout_at(Instant::now() + STOP_TIMEOUT, close_segment).await;
        }
        supervisor.tasks.shutdown().await;
        self.progress.lock().links.clear();
        self.update_status(|status| status.state = SourceState::Starting);
        let close_store = move || {
            threads.join();
            database.write_checkpoint()
        };
        let close_result = run_blocking(close_store).await;
        result.and(close_result.map_err(SourceError::from))
    }
}

impl Supervisor<'_> {
    async fn replace_mirrors(&mut self) -> Result<Infallible, WriterEnd> {
        loop {
            let is_stalled = self.is_stalled();
            let prepare_switch = async {
                match is_stalled {
                    true => self.prepare_replacement().await,
                    false => self.prepare_improvement().await,
                }
            };
            let mirrors = tokio::select! {
                biased;
                () = self.wait_for_change(is_stalled) => {
                    self.source.update_status(|status| status.wait_reason = None);
                    continue;
                }
                mirrors = prepare_switch => mirrors?,
            };
            if self.register.lock().segments.len() >= MAX_SEGMENT_COUNT {
                return Err(WriterEnd::Restart);
            }
            for link in self.source.list_links() {
                if let Some(problem) = &link.state.lock().problem {
                    tracing::warn!("replacing {}: {problem}", link.address);
                }
            }
            self.append_segment(mirrors).await?;
            self.source.update_status(|status| status.switch_count += 1);
            self.switch_times.push_front(Instant::now());
            self.switch_times.truncate(MAX_COUNTED_SWITCH_COUNT);
        }
    }

    /// Opens the next segment on any mirrors, while commits wait.
    ///
    /// The switch happens only if another mirror syncs, and the directory answers, while the old
    /// mirror stays silent. Load on this machine or its link delays those too, so it causes none.
    async fn prepare_replacement(&self) -> Result<Vec<OpenMirror>, WriterEnd> {
        let links = self.source.list_links();
        let may_recover =
            links.iter().any(|link| link.state.lock().problem == Some(MirrorError::Silent));
        let grace_period = GRACE_BACKOFF.compute_delay(self.count_excess_switches(GRACE_WINDOW));
        let switch_at = Instant::now() + if may_recover { grace_period } else { Duration::ZERO };
        let mut failure_count = 0;
        loop {
            let working_mirrors = self.list_working_mirrors();
            self.source.update_candidates();
            let candidates = self.source.placement.lock().list_replacements(&working_mirrors);
            if let Some(mirrors) = self.open_segment(candidates, REPLACEMENT_DELAY).await? {
                sleep_until(switch_at).await;
                return Ok(mirrors);
            }
            sleep(RETRY_BACKOFF.compute_delay(failure_count)).await;
            failure_count += 1;
        }
    }

    /// Waits, while commits continue, until better mirrors have opened the next segment.
    async fn prepare_improvement(&self) -> Result<Vec<OpenMirror>, WriterEnd> {
        let find_mirrors = async {
            loop {
                sleep(IMPROVEMENT_INTERVAL).await;
                self.check_store()?;
                let excess_count = self.count_excess_switches(IMPROVEMENT_WINDOW);
                let delay = IMPROVEMENT_BACKOFF.compute_delay(excess_count);
                if self.switch_times.front().is_none_or(|time| time.elapsed() >= delay)
                    && let Some(mirrors) = self.open_better_mirrors().await?
                {
                    return Ok(mirrors);
                }
            }
        };
        let watch_register = async {
            loop {
                sleep(REGISTER_INTERVAL).await;
                self.check_register().await?;
            }
        };
        tokio::select! {
            result = find_mirrors => result,
            result = watch_register => result,
        }
    }

    async fn open_better_mirrors(&self) -> Result<Option<Vec<OpenMirror>>, WriterEnd> {
        let (config, link_count) = (&self.source.options.config, self.source.list_links().len());
        let working_mirrors = self.list_working_mirrors();
        let is_needed = working_mirrors.len() < link_count.max(1);
        let is_new = |address: &MirrorAddress| !working_mirrors.contains(address);
        let mut candidates =
            self.source.placement.lock().select_best(&working_mirrors, config.count);
        if !is_needed && !candidates.iter().any(is_new) {
            self.source.update_status(|status| status.wait_reason = None);
            return Ok(None);
        } else if candidates.len() < config.quorum {
            candidates = self.source.placement.lock().list_replacements(&working_mirrors);
        }
        let mirrors = self.open_segment(candidates, IMPROVEMENT_DELAY).await?;
        let mirrors = mirrors
            .filter(|mirrors| is_needed || mirrors.iter().any(|mirror| is_new(&mirror.address)));
        if mirrors.is_none() {
            sleep(IMPROVEMENT_DELAY).await;
        }
        Ok(mirrors)
    }

    /// Returns `None` if too few `candidates` answer. It also waits for the directory, because a
    /// proposal suspends the current mirrors until it is answered.
    async fn open_segment(
        &self,
        candidates: Vec<MirrorAddress>,
        delay: Duration,
    ) -> Result<Option<Vec<OpenMirror>>, WriterEnd> {
        let epoch = self.pipeline.update_rules(|rules| rules.next_epoch());
        let open_mirrors = async {
            let result =
                self.source.open_mirrors(self.next_segment, epoch, candidates, delay).await;
            Ok(result.map_err(|reason| self.source.set_wait_reason(reason)).ok())
        };
        Ok(tokio::try_join!(open_mirrors, self.check_register())?.0)
    }

    /// Fails unless the register is as this writer has left it.
    async fn check_register(&self) -> Result<(), WriterEnd> {
        let register = self.apply_operation(MirrorOperation::Read).await?;
        self.pipeline.update_rules(|rules| match rules.handle_register(&register) {
            RegisterOutcome::Unchanged if register.epoch + 1 == rules.next_epoch() => Ok(()),
            RegisterOutcome::Unchanged => Err(WriterEnd::Restart),
            _ => Err(SourceError::RunningCopy.into()),
        })
    }

    /// The current mirror need not be complete: the damage may be what stops its backfill.
    fn check_store(&self) -> Result<(), WriterEnd> {
        if self.source.options.database.has_found_damage()
            && Instant::now() >= self.repair_at
            && !self.source.list_links().is_empty()
        {
            tracing::error!("the store is damaged; the relay restores it from its mirror");
            return Err(WriterEnd::Restart);
        }
        Ok(())
    }

    /// Makes `mirrors` the current ones. With none, it records a graceful stop.
    async fn append_segment(&mut self, mirrors: Vec<OpenMirror>) -> Result<(), SourceError> {
        let id = std::mem::replace(&mut self.next_segment, SegmentId(rand::random()));
        let quorum = self.source.options.config.quorum.min(mirrors.len());
        let segment_mirrors: Vec<_> = mirrors.iter().map(OpenMirror::to_segment_mirror).collect();
        let segment = self.pipeline.update_rules(|rules| {
            let is_needed = quorum > 0 || !rules.is_unmirrored();
            is_needed.then(|| rules.propose_segment(id, segment_mirrors, quorum))?
        });
        let Some(segment) = segment else { return Ok(()) };
        let operation = self.source.create_append(segment, false);
        let register = self.apply_operation(operation).await?;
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
        let synced_sequence = mirrors
            .first()
            .map_or(0, |first| self.pipeline.start_segment(first.handle.id, mirrors.len()));
        (self.register, self.tasks) = (Arc::new(Mutex::new(register)), JoinSet::new());
        for (index, OpenMirror { address, handle, connection }) in mirrors.into_iter().enumerate() {
            tracing::info!(epoch = handle.epoch, "commits go to {address}");
            let state = Mutex::new(LinkState { synced_sequence, ..LinkState::default() });
            let link = Arc::new(Link { address, handle, index, state });
            self.tasks.spawn(source.clone().run_link(
                self.pipeline.clone(),
                link.clone(),
                connection,
            ));
            self.tasks.spawn(source.clone().run_backfill(link.clone(), self.register.clone()));
            links.push(link);
        }
        let state = if links.is_empty() { SourceState::Unmirrored } else { SourceState::Copying };
        if !links.is_empty() {
            self.tasks
                .spawn(source.clone().drop_old_segments(links.clone(), self.register.clone()));
        }
        let mut progress = source.progress.lock();
        (progress.status.state, progress.status.wait_reason, progress.links) = (state, None, links);
    }

    /// Also ranks the others last, except a mirror that has restarted and still has its data.
    fn list_working_mirrors(&self) -> Vec<MirrorAddress> {
        let mut working_mirrors = Vec::new();
        for link in self.source.list_links() {
            let LinkState { problem, is_damaged, .. } = &*link.state.lock();
            if problem.is_none() && !is_damaged {
                working_mirrors.push(link.address.clone());
            } else if *is_damaged
                || !matches!(
                    problem,
                    Some(MirrorError::Unreachable(_) | MirrorError::Refused(MirrorRefusal::Sealed))
                )
            {
                self.source.placement.lock().record_failure(&link.address, Instant::now());
            }
        }
        working_mirrors
    }

    fn is_stalled(&self) -> bool {
        let links = self.source.list_links();
        let working_links = links.iter().filter(|link| link.state.lock().problem.is_none());
        !links.is_empty() && working_links.count() < self.source.options.config.quorum
    }

    async fn wait_for_change(&self, was_stalled: bool) {
        loop {
            let changed = self.source.link_changed.notified();
            if self.is_stalled() != was_stalled {
                return;
            }
            changed.await;
        }
    }

    /// Returns how many switches within `window` exceed what a few real faults explain.
    fn count_excess_switches(&self, window: Duration) -> u32 {
        let recent = self.switch_times.iter().filter(|time| time.elapsed() < window);
        recent.skip(EXPECTED_SWITCH_COUNT).count() as u32
    }
}

/// How long a silent mirror has left once it is suspected. It doubles if switches are frequent.
const GRACE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(400), Duration::from_secs(10));
const GRACE_WINDOW: Duration = Duration::from_secs(30);
/// The pause between a switch and one that is not forced.
const IMPROVEMENT_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(10));
const IMPROVEMENT_WINDOW: Duration = Duration::from_hours(2);
const IMPROVEMENT_INTERVAL: Duration = Duration::from_millis(500);
const REGISTER_INTERVAL: Duration = Duration::from_mins(1);
const EXPECTED_SWITCH_COUNT: usize = 4;
const MAX_COUNTED_SWITCH_COUNT: usize = 16;
/// The silence after which the next candidate is asked, while commits wait and otherwise.
const REPLACEMENT_DELAY: Duration = Duration::from_millis(200);
const IMPROVEMENT_DELAY: Duration = Duration::from_secs(5);
/// A graceful stop does not wait for an unreachable mirror or directory.
const STOP_TIMEOUT: Duration = Duration::from_millis(1500);
