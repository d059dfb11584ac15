//! CPU time and memory of this process. A value that `/proc` does not provide is NaN.

use procfs::process::{Process, Status};
use prometheus_client::registry::Registry;

use crate::{register_counter_fn, register_gauge_fn};

pub(crate) fn register_process_metrics(registry: &mut Registry) {
    register_counter_fn(registry, "process_cpu_seconds", "User and system CPU time", || {
        Process::myself().and_then(|process| process.stat()).map_or(f64::NAN, |stat| {
            (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64
        })
    });
    register_gauge_fn(registry, "process_resident_memory_bytes", "Resident memory", || {
        read_memory_bytes(|status| status.vmrss)
    });
    let help = "Highest resident memory since the process started";
    register_gauge_fn(registry, "process_peak_resident_memory_bytes", help, || {
        read_memory_bytes(|status| status.vmhwm)
    });
}

fn read_memory_bytes(select_kibibytes: fn(Status) -> Option<u64>) -> f64 {
    let status = Process::myself().and_then(|process| process.status());
    status.ok().and_then(select_kibibytes).map_or(f64::NAN, |kibibytes| kibibytes as f64 * 1024.0)
}
