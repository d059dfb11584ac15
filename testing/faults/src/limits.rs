//! Core and memory limits.

use std::{
    ffi::OsString,
    process::{Command, Stdio},
    sync::Weak,
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::node_control::NodeControl;

const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A machine with at most this many cores cannot spare the one that handles disk interrupts.
const MAX_CORES_WITHOUT_EXCLUSION: u32 = 8;

/// More nodes than this run at a lower priority. When a partition ends, all are runnable at once,
/// and would keep the driver and the proxy, which stand for other machines, waiting for a core.
const MAX_NODES_AT_NORMAL_PRIORITY: usize = 64;

/// Limits on each node of one relay. They are not reservations.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResourceLimits {
    /// Size of the node's CPU affinity mask.
    pub core_count: Option<usize>,
    /// A node whose anonymous resident memory exceeds this is killed and not restarted.
    pub memory_mib: Option<u64>,
    /// The relay's expected share of the load, in any unit, used to balance the cores.
    pub load_weight: f64,
    /// Whether the first node always leads, so that the others need no cores of their own.
    pub has_fixed_leader: bool,
}

/// Returns the CPU that has handled most disk completions, as with a single-queue virtual disk.
fn find_disk_interrupt_cpu(softirqs: &str) -> Option<usize> {
    let row = softirqs.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let counts: Vec<u64> = row.split_whitespace().filter_map(|count| count.parse().ok()).collect();
    let total_count: u64 = counts.iter().sum();
    counts.iter().position(|count| count * 2 > total_count)
}

/// Assigns the least loaded cores of this process's affinity mask.
pub(crate) struct CoreAllocator {
    cores: Vec<Core>,
}

#[derive(Default)]
struct Core {
    cpu: usize,
    load_weight: f64,
    node_count: usize,
    /// Whether the core's only node has several cores.
    is_reserved: bool,
}

impl CoreAllocator {
    pub(crate) fn new() -> Result<Self> {
        let mask = sched_getaffinity(None)?;
        // With hundreds of relays syncing, interrupts saturate that core and starve a node pinned to it.
        let excluded_cpu = find_disk_interrupt_cpu(&std::fs::read_to_string("/proc/softirqs")?)
            .filter(|_| mask.count() > MAX_CORES_WITHOUT_EXCLUSION);
        Ok(Self::from_cpus(
            (0..CpuSet::MAX_CPU).filter(|&cpu| mask.is_set(cpu) && Some(cpu) != excluded_cpu),
        ))
    }

    fn from_cpus(cpus: impl Iterator<Item = usize>) -> Self {
        Self { cores: cpus.map(|cpu| Core { cpu, ..Core::default() }).collect() }
    }

    /// Returns the CPU list of a node, or none if it has no core limit.
    pub(crate) fn allocate_cores(&mut self, limits: &ResourceLimits) -> Result<Option<String>> {
        let Some(core_count) = limits.core_count.filter(|&count| count < self.cores.len()) else {
            return Ok(None);
        };
        ensure!(core_count > 0, "core_count is 0, expected at least 1");
        self.cores.sort_by(|left, right| {
            let order = left.load_weight.total_cmp(&right.load_weight);
            order.then(left.node_count.cmp(&right.node_count)).then(right.cpu.cmp(&left.cpu))
        });
        for core in &mut self.cores[..core_count] {
            core.load_weight += limits.load_weight / core_count as f64;
            core.node_count += 1;
            core.is_reserved = core_count > 1 && core.node_count == 1;
        }
        Ok(Some(format_cpu_list(&self.cores[..core_count])))
    }

    /// Returns the CPU list for processes without a limit, unless it has under half of the cores.
    ///
    /// The kernel wakes a process on the core of its waker, so an unconfined driver takes a quarter
    /// of the cores of the relay that it measures, even while other cores are idle.
    pub(crate) fn list_unreserved_cpus(&self) -> Option<String> {
        let cores: Vec<&Core> = self.cores.iter().filter(|core| !core.is_reserved).collect();
        let core_count = self.cores.len();
        (core_count.div_ceil(2)..core_count).contains(&cores.len()).then(|| format_cpu_list(cores))
    }
}

fn format_cpu_list<'a>(cores: impl IntoIterator<Item = &'a Core>) -> String {
    cores.into_iter().map(|core| core.cpu.to_string()).collect::<Vec<_>>().join(",")
}

/// Returns the command prefix that confines one of `node_count` nodes to `cpu_list`.
pub(crate) fn build_wrapper(cpu_list: Option<String>, node_count: usize) -> Vec<OsString> {
    let priority = (node_count > MAX_NODES_AT_NORMAL_PRIORITY).then_some(["nice", "-n", "10"]);
    let affinity = cpu_list.as_deref().map(|cpu_list| ["taskset", "--cpu-list", cpu_list]);
    [vireo_cluster::PARENT_DEATH_WRAPPER]
        .into_iter()
        .chain(priority)
        .chain(affinity)
        .flatten()
        .map(OsString::from)
        .collect()
}

/// Confines every thread of a running process to `cpu_list`.
pub(crate) fn confine_process(process_id: u32, cpu_list: &str) -> Result<()> {
    let status = Command::new("taskset")
        .args(["--all-tasks", "--pid", "--cpu-list", cpu_list, &process_id.to_string()])
        .stdout(Stdio::null())
        .status()?;
    ensure!(status.success(), "cannot confine process {process_id} to CPUs {cpu_list}: {status}");
    Ok(())
}

/// Enforces the memory limits on a background thread until `controls` is dropped.
pub(crate) fn start_memory_monitor(controls: Weak<Vec<NodeControl>>) {
    thread::spawn(move || {
        while let Some(controls) = controls.upgrade() {
            controls.iter().for_each(NodeControl::enforce_memory_limit);
            drop(controls);
            thread::sleep(MEMORY_POLL_INTERVAL);
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allocate_cores(
        allocator: &mut CoreAllocator,
        core_count: usize,
        load_weight: f64,
    ) -> String {
        let limits =
            ResourceLimits { core_count: Some(core_count), load_weight, ..Default::default() };
        allocator.allocate_cores(&limits).unwrap().unwrap()
    }

    #[test]
    fn nodes_get_the_least_loaded_cores() {
        let mut allocator = CoreAllocator::from_cpus(0..4);
        let cpu_lists =
            [(2, 10.0), (1, 3.0), (1, 1.0), (1, 1.0)].map(|(core_count, load_weight)| {
                allocate_cores(&mut allocator, core_count, load_weight)
            });
        assert_eq!(cpu_lists, ["3,2", "1", "0", "0"]);
        assert_eq!(allocator.list_unreserved_cpus().unwrap(), "0,1");
    }

    #[test]
    fn driver_is_not_confined_to_under_half_of_the_cores() {
        let mut allocator = CoreAllocator::from_cpus(0..4);
        allocate_cores(&mut allocator, 3, 1.0);
        assert_eq!(allocator.list_unreserved_cpus(), None);
    }
}
