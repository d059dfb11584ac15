use vireo_protocol::Route;

use super::destinations::MIN_MOVES_PER_DESTINATION;
use super::*;

#[test]
fn accounts_spread_evenly_within_the_window_limits() {
    let (mut scheduler, mut destinations, now) =
        create_scheduler_with_timelines(200, &[1, 2, 3, 4], 1 << 30);
    assert_eq!(count_by_destination(&poll_offers(&mut scheduler, &mut destinations, now)), [16; 4]);

    let (mut scheduler, mut destinations, now) = create_scheduler(200, &[1]);
    assert_eq!(
        poll_offers(&mut scheduler, &mut destinations, now).len(),
        MIN_MOVES_PER_DESTINATION
    );
    assert!(
        !scheduler.needs_page(now + SCAN_INTERVAL),
        "accounts that wait for capacity stay queued"
    );
}

#[test]
fn accounts_go_to_the_first_tier_that_accepts_them() {
    let tiers = [Tier::Successor, Tier::Open, Tier::Open, Tier::LastResort];
    // The first `refusing_count` relays ignore every offer.
    for (refusing_count, expected, min_seconds) in
        [(0, [100, 0, 0, 0], 0), (1, [0, 50, 50, 0], 30), (3, [0, 0, 0, 100], 34)]
    {
        let start_time = Instant::now();
        let (mut scheduler, mut destinations) =
            (PartitionScheduler::new(start_time), Destinations::default());
        let (mut remaining, mut moves) = (create_page(100, &[], 0), Vec::new());
        for summary in &mut remaining {
            summary.standby_preferences = Some(StandbyPreferences::default());
        }
        for seconds in 0..45 {
            let now = start_time + Duration::from_secs(seconds);
            for account in scheduler.list_due_accounts(now) {
                scheduler.handle_state(account, AccountState::Active, &mut destinations, now);
            }
            let relays = (1..).map(|home| RelayId([home; 32])).zip(tiers).take(tiers.len());
            destinations.set_open_relays(relays.collect(), now);
            if scheduler.needs_page(now) {
                scheduler.handle_page(remaining.clone(), now);
                scheduler.handle_page(Vec::new(), now);
            }
            for offer in poll_offers(&mut scheduler, &mut destinations, now) {
                if offer.destination.0[0] > refusing_count {
                    assert!(seconds >= min_seconds, "{offer:?} after {seconds} s");
                    let state = AccountState::Departed;
                    scheduler.handle_state(offer.account, state, &mut destinations, now);
                    remaining.retain(|summary| summary.account != offer.account);
                    moves.push(offer);
                }
            }
        }
        assert_eq!(count_by_destination(&moves), expected);
    }
}

#[test]
fn window_holds_more_small_accounts_than_large_ones_and_reopens_as_they_leave() {
    let homes = Vec::from_iter(1..=16);
    for (timeline_bytes, expected_count) in [(4 << 10, 256), (128 << 10, 128), (1 << 30, 64)] {
        let (mut scheduler, mut destinations, now) =
            create_scheduler_with_timelines(600, &homes, timeline_bytes);
        for _ in 0..2 {
            let offers = poll_offers(&mut scheduler, &mut destinations, now);
            assert_eq!(offers.len(), expected_count, "{timeline_bytes} bytes");
            for offer in offers {
                scheduler.handle_state(
                    offer.account,
                    AccountState::Departed,
                    &mut destinations,
                    now,
                );
            }
        }
    }
}

#[test]
fn rate_does_not_depend_on_the_duration_of_a_move_and_queries_are_few() {
    const STEP: Duration = Duration::from_millis(40);
    for move_duration in [2 * STEP, 30 * STEP] {
        let (mut scheduler, mut destinations, start) =
            create_scheduler(40_000, &[1, 2, 3, 4, 5, 6]);
        let (mut offer_times, mut moved_count, mut query_count) = (BTreeMap::new(), 0, 0);
        for step_index in 0..500 {
            let now = start + STEP * step_index;
            let is_measured = usize::from(step_index >= 250);
            for account in scheduler.list_due_accounts(now) {
                let has_left = now >= offer_times[&account] + move_duration;
                let state = if has_left { AccountState::Departed } else { AccountState::Exporting };
                scheduler.handle_state(account, state, &mut destinations, now);
                moved_count += is_measured * usize::from(has_left);
                query_count += is_measured;
            }
            let offers = std::iter::from_fn(|| scheduler.poll_offer(&mut destinations, now));
            offer_times.extend(offers.take(80).map(|offer| (offer.account, now)));
        }
        assert!(moved_count >= 19_500, "{moved_count} moves of {move_duration:?} in 10 s");
        assert!(query_count <= 4 * moved_count, "{query_count} queries at {move_duration:?}");
    }
}

#[test]
fn first_moves_to_a_distant_relay_open_its_whole_window() {
    let (mut scheduler, mut destinations, mut now) = create_scheduler(3000, &[1]);
    for expected_count in [MIN_MOVES_PER_DESTINATION, 1024, 1024] {
        let offers = poll_offers(&mut scheduler, &mut destinations, now);
        assert_eq!(offers.len(), expected_count);
        now += Duration::from_millis(2800);
        for offer in offers {
            scheduler.handle_state(offer.account, AccountState::Departed, &mut destinations, now);
        }
    }
}

#[test]
fn batch_ends_at_the_maximum_imbalance_or_at_the_capacity_of_its_destination() {
    for (homes, expected) in
        [(&[1, 2][..], MAX_IMBALANCE), (&[1], MIN_MOVES_PER_DESTINATION), (&[2], 0)]
    {
        let (mut scheduler, mut destinations, now) = create_scheduler(200, homes);
        let poll_batch = || scheduler.poll_offer_to(RelayId([1; 32]), &mut destinations, now);
        assert_eq!(
            count_by_destination(&Vec::from_iter(std::iter::from_fn(poll_batch))),
            [expected, 0, 0, 0]
        );
    }
}

#[test]
fn refusing_destination_is_avoided_after_its_first_timeouts() {
    let (mut scheduler, mut destinations, mut now) = create_scheduler(200, &[1, 2]);
    let mut offers = Vec::new();
    while !scheduler.needs_page(now) {
        for offer in poll_offers(&mut scheduler, &mut destinations, now) {
            let state = if offer.destination.0[0] == 1 {
                AccountState::Active
            } else {
                AccountState::Departed
            };
            scheduler.handle_state(offer.account, state, &mut destinations, now + OFFER_TIMEOUT);
            offers.push(offer);
        }
        now += OFFER_TIMEOUT;
    }
    assert_eq!(count_by_destination(&offers), [MIN_MOVES_PER_DESTINATION, 200, 0, 0]);
}

#[test]
fn export_outlasts_the_offer_timeout_and_an_aborted_one_tries_the_next_route() {
    let (mut scheduler, mut destinations, now) = create_scheduler(1, &[1, 2]);
    let offer = scheduler.poll_offer(&mut destinations, now).unwrap();
    let later = now + OFFER_TIMEOUT * 100;
    assert!(scheduler.handle_state(
        offer.account,
        AccountState::Exporting,
        &mut destinations,
        later
    ));
    assert_eq!(scheduler.poll_offer(&mut destinations, later), None);
    assert!(!scheduler.handle_state(offer.account, AccountState::Active, &mut destinations, later));
    assert_ne!(
        scheduler.poll_offer(&mut destinations, later).unwrap().destination,
        offer.destination
    );
}

#[test]
fn account_that_awaits_a_retry_is_not_queued_again_by_a_page() {
    let (mut scheduler, mut destinations, now) = create_scheduler(1, &[1, 2]);
    let account = scheduler.poll_offer(&mut destinations, now).unwrap().account;
    let later = now + OFFER_TIMEOUT;
    scheduler.handle_state(account, AccountState::Active, &mut destinations, later);
    scheduler.handle_page(create_page(1, &[1, 2], 0), later);
    assert_eq!(poll_offers(&mut scheduler, &mut destinations, later).len(), 1);
    scheduler.handle_state(account, AccountState::Departed, &mut destinations, later);
    assert!(destinations.0.values().all(|destination| destination.pending_count == 0));
}

#[test]
fn other_relays_get_an_account_only_if_its_preferred_homes_are_closed_or_refuse() {
    // Relay 4 is closed.
    for (preferred_homes, refusing_home, expected_homes) in [
        (&[1][..], 0, [true, false, false, false]),
        (&[1, 2], 1, [false, true, false, false]),
        (&[1], 1, [false, true, true, false]),
        (&[4], 0, [true, true, true, false]),
        (&[], 2, [true, false, true, false]),
    ] {
        let mut now = Instant::now();
        let (mut scheduler, mut destinations) =
            (PartitionScheduler::new(now), create_destinations(1..=3, now));
        let mut page = create_page(200, preferred_homes, 0);
        page.iter_mut()
            .flat_map(|summary| &mut summary.standby_preferences)
            .for_each(|preferences| preferences.any_relay = true);
        scheduler.handle_page(page, now);
        let mut moves = Vec::new();
        for _round in 0..20 {
            let mut offers = Vec::new();
            while let Some(offer) = scheduler.poll_offer(&mut destinations, now) {
                offers.push(offer);
                offers.extend(std::iter::from_fn(|| {
                    scheduler.poll_offer_to(offer.destination, &mut destinations, now)
                }));
            }
            now += OFFER_TIMEOUT;
            for offer in offers {
                let is_moved = offer.destination.0[0] != refusing_home;
                let state = if is_moved { AccountState::Departed } else { AccountState::Active };
                scheduler.handle_state(offer.account, state, &mut destinations, now);
                moves.extend(is_moved.then_some(offer));
            }
        }
        assert_eq!(
            (moves.len(), count_by_destination(&moves).map(|count| count > 0)),
            (200, expected_homes),
            "preferred {preferred_homes:?}, refusing {refusing_home}"
        );
    }
}

#[test]
fn accounts_with_attachments_move_last_leave_capacity_and_skip_version_3() {
    let now = Instant::now();
    let (mut scheduler, mut destinations) =
        (PartitionScheduler::new(now), create_destinations(1..=2, now));
    destinations.set_versions(|relay| relay.0[0] == 2);
    let mut page = create_page(120, &[1, 2], 0);
    let sizes = [1 << 30, 20 << 20, 1 << 20, 0];
    page.iter_mut()
        .zip(sizes.iter().cycle())
        .for_each(|(summary, size)| summary.attachment_bytes = *size);
    let mut moved_sizes = Vec::new();
    for _round in 0..20 {
        if scheduler.needs_page(now) {
            scheduler.handle_page(page.clone(), now);
            scheduler.handle_page(Vec::new(), now);
        }
        let mut large_count = 0;
        for offer in poll_offers(&mut scheduler, &mut destinations, now) {
            scheduler.handle_state(offer.account, AccountState::Departed, &mut destinations, now);
            let size = page
                .extract_if(.., |summary| summary.account == offer.account)
                .next()
                .unwrap()
                .attachment_bytes;
            assert!(size == 0 || offer.destination.0[0] == 1);
            large_count += usize::from(size > MAX_SMALL_ATTACHMENT_BYTES);
            moved_sizes.push(size.max(MAX_SMALL_ATTACHMENT_BYTES));
        }
        assert!(large_count <= MIN_MOVES_PER_DESTINATION / 2);
    }
    assert!(page.is_empty() && moved_sizes.is_sorted(), "{moved_sizes:?}");
}

fn create_scheduler(
    account_count: u16,
    homes: &[u8],
) -> (PartitionScheduler, Destinations, Instant) {
    create_scheduler_with_timelines(account_count, homes, 0)
}

fn create_scheduler_with_timelines(
    account_count: u16,
    homes: &[u8],
    timeline_bytes: u64,
) -> (PartitionScheduler, Destinations, Instant) {
    let now = Instant::now();
    let mut scheduler = PartitionScheduler::new(now);
    scheduler.handle_page(create_page(account_count, homes, timeline_bytes), now);
    scheduler.handle_page(Vec::new(), now);
    (scheduler, create_destinations(1..=16, now), now)
}

fn create_destinations(homes: impl IntoIterator<Item = u8>, now: Instant) -> Destinations {
    let mut destinations = Destinations::default();
    destinations.set_open_relays(
        homes.into_iter().map(|home| (RelayId([home; 32]), Tier::Open)).collect(),
        now,
    );
    destinations
}

fn create_page(account_count: u16, homes: &[u8], timeline_bytes: u64) -> Vec<AccountSummary> {
    let create_summary = |index: u16| {
        let account = AccountId(std::array::from_fn(|offset| index.to_be_bytes()[offset % 2]));
        let route = Route::new(account, RelayId([0; 32]));
        let preferred_homes = homes.iter().map(|&home| RelayId([home; 32])).collect();
        AccountSummary {
            account,
            state: AccountState::Active,
            is_export_advancing: false,
            fence_destination: None,
            damage: None,
            is_closed: false,
            erased_at: None,
            is_erasing: false,
            route: Some(route),
            progress: None,
            timeline_bytes,
            attachment_bytes: 0,
            pending_message_count: 0,
            flow_record_count: 0,
            standby_routes: Vec::new(),
            standby_preferences: Some(StandbyPreferences { preferred_homes, any_relay: false }),
        }
    };
    (0..account_count).map(create_summary).collect()
}

fn poll_offers(
    scheduler: &mut PartitionScheduler,
    destinations: &mut Destinations,
    now: Instant,
) -> Vec<Assignment> {
    std::iter::from_fn(|| scheduler.poll_offer(destinations, now)).collect()
}

fn count_by_destination(offers: &[Assignment]) -> [usize; 4] {
    [1, 2, 3, 4].map(|home| offers.iter().filter(|offer| offer.destination.0[0] == home).count())
}
