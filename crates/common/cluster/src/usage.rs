//! CPU time, writes and memory of a process, from `/proc`.

use std::time::Duration;

/// Resources that a node has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time, summed over all starts of the node.
    pub cpu_time: Duration,
    /// Bytes sent to the storage layer, summed likewise.
    pub written_bytes: u64,
    /// Current resident memory; 0 if the node is not running.
    pub resident_bytes: u64,
    /// The part of `resident_bytes` that no file backs, which the kernel cannot reclaim.
    pub anonymous_bytes: u64,
    /// Highest resident memory over all starts of the node.
    pub peak_resident_bytes: u64,
}

impl Usage {
    /// Returns the usage of the process `pid` added to `self`, the usage of its predecessors.
    pub(crate) fn add_process(self, pid: u32) -> procfs::ProcResult<Self> {
        let process = procfs::process::Process::new(pid as i32)?;
        let (stat, status) = (process.stat()?, process.status()?);
        let to_bytes = |kib: Option<u64>| kib.unwrap_or(0) * 1024;
        Ok(Self {
            cpu_time: self.cpu_time
                + Duration::from_millis(
                    (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second(),
                ),
            // Not every kernel counts them.
            written_bytes: self.written_bytes + process.io().map_or(0, |io| io.write_bytes),
            resident_bytes: to_bytes(status.vmrss),
            anonymous_bytes: to_bytes(status.rssanon),
            peak_resident_bytes: self.peak_resident_bytes.max(to_bytes(status.vmhwm)),
        })
    }
}
