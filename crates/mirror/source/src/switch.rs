//! Decides when a running writer changes its mirrors, and opens the next segment on the new ones.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vireo_protocol::mirror::{MAX_SEGMENT_COUNT, MirrorAddress, MirrorRefusal};
use vireo_reliability::Backoff;

use crate::RETRY_BACKOFF;
use crate::catch_up::CatchUp;
use crate::client::MirrorError;
use crate::link::{Link, LinkState};
use crate::serve::{Supervisor, WriterEnd};
use crate::survey::OpenMirror;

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
            let mirrors = tokio::select! {
                biased;
                () = self.wait_for_change(is_stalled) => {
                    self.source.update_status(|status| status.wait_reason = None);
                    self.pipeline.release_retained_entries();
                    continue;
                }
                mirrors = prepare_switch => mirrors?,
            };
            if self.register.lock().segments.len() >= MAX_SEGMENT_COUNT {
                return Err(WriterEnd::Restart);
            }
            self.penalize_failed_mirrors();
            let needs_backfill = !self.pipeline.has_retained_entries();
            self.append_segment(mirrors).await?;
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
    async fn prepare_replacement(&self) -> Result<Vec<OpenMirror>, WriterEnd> {
        let links = self.source.list_links();
        let may_recover =
            links.iter().any(|link| link.state.lock().problem == Some(MirrorError::Silent));
        let grace_period = GRACE_BACKOFF.compute_delay(self.count_excess_switches(GRACE_WINDOW));
        let switch_at = Instant::now() + if may_recover { grace_period } else { Duration::ZERO };
        let mut failure_count = 0;
        loop {
            if links
                .iter()
                .all(|link| matches!(link.state.lock().problem, None | Some(MirrorError::Slow)))
            {
                match self.open_faster_mirrors(&mut failure_count).await? {
                    Some(mirrors) => return Ok(mirrors),
                    None => sleep(REPLACEMENT_DELAY).await,
                }
                continue;
            }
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
        // The pipeline retains entries for one catch-up at a time.
        let catch_up_lock = Mutex::new(());
        let find_mirrors = async {
            loop {
                sleep(IMPROVEMENT_INTERVAL).await;
                self.check_store()?;
                let excess_count = self.count_excess_switches(IMPROVEMENT_WINDOW);
                let delay = IMPROVEMENT_BACKOFF.compute_delay(excess_count);
                let Ok(_guard) = catch_up_lock.try_lock() else { continue };
                let is_urgent = self.source.progress.lock().status.is_copy_missing;
                if (is_urgent
                    || self.switch_times.front().is_none_or(|time| time.elapsed() >= delay))
                    && let Some(mirrors) = self.open_better_mirrors().await?
                {
                    return Ok(mirrors);
                }
            }
        };
        let replace_slow_mirrors = async {
            let mut failure_count = 0;
            loop {
                sleep(IMPROVEMENT_INTERVAL).await;
                if let Some(mirrors) = self.open_faster_mirrors(&mut failure_count).await? {
                    return Ok(mirrors);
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
            result = watch_register => result,
        }
    }

    /// Waits until a former mirror has returned during the backfill to its replacement, and has
    /// caught up.
    async fn open_returned_mirror(
        &self,
        catch_up_lock: &Mutex<()>,
    ) -> Result<Vec<OpenMirror>, WriterEnd> {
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
                return Ok(mirrors);
            }
            self.source.placement.lock().add_penalty(&returned, 1, Instant::now());
        }
    }

    async fn open_better_mirrors(&self) -> Result<Option<Vec<OpenMirror>>, WriterEnd> {
        let (config, link_count) = (&self.source.options.config, self.source.list_links().len());
        let working_mirrors = self.list_working_mirrors();
        let is_new = |address: &MirrorAddress| !working_mirrors.contains(address);
        let mut candidates =
            self.source.placement.lock().select_best(&working_mirrors, config.count);
        let is_needed = working_mirrors.len() < link_count.max(1)
            || self.source.list_links().iter().any(|link| link.state.lock().has_expired_log)
            || (config.quorum..working_mirrors.len()).contains(&candidates.len());
        if !is_needed && !candidates.iter().any(is_new) {
            self.source.update_status(|status| status.wait_reason = None);
            return Ok(None);
        } else if candidates.len() < config.quorum {
            candidates = self.source.placement.lock().list_replacements(&working_mirrors);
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
                return Ok(Some(mirrors));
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
    ) -> Result<Option<Vec<OpenMirror>>, WriterEnd> {
        let slow_mirrors = self.list_slow_mirrors();
        if slow_mirrors.is_empty() {
            return Ok(None);
        }
        let is_fast = |address: &MirrorAddress| slow_mirrors.iter().all(|slow| slow.0 != *address);
        let mut retained = self.list_working_mirrors();
        retained.retain(is_fast);
        self.source.update_candidates();
        let mut candidates = self.source.placement.lock().list_replacements(&retained);
        candidates.retain(is_fast);
        if let Some(mirrors) = self.open_segment(candidates, REPLACEMENT_DELAY).await? {
            let new_mirrors: Vec<_> =
                mirrors.iter().filter(|item| !retained.contains(&item.address)).collect();
            let get_latency = || self.list_slow_mirrors().into_iter().map(|slow| slow.1).min();
            let byte_count = self.pipeline.get_backlog_bytes();
            if !new_mirrors.is_empty()
                && self.source.are_faster(&new_mirrors, byte_count, get_latency).await
            {
                return Ok(Some(mirrors));
            }
        }
        let pause = COMPARISON_BACKOFF.compute_delay(*failure_count);
        *failure_count += 1;
        // A mirror that fails meanwhile is replaced at once.
        let _ = timeout(pause, self.source.link_changed.notified()).await;
        Ok(None)
    }

    /// Returns each slow mirror with its commit latency. A switch costs a backfill, so a large store
    /// tolerates slow commits for longer.
    fn list_slow_mirrors(&self) -> Vec<(MirrorAddress, Duration)> {
        let store_gib = self.source.placement.lock().store_bytes >> 30;
        let min_duration = MIN_SLOW_DURATION + SLOW_DURATION_PER_GIB * store_gib as u32;
        let links = self.source.list_links();
        let get_latency = |link: &Arc<Link>| {
            Some((link.address.clone(), link.get_slow_latency(&self.pipeline, min_duration)?))
        };
        links.iter().filter_map(get_latency).collect()
    }

    /// A closed connection costs no commit any time, so a restart gets no penalty.
    fn penalize_failed_mirrors(&self) {
        let slow_mirrors = self.list_slow_mirrors();
        for link in self.source.list_links() {
            let is_slow = slow_mirrors.iter().any(|slow| slow.0 == link.address);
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
    async fn open_segment(
        &self,
        candidates: Vec<MirrorAddress>,
        delay: Duration,
    ) -> Result<Option<Vec<OpenMirror>>, WriterEnd> {
        let epoch = self.pipeline.update_rules(|rules| rules.next_epoch());
        let id = *self.next_segment.lock();
        let open_mirrors = async {
            let result = self.source.open_mirrors(id, epoch, candidates, delay).await;
            Ok(result.map_err(|reason| self.source.set_wait_reason(reason)).ok())
        };
        Ok(tokio::try_join!(open_mirrors, self.check_register())?.0)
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

/// How long a silent mirror has left once it is suspected. It doubles if switches are frequent.
const GRACE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(400), Duration::from_secs(10));
const GRACE_WINDOW: Duration = Duration::from_secs(30);
/// The pause between a switch and one that is not forced.
const IMPROVEMENT_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(10));
const IMPROVEMENT_WINDOW: Duration = Duration::from_hours(2);
const IMPROVEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Between these limits, a former mirror is polled the more rarely the longer it has been away.
const MIN_RETURN_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETURN_INTERVAL: Duration = Duration::from_secs(10);
const REGISTER_INTERVAL: Duration = Duration::from_mins(1);
const EXPECTED_SWITCH_COUNT: usize = 4;
const MAX_COUNTED_SWITCH_COUNT: usize = 16;
/// The silence after which the next candidate is asked, while commits wait and otherwise.
const REPLACEMENT_DELAY: Duration = Duration::from_millis(200);
const IMPROVEMENT_DELAY: Duration = Duration::from_secs(5);
const COMPARISON_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
const MIN_SLOW_DURATION: Duration = Duration::from_secs(3);
const SLOW_DURATION_PER_GIB: Duration = Duration::from_millis(100);
/// Keeps the relay away for about a minute the first time, and for an hour the second.
const SLOW_PENALTY: u32 = 7;
