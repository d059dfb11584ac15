//! Several durable writes in flight, which finish in order. See `journal/syncs-in-flight.md`.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;

use crate::StoreError;

/// The writes in flight for one log. A further one would shorten a commit by under a tenth of a sync.
pub const MAX_OVERLAPPED_WRITES: usize = 4;
/// A smaller write waits for the previous one, so that a quiet node adds no syncs to a busy disk.
pub const MIN_OVERLAPPED_BYTES: usize = 4096;
/// A faster write ends before the next group is due.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(3);
const SAMPLE_COUNT: usize = 16;
/// The disk serves one write at a time if so many overlapped ones in a row have waited for others.
const MAX_QUEUED_COUNT: u32 = 8;
/// The writes after which overlapping is tried again on such a disk.
const SERIAL_WRITE_COUNT: u32 = 256;
const THREAD_NAME: &str = "log-sync";

/// Runs writes that end with a sync, and measures whether the disk is slow enough to overlap them.
///
/// Clones share one state. One thread starts all writes.
#[derive(Clone, Default)]
pub struct OverlappedWrites(Arc<Shared>);

#[derive(Default)]
struct Shared {
    progress: Mutex<Progress>,
    finished: Condvar,
    finished_async: Notify,
}

#[derive(Default)]
struct Progress {
    /// Writes on other threads.
    started_count: u64,
    finished_count: u64,
    /// Of the first failed one. It also fails all later ones.
    failure: Option<StoreError>,
    latencies: Latencies,
}

#[derive(Default)]
struct Latencies {
    /// Newest first.
    samples: [Duration; SAMPLE_COUNT],
    /// The moving average of the writes that have started with none in flight.
    serial_mean: Duration,
    /// The latest overlapped writes that have all taken half as long again.
    queued_count: u32,
    remaining_serial_count: u32,
}

impl OverlappedWrites {
    /// Returns the latency of the fastest recent write, if overlapping would hide it.
    pub fn get_slow_latency(&self) -> Option<Duration> {
        self.0.progress.lock().latencies.get_slow_latency()
    }

    /// Returns the number of writes in flight, unless one has failed.
    pub fn count_unfinished(&self) -> Result<usize, StoreError> {
        let progress = self.0.progress.lock();
        progress.check_failure()?;
        Ok((progress.started_count - progress.finished_count) as usize)
    }

    /// Runs `write` on this thread, once all earlier writes have finished.
    pub fn run_write<T>(
        &self,
        write: impl FnOnce() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.wait_for_all()?;
        self.measure_write(false, write)
    }

    /// Runs `write` on a thread of its own, if there is one. That thread passes the result to
    /// `finish`, once the same has happened for all earlier writes.
    ///
    /// Starting a thread takes about a hundredth of the time of a slow write.
    pub fn spawn_write(
        &self,
        directory: &Path,
        write: Option<impl FnOnce() -> Result<(), StoreError> + Send + 'static>,
        finish: impl FnOnce(Result<(), StoreError>) -> Result<(), StoreError> + Send + 'static,
    ) -> Result<(), StoreError> {
        let (this, number) = (self.clone(), self.get_started_count());
        let is_overlapped = self.0.progress.lock().finished_count < number;
        let run = move || {
            crate::request_short_time_slice();
            let result = catch_panic(|| {
                write.map_or(Ok(()), |write| this.measure_write(is_overlapped, write))
            });
            let result = this.wait_for_count(number).and(result);
            let result = result.clone().and(catch_panic(|| finish(result)));
            let mut progress = this.0.progress.lock();
            progress.failure = progress.failure.take().or(result.err());
            progress.finished_count += 1;
            drop(progress);
            this.0.finished.notify_all();
            this.0.finished_async.notify_waiters();
        };
        // The lock keeps the thread from finishing before it is counted.
        let mut progress = self.0.progress.lock();
        let thread = std::thread::Builder::new().name(THREAD_NAME.to_owned()).spawn(run);
        thread.map_err(StoreError::from_io("start a thread for", directory))?;
        progress.started_count += 1;
        Ok(())
    }

    /// Returns the number of calls of [`Self::spawn_write`].
    pub fn get_started_count(&self) -> u64 {
        self.0.progress.lock().started_count
    }

    /// Resolves once the first `count` spawned writes have finished.
    pub async fn await_count(&self, count: u64) -> Result<(), StoreError> {
        loop {
            let finished = self.0.finished_async.notified();
            if let Some(result) = self.0.progress.lock().get_result(count) {
                return result;
            }
            finished.await;
        }
    }

    /// Blocks until no write is in flight.
    pub fn wait_for_all(&self) -> Result<(), StoreError> {
        self.wait_for_count(self.get_started_count())
    }

    /// Blocks until a further write may start, given that the previous one has started at
    /// `started_at`. It overlaps others only if `is_worth_a_sync` holds for what is waiting.
    pub fn wait_for_turn(
        &self,
        started_at: Instant,
        is_worth_a_sync: impl Fn() -> bool,
    ) -> Result<(), StoreError> {
        while let unfinished_count @ 1.. = self.count_unfinished()? {
            // Writes that start together would also finish together, and leave a gap.
            let interval =
                self.get_slow_latency().unwrap_or_default() / MAX_OVERLAPPED_WRITES as u32;
            let delay = interval.saturating_sub(started_at.elapsed());
            if unfinished_count >= MAX_OVERLAPPED_WRITES {
                self.wait_for_any(Duration::MAX);
            } else if !delay.is_zero() {
                self.wait_for_any(delay);
            } else if !is_worth_a_sync() {
                self.wait_for_any((interval / 2).max(Duration::from_millis(1)));
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Blocks until a write finishes or `timeout` has passed, unless none is in flight.
    fn wait_for_any(&self, timeout: Duration) {
        let mut progress = self.0.progress.lock();
        if progress.finished_count < progress.started_count {
            self.0.finished.wait_for(&mut progress, timeout);
        }
    }

    fn wait_for_count(&self, count: u64) -> Result<(), StoreError> {
        let mut progress = self.0.progress.lock();
        self.0.finished.wait_while(&mut progress, |progress| progress.finished_count < count);
        progress.check_failure()
    }

    fn measure_write<T>(&self, is_overlapped: bool, write: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        let result = write();
        self.0.progress.lock().latencies.add_sample(started_at.elapsed(), is_overlapped);
        result
    }
}

impl Latencies {
    /// The minimum excludes the time for which a write queues behind a checkpoint.
    fn get_slow_latency(&self) -> Option<Duration> {
        let latency = self.samples.into_iter().min();
        latency.filter(|&latency| latency >= MIN_SLOW_LATENCY && self.remaining_serial_count == 0)
    }

    fn add_sample(&mut self, latency: Duration, is_overlapped: bool) {
        self.samples.rotate_right(1);
        self.samples[0] = latency;
        self.remaining_serial_count = self.remaining_serial_count.saturating_sub(1);
        if !is_overlapped {
            self.serial_mean = (self.serial_mean * 7 + latency) / 8;
        } else if latency <= self.serial_mean * 3 / 2 {
            self.queued_count = 0;
        } else if self.queued_count + 1 < MAX_QUEUED_COUNT {
            self.queued_count += 1;
        } else {
            (self.queued_count, self.remaining_serial_count) = (0, SERIAL_WRITE_COUNT);
        }
    }
}

impl Progress {
    fn get_result(&self, count: u64) -> Option<Result<(), StoreError>> {
        (self.finished_count >= count).then(|| self.check_failure())
    }

    fn check_failure(&self) -> Result<(), StoreError> {
        self.failure.clone().map_or(Ok(()), Err)
    }
}

fn catch_panic(run: impl FnOnce() -> Result<(), StoreError>) -> Result<(), StoreError> {
    let result = catch_unwind(AssertUnwindSafe(run));
    result.unwrap_or_else(|_| Err(StoreError::Panicked(THREAD_NAME.to_owned())))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn writes_run_at_once_finish_in_order_and_fail_after_the_first_failure() {
        let writes = OverlappedWrites::default();
        let error = StoreError::from_damage(Path::new("log"), "test");
        let ((result_sender, results), (done_sender, done)) = (mpsc::channel(), mpsc::channel());
        let mut senders = [0, 1, 2].map(|index| {
            let (sender, receiver) = mpsc::channel();
            let (result_sender, done_sender) = (result_sender.clone(), done_sender.clone());
            let write = move || (receiver.recv().unwrap(), done_sender.send(()).unwrap()).0;
            let finish = move |result| {
                result_sender.send((index, result)).unwrap();
                Ok(())
            };
            writes.spawn_write(Path::new("log"), Some(write), finish).unwrap();
            sender
        });
        senders.reverse();
        for (sender, result) in senders.iter().zip([Ok(()), Err(error.clone()), Ok(())]) {
            assert!(results.try_recv().is_err());
            assert_eq!(writes.count_unfinished(), Ok(3));
            sender.send(result).unwrap();
            done.recv().unwrap();
        }
        assert_eq!(writes.run_write(|| Ok(())), Err(error.clone()));
        let expected = [(0, Ok(())), (1, Err(error.clone())), (2, Err(error))];
        assert_eq!(Vec::from_iter(results.try_iter()), expected);
    }

    /// Returns how many of 1,000 writes overlap, on a disk with these latencies in milliseconds.
    fn count_overlapped_writes(serial_ms: u64, overlapped_ms: u64) -> usize {
        let mut latencies = Latencies::default();
        let write = |_: &u32| {
            let is_overlapped = latencies.get_slow_latency().is_some();
            let latency_ms = if is_overlapped { overlapped_ms } else { serial_ms };
            latencies.add_sample(Duration::from_millis(latency_ms), is_overlapped);
            is_overlapped
        };
        (0..1000).filter(write).count()
    }

    #[test]
    fn writes_overlap_only_on_a_slow_disk_that_serves_them_in_parallel() {
        assert_eq!(count_overlapped_writes(2, 2), 0);
        assert_eq!(count_overlapped_writes(10, 12), 1000 - SAMPLE_COUNT);
        assert_eq!(count_overlapped_writes(10, 18), 4 * MAX_QUEUED_COUNT as usize);
    }
}
