//! Sends a former mirror the records that it has missed, so that its older copy counts again.
//!
//! The records come from the mirrors that have replaced it, and go into the next segment before that
//! is proposed, as at a start. Commits continue meanwhile.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use vireo_mirror_rules::{Cipher, FormerCopy};
use vireo_protocol::mirror::{MirrorAddress, MirrorRefusal, MirrorRequest, MirrorResponse};

use crate::client::{Connection, MirrorError};
use crate::download::{Frame, MAX_QUEUED_FRAME_COUNT, Plan, Purpose, list_mirrors};
use crate::link::Link;
use crate::serve::Supervisor;
use crate::survey::OpenMirror;
use crate::transfer::{encrypt_frames, plan_log_reads};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CatchUp {
    Done,
    /// The mirror has no copy, or no other has the records. The segment is unchanged.
    Impossible,
    /// The segment must not be proposed, because its log would have a gap.
    Failed,
}

impl Supervisor<'_> {
    /// Returns for how long a backfill to `next_mirrors` waits for the return of an unreachable
    /// mirror that they replace. That mirror's disk has the older data meanwhile. A former image mirror
    /// lacks too little to wait.
    pub fn compute_backfill_delay(&self, next_mirrors: &[OpenMirror]) -> Duration {
        let should_wait = !self.is_promoted && self.may_mirror_return(next_mirrors);
        let store_bytes = if should_wait { self.source.placement.lock().store_bytes } else { 0 };
        MAX_BACKFILL_DELAY.mul_f64((store_bytes as f64 / FULL_DELAY_STORE_BYTES).min(1.0))
    }

    /// Returns whether `next_mirrors` replace one that may only be restarting or unreachable.
    pub fn may_mirror_return(&self, next_mirrors: &[OpenMirror]) -> bool {
        self.source.list_links().iter().any(|link| {
            let problem = &link.state.lock().problem;
            next_mirrors.iter().all(|mirror| mirror.address != link.address)
                && matches!(
                    problem,
                    Some(
                        MirrorError::Unreachable(_)
                            | MirrorError::Silent
                            | MirrorError::Refused(MirrorRefusal::Sealed)
                    )
                )
        })
    }

    /// Returns the current mirrors with an incomplete one replaced by a former mirror, which comes
    /// first, if that holds more of the store and is still a good choice. A former image mirror is replaced
    /// even if it is complete, because the two would otherwise exchange roles with a copy of the store.
    pub async fn find_returned_mirror(&self) -> Option<Vec<MirrorAddress>> {
        let (source, mut links) = (self.source, self.source.list_links());
        let is_replaceable = |link: &Arc<Link>| {
            link.state.lock().first_needed_epoch == 0 || source.awaits_returning_mirror()
        };
        let index = links.iter().position(is_replaceable)?;
        let mut register = self.register.lock().clone();
        // A mirror before the last complete one can lack more log than the store has rows.
        register.segments.retain(|segment| segment.epoch >= self.first_needed_epoch);
        let mut former_mirrors = list_mirrors(&register);
        former_mirrors.retain(|address| links.iter().all(|link| link.address != *address));
        let replaced = links.remove(index);
        let check_mirror = async |address: MirrorAddress| {
            let others = links.iter().map(|link| link.address.clone());
            let mirrors: Vec<_> = [address.clone()].into_iter().chain(others).collect();
            source.placement.lock().may_return(&address).then_some(())?;
            let mut connection = source.connect(&address).await.ok()?;
            source.fetch_offer(&mut connection, &address).await.ok()?;
            let copy = self.fetch_former_copy(&mut connection).await.ok()??;
            let placement = source.placement.lock();
            let (offer, _) = placement.get_measurements(&replaced.address);
            let best = placement.select_best(&mirrors, source.options.config.count);
            let is_best = mirrors.iter().all(|mirror| best.contains(mirror));
            (is_best && (copy.is_complete || copy.part_bytes > offer.stored_bytes))
                .then_some(mirrors)
        };
        let mut checks: FuturesUnordered<_> =
            former_mirrors.into_iter().map(&check_mirror).collect();
        loop {
            if let Some(mirrors) = checks.next().await? {
                return Some(mirrors).filter(|_| is_replaceable(&replaced));
            }
        }
    }

    /// Copies to `mirror` the records between its older copy and the entries that the pipeline then
    /// retains for it.
    pub async fn catch_up(&self, mirror: &mut OpenMirror) -> CatchUp {
        let result = match self.send_missed_records(mirror).await {
            Ok(true) => return CatchUp::Done,
            Ok(false) => CatchUp::Impossible,
            Err(error) => {
                tracing::warn!("{} cannot catch up: {error}", mirror.address);
                self.source.placement.lock().add_penalty(&mirror.address, 1, Instant::now());
                CatchUp::Failed
            }
        };
        self.pipeline.release_retained_entries();
        result
    }

    async fn send_missed_records(&self, mirror: &mut OpenMirror) -> anyhow::Result<bool> {
        let Some(FormerCopy { mut last_index, .. }) =
            self.fetch_former_copy(&mut mirror.connection).await?
        else {
            return Ok(false);
        };
        let (first_index, start_time) = (last_index, Instant::now());
        let register = self.register.lock().clone();
        let mut previous_count = u64::MAX;
        for _ in 0..MAX_ROUND_COUNT {
            let target = self.pipeline.retain_later_entries();
            let record_count = target.index - last_index;
            if record_count
                >= std::mem::replace(&mut previous_count, record_count).max(MIN_DIVERGING_COUNT)
            {
                break;
            }
            let download =
                self.source.plan_download(&register, target, Purpose::CatchUp, move |coverage| {
                    Ok(plan_log_reads(coverage, last_index).map(|reads| Plan {
                        reads,
                        prefix: None,
                        image: None,
                    }))
                });
            let download = match download.await {
                Err(_) if last_index == first_index => return Ok(false),
                result => result?,
            };
            // A later attempt must not append to these records.
            self.discard_next_segment();
            let (sender, records) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
            let download = async { anyhow::Ok(download.read_frames(sender, drop).await?) };
            let upload = async { Ok(self.append_records(mirror, records).await?) };
            tokio::try_join!(download, upload)?;
            last_index = target.index;
            if self.pipeline.has_retained_entries() {
                let (record_count, duration) = (last_index - first_index, start_time.elapsed());
                tracing::info!(record_count, ?duration, "{} has caught up", mirror.address);
                return Ok(true);
            }
        }
        anyhow::bail!("it takes records more slowly than the relay commits them")
    }

    async fn fetch_former_copy(
        &self,
        connection: &mut Connection,
    ) -> Result<Option<FormerCopy>, MirrorError> {
        let summaries = connection.fetch_segments(MirrorRequest::ListSegments).await?;
        let register = self.register.lock().clone();
        let copy =
            FormerCopy::find(&register, &self.source.convert_summaries(&register, 0, &summaries));
        let confirmed = self.pipeline.update_rules(|rules| rules.confirmed_position());
        Ok(copy.filter(|copy| copy.last_index <= confirmed.index))
    }

    async fn append_records(
        &self,
        OpenMirror { handle, connection, .. }: &mut OpenMirror,
        mut frames: mpsc::Receiver<Frame>,
    ) -> Result<(), MirrorError> {
        let (cipher, mut unanswered_count) =
            (Cipher::derive(&self.source.options.key, handle.id), 0);
        while let Some(Some(records)) = frames.recv().await {
            for blocks in encrypt_frames(&cipher, &records) {
                let byte_count = blocks.iter().map(|block| block.ciphertext.len()).sum();
                self.source.pace_bulk_transfer(byte_count).await;
                let request = MirrorRequest::Append { handle: *handle, sequence: 0, blocks };
                let send = timeout(SEND_TIMEOUT, connection.requests.send(request));
                send.await.map_err(|_| MirrorError::Slow)??;
                unanswered_count += 1;
                receive_syncs(connection, &mut unanswered_count, WINDOW_FRAME_COUNT).await?;
            }
        }
        receive_syncs(connection, &mut unanswered_count, 0).await
    }
}

/// Waits until at most `max_count` appends are unanswered.
async fn receive_syncs(
    connection: &mut Connection,
    unanswered_count: &mut usize,
    max_count: usize,
) -> Result<(), MirrorError> {
    while *unanswered_count > max_count {
        match connection.responses.receive().await? {
            MirrorResponse::Synced { append_count, .. }
                if (1..=*unanswered_count).contains(&append_count) =>
            {
                *unanswered_count -= append_count
            }
            _ => return Err(MirrorError::UnexpectedResponse),
        }
    }
    Ok(())
}

/// Covers the restart of a process.
const MAX_BACKFILL_DELAY: Duration = Duration::from_secs(5);
/// A smaller store is cheap to copy, and waits proportionally less.
const FULL_DELAY_STORE_BYTES: f64 = 100e6;
/// Each round copies what was committed during the previous one.
const MAX_ROUND_COUNT: usize = 16;
/// A round of this many records that is no shorter than the previous one ends the catch-up.
const MIN_DIVERGING_COUNT: u64 = 2000;
const WINDOW_FRAME_COUNT: usize = 8;
const SEND_TIMEOUT: Duration = Duration::from_mins(1);
