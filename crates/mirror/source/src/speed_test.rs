//! Measures how soon a candidate would sync this relay's commits.
//!
//! Slow commits do not show whether the mirror or this relay's own link or processor is the cause.
//! The latter delays a candidate too, so a switch needs a candidate that is clearly faster.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use vireo_protocol::mirror::{
    Block, BlockHeader, MAX_BLOCK_BYTES, MirrorAddress, MirrorRequest, SegmentHandle,
};

use crate::MirrorSource;
use crate::client::{Connection, MirrorError};
use crate::link::SLOW_LATENCY;
use crate::survey::OpenMirror;

impl MirrorSource {
    /// Returns whether each of `mirrors` takes `byte_count` bytes in a fraction of the current
    /// mirror's commit latency. `get_latency` returns `None` once that mirror is no longer slow.
    pub(crate) async fn are_faster(
        &self,
        mirrors: &[&OpenMirror],
        byte_count: usize,
        get_latency: impl Fn() -> Option<Duration>,
    ) -> bool {
        for _ in 0..SAMPLE_COUNT {
            for &mirror in mirrors {
                let Some(latency) = get_latency() else { return false };
                if !self.check_transfer(mirror, byte_count, latency / MIN_SPEEDUP).await {
                    return false;
                }
            }
            sleep(SAMPLE_INTERVAL).await;
        }
        get_latency().is_some()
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
            if !self.check_transfer(mirror, 0, limit).await {
                return false;
            }
        }
        true
    }

    /// Adds a penalty if the transfer takes longer than `limit`, so that the next test asks another.
    async fn check_transfer(
        &self,
        mirror: &OpenMirror,
        byte_count: usize,
        limit: Duration,
    ) -> bool {
        let transfer = self.measure_transfer(&mirror.address, mirror.handle, byte_count);
        let result = timeout(limit + CONNECT_TIMEOUT, transfer).await;
        let is_fast = matches!(result, Ok(Ok(duration)) if duration <= limit);
        if !is_fast {
            self.placement.lock().add_penalty(&mirror.address, 1, Instant::now());
        }
        is_fast
    }

    /// Returns the time in which a mirror syncs the start of a part and receives `byte_count` bytes
    /// of it. The part is never finished, so the mirror discards it with the connection.
    pub(crate) async fn measure_transfer(
        &self,
        address: &MirrorAddress,
        handle: SegmentHandle,
        byte_count: usize,
    ) -> Result<Duration, MirrorError> {
        let Connection { mut requests, mut responses } = self.connect(address).await?;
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
}

const MIN_SPEEDUP: u32 = 3;
/// One fast sample may only show that a common cause has just ended.
const SAMPLE_COUNT: usize = 2;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
