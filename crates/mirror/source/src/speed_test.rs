//! Measures how soon a candidate would sync this relay's commits.
//!
//! Slow commits do not show whether the mirror or this relay's own link or processor is the cause.
//! The latter delays a candidate too, so a switch needs a candidate that is clearly faster.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use vireo_protocol::mirror::{
    Block, BlockHeader, MAX_BLOCK_BYTES, MirrorAddress, MirrorRequest, SegmentHandle,
};
use vireo_transport::LINK_MONITOR;

use crate::MirrorSource;
use crate::client::{Connection, MirrorError};
use crate::link::{Link, SLOW_LATENCY};
use crate::pipeline::Pipeline;
use crate::survey::OpenMirror;

impl MirrorSource {
    /// Returns whether each of `mirrors` wins every race against `slow_links`. One race would select
    /// a mirror that is as slow on average, if all machines are short of CPU.
    pub(crate) async fn are_faster(
        &self,
        mirrors: &[&OpenMirror],
        slow_links: &[Arc<Link>],
        pipeline: &Pipeline,
    ) -> bool {
        for index in 0..RACE_COUNT {
            for &mirror in mirrors {
                // Only a candidate that syncs quickly gets the backlog, which tests its bandwidth.
                let sends_backlog = index >= RACE_COUNT - BACKLOG_RACE_COUNT;
                match self.run_race(mirror, slow_links, pipeline, sends_backlog).await {
                    Some(true) => {}
                    Some(false) => {
                        // The next test asks another.
                        self.placement.lock().add_penalty(&mirror.address, 1, Instant::now());
                        return false;
                    }
                    None => return false,
                }
            }
            sleep(RACE_INTERVAL).await;
        }
        true
    }

    /// Waits until a commit is slow. Returns whether `mirror` then syncs in a fraction of the time that
    /// `slow_links` need for their backlog, or `None` if there is no occasion for a fair race.
    async fn run_race(
        &self,
        mirror: &OpenMirror,
        slow_links: &[Arc<Link>],
        pipeline: &Pipeline,
        sends_backlog: bool,
    ) -> Option<bool> {
        let Ok(connection) = self.connect_for_commits(&mirror.address).await else {
            return Some(false);
        };
        let wait_for_slow_commit = async {
            while slow_links.iter().any(|link| link.get_backlog_age(pipeline) < SLOW_LATENCY / 2) {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(SLOW_COMMIT_TIMEOUT, wait_for_slow_commit).await.ok()?;
        (!LINK_MONITOR.is_congested()).then_some(())?;
        let byte_count = if sends_backlog { pipeline.get_backlog_bytes() } else { 0 };
        let sequence = pipeline.update_rules(|rules| rules.last_sequence());
        let wait_for_links = || async {
            while slow_links.iter().all(|link| link.state.lock().synced_sequence < sequence) {
                sleep(POLL_INTERVAL).await;
            }
        };
        let duration = tokio::select! {
            result = timeout(RACE_TIMEOUT, time_transfer(connection, mirror.handle, byte_count)) => {
                result.ok().and_then(Result::ok)
            }
            () = wait_for_links() => None,
        };
        let Some(duration) = duration else { return Some(false) };
        Some(timeout(duration * (MIN_SPEEDUP - 1), wait_for_links()).await.is_err())
    }

    /// Returns whether none of `mirrors` that has a penalty is still slow.
    pub(crate) async fn have_recovered(&self, mirrors: &[&OpenMirror]) -> bool {
        for &mirror in mirrors {
            if !self.placement.lock().has_penalty(&mirror.address, Instant::now()) {
                continue;
            }
            let mut limit =
                SLOW_LATENCY + self.placement.lock().get_measurements(&mirror.address).1;
            if let Some(link) = self.list_links().first()
                && let Ok(duration) = self.measure_transfer(&link.address, link.handle, 0).await
            {
                limit = limit.max(duration * MIN_SPEEDUP);
            }
            let transfer = self.measure_transfer(&mirror.address, mirror.handle, 0);
            let result = timeout(limit + CONNECT_TIMEOUT, transfer).await;
            if !matches!(result, Ok(Ok(duration)) if duration <= limit) {
                self.placement.lock().add_penalty(&mirror.address, 1, Instant::now());
                return false;
            }
        }
        true
    }

    /// Returns the time in which a mirror syncs the start of a part and receives `byte_count` bytes
    /// of it. The part is never finished, so the mirror discards it with the connection.
    pub(crate) async fn measure_transfer(
        &self,
        address: &MirrorAddress,
        handle: SegmentHandle,
        byte_count: usize,
    ) -> Result<Duration, MirrorError> {
        time_transfer(self.connect(address).await?, handle, byte_count).await
    }
}

async fn time_transfer(
    Connection { mut requests, mut responses, .. }: Connection,
    handle: SegmentHandle,
    byte_count: usize,
) -> Result<Duration, MirrorError> {
    let frame_count = byte_count.div_ceil(MAX_BLOCK_BYTES).max(1);
    let header = BlockHeader { index: 1, number: 0, is_last: true, previous_hash: 0, hash: 0 };
    let block = Block { header, ciphertext: vec![0; byte_count / frame_count].into() };
    let request = MirrorRequest::WritePart { handle, blocks: vec![block] };
    let start_time = Instant::now();
    let send = async {
        for _ in 0..frame_count {
            requests.send(request.clone()).await?;
        }
        Ok::<_, MirrorError>(())
    };
    let receive = async {
        for _ in 0..frame_count {
            responses.receive().await?;
        }
        Ok(())
    };
    tokio::try_join!(send, receive).map(|_| start_time.elapsed())
}

const MIN_SPEEDUP: u32 = 3;
const RACE_COUNT: usize = 8;
const BACKLOG_RACE_COUNT: usize = 1;
const RACE_INTERVAL: Duration = Duration::from_millis(100);
const RACE_TIMEOUT: Duration = Duration::from_secs(30);
const SLOW_COMMIT_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
