//! Checks of a workload's values and references, after which the driver relies on them.

use std::collections::HashSet;
use std::fmt::Debug;
use std::ops::RangeBounds;

use anyhow::{Context, Result, ensure};
use vireo_protocol::limits::{MAX_ACTIVE_DEVICES, MAX_CIPHERTEXT_BYTES};

use super::*;

/// Keeps message IDs within 31 bits, replies included.
const MAX_MESSAGE_COUNT: f64 = 1e9;
/// Keeps device indices within 32 bits.
const MAX_ACCOUNT_COUNT: u32 = 100_000_000;
/// Bounds the per-second series of the report.
const MAX_TIME_S: f64 = 86_400.0;
const YEAR_S: f64 = 365.0 * MAX_TIME_S;
const MAX_LIST_LENGTH: usize = 1_000_000;
/// Leaves room for a replacement device.
const MAX_DEVICE_COUNT: u8 = MAX_ACTIVE_DEVICES as u8 - 1;
/// A payload starts with its message ID.
const MIN_PAYLOAD_BYTES: u32 = size_of::<crate::schedule::MessageId>() as u32;

pub fn validate_workload(workload: &Workload) -> Result<()> {
    ensure!(
        workload.schema_version == 1,
        "schema_version is {}, expected 1",
        workload.schema_version
    );
    check_value("duration_s", workload.duration_s, 1.0..=MAX_TIME_S)?;
    check_value("warmup_s", workload.warmup_s, 0.0..workload.duration_s)?;
    check_value("drain_timeout_s", workload.drain_timeout_s, 0.0..=MAX_TIME_S)?;
    validate_relays(&workload.relays).context("[relays]")?;
    check_value("directory.voter_count", workload.directory.voter_count, 1..=7)?;
    check_value("directory.read_replica_count", workload.directory.read_replica_count, 0..=64)?;
    check_value(
        "network.client_round_trip_ms",
        workload.network.client_round_trip_ms,
        0.0..=60_000.0,
    )?;
    for &round_trip_ms in workload.network.site_round_trip_ms.as_flattened() {
        check_value("network.site_round_trip_ms", round_trip_ms, 0.0..=60_000.0)?;
    }
    validate_accounts(&workload.accounts).context("[accounts]")?;
    validate_graph(&workload.graph).context("[graph]")?;
    validate_client(&workload.client).context("[client]")?;
    for (name, buckets) in &workload.size_mixes {
        let key = format!("size_mixes.{}", name.escape_debug());
        check_weights(&key, buckets.iter().map(|bucket| bucket.2))?;
        for &(minimum, maximum, _) in buckets {
            check_range(&key, [minimum, maximum], MIN_PAYLOAD_BYTES..=MAX_CIPHERTEXT_BYTES as u32)?;
        }
    }
    check_value("the number of cohorts", workload.cohorts.len(), 0..=usize::from(u8::MAX))?;
    validate_entries(workload, "cohorts", &workload.cohorts, |entry| &entry.name, validate_cohort)?;
    fleet::validate_fleet(workload).context("[fleet]")?;
    validate_entries(workload, "streams", &workload.streams, |entry| &entry.name, validate_stream)?;
    validate_entries(workload, "moves", &workload.moves, |entry| &entry.name, validate_move)?;
    validate_entries(
        workload,
        "device_events",
        &workload.device_events,
        |entry| &entry.name,
        validate_device_event,
    )?;
    validate_entries(workload, "faults", &workload.faults, |entry| &entry.name, validate_fault)?;
    validate_entries(
        workload,
        "criteria",
        &workload.criteria,
        |entry| &entry.name,
        validate_criterion,
    )?;
    let preload_counts = workload.streams.iter().filter_map(|stream| stream.preload_message_count);
    let message_count = workload.get_peak_rate() * workload.duration_s
        + preload_counts.map(|count| count as f64).sum::<f64>();
    check_value("the number of messages at the peak rate", message_count, 0.0..=MAX_MESSAGE_COUNT)
}

fn validate_entries<T>(
    workload: &Workload,
    table: &str,
    entries: &[T],
    get_name: fn(&T) -> &String,
    validate_entry: fn(&Workload, &T) -> Result<()>,
) -> Result<()> {
    check_value(&format!("the number of {table}"), entries.len(), 0..=usize::from(u16::MAX))?;
    let mut names = HashSet::new();
    for entry in entries {
        let name = get_name(entry);
        ensure!(names.insert(name), "[[{table}]] has two entries named {name:?}");
        validate_entry(workload, entry).with_context(|| format!("[[{table}]] {name:?}"))?;
    }
    Ok(())
}

fn validate_relays(relays: &Relays) -> Result<()> {
    check_value("count", relays.count, 1..=10_000)?;
    check_value("size_zipf_exponent", relays.size_zipf_exponent, 0.0..=10.0)?;
    check_fraction("largest_relay_fraction", relays.largest_relay_fraction.unwrap_or_default())?;
    relays.core_limits.iter().try_for_each(|&count| check_value("core_limits", count, 1..))?;
    relays
        .memory_limits_mib
        .iter()
        .try_for_each(|&size| check_value("memory_limits_mib", size, 1..=1 << 30))?;
    relays
        .replica_counts
        .iter()
        .try_for_each(|&count| check_value("replica_counts", count, 1..=5))?;
    check_value("delivery_window_s", relays.delivery_window_s, 1.0..=YEAR_S)
}

fn validate_accounts(accounts: &Accounts) -> Result<()> {
    check_value("count", accounts.count, 1..=MAX_ACCOUNT_COUNT)?;
    check_weights("device_count_weights", accounts.device_count_weights.iter().map(|pair| pair.1))?;
    for &(count, _) in &accounts.device_count_weights {
        check_value("a count in device_count_weights", count, 1..=MAX_DEVICE_COUNT)?;
    }
    check_value("activity_sigma", accounts.activity_sigma, 0.0..=10.0)?;
    check_fraction("online_fraction", accounts.online_fraction)?;
    check_fraction("push_fraction", accounts.push_fraction)?;
    check_fraction("blocking_fraction", accounts.blocking_fraction)?;
    if accounts.online_fraction < 1.0 {
        check_value("mean_session_s", accounts.mean_session_s, 0.1..)?;
    }
    Ok(())
}

fn validate_graph(graph: &Graph) -> Result<()> {
    check_value("median_contact_count", graph.median_contact_count, 0.0..)?;
    check_value("contact_count_sigma", graph.contact_count_sigma, 0.0..=10.0)?;
    check_value("max_contact_count", graph.max_contact_count, 1..)?;
    check_fraction("same_relay_fraction", graph.same_relay_fraction)
}

fn validate_client(client: &Client) -> Result<()> {
    check_value("request_timeout_ms", client.request_timeout_ms, 1..)?;
    check_range("retry_backoff_ms", client.retry_backoff_ms, 0..)?;
    check_fraction("response_loss_fraction", client.response_loss_fraction)?;
    check_fraction("duplicate_fraction", client.duplicate_fraction)?;
    check_fraction("conflict_fraction", client.conflict_fraction)?;
    check_interval("resubmit_delay_s", client.resubmit_delay_s)?;
    check_fraction("former_home_probe_fraction", client.former_home_probe_fraction)
}

fn validate_cohort(workload: &Workload, cohort: &Cohort) -> Result<()> {
    ensure!(cohort.name != DEFAULT_COHORT, "the name is reserved for the remaining accounts");
    check_relay_range(workload, "relay_range", Some(cohort.relay_range))?;
    check_relay_range(workload, "standby_relay_range", cohort.standby_relay_range)?;
    ensure!(
        cohort.account_count.is_some() != cohort.account_fraction.is_some(),
        "expected exactly one of account_count and account_fraction"
    );
    check_fraction("account_fraction", cohort.account_fraction.unwrap_or_default())?;
    check_value("device_count", cohort.device_count.unwrap_or(1), 1..=MAX_DEVICE_COUNT)?;
    check_value("download_kbit_s", cohort.download_kbit_s.unwrap_or_default(), 0.0..)
}

fn validate_stream(workload: &Workload, stream: &Stream) -> Result<()> {
    check_cohort(workload, "senders", &stream.senders)?;
    check_cohort(workload, "recipients", &stream.recipients)?;
    check_name("size_mix", &stream.size_mix, workload.size_mixes.keys().map(String::as_str))?;
    ensure!(
        stream.rate_profile.is_empty() == stream.preload_message_count.is_some(),
        "expected exactly one of rate_profile and preload_message_count"
    );
    let mut previous_start_s = 0.0;
    for &(start_s, rate) in &stream.rate_profile {
        check_value("a start time in rate_profile", start_s, previous_start_s..=MAX_TIME_S)?;
        check_value("a rate in rate_profile", rate, 0.0..)?;
        previous_start_s = start_s;
    }
    check_range("burst_length", stream.burst_length, 1..=MAX_LIST_LENGTH)?;
    if stream.kind == StreamKind::Group {
        check_weights("group_size_weights", stream.group_size_weights.iter().map(|pair| pair.1))?;
    }
    ensure!(
        stream.kind == StreamKind::Group || !stream.shared_body,
        "shared_body needs kind = \"group\""
    );
    for &(size, _) in &stream.group_size_weights {
        check_value("a size in group_size_weights", size, 1..=MAX_LIST_LENGTH)?;
    }
    check_fraction("online_recipient_fraction", stream.online_recipient_fraction)?;
    check_fraction("reply_probability", stream.reply_probability)
}

fn validate_move(workload: &Workload, entry: &Move) -> Result<()> {
    check_cohort(workload, "cohort", &entry.cohort)?;
    let cohort = workload.cohorts.get(workload.get_cohort_index(&entry.cohort));
    ensure!(
        cohort.is_none_or(|cohort| cohort.standby_relay_range.is_none()),
        "cohort {:?} has standby_relay_range, so only a drain may move it",
        entry.cohort
    );
    check_fraction("account_fraction", entry.account_fraction)?;
    check_interval("start_interval_s", entry.start_interval_s)?;
    check_value("start_time_exponent", entry.start_time_exponent, 0.0..)?;
    check_value("hop_count", entry.hop_count, 1..=MAX_LIST_LENGTH)?;
    check_interval("hop_delay_s", entry.hop_delay_s.to_range())?;
    ensure!(
        entry.destination_range.is_some() == entry.destination_weights.is_empty(),
        "expected exactly one of destination_range and destination_weights"
    );
    check_relay_range(workload, "destination_range", entry.destination_range)?;
    for &(relay, _) in &entry.destination_weights {
        check_relay_range(workload, "destination_weights", Some([relay; 2]))?;
    }
    if entry.destination_range.is_none() {
        check_weights("destination_weights", entry.destination_weights.iter().map(|pair| pair.1))?;
    }
    Ok(())
}

fn validate_device_event(workload: &Workload, event: &DeviceEvent) -> Result<()> {
    check_cohort(workload, "cohort", &event.cohort)?;
    check_fraction("account_fraction", event.account_fraction)?;
    check_interval("interval_s", event.interval_s)
}

fn validate_fault(workload: &Workload, fault: &Fault) -> Result<()> {
    ensure!(
        fault.relay_range.is_some()
            != matches!(
                fault.target,
                FaultTarget::Directory | FaultTarget::DirectoryLeader | FaultTarget::Fleet
            ),
        "relay_range is required for a relay target and not allowed for a directory target or the fleet"
    );
    ensure!(
        fault.node_index.is_none()
            || !matches!(fault.target, FaultTarget::RelayLeader | FaultTarget::DirectoryLeader),
        "node_index is not allowed for a leader target"
    );
    ensure!(
        !fault.manual
            || matches!(
                fault.kind,
                FaultKind::Decommission | FaultKind::MachineAddition | FaultKind::MachineLoss
            ),
        "manual is allowed only for kind \"decommission\", and for the addition and the loss of a machine"
    );
    // The audit skips the accounts of every relay that a decommission affects.
    ensure!(
        !fault.kind.destroys_relay()
            || (fault.target == FaultTarget::Relay && fault.node_index.is_none()),
        "kind \"decommission\" requires target \"relay\" and no node_index, and so does kind \"destruction\""
    );
    check_relay_range(workload, "relay_range", fault.relay_range)?;
    check_value("start_s", fault.start_s, 0.0..=MAX_TIME_S)?;
    check_value("duration_s", fault.duration_s, 0.0..=YEAR_S)?;
    if let Some(relay_count) = fault.relay_count {
        let relays = fault.relay_range.map(|range| workload.resolve_relay_range(range));
        check_value("relay_count", relay_count, 1..=relays.unwrap_or_default().len())?;
    }
    check_value("repeat_count", fault.repeat_count, 1..=10_000)?;
    if fault.repeat_count > 1 {
        check_value("repeat_interval_s", fault.repeat_interval_s, fault.duration_s..=MAX_TIME_S)?;
    }
    fleet::validate_fleet_fault(workload, fault)?;
    validate_fault_parameters(fault)
}

fn validate_fault_parameters(fault: &Fault) -> Result<()> {
    for (key, is_set, kind, kind_name) in [
        ("offset_ms", fault.offset_ms.is_some(), FaultKind::ClockOffset, "clock_offset"),
        (
            "bandwidth_mbit_s",
            fault.bandwidth_mbit_s.is_some(),
            FaultKind::BandwidthLimit,
            "bandwidth_limit",
        ),
        ("packets_per_s", fault.packets_per_s.is_some(), FaultKind::PacketLimit, "packet_limit"),
        ("sync_delay_ms", fault.sync_delay_ms.is_some(), FaultKind::SlowDisk, "slow_disk"),
        (
            "snapshot_age_s",
            fault.snapshot_age_s.is_some(),
            FaultKind::DiskRollback,
            "disk_rollback",
        ),
    ] {
        ensure!(
            is_set == (fault.kind == kind),
            "{key} is required for kind {kind_name:?} and not allowed for other kinds"
        );
    }
    check_value(
        "offset_ms",
        fault.offset_ms.unwrap_or_default() as f64,
        -1e4 * YEAR_S..=1e4 * YEAR_S,
    )?;
    check_value("snapshot_age_s", fault.snapshot_age_s.unwrap_or_default(), 0.0..=fault.start_s)?;
    check_value("bandwidth_mbit_s", fault.bandwidth_mbit_s.unwrap_or(1.0), 0.001..=1e6)?;
    check_value("packets_per_s", fault.packets_per_s.unwrap_or(1), 1..)?;
    check_value("sync_delay_ms", fault.sync_delay_ms.unwrap_or_default(), 0.0..=1e6)
}

fn validate_criterion(workload: &Workload, criterion: &Criterion) -> Result<()> {
    check_value("maximum", criterion.maximum, 0.0..f64::INFINITY)?;
    let has_selector = criterion.streams.is_some()
        || criterion.cohorts.is_some()
        || criterion.interval_s.is_some()
        || criterion.scope != Scope::All
        || criterion.group_by.is_some();
    ensure!(
        criterion.metric != Metric::RedirectsPerMove || !has_selector,
        "metric \"redirects_per_move\" allows no streams, cohorts, interval_s, scope or group_by"
    );
    let (other_selector, is_set) = match criterion.metric {
        Metric::MoveDurationMs | Metric::CatchUpMs => ("streams", criterion.streams.is_some()),
        _ => ("cohorts", criterion.cohorts.is_some()),
    };
    ensure!(!is_set, "{other_selector} is not allowed for metric \"{}\"", criterion.metric);
    for name in criterion.streams.iter().flatten() {
        check_name("streams", name, workload.streams.iter().map(|stream| stream.name.as_str()))?;
    }
    criterion
        .cohorts
        .iter()
        .flatten()
        .try_for_each(|name| check_cohort(workload, "cohorts", name))?;
    check_interval("interval_s", criterion.interval_s.unwrap_or_default())
}

pub(super) fn check_value<T: PartialOrd + Debug>(
    key: &str,
    value: T,
    bounds: impl RangeBounds<T> + Debug,
) -> Result<()> {
    ensure!(bounds.contains(&value), "{key} is {value:?}, expected a value in {bounds:?}");
    Ok(())
}

fn check_fraction(key: &str, value: f64) -> Result<()> {
    check_value(key, value, 0.0..=1.0)
}

fn check_range<T: PartialOrd + Debug>(
    key: &str,
    range: [T; 2],
    bounds: impl RangeBounds<T> + Debug,
) -> Result<()> {
    ensure!(
        range[0] <= range[1] && range.iter().all(|value| bounds.contains(value)),
        "{key} is {range:?}, expected [low, high] with low <= high, both in {bounds:?}"
    );
    Ok(())
}

fn check_interval(key: &str, interval_s: [f64; 2]) -> Result<()> {
    check_range(key, interval_s, 0.0..=YEAR_S)
}

fn check_weights(key: &str, weights: impl Iterator<Item = f64> + Clone) -> Result<()> {
    weights
        .clone()
        .try_for_each(|weight| check_fraction(&format!("a probability in {key}"), weight))?;
    check_value(&format!("the sum of the probabilities in {key}"), weights.sum(), 0.98..=1.02)
}

fn check_relay_range(workload: &Workload, key: &str, range: Option<[i64; 2]>) -> Result<()> {
    let Some(range) = range else { return Ok(()) };
    let count = workload.relays.count as i64;
    range.iter().try_for_each(|&index| {
        check_value(&format!("a relay index in {key}"), index, -count..count)
    })?;
    ensure!(
        !workload.resolve_relay_range(range).is_empty(),
        "{key} is {range:?}, which contains no relay"
    );
    Ok(())
}

pub(super) fn check_cohort(workload: &Workload, key: &str, name: &str) -> Result<()> {
    check_name(
        key,
        name,
        workload.cohorts.iter().map(|cohort| cohort.name.as_str()).chain([DEFAULT_COHORT]),
    )
}

fn check_name<'a>(
    key: &str,
    name: &str,
    defined_names: impl Iterator<Item = &'a str>,
) -> Result<()> {
    let defined_names: Vec<_> = defined_names.collect();
    ensure!(
        defined_names.contains(&name),
        "{key} names {name:?}, expected one of {defined_names:?}"
    );
    Ok(())
}
