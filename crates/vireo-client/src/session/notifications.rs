//! The requests that nobody waits for, which share a write with other frames.

use vireo_protocol::{AccountRequest, Cursor, MAX_NOTIFICATION_DELAY, Request};

use crate::platform::time::Instant;

pub(super) struct Notifications {
    /// Whether the home may delay its notifications.
    pub is_delayed: bool,
    /// The last value of `is_delayed` that this connection has carried.
    is_delayed_at_home: bool,
    /// The highest cursor that the application has acknowledged.
    cursor: Option<Cursor>,
    /// Set while `cursor` has not been sent.
    due_at: Option<Instant>,
    unanswered_count: usize,
}

impl Notifications {
    pub fn new(is_delayed: bool) -> Self {
        Self {
            is_delayed,
            is_delayed_at_home: false,
            cursor: None,
            due_at: None,
            unanswered_count: 0,
        }
    }

    pub fn acknowledge(&mut self, cursor: Cursor, now: Instant) {
        self.cursor = self.cursor.max(Some(cursor));
        self.due_at.get_or_insert(now + MAX_NOTIFICATION_DELAY);
    }

    /// Returns when [`Self::poll_requests`] has a request without other frames.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.due_at.filter(|_| self.unanswered_count < MAX_UNANSWERED_COUNT)
    }

    pub fn poll_requests(
        &mut self,
        now: Instant,
        has_other_frames: bool,
    ) -> impl Iterator<Item = Request> + use<> {
        let is_due = self.get_deadline().is_some_and(|due_at| has_other_frames || due_at <= now);
        let cursor = self.due_at.take_if(|_| is_due).and(self.cursor);
        let is_delay_due = self.is_delayed != self.is_delayed_at_home
            && (has_other_frames || is_due || !self.is_delayed);
        let delay_request = is_delay_due.then(|| {
            self.is_delayed_at_home = self.is_delayed;
            let delay_ms = MAX_NOTIFICATION_DELAY.as_millis() as u32;
            Request::SetNotificationDelay(if self.is_delayed { delay_ms } else { 0 })
        });
        self.unanswered_count += usize::from(is_delay_due) + usize::from(is_due);
        let acknowledge = |cursor| Request::Account(AccountRequest::Acknowledge(cursor));
        delay_request.into_iter().chain(cursor.map(acknowledge))
    }

    pub fn handle_response(&mut self) {
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
    }

    /// Makes the next connection repeat what the last may have lost.
    pub fn reset_connection(&mut self, now: Instant) {
        self.is_delayed_at_home = false;
        if std::mem::take(&mut self.unanswered_count) > 0 {
            self.due_at = self.cursor.map(|_| now);
        }
    }
}

/// Bounds what a stalled connection queues. Later acknowledgements are merged.
const MAX_UNANSWERED_COUNT: usize = 4;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acknowledgement_waits_for_a_frame_or_its_deadline_and_is_repeated_if_unanswered() {
        let (mut state, now) = (Notifications::new(true), Instant::now());
        let poll = |state: &mut Notifications, time, has_other_frames| {
            Vec::from_iter(state.poll_requests(time, has_other_frames))
        };
        let [first, second] = [1, 2].map(|position| Cursor { incarnation: 1, position });
        let acknowledgement = Request::Account(AccountRequest::Acknowledge(second));
        let expected = [Request::SetNotificationDelay(1000), acknowledgement];
        state.acknowledge(second, now);
        state.acknowledge(first, now + MAX_NOTIFICATION_DELAY / 2);
        assert_eq!(poll(&mut state, now, false), []);
        assert_eq!(poll(&mut state, now + MAX_NOTIFICATION_DELAY, false), expected);

        state.handle_response();
        state.reset_connection(now);
        assert_eq!(poll(&mut state, now, false), expected);
        state.acknowledge(second, now);
        assert_eq!(poll(&mut state, now, true), expected[1..]);

        state.is_delayed = false;
        assert_eq!(poll(&mut state, now, false), [Request::SetNotificationDelay(0)]);
        (0..4).for_each(|_| state.handle_response());
        state.reset_connection(now);
        assert_eq!(poll(&mut state, now, true), []);
    }
}
