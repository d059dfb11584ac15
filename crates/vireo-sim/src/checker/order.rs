//! P3: positions have no gaps, flows are in key order, and every read agrees with the appends.

use std::collections::BTreeMap;

use vireo_protocol::{AccountId, Cursor, Event, FlowId, MessageKey, TimelineEntry, TimelinePage};

use super::{CheckResult, ensure};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct OrderChecker(BTreeMap<(AccountId, u64), Timeline>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Timeline {
    events: Vec<Event>,
    last_keys: BTreeMap<FlowId, MessageKey>,
    acknowledged_position: u64,
}

impl OrderChecker {
    pub fn observe_entry(&mut self, account: AccountId, entry: &TimelineEntry) -> CheckResult {
        let timeline = self.0.entry((account, entry.incarnation)).or_default();
        timeline.events.push(entry.event.clone());
        let expected_position = timeline.events.len() as u64;
        ensure!(
            entry.position == expected_position,
            Order,
            "expected position {expected_position}, got {entry:?}"
        );
        let is_reset_expected = entry.position == 1 && entry.incarnation > 1;
        ensure!(
            (entry.event == Event::Reset) == is_reset_expected,
            Order,
            "misplaced or missing reset: {entry:?}"
        );
        if let Event::Message(envelope) = &entry.event {
            let key = envelope.message.key;
            let previous_key = timeline.last_keys.insert(envelope.message.flow, key);
            ensure!(previous_key < Some(key), Order, "{key} is appended after {previous_key:?}");
        }
        Ok(())
    }

    pub fn observe_acknowledgement(&mut self, account: AccountId, cursor: Cursor) {
        let timeline = self.0.entry((account, cursor.incarnation)).or_default();
        timeline.acknowledged_position = timeline.acknowledged_position.max(cursor.position);
    }

    /// Checks a page of the `limit` entries after position `after`.
    pub fn check_page(
        &self,
        account: AccountId,
        after: u64,
        limit: u32,
        page: &TimelinePage,
    ) -> CheckResult {
        let timeline = self.0.get(&(account, page.incarnation));
        let (events, acknowledged_position) = timeline
            .map_or((&[][..], 0), |timeline| (&timeline.events, timeline.acknowledged_position));
        let trimmed_position = page.first_retained_position - 1;
        ensure!(
            trimmed_position <= acknowledged_position,
            ExactlyOnce,
            "unread position {trimmed_position} was dropped"
        );
        let expected =
            (1..).zip(events).skip(trimmed_position.max(after) as usize).take(limit as usize);
        let is_equal = page.entries.iter().map(|entry| (entry.position, &entry.event)).eq(expected);
        ensure!(
            is_equal && page.last_position == events.len() as u64,
            Order,
            "{page:?} differs from {events:?}"
        );
        Ok(())
    }
}
