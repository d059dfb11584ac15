//! P3: positions have no gaps, flows are in key order, and every read agrees with the appends.

use std::collections::{BTreeMap, BTreeSet};

use vireo_protocol::{
    AccountId, Cursor, DeviceId, Event, FlowId, MessageKey, TimelineEntry, TimelinePage,
};

use super::{CheckResult, ensure};
use crate::fixtures::{DEVICES_PER_ACCOUNT, SMALL_TIMELINE_QUOTA, get_device_index};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct OrderChecker {
    timelines: BTreeMap<(AccountId, u64), Timeline>,
    /// An entry that is deleted while it is unreadable still counts against the quota.
    pub has_read_errors: bool,
    /// The accounts whose erasure has started, which may lose unread entries.
    pub erased_accounts: BTreeSet<AccountId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Timeline {
    events: Vec<Event>,
    last_keys: BTreeMap<FlowId, MessageKey>,
    /// By device index.
    acknowledged_positions: [u64; DEVICES_PER_ACCOUNT],
}

impl OrderChecker {
    pub fn observe_entry(&mut self, account: AccountId, entry: &TimelineEntry) -> CheckResult {
        let timeline = self.timelines.entry((account, entry.incarnation)).or_default();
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

    pub fn observe_acknowledgement(
        &mut self,
        account: AccountId,
        device: DeviceId,
        cursor: Cursor,
    ) {
        let timeline = self.timelines.entry((account, cursor.incarnation)).or_default();
        let position = &mut timeline.acknowledged_positions[get_device_index(device)];
        *position = cursor.position.max(*position);
    }

    /// Checks a page of the `limit` entries after position `after`.
    pub fn check_page(
        &self,
        account: AccountId,
        after: u64,
        limit: u32,
        page: &TimelinePage,
    ) -> CheckResult {
        let empty_timeline = Timeline::default();
        let Timeline { events, acknowledged_positions, .. } =
            self.timelines.get(&(account, page.incarnation)).unwrap_or(&empty_timeline);
        let trimmed_position = page.first_retained_position - 1;
        let first_counted = if self.has_read_errors { 1 } else { trimmed_position as usize };
        let has_read = |position: &u64| trimmed_position <= *position;
        ensure!(
            acknowledged_positions.iter().all(has_read)
                || self.erased_accounts.contains(&account)
                || acknowledged_positions.iter().any(has_read)
                    && is_near_quota(&events[first_counted - 1..]),
            ExactlyOnce,
            "position {trimmed_position} was dropped, but the devices acknowledged {acknowledged_positions:?}"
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

/// Returns whether a full timeline may drop the first of `events`.
fn is_near_quota(events: &[Event]) -> bool {
    let get_bytes = |event: &Event| match event {
        Event::Message(envelope) => envelope.byte_count() as u64,
        _ => 128,
    };
    events.iter().map(get_bytes).sum::<u64>() >= SMALL_TIMELINE_QUOTA * 15 / 16
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{create_account_id, create_device_id};

    #[test]
    fn entry_below_the_quota_may_be_dropped_only_after_every_device_has_acknowledged_it() {
        let (account, mut checker) = (create_account_id(0), OrderChecker::default());
        checker.timelines.entry((account, 2)).or_default().events.push(Event::Reset);
        let page = TimelinePage {
            incarnation: 2,
            first_retained_position: 2,
            last_position: 1,
            entries: Vec::new(),
        };
        for device in (0..DEVICES_PER_ACCOUNT).map(create_device_id) {
            assert!(checker.check_page(account, 0, 1, &page).is_err());
            checker.observe_acknowledgement(
                account,
                device,
                Cursor { incarnation: 2, position: 1 },
            );
        }
        assert_eq!(checker.check_page(account, 0, 1, &page), Ok(()));
    }
}
