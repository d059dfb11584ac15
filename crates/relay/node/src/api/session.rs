//! The send queue and the subscription of one connection, which partitions fill without blocking.

use std::borrow::Cow;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{
    ApiError, Cursor, ErrorCode, MAX_NOTIFICATION_DELAY, NOTIFICATION_REQUEST_ID, RelayFrame,
    Response, TimelineEntry, TimelinePage, Version3,
};

use crate::api::framing::{append_frame, append_message};
use crate::api::metrics::ApiMetrics;
use crate::latency::{Path, Trace};

/// What a relay has yet to send on one connection.
///
/// An entry is pushed directly if it is the next one and the queue is below its limit. Otherwise
/// only its position is recorded, and the connection reads pages from storage as the device reads.
/// A slow device therefore costs bounded memory and delays no partition.
pub(crate) struct Session {
    queue: Mutex<SendQueue>,
    pub metrics: Arc<ApiMetrics>,
}

/// Identifies the subscription that a page is read for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PageRequest {
    pub after: Cursor,
    subscription_id: u64,
    /// The `Subscribe` request to answer, with the first page.
    request_id: Option<u64>,
}

/// The next step of a session's connection.
#[derive(Debug)]
pub(crate) enum Action {
    Write(Vec<u8>),
    ReadPage(PageRequest),
    Close,
    /// Wait for a change, or until [`Session::get_poll_time`].
    Wait,
}

impl Session {
    pub(crate) fn new(metrics: Arc<ApiMetrics>) -> Arc<Self> {
        Arc::new(Self { queue: Mutex::default(), metrics })
    }

    pub(crate) fn poll_action(&self) -> Action {
        let mut queue = self.queue.lock();
        queue.has_changed = false;
        if let Some(held_until) = queue.held_until {
            let now = Instant::now();
            // A write empties the queue, so the next notification may wait for a whole delay.
            let end = if queue.is_output_due { now + queue.notification_delay } else { held_until };
            queue.held_until = (now < held_until).then_some(end);
        }
        if queue.is_output_due || (queue.has_notification && queue.held_until.is_none()) {
            (queue.is_output_due, queue.has_notification) = (false, false);
            self.metrics.phases.end_write(queue.trace.take());
            return Action::Write(std::mem::take(&mut queue.output));
        }
        if queue.is_closed {
            return Action::Close;
        }
        let subscription_id = queue.subscription_id;
        let Some(subscription) = &mut queue.subscription else { return Action::Wait };
        if subscription.is_reading || !subscription.is_behind() {
            return Action::Wait;
        }
        if subscription.retry_at.is_some_and(|retry_at| retry_at > Instant::now()) {
            return Action::Wait;
        }
        (subscription.is_reading, subscription.retry_at) = (true, None);
        Action::ReadPage(PageRequest {
            after: subscription.pushed,
            subscription_id,
            request_id: None,
        })
    }

    /// Returns when [`Self::poll_action`] has an action without a change.
    pub(crate) fn get_poll_time(&self) -> Option<Instant> {
        let queue = self.queue.lock();
        let subscription = queue.subscription.as_ref().filter(|_| queue.is_behind());
        let retry_at = subscription.and_then(|subscription| subscription.retry_at);
        retry_at.into_iter().chain(queue.held_until).min()
    }

    /// Sends the notifications that are held under the previous delay.
    pub(crate) fn set_notification_delay(&self, delay: Duration) {
        let mut queue = self.queue.lock();
        queue.notification_delay = delay.min(MAX_NOTIFICATION_DELAY);
        (queue.is_output_due, queue.held_until) = (!queue.output.is_empty(), None);
        drop(queue);
        self.expect_notification();
    }

    /// Holds the notifications of the next interval. Only the connection's task calls this, so that
    /// it has set its timer, and a notification need not wake it.
    pub(crate) fn expect_notification(&self) {
        let mut queue = self.queue.lock();
        if !queue.notification_delay.is_zero()
            && (!queue.has_notification || queue.held_until.is_none())
        {
            queue.held_until = Some(Instant::now() + queue.notification_delay);
        }
    }

    /// Wakes `waker` at the first change after the last [`Self::poll_action`], which may be at once.
    pub(crate) fn wake_on_change(&self, waker: &Waker) {
        let mut queue = self.queue.lock();
        match std::mem::take(&mut queue.has_changed) {
            true => waker.wake_by_ref(),
            false => queue.waker = Some(waker.clone()),
        }
    }

    /// Withdraws [`Self::wake_on_change`], so that a connection's own changes do not wake it.
    pub(crate) fn cancel_wake_up(&self) {
        self.queue.lock().waker = None;
    }

    /// Waits until the subscription has an entry to read or the session is closed.
    pub(crate) async fn wait_for_entry(&self) {
        poll_fn(|context| {
            let mut queue = self.queue.lock();
            queue.waker = Some(context.waker().clone());
            if queue.is_closed || queue.is_behind() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    pub(crate) fn get_output_length(&self) -> usize {
        self.queue.lock().output.len()
    }

    pub(crate) fn is_subscribed(&self) -> bool {
        self.queue.lock().subscription.is_some()
    }

    /// Returns whether the connection may take another request.
    pub(crate) fn has_capacity(&self) -> bool {
        self.queue.lock().has_capacity()
    }

    /// Notes that a submit has been answered at `now`.
    pub(crate) fn record_saved(&self, now: Instant) {
        self.queue.lock().saved_at = Some(now);
    }

    /// Returns whether a submit was answered just before `now`. A device that waits for each answer
    /// or reply before its next submit is then slowed by any delay.
    pub(crate) fn is_in_exchange(&self, now: Instant) -> bool {
        self.queue.lock().saved_at.is_some_and(|time| now < time + EXCHANGE_TIMEOUT)
    }

    pub(crate) fn has_notification_delay(&self) -> bool {
        !self.queue.lock().notification_delay.is_zero()
    }

    /// Accounts for a request in flight until [`Self::send_response`] releases it.
    pub(crate) fn reserve_bytes(&self, byte_count: usize) {
        self.queue.lock().reserved_bytes += byte_count;
    }

    pub(crate) fn send_response(
        &self,
        request_id: u64,
        reserved_bytes: usize,
        result: Result<Response, ApiError>,
    ) {
        if let Err(error) = &result {
            self.metrics.count_refusal(error.code);
        }
        let can_wait = request_id == NOTIFICATION_REQUEST_ID && result.is_ok();
        let (frame, mut queue) = (RelayFrame::Response { request_id, result }, self.queue.lock());
        let is_held = can_wait && !queue.notification_delay.is_zero() && queue.hold_frame(&frame);
        queue.reserved_bytes -= reserved_bytes;
        if !is_held {
            queue.append_frame(&frame);
            queue.wake_connection();
        }
    }

    /// Sends a frame that no request has reserved capacity for, within the notification delay.
    pub(crate) fn send_frame(&self, frame: &RelayFrame) {
        if self.queue.lock().hold_notification(frame) {
            return;
        }
        self.update_queue(|queue| {
            if queue.output.len() < MAX_OUTPUT_BYTES {
                return queue.append_frame(frame);
            }
            let detail = format!("the device has not read the last {MAX_OUTPUT_BYTES} bytes");
            queue.close(Some(ApiError::new(ErrorCode::Overloaded, detail)));
        });
    }

    pub(crate) fn send_control(&self, control: Control, payload: &[u8]) {
        self.update_queue(|queue| queue.append_message(OpCode::Control(control), payload));
    }

    /// Ends the session after the queued frames and a `Closing` frame with `reason`, if any.
    pub(crate) fn close(&self, reason: Option<ApiError>) {
        self.update_queue(|queue| queue.close(reason));
    }

    /// Replaces the subscription. The caller reads the first page.
    pub(crate) fn subscribe(&self, request_id: Option<u64>, after: Cursor) -> PageRequest {
        let mut queue = self.queue.lock();
        queue.subscription_id += 1;
        queue.reserved_bytes += MAX_FRAME_BYTES;
        queue.subscription =
            Some(Subscription { pushed: after, newest: after, is_reading: true, retry_at: None });
        PageRequest { after, subscription_id: queue.subscription_id, request_id }
    }

    pub(crate) fn unsubscribe(&self) {
        let mut queue = self.queue.lock();
        queue.subscription_id += 1;
        queue.subscription = None;
    }

    /// Pushes `frame`, the entry at `cursor`, or notes that it must be read later.
    pub(crate) fn push_entry(&self, cursor: Cursor, frame: &RelayFrame) {
        let mut queue = self.queue.lock();
        let is_below_push_limit = queue.output.len() < MAX_PUSHED_BYTES;
        let Some(subscription) = &mut queue.subscription else { return };
        subscription.newest = subscription.newest.max(cursor);
        let is_next = Cursor { position: cursor.position - 1, ..cursor } == subscription.pushed;
        if is_next && is_below_push_limit && !subscription.is_reading {
            subscription.pushed = cursor;
            queue.trace = queue.trace.or_else(|| Trace::sample(Path::Delivery));
            queue.append_frame(frame);
        }
        queue.wake_connection();
    }

    pub(crate) fn set_protocol_version(&self, version: u32) {
        self.queue.lock().is_version_3 = version < 4;
    }

    /// Pushes the encoded `frame` to a subscribed device that keeps up.
    pub(crate) fn push_ephemeral(&self, frame: &[u8]) {
        self.update_queue(|queue| {
            if !queue.is_version_3
                && queue.subscription.is_some()
                && queue.output.len() < MAX_BYTES_BEFORE_EPHEMERAL
            {
                queue.append_message(OpCode::Data(Data::Binary), frame);
            }
        });
    }

    /// Pushes a page. A partition calls this in order with [`Self::push_entry`], so the entry after
    /// the last page is pushed directly.
    pub(crate) fn push_page(&self, request: PageRequest, result: Result<TimelinePage, ApiError>) {
        if let (Some(_), Err(error)) = (request.request_id, &result) {
            self.metrics.count_refusal(error.code);
        }
        self.update_queue(|queue| {
            if let Some(request_id) = request.request_id {
                queue.reserved_bytes -= MAX_FRAME_BYTES;
                let result =
                    result.as_ref().map_err(Clone::clone).map(|page| Response::Subscribed {
                        incarnation: page.incarnation,
                        first_retained_position: page.first_retained_position,
                        last_position: page.last_position,
                    });
                queue.append_frame(&RelayFrame::Response { request_id, result });
            }
            if queue.subscription_id == request.subscription_id {
                queue.append_page(request, result);
            }
        });
    }

    fn update_queue(&self, update: impl FnOnce(&mut SendQueue)) {
        let mut queue = self.queue.lock();
        update(&mut queue);
        queue.wake_connection();
    }
}

pub(crate) fn get_cursor(entry: &TimelineEntry) -> Cursor {
    Cursor { incarnation: entry.incarnation, position: entry.position }
}

#[derive(Default)]
struct SendQueue {
    /// Encoded WebSocket frames, which the connection writes in one call.
    output: Vec<u8>,
    /// Whether `output` has a frame that is not held.
    is_output_due: bool,
    /// Whether `output` has a frame that is due at `held_until`.
    has_notification: bool,
    notification_delay: Duration,
    /// Until then, notifications wait for another frame.
    held_until: Option<Instant>,
    /// When a submit was last answered.
    saved_at: Option<Instant>,
    /// Of an entry in `output`.
    trace: Option<Trace>,
    reserved_bytes: usize,
    subscription_id: u64,
    subscription: Option<Subscription>,
    is_closed: bool,
    /// Whether a change has found no `waker`, since the last [`Session::poll_action`].
    has_changed: bool,
    waker: Option<Waker>,
    is_version_3: bool,
}

struct Subscription {
    pushed: Cursor,
    newest: Cursor,
    is_reading: bool,
    retry_at: Option<Instant>,
}

impl Subscription {
    fn is_behind(&self) -> bool {
        self.pushed < self.newest
    }
}

impl SendQueue {
    fn wake_connection(&mut self) {
        match self.waker.take() {
            Some(waker) => waker.wake(),
            None => self.has_changed = true,
        }
    }

    fn has_capacity(&self) -> bool {
        !self.is_closed && self.reserved_bytes + self.output.len() < MAX_IN_FLIGHT_BYTES
    }

    fn is_behind(&self) -> bool {
        self.subscription.as_ref().is_some_and(Subscription::is_behind)
    }

    fn append_page(&mut self, request: PageRequest, result: Result<TimelinePage, ApiError>) {
        let Some(subscription) = &mut self.subscription else { return };
        subscription.is_reading = false;
        match result {
            // Only the response to `Subscribe` can report dropped entries.
            Ok(page)
                if request.request_id.is_none()
                    && page.first_retained_position > subscription.pushed.position + 1 =>
            {
                let detail = format!(
                    "the entries below position {} were dropped; subscribe again",
                    page.first_retained_position
                );
                self.close(Some(ApiError::new(ErrorCode::Unavailable, detail)));
            }
            Ok(page) => {
                let newest = Cursor { incarnation: page.incarnation, position: page.last_position };
                subscription.newest = subscription.newest.max(newest);
                subscription.pushed =
                    subscription.pushed.max(page.entries.last().map_or(newest, get_cursor));
                for entry in page.entries {
                    self.append_frame(&RelayFrame::Entry(entry));
                }
            }
            Err(_) if request.request_id.is_some() => self.subscription = None,
            Err(error) if error.code.is_retryable() => {
                subscription.retry_at = Some(Instant::now() + PAGE_RETRY_DELAY);
            }
            Err(error) => self.close(Some(error)),
        }
    }

    fn close(&mut self, reason: Option<ApiError>) {
        if let Some(reason) = reason {
            self.append_frame(&RelayFrame::Closing(reason));
        }
        let code = u16::from(CloseCode::Normal).to_be_bytes();
        self.append_message(OpCode::Control(Control::Close), &code);
        self.is_closed = true;
    }

    fn hold_notification(&mut self, frame: &RelayFrame) -> bool {
        let is_held = self.held_until.is_some() && self.hold_frame(frame);
        self.has_notification |= is_held;
        is_held
    }

    /// Returns false, and has no effect, if the connection's task must be woken for `frame`.
    fn hold_frame(&mut self, frame: &RelayFrame) -> bool {
        let can_hold = self.output.len() < MAX_HELD_BYTES && self.has_capacity();
        if can_hold {
            self.encode_frame(frame);
        }
        can_hold
    }

    fn append_frame(&mut self, frame: &RelayFrame) {
        if !self.is_closed {
            self.is_output_due = true;
            self.encode_frame(frame);
        }
    }

    fn encode_frame(&mut self, frame: &RelayFrame) {
        let mut frame = Cow::Borrowed(frame);
        if self.is_version_3 {
            frame.to_mut().convert_to_version_3();
        }
        append_frame(&mut self.output, &frame);
    }

    fn append_message(&mut self, opcode: OpCode, payload: &[u8]) {
        if !self.is_closed {
            self.is_output_due = true;
            append_message(&mut self.output, opcode, payload);
        }
    }
}

/// The connection stops reading requests at this size of unanswered requests and unsent frames.
const MAX_IN_FLIGHT_BYTES: usize = 2 * 1024 * 1024;
/// Beyond this size of unsent frames, entries stay in storage until the device has caught up.
const MAX_PUSHED_BYTES: usize = 256 * 1024;
/// Bounds how long ephemeral messages can delay the entries behind them.
const MAX_BYTES_BEFORE_EPHEMERAL: usize = 16 * 1024;
/// Beyond this size of unsent frames, which only notifications can reach, the session is closed.
const MAX_OUTPUT_BYTES: usize = 3 * MAX_IN_FLIGHT_BYTES;
/// About 200 notifications, which then share a write of their own.
const MAX_HELD_BYTES: usize = 4096;
/// After a longer pause, the delay of a batched commit slows a device by under a quarter.
const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(50);
const PAGE_RETRY_DELAY: Duration = Duration::from_millis(200);

#[cfg(test)]
mod tests;
