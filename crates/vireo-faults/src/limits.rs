//! Core and memory limits.

use std::{ffi::OsString, sync::Weak, thread, time::Duration};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::node_control::NodeControl;

const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(250);

const MAX_CORES_WITHOUT_EXCLUSION: u32 = 8;

/// Limits on each node of one relay. They are not reservations.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResourceLimits {
    /// Size of the node's CPU affinity mask.
    pub core_count: Option<usize>,
    /// A node whose anonymous resident memory exceeds this is killed and not restarted.
    pub memory_mib: Option<u64>,
    /// The relay's expected share of the load, in any unit, used to balance the cores.
    pub load_weight: f64,
}

/// Returns the CPU that has handled most disk completions, as with a single-queue virtual disk.
fn find_disk_interrupt_cpu(softirqs: &str) -> Option<usize> {
    let row = softirqs.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let counts: Vec<u64> = row.split_whitespace().filter_map(|count| count.parse().ok()).collect();
    let total_count: u64 = counts.iter().sum();
    counts.iter().position(|count| count * 2 > total_count)
}

/// Assigns the least loaded cores of this process's affinity mask, highest first: some kernels pack
/// unconfined processes, such as the driver, onto the lowest cores while others are idle.
pub(crate) struct CoreAllocator {
    /// Sum of weights, node count and CPU number of each core.
    cores: Vec<(f64, usize, usize)>,
}

impl CoreAllocator {
    pub(crate) fn new() -> Result<Self> {
        let mask = sched_getaffinity(None)?;
        // With hundreds of relays syncing, interrupts saturate that core and starve a node pinned to it.
        let excluded_cpu = find_disk_interrupt_cpu(&std::fs::read_to_string("/proc/softirqs")?)
            .filter(|_| mask.count() > MAX_CORES_WITHOUT_EXCLUSION);
        Ok(Self {
            cores: (0..CpuSet::MAX_CPU)
                .filter(|&cpu| mask.is_set(cpu) && Some(cpu) != excluded_cpu)
                .map(|cpu| (0.0, 0, cpu))
                .collect(),
        })
    }

    /// Returns the command prefix that confines a node to its cores; empty if it has no core limit.
    pub(crate) fn allocate_cores(&mut self, limits: &ResourceLimits) -> Result<Vec<OsString>> {
        let Some(core_count) = limits.core_count.filter(|&count| count < self.cores.len()) else {
            return Ok(Vec::new());
        };
        ensure!(core_count > 0, "core_count is 0, expected at least 1");
        self.cores.sort_by(|left, right| {
            left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)).then(right.2.cmp(&left.2))
        });
        let mut cpus = Vec::new();
        for (weight, node_count, cpu) in &mut self.cores[..core_count] {
            *weight += limits.load_weight / core_count as f64;
            *node_count += 1;
            cpus.push(cpu.to_string());
        }
        Ok(vec!["taskset".into(), "--cpu-list".into(), cpus.join(",").into()])
    }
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

    #[test]
    fn nodes_get_the_least_loaded_cores() {
        let mut allocator = CoreAllocator { cores: (0..4).map(|cpu| (0.0, 0, cpu)).collect() };
        let cpu_lists =
            [(2, 10.0), (1, 3.0), (1, 1.0), (1, 1.0)].map(|(core_count, load_weight)| {
                let limits =
                    ResourceLimits { core_count: Some(core_count), memory_mib: None, load_weight };
                allocator.allocate_cores(&limits).unwrap().pop().unwrap()
            });
        assert_eq!(cpu_lists, ["3,2", "1", "0", "0"]);
    }
}
