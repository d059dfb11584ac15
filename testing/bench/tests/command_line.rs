//! A wrong command line fails before any node starts, and names the cause.

use std::process::Command;

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads/smoke.toml");

#[test]
fn invalid_arguments_exit_with_status_2_and_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("unknown.toml"), "schema_version = 1\nspeed = 2\n")
        .unwrap();
    let cases: [(&[&str], &str); 7] = [
        (&["run", "missing.toml"], "cannot read workload missing.toml"),
        (&["capacity", "unknown.toml"], "unknown field `speed`"),
        (&["run", WORKLOAD, "--rate-multiplier", "0"], "expected a positive finite number"),
        (
            &["run", WORKLOAD, "--report", "missing/report.json"],
            "cannot create missing/report.json",
        ),
        (&["run", WORKLOAD, "--work-directory", "missing"], "--work-directory"),
        (&["run", WORKLOAD, "--hosts", "127.0.0.1"], "--key-seed"),
        (
            &["run", WORKLOAD, "--work-directory", ".", "--vireo-binary", "missing"],
            "missing does not exist",
        ),
    ];
    for (arguments, expected) in cases {
        let mut command = Command::new(env!("CARGO_BIN_EXE_vireo-bench"));
        let output = command.args(arguments).current_dir(&directory).output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(2), "{arguments:?}: {error}");
        assert!(error.contains(expected), "{arguments:?}: {error}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 1, "a failed run left files");
}
