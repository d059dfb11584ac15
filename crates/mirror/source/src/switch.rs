//! Decides when a running writer changes its mirrors, and opens the next segment on the new ones.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use vireo_protocol::mirror::{MAX_SEGMENT_COUNT, MirrorAddress, MirrorRefusal, Segment};
use vireo_reliability::Backoff;
use vireo_transport::LINK_MONITOR;

use crate::RETRY_BACKOFF;
use crate::catch_up::CatchUp;
use crate::client::MirrorError;
use crate::link::{Link, LinkState, SUSPICION_TIMEOUT};
use crate::serve::{Supervisor, WriterEnd};
use crate::survey::OpenMirror;

/// The mirrors that have opened the next segment.
pub(crate) struct Switch {
    pub mirrors: Vec<OpenMirror>,
    pub reason: SwitchReason,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum SwitchReason {
    #[error("commits wait for a failed mirror")]
    Failed,
    #[error("a mirror is slow, and another is at least three times as fast")]
    Slow,
    #[error("a former mirror has returned with more of the store")]
    Returned,
    #[error("a mirror is missing, damaged or revoked")]
    Missing,
    #[error("only a new segment lets a mirror delete overdue messages")]
    ExpiredLog,
    #[error("only a new segment lets a former mirror delete its copy after an abandoned switch")]
    Abandoned,
    #[error("a mirror has restarted")]
    Restarted,
    #[error("a mirror is draining, or is on this machine")]
    Surplus,
    #[error("commits wait for a copy of which the image mirror has most")]
    CopyLost,
    /// The other mirror stays.
    #[error("the image mirror changes")]
    ImageMirror(Option<MirrorAddress>),
    #[error("{0}")]
    Outranked(&'static str),
}

impl Supervisor<'_> {
    pub async fn replace_mirrors(&mut self) -> Result<Infallible, WriterEnd> {
        loop {
            let is_stalled = self.is_stalled();
            let prepare_switch = async {
                match is_stalled {
                    true => self.prepare_replacement().await,
                    false => self.prepare_improvement().await,
                }
            };
            let Switch { mirrors, reason } = tokio::select! {
                biased;
                () = self.wait_for_change(is_stalled) => {
                    self.source.update_status(|status| status.wait_reason = None);
                    self.pipeline.release_retained_entries();
                    continue;
                }
                switch = prepare_switch => switch?,
            };
            if self.register.lock().segments.len() >= MAX_SEGMENT_COUNT {
                return Err(WriterEnd::Restart);
            }
            self.penalize_failed_mirrors(reason == SwitchReason::Slow);
            let image_mirror = match &reason {
                SwitchReason::ImageMirror(image_mirror) => image_mirror.clone(),
                _ => self.source.carry_image_mirror(&self.register.lock(), &mirrors),
            };
            if matches!(reason, SwitchReason::ImageMirror(_))
                && self.source.get_image_mirror().is_none()
            {
                // The first image mirror replaces no mirror.
                self.append_segment(mirrors, image_mirror).await?;
                continue;
            }
            let store_bytes = self.source.placement.lock().store_bytes;
            tracing::info!(store_bytes, "switching mirrors: {reason}");
            let needs_backfill = !self.pipeline.has_retained_entries();
            self.append_segment(mirrors, image_mirror).await?;
            self.source.update_status(|status| status.switch_count += 1);
            if needs_backfill {
                self.switch_times.push_front(Instant::now());
            }
            self.switch_times.truncate(MAX_COUNTED_SWITCH_COUNT);
        }
    }

    /// Opens the next segment on any mirrors, while commits wait.
    ///
    /// The switch happens only if another mirror syncs, and the directory answers, while the old
    /// mirror stays silent. Load on this machine or its link delays those too, so it causes none.
    async fn prepare_replacement(&self) -> Result<Switch, WriterEnd> {
        let links = self.source.list_links();
        let (suspected_at, silence_limit) = (Instant::now(), self.compute_silence_limit());
        let mut failure_count = 0;
        loop {
            if links
                .iter()
                .all(|link| matches!(link.state.lock().problem, None | Some(MirrorError::Slow)))
            {
                match self.open_faster_mirrors(&mut failure_count).await? {
                    Some(switch) => return Ok(switch),
                    None => sleep(REPLACEMENT_DELAY).await,
                }
                continue;
            }
            let working_mirrors = self.list_working_mirrors();
            let candidates = self.list_replacements(&working_mirrors);
            if let Some(mirrors) = self.open_segment(candidates, REPLACEMENT_DELAY).await? {
                let mut switch_at = suspected_at + silence_limit - SUSPICION_TIMEOUT;
                if LINK_MONITOR.is_congested() {
                    // The link may have returned only now.
                    switch_at = switch_at.max(Instant::now() + CONGESTED_REDIAL_TIME);
                }
                let _ = timeout_at(switch_at, self.wait_for_certain_failure(&links)).await;
                if links.iter().any(|link| link.state.lock().problem == Some(MirrorError::Silent)) {
                    // If the mirror was only delayed, so may the next one be.
                    self.source.peak_latency.lock().record_latency(Instant::now(), silence_limit);
                }
                return Ok(Switch { mirrors, reason: SwitchReason::Failed });
            }
            sleep(RETRY_BACKOFF.compute_delay(failure_count)).await;
            failure_count += 1;
        }
    }

    fn compute_silence_limit(&self) -> Duration {
        self.source.peak_latency.lock().get_silence_limit(Instant::now())
    }

    /// Waits until none of `links` is merely silent, or about to be connected again.
    async fn wait_for_certain_failure(&self, links: &[Arc<Link>]) {
        let may_recover = |link: &Arc<Link>| {
            let state = link.state.lock();
            state.is_redialing || state.problem == Some(MirrorError::Silent)
        };
        loop {
            let changed = self.source.link_changed.notified();
            if !links.iter().any(may_recover) {
                return;
            }
            changed.await;
        }
    }

    /// Waits, while commits continue, until better mirrors have opened the next segment.
    async fn prepare_improvement(&self) -> Result<Switch, WriterEnd> {
        // The pipeline retains entries for one catch-up at a time.
        let catch_up_lock = Mutex::new(());
        let find_mirrors = async {
            loop {
                sleep(IMPROVEMENT_INTERVAL).await;
                self.check_store()?;
                let excess_count = self.count_excess_switches(IMPROVEMENT_WINDOW);
                let delay = IMPROVEMENT_BACKOFF.compute_delay(excess_count);
                let Ok(_guard) = catch_up_lock.try_lock() else { continue };
                let is_urgent = self.source.progress.lock().status.is_copy_missing
                    || self.has_restarted_mirror();
                if (is_urgent
                    || self.switch_times.front().is_none_or(|time| time.elapsed() >= delay))
                    && let Some(switch) = self.open_better_mirrors().await?
                {
                    return Ok(switch);
                }
            }
        };
        let replace_slow_mirrors = async {
            let mut failure_count = 0;
            loop {
                sleep(IMPROVEMENT_INTERVAL).await;
                if let Some(switch) = self.open_faster_mirrors(&mut failure_count).await? {
                    return Ok(switch);
                }
            }
        };
        let watch_register = async {
            loop {
                let _ = timeout(REGISTER_INTERVAL, self.source.register_check.notified()).await;
                self.check_register().await?;
            }
        };
        tokio::select! {
            result = find_mirrors => result,
            result = replace_slow_mirrors => result,
            result = self.open_returned_mirror(&catch_up_lock) => result,
            result = self.promote_image_mirror() => result,
            result = self.change_image_mirror(&catch_up_lock) => result,
            result = watch_register => result,
        }
    }

    /// Waits until a former mirror has returned during the backfill to its replacement, and has
    /// caught up.
    async fn open_returned_mirror(&self, catch_up_lock: &Mutex<()>) -> Result<Switch, WriterEnd> {
        let start_time = Instant::now();
        loop {
            sleep((start_time.elapsed() / 16).clamp(MIN_RETURN_INTERVAL, MAX_RETURN_INTERVAL))
                .await;
            let Some(candidates) = self.find_returned_mirror().await else { continue };
            let (_guard, returned) = (catch_up_lock.lock().await, candidates[0].clone());
            let mirror_count = candidates.len();
            if let Some(mut mirrors) = self.open_segment(candidates, IMPROVEMENT_DELAY).await?
                && mirrors.len() == mirror_count
                && let Some(mirror) = mirrors.iter_mut().find(|mirror| mirror.address == returned)
                && self.source.have_recovered(&[mirror]).await
                && self.catch_up(mirror).await == CatchUp::Done
            {
                return Ok(Switch { mirrors, reason: SwitchReason::Returned });
            }
            self.source.placement.lock().add_penalty(&returned, 1, Instant::now());
        }
    }

    async fn open_better_mirrors(&self) -> Result<Option<Switch>, WriterEnd> {
        let (config, link_count) = (&self.source.options.config, self.source.list_links().len());
        let working_mirrors = self.list_working_mirrors();
        let is_new = |address: &MirrorAddress| !working_mirrors.contains(address);
        let mut candidates =
            self.source.placement.lock().select_best(&working_mirrors, config.count);
        candidates.retain(|address| !self.source.is_page_source(address));
        let has_expired_log =
            self.source.list_links().iter().any(|link| link.state.lock().has_expired_log);
        let reason = if working_mirrors.len() < link_count.max(1) {
            SwitchReason::Missing
        } else if has_expired_log {
            SwitchReason::ExpiredLog
        } else if (config.quorum..working_mirrors.len()).contains(&candidates.len()) {
            SwitchReason::Surplus
        } else if self.has_restarted_mirror() {
            candidates = working_mirrors.clone();
            SwitchReason::Restarted
        } else if self.has_abandoned_switch() {
            candidates = working_mirrors.clone();
            SwitchReason::Abandoned
        } else {
            let placement = self.source.placement.lock();
            SwitchReason::Outranked(placement.explain_selection(&working_mirrors, &candidates))
        };
        let is_needed = !matches!(reason, SwitchReason::Outranked(_));
        // No other mirror would be complete as soon as a former image mirror.
        let is_completing = |link: &Arc<Link>| {
            let state = link.state.lock();
            self.is_promoted && !state.is_complete() && !state.is_upload_blocked
        };
        let can_wait = (LINK_MONITOR.is_congested()
            || self.source.list_links().iter().any(is_completing))
            && self.source.has_room();
        if !is_needed && (can_wait || !candidates.iter().any(is_new)) {
            self.source.update_status(|status| status.wait_reason = None);
            return Ok(None);
        } else if candidates.len() < config.quorum {
            candidates = self.list_replacements(&working_mirrors);
        }
        let mirrors = self.open_segment(candidates, IMPROVEMENT_DELAY).await?;
        if let Some(mut mirrors) = mirrors {
            let new_mirrors: Vec<_> =
                mirrors.iter().filter(|mirror| is_new(&mirror.address)).collect();
            let mut is_ready = is_needed
                || (!new_mirrors.is_empty() && self.source.have_recovered(&new_mirrors).await);
            if is_ready && let Some(mirror) = mirrors.iter_mut().find(|item| is_new(&item.address))
            {
                is_ready = self.catch_up(mirror).await != CatchUp::Failed;
            }
            if is_ready {
                return Ok(Some(Switch { mirrors, reason }));
            }
        }
        sleep(IMPROVEMENT_DELAY).await;
        Ok(None)
    }

    /// Opens the next segment without the slow mirrors, if there are any and others are clearly
    /// faster. After a comparison that shows no such mirror, it waits ever longer.
    async fn open_faster_mirrors(
        &self,
        failure_count: &mut u32,
    ) -> Result<Option<Switch>, WriterEnd> {
        let slow_links = self.list_slow_links();
        // A congested link delays every mirror, and a test would add to its load.
        if slow_links.is_empty() || LINK_MONITOR.is_congested() {
            return Ok(None);
        }
        let is_fast =
            |address: &MirrorAddress| slow_links.iter().all(|link| link.address != *address);
        let mut retained = self.list_working_mirrors();
        retained.retain(is_fast);
        let mut candidates = self.list_replacements(&retained);
        candidates.retain(is_fast);
        self.source.placement.lock().defer_directory_nodes(&mut candidates);
        if let Some(mirrors) = self.open_segment(candidates, REPLACEMENT_DELAY).await? {
            let new_mirrors: Vec<_> =
                mirrors.iter().filter(|item| !retained.contains(&item.address)).collect();
            if !new_mirrors.is_empty()
                && self.source.are_faster(&new_mirrors, &slow_links, &self.pipeline).await
            {
                return Ok(Some(Switch { mirrors, reason: SwitchReason::Slow }));
            }
        }
        let pause = COMPARISON_BACKOFF.compute_delay(*failure_count);
        *failure_count += 1;
        // A mirror that fails meanwhile is replaced at once.
        let _ = timeout(pause, self.source.link_changed.notified()).await;
        Ok(None)
    }

    /// A switch costs a copy, so a mirror must have been slow for about as long as that takes, and for
    /// twice as long with each recent switch.
    fn list_slow_links(&self) -> Vec<Arc<Link>> {
        let store_bytes = self.source.placement.lock().store_bytes;
        let copy_time = Duration::from_secs(store_bytes / COPY_BYTES_PER_SECOND);
        let switch_count =
            self.switch_times.iter().filter(|time| time.elapsed() < SLOW_WINDOW).count();
        let min_duration = (MIN_SLOW_DURATION + copy_time) * (1 << switch_count.saturating_sub(1));
        let mut links = self.source.list_links();
        links.retain(|link| link.is_slow(&self.pipeline, min_duration));
        links
    }

    /// A closed connection costs no commit any time, so a restart gets no penalty.
    fn penalize_failed_mirrors(&self, has_lost_races: bool) {
        let slow_links = self.list_slow_links();
        for link in self.source.list_links() {
            let is_slow = has_lost_races && slow_links.iter().any(|slow| Arc::ptr_eq(slow, &link));
            let problem = link.state.lock().problem.clone();
            let Some(problem) = problem.or(is_slow.then_some(MirrorError::Slow)) else { continue };
            tracing::warn!("replacing {}: {problem}", link.address);
            let penalty = match problem {
                MirrorError::Slow => SLOW_PENALTY,
                MirrorError::Silent => 1,
                _ => continue,
            };
            self.source.placement.lock().add_penalty(&link.address, penalty, Instant::now());
        }
    }

    /// Returns `None` if too few `candidates` answer. It also waits for the directory, because a
    /// proposal suspends the current mirrors until it is answered.
    pub async fn open_segment(
        &self,
        candidates: Vec<MirrorAddress>,
        delay: Duration,
    ) -> Result<Option<Vec<OpenMirror>>, WriterEnd> {
        let epoch = self.pipeline.update_rules(|rules| rules.next_epoch());
        let id = *self.next_segment.lock();
        let open_mirrors = async {
            let result = self.source.open_mirrors(id, epoch, candidates, delay).await;
            self.record_former_mirrors(result.as_deref().unwrap_or_default());
            Ok(result.map_err(|reason| self.source.set_wait_reason(reason)).ok())
        };
        Ok(tokio::try_join!(open_mirrors, self.check_register())?.0)
    }

    /// Without the directory, the resumed segment continues.
    fn has_restarted_mirror(&self) -> bool {
        self.source.list_links().iter().any(|link| link.state.lock().has_restarted)
            && self.source.reaches_directory()
    }

    /// A mirror deletes nothing while it has a segment that may still be proposed.
    fn has_abandoned_switch(&self) -> bool {
        let opened_at = *self.former_mirror_opened_at.lock();
        opened_at.is_some_and(|time| time.elapsed() > ABANDONED_SWITCH_TIMEOUT)
            && self.source.list_links().iter().all(|link| link.state.lock().is_complete())
            && !LINK_MONITOR.is_congested()
    }

    /// Notes whether any of the opened `mirrors` has data, and is not in the current segment.
    fn record_former_mirrors(&self, mirrors: &[OpenMirror]) {
        let register = self.register.lock().clone();
        let current = register.segments.last().into_iter().flat_map(Segment::iterate_addresses);
        let is_former = |OpenMirror { address, .. }: &OpenMirror| {
            current.clone().all(|item| item != address)
                && self.source.placement.lock().get_measurements(address).0.stored_bytes > 0
        };
        if mirrors.iter().any(is_former) {
            self.former_mirror_opened_at.lock().get_or_insert_with(Instant::now);
        }
    }

    /// Also ranks the others last, except a mirror that has restarted and still has its data.
    fn list_working_mirrors(&self) -> Vec<MirrorAddress> {
        let mut working_mirrors = Vec::new();
        for link in self.source.list_links() {
            let LinkState { problem, is_damaged, .. } = &*link.state.lock();
            if self.source.options.descriptors.is_removed(link.address.key) {
                // It cannot be an exporter. It confirms commits until another has replaced it.
                self.source.update_candidates();
            } else if problem.is_none() && !is_damaged {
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

/// The time for a new connection to a silent mirror on a link that loses packets.
const CONGESTED_REDIAL_TIME: Duration = Duration::from_secs(4);
/// The pause between a switch and one that is not forced.
const IMPROVEMENT_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(10));
const IMPROVEMENT_WINDOW: Duration = Duration::from_hours(2);
pub(crate) const IMPROVEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Between these limits, a former mirror is polled the more rarely the longer it has been away.
const MIN_RETURN_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETURN_INTERVAL: Duration = Duration::from_secs(10);
/// Above the duration of a test of a mirror.
const ABANDONED_SWITCH_TIMEOUT: Duration = Duration::from_secs(10);
const REGISTER_INTERVAL: Duration = Duration::from_mins(1);
const EXPECTED_SWITCH_COUNT: usize = 4;
const MAX_COUNTED_SWITCH_COUNT: usize = 16;
/// The silence after which the next candidate is asked, while commits wait and otherwise.
pub(crate) const REPLACEMENT_DELAY: Duration = Duration::from_millis(200);
pub(crate) const IMPROVEMENT_DELAY: Duration = Duration::from_secs(5);
const COMPARISON_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
const MIN_SLOW_DURATION: Duration = Duration::from_secs(3);
const COPY_BYTES_PER_SECOND: u64 = 200_000_000;
const SLOW_WINDOW: Duration = Duration::from_mins(10);
/// Keeps the relay away for about a minute the first time, and for an hour the second.
const SLOW_PENALTY: u32 = 7;
