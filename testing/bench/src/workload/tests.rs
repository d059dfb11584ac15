//! Tests of parsing and validation, and the workload that other tests start from.

use super::*;

/// A small workload that uses every table except `[[faults]]`.
pub const SMOKE_WORKLOAD: &str = include_str!("../../../workloads/smoke.toml");

#[test]
fn loads_every_workload_of_the_repository() {
    let mut directories = vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads")];
    let mut names = Vec::new();
    while let Some(directory) = directories.pop() {
        for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                directories.push(path);
            } else if path.extension() == Some("toml".as_ref()) {
                names.push(Workload::load(&path, 1.0).unwrap().name);
            }
        }
    }
    assert!(names.contains(&"federation".to_owned()), "{names:?}");
}

#[test]
fn accepts_byte_order_mark_crlf_and_scale_up_table() {
    let text =
        format!("\u{feff}{SMOKE_WORKLOAD}\n[scale_up]\nanything = 1\n").replace('\n', "\r\n");
    assert_eq!(Workload::parse(&text, 1.0).unwrap().name, "smoke");
}

#[test]
fn faults_and_device_events_without_a_name_are_numbered() {
    let fault =
        "[[faults]]\nkind = 'partition'\nrelay_range = [0, 0]\nstart_s = 1\nduration_s = 1\n";
    let text = format!("{SMOKE_WORKLOAD}\n{fault}{fault}").replace("name = \"reset\"", "");
    let workload = Workload::parse(&text, 1.0).unwrap();
    assert_eq!(workload.faults.last().unwrap().name, format!("#{}", workload.faults.len()));
    assert!(workload.device_events.iter().any(|event| event.name.starts_with('#')));
}

#[test]
fn errors_name_the_key_and_the_value() {
    let line_index = SMOKE_WORKLOAD.lines().position(|line| line.starts_with("activity_sigma"));
    let line = format!("line {},", line_index.unwrap() + 1);
    for (original, replacement, expected) in [
        ("activity_sigma", "activity_sigmas", "unknown field `activity_sigmas`"),
        ("activity_sigma = 1.5", "activity_sigma = \"high\"", line.as_str()),
        ("schema_version = 1", "schema_version = 2", "schema_version is 2, expected 1"),
        ("online_fraction = 0.3", "online_fraction = nan", "online_fraction is NaN"),
        ("[0, -2]", "[0, 4]", "a relay index in relay_range is 4"),
        ("[0, -2]", "[3, -2]", "relay_range is [3, -2], which contains no relay"),
        (
            "senders = \"two_devices\"",
            "senders = \"nobody\"",
            "\"pairs\": senders names \"nobody\"",
        ),
        ("burst_length = [1, 3]", "burst_length = [3, 1]", "burst_length is [3, 1]"),
        ("[[0, 100], [6, 200]]", "[[0, inf]]", "number of messages at the peak rate is inf"),
        ("[12, 0.3]", "[12, 0.8]", "sum of the probabilities in group_size_weights is 1.5"),
        ("name = \"reset\"", "name = \"connect\"", "two entries named \"connect\""),
    ] {
        let error =
            Workload::parse(&SMOKE_WORKLOAD.replace(original, replacement), 1.0).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{replacement}: {error:#}");
    }
}

#[test]
fn refuses_fields_that_would_be_ignored_or_disable_the_audit() {
    const FAULT: &str = "[[faults]]\nname = 'test'\nstart_s = 1\nduration_s = 1";
    const CRITERION: &str = "[[criteria]]\nname = 'test'\nstatistic = 'max'\nmaximum = 1";
    for (table, keys, expected) in [
        (FAULT, "kind = 'decommission'\ntarget = 'directory'", "requires target"),
        (FAULT, "kind = 'decommission'\nrelay_range = [0, 0]\nnode_index = 0", "no node_index"),
        (FAULT, "kind = 'partition'\nrelay_range = [0, 1]\nrelay_count = 3", "relay_count is 3"),
        (FAULT, "kind = 'destruction'\ntarget = 'mirror'\nrelay_range = [0, 0]", "requires target"),
        (FAULT, "kind = 'disk_rollback'\nrelay_range = [0, 0]", "snapshot_age_s is required"),
        (
            FAULT,
            "kind = 'disk_rollback'\nrelay_range = [0, 0]\nsnapshot_age_s = 2",
            "snapshot_age_s is 2",
        ),
        (CRITERION, "metric = 'expired'\ncohorts = ['default']", "cohorts is not allowed"),
        (CRITERION, "metric = 'catch_up_ms'\nstreams = ['direct']", "streams is not allowed"),
    ] {
        let error =
            Workload::parse(&format!("{SMOKE_WORKLOAD}\n{table}\n{keys}"), 1.0).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{keys}: {error:#}");
    }
}

#[test]
fn mirror_count_follows_the_relay_config_and_is_zero_for_replicated_relays() {
    for (config, expected) in [("", 1), ("mirror.count = 2", 2), ("mirror.enabled = false", 0)] {
        let text = format!("{SMOKE_WORKLOAD}\n[relays.config]\n{config}");
        let mut workload = Workload::parse(&text, 1.0).unwrap();
        workload.relays.replica_counts = vec![3, 1];
        assert_eq!([0, 1].map(|relay| workload.get_mirror_count(relay)), [0, expected], "{config}");
    }
}

#[test]
fn rate_multiplier_leaves_unscalable_streams_unchanged() {
    let workload = Workload::parse(SMOKE_WORKLOAD, 2.0).unwrap();
    assert_eq!(workload.streams[1].rate_profile, [(0.0, 200.0), (6.0, 400.0)]);
    assert_eq!(workload.streams[3].rate_profile, [(0.0, 50.0)]);
}
