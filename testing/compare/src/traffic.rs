//! The closed-loop traffic, and the check of what arrives.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use futures_util::TryFutureExt;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// The number of senders, and also of recipients.
pub const ACCOUNT_COUNT: usize = 1024;

/// Two running servers. Their subscribers pass each payload to [`Traffic::receive_payload`].
pub trait System: Send + Sync + 'static {
    /// Resolves once the first server has durably accepted the message.
    fn send_message(
        &self,
        sender: usize,
        recipient: usize,
        payload: Bytes,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Like `send_message`, for `payloads` that are equal from [`HEADER_BYTES`] on.
    fn send_copies(
        &self,
        sender: usize,
        payloads: Vec<Bytes>,
    ) -> impl Future<Output = Result<()>> + Send {
        let send_copy =
            move |payload: Bytes| self.send_message(sender, get_recipient(&payload), payload);
        try_join_all(payloads.into_iter().map(send_copy)).map_ok(drop)
    }

    /// Returns the ids of all server processes.
    fn list_pids(&self) -> Vec<u32>;
}

pub struct Traffic {
    /// By sender.
    receipts: Vec<Mutex<Receipts>>,
    /// One permit for each message that may be sent but not yet received: by sender, or with groups for all.
    windows: Vec<Semaphore>,
    permit_count: u32,
    group_size: Option<u16>,
    started_at: Instant,
    is_measuring: AtomicBool,
    is_stopping: AtomicBool,
}

#[derive(Default)]
struct Receipts {
    /// By recipient, the highest sequence number received.
    last_sequences: HashMap<usize, u64>,
    latencies_us: Vec<u32>,
    /// Messages that were repeated, out of order or for another recipient.
    wrong_count: u64,
}

#[derive(Clone, Copy)]
pub struct Measurement {
    pub messages_per_second: f64,
    pub messages_per_cpu_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl Traffic {
    pub fn new(window: u32, group_size: Option<u16>) -> Arc<Self> {
        let window_count = if group_size.is_some() { 1 } else { ACCOUNT_COUNT };
        let permit_count = window * (ACCOUNT_COUNT / window_count) as u32;
        Arc::new(Self {
            receipts: (0..ACCOUNT_COUNT).map(|_| Mutex::default()).collect(),
            windows: (0..window_count).map(|_| Semaphore::new(permit_count as usize)).collect(),
            permit_count,
            group_size,
            started_at: Instant::now(),
            is_measuring: false.into(),
            is_stopping: false.into(),
        })
    }

    pub fn receive_payload(&self, recipient: usize, mut payload: &[u8]) {
        let sender = payload.get_u32() as usize;
        let (sequence, addressee, sent_at_us) =
            (payload.get_u64(), payload.get_u32() as usize, payload.get_u64());
        let mut receipts = self.receipts[sender].lock();
        let is_in_order = receipts.last_sequences.insert(recipient, sequence) < Some(sequence);
        receipts.wrong_count += u64::from(!is_in_order || addressee != recipient);
        if self.is_measuring.load(Relaxed) {
            receipts.latencies_us.push((self.get_elapsed_us() - sent_at_us) as u32);
        }
        self.get_window(sender).add_permits(1);
    }

    /// Runs the traffic, and fails unless every message arrives once and in order.
    pub async fn measure_system(
        self: Arc<Self>,
        system: Arc<impl System>,
        duration: Duration,
    ) -> Result<Measurement> {
        let tasks: JoinSet<_> = (0..ACCOUNT_COUNT)
            .map(|index| self.clone().run_sender(system.clone(), index))
            .collect();
        sleep(WARMUP_DURATION).await;
        let (initial_cpu_seconds, started_at) =
            (read_cpu_seconds(&system.list_pids())?, Instant::now());
        self.is_measuring.store(true, Relaxed);
        sleep(duration).await;
        self.is_measuring.store(false, Relaxed);
        let (cpu_seconds, seconds) = (
            read_cpu_seconds(&system.list_pids())? - initial_cpu_seconds,
            started_at.elapsed().as_secs_f64(),
        );
        self.is_stopping.store(true, Relaxed);
        timeout(DRAIN_TIMEOUT, tasks.join_all())
            .await
            .context("some messages never arrived")?
            .into_iter()
            .collect::<Result<()>>()?;

        let wrong_count: u64 =
            self.receipts.iter().map(|receipts| receipts.lock().wrong_count).sum();
        ensure!(
            wrong_count == 0,
            "{wrong_count} messages were repeated, out of order or misdirected"
        );
        let mut latencies_us: Vec<u32> = self
            .receipts
            .iter()
            .flat_map(|receipts| receipts.lock().latencies_us.clone())
            .collect();
        ensure!(!latencies_us.is_empty(), "no message arrived within {duration:?}");
        latencies_us.sort_unstable();
        let get_percentile_ms =
            |percent: usize| f64::from(latencies_us[latencies_us.len() * percent / 100]) / 1e3;
        Ok(Measurement {
            messages_per_second: latencies_us.len() as f64 / seconds,
            messages_per_cpu_second: latencies_us.len() as f64 / cpu_seconds,
            p50_ms: get_percentile_ms(50),
            p99_ms: get_percentile_ms(99),
        })
    }

    /// Sends one message at a time, so that no two messages share a signature.
    async fn run_sender(self: Arc<Self>, system: Arc<impl System>, index: usize) -> Result<()> {
        let mut random = SmallRng::seed_from_u64(index as u64);
        let popularity = Zipf::new(ACCOUNT_COUNT as f64, 1.0)?;
        let group = self.group_size.map(|size| sample(&mut random, ACCOUNT_COUNT, size.into()));
        let (window, copy_count) = (self.get_window(index), self.group_size.unwrap_or(1));
        for sequence in (0..).step_by(copy_count.into()) {
            let permits = window.acquire_many(copy_count.into()).await?;
            if self.is_stopping.load(Relaxed) {
                break;
            }
            permits.forget();
            let recipient = random.sample(popularity) as usize - 1;
            let mut payload = vec![0; PAYLOAD_BYTES];
            random.fill(&mut payload[..]);
            self.write_header(&mut payload, index, sequence, recipient);
            let Some(group) = &group else {
                system.send_message(index, recipient, payload.into()).await?;
                continue;
            };
            let create_copy = |(sequence, recipient): (u64, usize)| {
                let mut header = &mut payload[size_of::<u32>()..HEADER_BYTES];
                header.put_u64(sequence);
                header.put_u32(recipient as u32);
                Bytes::copy_from_slice(&payload)
            };
            system
                .send_copies(index, (sequence..).zip(group.iter()).map(create_copy).collect())
                .await?;
        }
        drop(window.acquire_many(self.permit_count).await?);
        Ok(())
    }

    fn get_window(&self, sender: usize) -> &Semaphore {
        &self.windows[sender % self.windows.len()]
    }

    fn write_header(&self, mut payload: &mut [u8], sender: usize, sequence: u64, recipient: usize) {
        payload.put_u32(sender as u32);
        payload.put_u64(sequence);
        payload.put_u32(recipient as u32);
        payload.put_u64(self.get_elapsed_us());
    }

    fn get_elapsed_us(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64
    }
}

/// Returns the index of the recipient that `payload` names.
pub fn get_recipient(payload: &[u8]) -> usize {
    (&payload[MESSAGE_ID_BYTES..]).get_u32() as usize
}

fn read_cpu_seconds(pids: &[u32]) -> Result<f64> {
    let mut tick_count = 0;
    for pid in pids {
        let statistics = procfs::process::Process::new(*pid as i32)?.stat()?;
        tick_count += statistics.utime + statistics.stime;
    }
    Ok(tick_count as f64 / procfs::ticks_per_second() as f64)
}

/// The sender's index and the sequence number, which together identify a message.
pub const MESSAGE_ID_BYTES: usize = 12;
/// The message id and the recipient's index.
pub const HEADER_BYTES: usize = MESSAGE_ID_BYTES + size_of::<u32>();
const PAYLOAD_BYTES: usize = 700;
const WARMUP_DURATION: Duration = Duration::from_secs(5);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_reordered_and_misdirected_messages_are_counted() {
        for (sequence, recipient, expected) in [(6, 1, 0), (5, 1, 1), (4, 1, 1), (6, 2, 1)] {
            let (traffic, mut payload) = (Traffic::new(1, None), [0; PAYLOAD_BYTES]);
            for (sequence, recipient) in [(5, 1), (sequence, recipient)] {
                traffic.write_header(&mut payload, 0, sequence, 1);
                traffic.receive_payload(recipient, &payload);
            }
            let wrong_count = traffic.receipts[0].lock().wrong_count;
            assert_eq!(wrong_count, expected, "sequence {sequence} at recipient {recipient}");
        }
    }
}
