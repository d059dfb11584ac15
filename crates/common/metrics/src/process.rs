//! The resources that this process and its machine use. A value that `/proc` does not provide is NaN.

use procfs::process::{Process, Status};
use procfs::{CpuTime, CurrentSI, KernelStats};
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
    register_counter_fn(registry, "process_written_bytes", "Bytes written to disks", || {
        let counts = Process::myself().and_then(|process| process.io());
        counts.map_or(f64::NAN, |counts| counts.write_bytes as f64)
    });
    for (mode, select_ticks) in CPU_MODES {
        let name = format!("machine_{mode}_seconds");
        let help = format!("Time of all cores of this machine in the mode {mode}");
        register_counter_fn(registry, &name, &help, move || {
            KernelStats::current().map_or(f64::NAN, |statistics| {
                select_ticks(&statistics.total) as f64 / procfs::ticks_per_second() as f64
            })
        });
    }
}

type SelectTicks = fn(&CpuTime) -> u64;
const CPU_MODES: [(&str, SelectTicks); 6] = [
    ("user", |time| time.user + time.nice),
    ("system", |time| time.system),
    ("interrupt", |time| time.irq.unwrap_or(0) + time.softirq.unwrap_or(0)),
    ("io_wait", |time| time.iowait.unwrap_or(0)),
    ("steal", |time| time.steal.unwrap_or(0)),
    ("idle", |time| time.idle),
];

fn read_memory_bytes(select_kibibytes: fn(Status) -> Option<u64>) -> f64 {
    let status = Process::myself().and_then(|process| process.status());
    status.ok().and_then(select_kibibytes).map_or(f64::NAN, |kibibytes| kibibytes as f64 * 1024.0)
}
