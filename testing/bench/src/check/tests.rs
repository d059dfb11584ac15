//! Shows that the checker passes a correct history and detects each kind of corruption.

use vireo_protocol::{ErrorCode, ExpiryReason, MessageKey, MessageStatus, RouteRank};

use super::environment::Exposure;
use super::*;
use crate::records::*;
use crate::schedule::{AccountIndex, Message, ShardId};
use crate::time::{MILLISECOND, SECOND, Time, from_seconds};
use crate::workload::tests::SMOKE_WORKLOAD;
use crate::workload::{Metric, Workload};

const EXPIRED: MessageStatus = MessageStatus::Expired(ExpiryReason::Deadline);

/// A correct run: every message is saved after 1 ms and reaches every device after 5 ms.
struct Fixture {
    schedule: Schedule,
    records: Records,
    /// Index of a message to an account with several devices, directly followed in its flow and
    /// in the timeline by another.
    index: usize,
    message: Message,
}

impl Fixture {
    fn new(extra_tables: &str) -> Self {
        let workload = Workload::parse(&format!("{SMOKE_WORKLOAD}\n{extra_tables}"), 1.0).unwrap();
        let schedule = Schedule::generate(workload, ShardId { index: 0, count: 1 }).unwrap();
        let mut records =
            Records { drain_end: 100 * SECOND, audit_end: 101 * SECOND, ..Records::default() };
        for &Message { id, time, recipient, .. } in &schedule.outgoing {
            let (key, content_hash) =
                (MessageKey((u128::from(id) + 1).to_be_bytes()), u64::from(id));
            let summary =
                SendSummary { key, content_hash, saved_at: time + MILLISECOND, is_expired: false };
            records.sends.push(SendRecord {
                summary,
                called_at: time,
                answered_at: summary.saved_at,
                ..SendRecord::default()
            });
            for device in schedule.population.get_devices(recipient) {
                let observations = &mut records.devices.entry(device).or_default().observations;
                let (time, position) = (time + 5 * MILLISECOND, observations.len() as u64 + 1);
                observations.push(Observation {
                    time,
                    position,
                    content: Content::Message { id, key, content_hash },
                });
            }
        }
        let is_burst = |pair: &[Message]| {
            (pair[0].device, pair[0].recipient) == (pair[1].device, pair[1].recipient)
                && pair[0].time > from_seconds(schedule.workload.warmup_s)
                && schedule.population.get_devices(pair[0].recipient).len() > 1
        };
        let index = schedule.outgoing.windows(2).position(is_burst).unwrap();
        Self { message: schedule.outgoing[index], schedule, records, index }
    }

    /// Applies `edit` at the message's index in each recipient device's timeline, and renumbers it.
    fn edit_timelines(&mut self, edit: impl Fn(&mut Vec<Observation>, usize)) {
        for device in self.schedule.population.get_devices(self.message.recipient) {
            let timeline = &mut self.records.devices.get_mut(&device).unwrap().observations;
            let is_message = |entry: &Observation| matches!(entry.content, Content::Message { id, .. } if id == self.message.id);
            let index = timeline.iter().position(is_message).unwrap();
            edit(timeline, index);
            timeline.iter_mut().zip(1..).for_each(|(entry, position)| entry.position = position);
        }
    }

    fn remove_message(&mut self) {
        self.edit_timelines(|timeline, index| _ = timeline.remove(index));
    }

    fn get_first_device(&mut self) -> &mut DeviceRecord {
        let device = self.schedule.population.get_devices(self.message.recipient).start;
        self.records.devices.get_mut(&device).unwrap()
    }

    fn get_send(&mut self) -> &mut SendRecord {
        &mut self.records.sends[self.index]
    }

    fn add_resubmission(&mut self, is_conflicting: bool, result: Result<MessageStatus, ErrorCode>) {
        let time = 20 * SECOND;
        let resubmission = Resubmission {
            send_index: self.index,
            is_conflicting,
            called_at: time,
            answered_at: time,
            result,
        };
        self.records.resubmissions.push(resubmission);
    }

    /// Adds a move of account 0 from 50 s to 52 s.
    fn add_move(&mut self, destination: usize, origin: MoveOrigin, result: Result<u64, ErrorCode>) {
        let (requested_at, answered_at) = (50 * SECOND, 52 * SECOND);
        self.records.moves.push(MoveRecord {
            account: 0,
            destination,
            origin,
            requested_at,
            answered_at,
            result: Some(result),
        });
    }

    fn add_probe(&mut self, refusal: Option<ErrorCode>, supplied_version: Option<u64>) {
        let (called_at, answered_at) = (53 * SECOND, 54 * SECOND);
        self.records.probes.push(ProbeRecord {
            account: 0,
            relay: 0,
            former_version: 1,
            called_at,
            answered_at,
            refusal,
            supplied_rank: supplied_version.map(Into::into),
        });
    }

    /// Records that each device of `account` has read to the end of its timeline at `home`.
    fn add_audit(&mut self, account: AccountIndex, home: usize, route_rank: impl Into<RouteRank>) {
        let route_rank = route_rank.into();
        for device in self.schedule.population.get_devices(account) {
            let record = self.records.devices.entry(device).or_default();
            let last_position = record.observations.len() as u64;
            record.audit = Some(AuditRead { home, route_rank, last_position });
        }
    }

    fn compute_findings(&mut self) -> Findings {
        let Self { schedule, records, .. } = self;
        let receipts = join::export_receipts(schedule, records);
        join::import_receipts(schedule, records, receipts);
        join::resolve_expiries(schedule, records);
        let summaries = join::export_summaries(schedule, records);
        join::import_summaries(schedule, records, summaries).unwrap();
        Findings::compute(schedule, records)
    }

    fn evaluate_last_criterion(&mut self) -> CriterionResult {
        self.compute_findings()
            .measurements
            .evaluate_criteria(&self.schedule.workload)
            .pop()
            .unwrap()
    }
}

#[track_caller]
fn assert_violates(expected: &[Invariant], corrupt: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::new("");
    corrupt(&mut fixture);
    let violations = fixture.compute_findings().violations;
    assert_eq!(Vec::from_iter(violations.0.keys().copied()), expected, "{violations:?}");
}

#[test]
fn passes_correct_histories() {
    assert_violates(&[], |fixture| {
        fixture.add_resubmission(false, Ok(MessageStatus::Delivered));
        fixture.add_resubmission(true, Err(ErrorCode::KeyConflict));
        fixture.add_move(1, MoveOrigin::ConcurrentDevice, Ok(2));
        fixture.add_move(2, MoveOrigin::ConcurrentDevice, Err(ErrorCode::RouteConflict));
        fixture.add_probe(Some(ErrorCode::Moved), Some(2));
    });
    assert_violates(&[], |fixture| {
        fixture.schedule.workload.relays.delivery_window_s = 5.0;
        fixture.remove_message();
        fixture.get_send().status = Some(Ok(EXPIRED));
        fixture.add_resubmission(false, Err(ErrorCode::KeyTooOld));
    });
}

#[test]
fn detects_lost_repeated_and_doubly_resolved_messages() {
    let expected = [Invariant::ExactlyOnce];
    assert_violates(&expected, Fixture::remove_message);
    assert_violates(&[Invariant::Resolution], |fixture| {
        fixture.remove_message();
        fixture.get_send().status = Some(Ok(MessageStatus::Overdue));
    });
    assert_violates(&expected, |fixture| {
        fixture.edit_timelines(|timeline, index| timeline.push(timeline[index]))
    });
    assert_violates(&expected, |fixture| {
        fixture.get_send().status = Some(Err(ErrorCode::NotFound))
    });
    assert_violates(&expected, |fixture| {
        fixture.schedule.workload.relays.delivery_window_s = 5.0;
        fixture.get_send().status = Some(Ok(EXPIRED));
    });
}

#[test]
fn reports_messages_that_the_audit_could_not_read_apart_from_lost_ones() {
    for (is_recipient_unread, status, expected) in [
        (true, Some(Ok(MessageStatus::Delivered)), Invariant::Readability),
        (false, None, Invariant::Readability),
        (false, Some(Ok(MessageStatus::Delivered)), Invariant::ExactlyOnce),
    ] {
        assert_violates(&[expected], |fixture| {
            let Message { sender, recipient, .. } = fixture.message;
            fixture.remove_message();
            fixture.get_send().status = status;
            fixture.records.unaudited_accounts.insert(if is_recipient_unread {
                recipient
            } else {
                sender
            });
        });
    }
}

#[test]
fn detects_altered_misaddressed_and_refused_messages() {
    assert_violates(&[Invariant::Integrity], |fixture| {
        fixture.get_send().summary.content_hash ^= 1
    });
    assert_violates(&[Invariant::Integrity], |fixture| {
        let content = Content::Message { id: u32::MAX, key: MessageKey::MAX, content_hash: 0 };
        fixture.edit_timelines(|timeline, index| {
            timeline.push(Observation { content, ..timeline[index] })
        });
    });
    assert_violates(&[Invariant::Integrity, Invariant::Completion], |fixture| {
        fixture.get_send().refusal = Some(ErrorCode::TooLarge)
    });
    assert_violates(&[Invariant::Integrity, Invariant::Completion], |fixture| {
        fixture.get_send().refusal = Some(ErrorCode::KeyTooOld)
    });
    assert_violates(&[Invariant::Completion], |fixture| {
        let window = fixture.schedule.workload.get_delivery_window();
        let send = fixture.get_send();
        (send.refusal, send.answered_at) = (Some(ErrorCode::KeyTooOld), send.called_at + window);
    });
}

#[test]
fn detects_wrong_resubmission_results() {
    for (is_conflicting, result) in [
        (true, Ok(MessageStatus::Delivered)),
        (false, Ok(EXPIRED)),
        (false, Err(ErrorCode::KeyConflict)),
        (false, Err(ErrorCode::KeyTooOld)),
    ] {
        assert_violates(&[Invariant::Idempotency], |fixture| {
            fixture.add_resubmission(is_conflicting, result)
        });
    }
}

#[test]
fn detects_a_lost_preloaded_key() {
    for (status, expected) in [
        (Err(ErrorCode::NotFound), &[Invariant::Idempotency][..]),
        (Ok(MessageStatus::Delivered), &[]),
    ] {
        assert_violates(expected, |fixture| {
            fixture.records.preloaded_key_statuses.push((0, status))
        });
    }
}

#[test]
fn detects_reordering_within_a_flow() {
    assert_violates(&[Invariant::SendOrder], |fixture| {
        fixture.edit_timelines(|timeline, index| timeline.swap(index, index + 1))
    });
}

#[test]
fn detects_gaps_divergent_devices_and_truncated_timelines() {
    let expected = [Invariant::Positions];
    assert_violates(&expected, |fixture| _ = fixture.get_first_device().observations.remove(0));
    assert_violates(&expected, |fixture| {
        fixture.get_first_device().observations[0].content =
            Content::Expired { key: MessageKey::MAX }
    });
    assert_violates(&expected, |fixture| {
        let home = fixture.schedule.population.get_initial_home(fixture.message.recipient);
        fixture.get_first_device().audit =
            Some(AuditRead { home, route_rank: 1.into(), last_position: 1 });
    });
}

#[test]
fn detects_entries_that_only_another_device_could_read() {
    assert_violates(&[Invariant::Positions], |fixture| {
        let account = fixture.message.recipient;
        fixture.add_audit(account, fixture.schedule.population.get_initial_home(account), 1);
        fixture.get_first_device().observations.pop();
    });
}

#[test]
fn detects_a_second_home() {
    let expected = [Invariant::SingleHome];
    assert_violates(&expected, |fixture| fixture.add_probe(None, None));
    assert_violates(&expected, |fixture| fixture.add_probe(Some(ErrorCode::Moved), Some(1)));
    assert_violates(&expected, |fixture| {
        fixture.add_move(1, MoveOrigin::ConcurrentDevice, Ok(2));
        fixture.add_move(2, MoveOrigin::ConcurrentDevice, Ok(2));
    });
    assert_violates(&expected, |fixture| {
        let home = fixture.schedule.population.get_initial_home(fixture.message.recipient) + 1;
        fixture.add_audit(fixture.message.recipient, home, 1);
    });
}

#[test]
fn detects_an_old_copy_after_a_move_back() {
    for (route_version, expected) in [(1, &[Invariant::SingleHome][..]), (3, &[])] {
        assert_violates(expected, |fixture| {
            fixture.add_move(1, MoveOrigin::Device, Ok(2));
            fixture.add_move(0, MoveOrigin::Device, Ok(3));
            fixture.add_audit(0, 0, route_version);
        });
    }
}

#[test]
fn accepts_only_one_hop_to_a_preferred_home_after_a_decommission() {
    use Invariant::{Completion, SingleHome};
    const COHORT: &str = "[[cohorts]]\nname = 'leaving'\nrelay_range = [0, 0]\naccount_count = 1\n\
        standby_relay_range = [1, 2]\n";
    const DRAIN: &str = "[[faults]]\nname = 'drain'\nkind = 'decommission'\nmanual = true\n\
        relay_range = [0, 0]\nstart_s = 1\nduration_s = 5\n";
    for (fault, home, hop_count, expected) in [
        (DRAIN, 1, 1, &[][..]),
        ("", 0, 0, &[]),
        ("", 1, 1, &[SingleHome]),
        (DRAIN, 0, 0, &[Completion]),
        (DRAIN, 3, 1, &[SingleHome, Completion]),
        (DRAIN, 1, 2, &[SingleHome, Completion]),
    ] {
        let mut fixture = Fixture::new(&[COHORT, fault].concat());
        let schedule = &fixture.schedule;
        let account = schedule.get_own_accounts().find(|&index| schedule.has_standby_policy(index));
        fixture.add_audit(account.unwrap(), home, RouteRank { version: 1, hop_count });
        fixture.records.moves = list_drain_moves(&fixture.schedule, &fixture.records);
        let violations = fixture.compute_findings().violations;
        assert_eq!(Vec::from_iter(violations.0.keys().copied()), expected, "{violations:?}");
    }
}

#[test]
fn drained_account_is_judged_by_whichever_devices_the_audit_has_read() {
    const TABLES: &str = "[[cohorts]]\nname = 'leaving'\nrelay_range = [0, 0]\naccount_count = 1\n\
        device_count = 3\nstandby_relay_range = [1, 2]\n\
        [[faults]]\nname = 'drain'\nkind = 'decommission'\nmanual = true\n\
        relay_range = [0, 0]\nstart_s = 1\nduration_s = 5\n";
    for (last_home, expected) in [(1, &[][..]), (2, &[Invariant::SingleHome])] {
        let mut fixture = Fixture::new(TABLES);
        let schedule = &fixture.schedule;
        let account = schedule.get_own_accounts().find(|&index| schedule.has_standby_policy(index));
        let first_device = schedule.population.get_devices(account.unwrap()).start;
        fixture.add_audit(account.unwrap(), 1, RouteRank { version: 1, hop_count: 1 });
        let devices = &mut fixture.records.devices;
        devices.get_mut(&first_device).unwrap().audit = None;
        devices.get_mut(&(first_device + 2)).unwrap().audit.as_mut().unwrap().home = last_home;
        fixture.records.moves = list_drain_moves(&fixture.schedule, &fixture.records);
        let violations = fixture.compute_findings().violations;
        assert_eq!(Vec::from_iter(violations.0.keys().copied()), expected, "{violations:?}");
    }
}

#[test]
fn redirect_criterion_fails_on_a_second_redirect_and_without_a_sample() {
    let criterion = "[[criteria]]\nname = 'test'\nmetric = 'redirects_per_move'\nstatistic = 'max'\nmaximum = 1";
    let workload = Workload::parse(&format!("{SMOKE_WORKLOAD}\n{criterion}"), 1.0).unwrap();
    for (counts, expected) in [(&[0.0, 1.0][..], true), (&[1.0, 2.0, 0.0], false), (&[], false)] {
        let mut measurements = Measurements::default();
        for &count in counts {
            measurements.add_node_sample(&workload, Metric::RedirectsPerMove, count);
        }
        let result = measurements.evaluate_criteria(&workload).pop().unwrap();
        assert_eq!(result.holds, expected, "{counts:?}");
    }
}

#[test]
fn detects_early_expiry() {
    assert_violates(&[Invariant::NoEarlyExpiry], |fixture| {
        fixture.remove_message();
        fixture.get_send().status = Some(Ok(EXPIRED));
    });
}

#[test]
fn detects_early_expiry_that_only_a_resubmission_observed() {
    for (delivery_window_s, expected) in [(60.0, &[Invariant::NoEarlyExpiry][..]), (5.0, &[])] {
        assert_violates(expected, |fixture| {
            fixture.schedule.workload.relays.delivery_window_s = delivery_window_s;
            fixture.remove_message();
            fixture.get_send().status = Some(Ok(EXPIRED));
            fixture.add_resubmission(false, Ok(EXPIRED));
        });
    }
}

#[test]
fn detects_unsaved_messages_and_incomplete_moves() {
    let expected = [Invariant::Completion];
    assert_violates(&expected, |fixture| fixture.get_send().summary.saved_at = NEVER);
    assert_violates(&expected, |fixture| {
        fixture.add_move(1, MoveOrigin::ConcurrentDevice, Err(ErrorCode::RouteConflict))
    });
}

#[test]
fn criterion_maximum_is_inclusive_and_empty_selection_fails() {
    let criterion =
        "[[criteria]]\nname = 'test'\nmetric = 'delivery_delay_ms'\nstatistic = 'p99'\n";
    for (keys, expected) in [
        ("maximum = 5", true),
        ("maximum = 4.999", false),
        ("maximum = 5\nscope = 'moving'", false),
    ] {
        assert_eq!(
            Fixture::new(&format!("{criterion}{keys}")).evaluate_last_criterion().holds,
            expected,
            "{keys}"
        );
    }
}

#[test]
fn sample_that_outlasts_the_drain_is_infinite() {
    let mut fixture = Fixture::new(
        "[[criteria]]\nname = 'test'\nmetric = 'save_latency_ms'\nstatistic = 'max'\nmaximum = 1e9",
    );
    assert_eq!(fixture.evaluate_last_criterion().value, 1.0);
    fixture.get_send().answered_at = fixture.records.drain_end + 1;
    let result = fixture.evaluate_last_criterion();
    assert_eq!((result.value, result.holds), (f64::INFINITY, false));
}

#[test]
fn exposure_follows_moves_and_the_union_of_outages() {
    let define_fault = |kind: &str, relay: usize, start_s: u32| {
        format!(
            "[[faults]]\nname = '{kind}'\nkind = '{kind}'\nrelay_range = [{relay}, {relay}]\nstart_s = {start_s}\nduration_s = 4\n"
        )
    };
    let faults = [
        define_fault("partition", 0, 56),
        define_fault("process_kill", 1, 58),
        define_fault("process_pause", 2, 5),
    ];
    let mut fixture = Fixture::new(&faults.concat());
    fixture.add_move(1, MoveOrigin::Device, Ok(2));
    let environment = Environment::new(&fixture.schedule, &fixture.records.moves);
    let compute_exposure = |time_s: Time| {
        environment.compute_exposure(
            &[0],
            time_s * SECOND,
            [time_s * SECOND, (time_s + 10) * SECOND],
        )
    };
    assert_eq!(
        compute_exposure(5),
        Exposure { is_moving: false, is_fault_free: true, outage_time: 0 }
    );
    assert_eq!(
        compute_exposure(45),
        Exposure { is_moving: true, is_fault_free: true, outage_time: 0 }
    );
    assert_eq!(
        compute_exposure(55),
        Exposure { is_moving: true, is_fault_free: false, outage_time: 6 * SECOND }
    );
    assert_eq!(
        compute_exposure(91),
        Exposure { is_moving: false, is_fault_free: false, outage_time: 0 }
    );
    assert!(compute_exposure(93).is_fault_free);
}
