//! Streams the log to one mirror of the current segment, and notices when that fails.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};
use vireo_mirror_rules::Cipher;
use vireo_protocol::mirror::{
    MirrorAddress, MirrorRefusal, MirrorRequest, MirrorResponse, SegmentHandle,
};
use vireo_reliability::{Backoff, StallTimer};

use crate::client::{Connection, MirrorError, RequestWriter, ResponseReader};
use crate::commit_times::SlowTime;
use crate::pipeline::Pipeline;
use crate::quota::CopyUsage;
use crate::transfer::encrypt_frames;
use crate::{MirrorSource, RETRY_BACKOFF};

/// One mirror of the current segment.
pub(crate) struct Link {
    pub address: MirrorAddress,
    pub handle: SegmentHandle,
    /// The mirror's index in the segment.
    pub index: usize,
    pub started_at: Instant,
    pub state: Mutex<LinkState>,
}

impl Link {
    /// Returns whether the mirror has an old backlog, or an excess of `min_duration` of slow commits.
    pub fn is_slow(&self, pipeline: &Pipeline, min_duration: Duration) -> bool {
        self.get_backlog_age(pipeline) > MAX_BACKLOG_AGE
            || self.state.lock().slow_time.exceeds(min_duration)
    }

    /// Returns for how long the mirror has had the oldest entry that it has not synced.
    pub fn get_backlog_age(&self, pipeline: &Pipeline) -> Duration {
        let synced_sequence = self.state.lock().synced_sequence;
        let added_at = pipeline.get_entry_time(synced_sequence);
        added_at.map_or(Duration::ZERO, |time| time.max(self.started_at).elapsed())
    }
}

#[derive(Default)]
pub(crate) struct LinkState {
    /// Why the mirror does not sync commits at present.
    pub problem: Option<MirrorError>,
    pub synced_sequence: u64,
    /// The oldest segment that the mirror's own complete copy needs; 0 while it has none.
    pub first_needed_epoch: u64,
    /// It may lack the log up to this index.
    pub checkpoint_index: u64,
    /// Whether its copy of the current segment has failed a check.
    pub is_damaged: bool,
    /// Whether its quota or the local store has made the last upload of a part fail.
    pub is_upload_blocked: bool,
    /// Whether only a new segment lets the mirror delete messages that are overdue for removal.
    pub has_expired_log: bool,
    /// Whether the mirror's room ends unless a new checkpoint replaces its log soon.
    pub needs_room: bool,
    pub slow_time: SlowTime,
    /// Whether it has answered an append on the present connection.
    pub has_answered: bool,
    /// Whether the connection has just been lost, and the first new dial is still open.
    pub is_redialing: bool,
    /// Whether the segment names another boot of the mirror, which cannot certify its tail in a takeover.
    pub has_restarted: bool,
    /// `None` while the mirror's room is unknown.
    pub usage: Option<CopyUsage>,
}

impl LinkState {
    pub fn is_complete(&self) -> bool {
        self.first_needed_epoch > 0 && !self.is_damaged
    }

    pub fn is_full(&self) -> bool {
        self.usage.is_some_and(|usage| usage.is_full())
    }
}

/// One connection of a link.
struct Exchange<'a> {
    source: &'a MirrorSource,
    pipeline: &'a Pipeline,
    link: &'a Link,
    round_trip: Duration,
    window: Mutex<Window>,
    heartbeat_due: Notify,
}

struct Window {
    timer: StallTimer<Instant>,
    sent_sequence: u64,
    sent_at: Instant,
    unanswered_count: usize,
}

impl MirrorSource {
    /// Runs until the mirror can take no more of this segment. A lost connection is dialed again,
    /// which needs no directory.
    pub(crate) async fn run_link(
        self: Arc<Self>,
        pipeline: Arc<Pipeline>,
        link: Arc<Link>,
        connection: Connection,
    ) {
        let (mut connection, mut failure_count) = (Ok(connection), 0);
        loop {
            let result = match connection {
                Ok(connection) => {
                    self.run_exchange(&pipeline, &link, connection, failure_count).await
                }
                Err(error) => Err(error),
            };
            // A mirror that fails at each write still reports the progress of the frame before it.
            let has_answered = std::mem::take(&mut link.state.lock().has_answered);
            let was_working = has_answered && link.state.lock().problem.is_none();
            failure_count = if was_working { 0 } else { failure_count + 1 };
            let error = match result {
                Ok(replacement) => {
                    connection = Ok(replacement);
                    continue;
                }
                Err(error) => error,
            };
            let may_recover = matches!(error, MirrorError::Unreachable(_) | MirrorError::Silent);
            let is_sealed = error == MirrorError::Refused(MirrorRefusal::Sealed);
            link.state.lock().is_redialing = may_recover && failure_count == 0;
            link.state.lock().problem = Some(error);
            self.link_changed.notify_waiters();
            if is_sealed {
                let Some(()) = self.reopen_link(&pipeline, &link).await else { return };
            } else if !may_recover {
                return;
            } else if failure_count > 0 {
                sleep(RETRY_BACKOFF.compute_delay(failure_count - 1)).await;
            }
            connection = self.connect_for_commits(&link.address).await;
        }
    }

    /// Returns a new connection if the mirror answers there while it is silent on this one.
    async fn run_exchange(
        &self,
        pipeline: &Pipeline,
        link: &Link,
        connection: Connection,
        failure_count: u32,
    ) -> Result<Connection, MirrorError> {
        let mut timer = StallTimer::new(SUSPICION_TIMEOUT);
        let (_, round_trip) = self.placement.lock().get_measurements(&link.address);
        timer.set_round_trip(round_trip);
        let sent_sequence = link.state.lock().synced_sequence;
        let window = Window { timer, sent_sequence, sent_at: Instant::now(), unanswered_count: 0 };
        let (window, heartbeat_due) = (Mutex::new(window), Notify::new());
        let exchange = Exchange { source: self, pipeline, link, round_trip, window, heartbeat_due };
        tokio::select! {
            // After a pause of this process, an answer that has arrived precedes the timer.
            biased;
            Err(error) = exchange.receive_answers(connection.responses) => Err(error),
            Err(error) = exchange.send_entries(connection.requests, sent_sequence) => Err(error),
            Err(error) = exchange.watch_silence() => Err(error),
            replacement = exchange.redial_silent_mirror(failure_count) => Ok(replacement),
        }
    }

    fn set_problem(&self, link: &Link, problem: Option<MirrorError>) {
        let mut state = link.state.lock();
        if state.problem != problem {
            state.is_redialing = false;
            state.problem = problem;
            self.link_changed.notify_waiters();
        }
    }
}

impl Exchange<'_> {
    async fn send_entries(
        &self,
        mut requests: RequestWriter,
        mut sequence: u64,
    ) -> Result<Infallible, MirrorError> {
        let handle = self.link.handle;
        let cipher = Cipher::derive(&self.source.options.key, handle.id);
        let mut entry_added = self.pipeline.entry_added.subscribe();
        let mut is_heartbeat_due = true;
        loop {
            entry_added.mark_unchanged();
            let (records, last_sequence) =
                self.pipeline.list_records(sequence).ok_or(MirrorError::Lagging)?;
            if last_sequence == sequence && !is_heartbeat_due {
                tokio::select! {
                    _ = entry_added.changed() => {}
                    () = self.heartbeat_due.notified() => is_heartbeat_due = true,
                }
                continue;
            }
            is_heartbeat_due = false;
            let byte_count = records.iter().map(|record| record.payload().len() as u64).sum();
            if let Some(usage) = &mut self.link.state.lock().usage {
                usage.add_log_bytes(byte_count);
            }
            if self.link.index == 0 {
                self.source.surge_detector.lock().record_commit(Instant::now(), byte_count);
            }
            let mut frames = encrypt_frames(&cipher, &records).into_iter();
            while let Some(blocks) = frames.next() {
                if frames.len() == 0 {
                    sequence = last_sequence;
                }
                self.record_request(sequence);
                requests.send(MirrorRequest::Append { handle, sequence, blocks }).await?;
            }
        }
    }

    fn record_request(&self, sequence: u64) {
        let (mut window, now) = (self.window.lock(), Instant::now());
        (window.sent_sequence, window.sent_at) = (sequence, now);
        window.unanswered_count += 1;
        window.timer.start(now);
    }

    async fn receive_answers(
        &self,
        mut responses: ResponseReader,
    ) -> Result<Infallible, MirrorError> {
        loop {
            let response = responses.receive_arrival().await?;
            let mut window = self.window.lock();
            window.timer.record_progress(Instant::now());
            match response {
                None => {}
                Some(MirrorResponse::Synced { sequence, append_count })
                    if sequence <= window.sent_sequence
                        && append_count <= window.unanswered_count =>
                {
                    window.unanswered_count -= append_count;
                    if window.unanswered_count == 0 {
                        window.timer.stop();
                    }
                    self.record_sync(sequence);
                    self.pipeline.handle_mirror_sync(
                        self.link.handle.id,
                        self.link.index,
                        sequence,
                    );
                }
                Some(_) => return Err(MirrorError::UnexpectedResponse),
            }
            self.check_backlog();
        }
    }

    /// A barrier needs no sync, so it is no sample of the latency.
    fn record_sync(&self, sequence: u64) {
        let mut state = self.link.state.lock();
        if let Some(added_at) = self.pipeline.find_record_time(state.synced_sequence, sequence) {
            let end = Instant::now();
            let latency = end - added_at.max(self.link.started_at);
            // The latencies of several mirrors have no common base.
            if self.link.index == 0 {
                self.source.bulk_rate.lock().record_commit(end, latency);
            }
            let is_slow = latency > SLOW_LATENCY + self.round_trip;
            let is_surge = self.source.surge_detector.lock().is_surge(end);
            state.slow_time.record_sync(end, latency, is_slow, is_surge);
            self.source
                .peak_latency
                .lock()
                .record_latency(end, latency.saturating_sub(self.round_trip));
        }
        (state.synced_sequence, state.has_answered) = (sequence, true);
    }

    /// Bytes that arrive end a suspicion of silence, but do not excuse an old backlog.
    fn check_backlog(&self) {
        let is_slow = self.link.get_backlog_age(self.pipeline) > MAX_BACKLOG_AGE;
        self.source.set_problem(self.link, is_slow.then_some(MirrorError::Slow));
    }

    /// After packet loss, TCP may wait many seconds before it retransmits, while a new connection
    /// works at once and needs no copy. A mirror that is only busy answers the old one first.
    async fn redial_silent_mirror(&self, mut failure_count: u32) -> Connection {
        let get_silence_start = || self.window.lock().timer.get_silence_start();
        let mut delay = self.round_trip + REDIAL_BACKOFF.compute_delay(failure_count);
        loop {
            let silence_start = get_silence_start();
            sleep_until(silence_start.unwrap_or_else(Instant::now) + delay).await;
            if silence_start.is_none() || get_silence_start() != silence_start {
                delay = self.round_trip + REDIAL_BACKOFF.compute_delay(0);
                continue;
            }
            if let Ok(mut connection) = self.source.connect_for_commits(&self.link.address).await
                && connection.call(MirrorRequest::GetOffer).await.is_ok()
                && get_silence_start() == silence_start
            {
                return connection;
            }
            sleep(RETRY_BACKOFF.compute_delay(failure_count)).await;
            failure_count += 1;
        }
    }

    /// Silence only raises a suspicion, and the connection stays open, so a mirror that was merely
    /// slow ends it by answering.
    async fn watch_silence(&self) -> Result<Infallible, MirrorError> {
        loop {
            let now = Instant::now();
            let (timer, sent_at) = {
                let window = self.window.lock();
                (window.timer, window.sent_at)
            };
            match timer.get_silence_start() {
                Some(start) if now - start >= RECONNECT_TIMEOUT => return Err(MirrorError::Silent),
                Some(_) if timer.is_expired(now) => {
                    self.source.set_problem(self.link, Some(MirrorError::Silent));
                }
                None if now - sent_at >= HEARTBEAT_INTERVAL => self.heartbeat_due.notify_one(),
                _ => {}
            }
            let deadline = timer.get_deadline().filter(|&deadline| deadline > now);
            sleep_until(deadline.unwrap_or(now + SUSPICION_TIMEOUT)).await;
        }
    }
}

/// After this silence, plus a round trip, the relay prepares a switch.
pub(crate) const SUSPICION_TIMEOUT: Duration = Duration::from_millis(400);
/// The silence before a second connection is dialed. Each one sends the unsynced commits again.
const REDIAL_BACKOFF: Backoff = Backoff::new(SUSPICION_TIMEOUT, RECONNECT_TIMEOUT);
/// Beyond this age of an unsynced entry, the relay looks for a mirror that syncs sooner. A full
/// commit queue takes 6.7 s at 10 Mbit/s.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(8);
/// A mirror whose sync takes this long uses up the latency goal of a message.
pub(crate) const SLOW_LATENCY: Duration = Duration::from_millis(100);
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(15);
/// An idle relay replaces a failed mirror too, so that its data is on two disks again.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
