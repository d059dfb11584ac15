//! A run ends, and names the cause, when one of the driver's own processes dies.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads/small/distant_peer.toml");

/// Kills the child that runs `subcommand` once `phase` is logged, and returns the run's error.
fn run_and_kill_child(subcommand: &str, phase: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_vireo-bench"));
    command.args(["run", WORKLOAD, "--shard-count", "1", "--work-directory"]).arg(directory.path());
    let mut run = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.by_ref().inspect(|line| println!("{line}")).any(|line| line.contains(phase)));
    let is_target = |process: &procfs::process::Process| {
        process.stat().is_ok_and(|stat| stat.ppid == run.id().cast_signed())
            && process
                .cmdline()
                .is_ok_and(|words| words.get(1).is_some_and(|word| word == subcommand))
    };
    let find_target = || procfs::process::all_processes().unwrap().flatten().find(is_target);
    let child = (0..10_000).find_map(|_| find_target()).expect("the child was never started");
    kill_process(Pid::from_raw(child.pid).unwrap(), Signal::KILL).unwrap();
    let error = lines.collect::<Vec<_>>().join("\n");
    assert_eq!(run.wait().unwrap().code(), Some(2), "{error}");
    error
}

#[test]
fn shard_that_dies_at_its_start_or_under_load_ends_the_run() {
    for phase in ["starting", "load for"] {
        let error = run_and_kill_child("shard", phase);
        assert!(error.contains("exited"), "{error}");
    }
}

#[test]
fn proxy_that_dies_under_load_ends_the_run() {
    let error = run_and_kill_child("proxy", "load for");
    assert!(error.contains("fault proxy process") && !error.contains("audit"), "{error}");
}
