//! The effects of overlapping faults on one node's process, disk and clock.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tokio::sync::Mutex;
use vireo_cluster::{Node, Signal};

use crate::{
    Fault,
    disk::{
        files::{erase_directory, flip_random_bit},
        interface::Setting,
        preload::PreloadControl,
    },
};

/// Time for a node to exit after it has received a disk error.
const DISK_ERROR_EXIT_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct NodeControl {
    node: Arc<Node>,
    preload: Option<PreloadControl>,
    memory_limit_mib: Option<u64>,
    /// The measurement that exceeded the memory limit.
    excess_memory_mib: OnceLock<u64>,
    state: Mutex<FaultState>,
}

#[derive(Default)]
struct FaultState {
    stop_count: usize,
    pause_count: usize,
    disk_error_count: usize,
    has_flipped_bit: bool,
}

impl NodeControl {
    pub(crate) fn new(
        node: Arc<Node>,
        preload: Option<PreloadControl>,
        memory_limit_mib: Option<u64>,
    ) -> Self {
        Self {
            node,
            preload,
            memory_limit_mib,
            excess_memory_mib: OnceLock::new(),
            state: Mutex::default(),
        }
    }

    /// Starts a drain. A later fault on this node waits until the node has answered the command.
    pub(crate) async fn start_drain(&self) -> Result<()> {
        let _state = self.state.lock().await;
        self.node.run_admin_command(&["drain"]).await.map(drop)
    }

    pub(crate) async fn inject_fault(&self, fault: Fault) -> Result<()> {
        let mut state = self.state.lock().await;
        self.check_state(&state)?;
        self.change_setting(fault, 1)?;
        match fault {
            Fault::ProcessKill => self.stop_node(&mut state).await?,
            Fault::PowerLoss => {
                self.stop_node(&mut state).await?;
                self.get_preload()?.discard_unsynced_writes()?;
            }
            Fault::BitFlip { seed } => {
                self.stop_node(&mut state).await?;
                flip_random_bit(&self.node.data_directory, seed)?;
                state.has_flipped_bit = true;
            }
            Fault::DiskErase => {
                self.stop_node(&mut state).await?;
                erase_directory(&self.node.data_directory)?;
                state.has_flipped_bit = false;
            }
            Fault::ProcessPause => {
                state.pause_count += 1;
                self.node.send_signal(Signal::STOP)?;
            }
            Fault::DiskFull | Fault::FsyncFailure => state.disk_error_count += 1,
            _ => {}
        }
        Ok(())
    }

    pub(crate) async fn remove_fault(&self, fault: Fault) -> Result<()> {
        let mut state = self.state.lock().await;
        self.change_setting(fault, -1)?;
        match fault {
            Fault::ProcessKill | Fault::PowerLoss | Fault::BitFlip { .. } | Fault::DiskErase => {
                state.stop_count -= 1
            }
            Fault::ProcessPause => state.pause_count -= 1,
            Fault::DiskFull => {
                state.disk_error_count -= 1;
                self.finish_full_disk(&state).await;
            }
            Fault::FsyncFailure => {
                state.disk_error_count -= 1;
                self.finish_sync_failure(&state).await?;
            }
            Fault::Decommission => {
                self.stop_node(&mut state).await?;
                erase_directory(&self.node.data_directory)?;
            }
            _ => return Ok(()),
        }
        self.resume_node(&state)
    }

    /// Fails if the node is down although no fault explains it.
    pub(crate) async fn check_health(&self) -> Result<()> {
        self.check_state(&*self.state.lock().await)
    }

    pub(crate) fn enforce_memory_limit(&self) {
        let Some(limit_mib) = self.memory_limit_mib else { return };
        let memory_mib = self.node.read_usage().anonymous_bytes.div_ceil(1 << 20);
        if memory_mib > limit_mib {
            self.excess_memory_mib.get_or_init(|| memory_mib);
            // The next poll repeats a signal that failed.
            let _ = self.node.send_signal(Signal::KILL);
        }
    }

    fn check_state(&self, state: &FaultState) -> Result<()> {
        let name = &self.node.name;
        if let Some((memory_mib, limit_mib)) =
            self.excess_memory_mib.get().zip(self.memory_limit_mib)
        {
            bail!(
                "{name} was killed at {memory_mib} MiB, above its memory limit of {limit_mib} MiB"
            );
        }
        let may_be_down = state.stop_count + state.pause_count + state.disk_error_count > 0
            || state.has_flipped_bit;
        if let Some(status) = self.node.exit_status() {
            ensure!(
                may_be_down,
                "{name} ended unexpectedly with {status}:\n{}",
                self.node.read_log_tail()
            );
        }
        Ok(())
    }

    async fn stop_node(&self, state: &mut FaultState) -> Result<()> {
        state.stop_count += 1;
        self.node.kill().await
    }

    fn resume_node(&self, state: &FaultState) -> Result<()> {
        if state.stop_count + state.pause_count > 0 || self.excess_memory_mib.get().is_some() {
            return Ok(());
        }
        if self.node.pid().is_some() {
            return self.node.send_signal(Signal::CONT);
        }
        if let Some(preload) = &self.preload {
            preload.truncate_partial_records()?;
        }
        self.node.start()
    }

    /// Lets a replicated node, which stops when a log write fails, exit before it is started again.
    async fn finish_full_disk(&self, state: &FaultState) {
        let is_replicated = self.node.data_directory.join("raft").exists();
        if is_replicated && self.node.pid().is_some() && state.pause_count == 0 {
            // A node that wrote nothing during the fault keeps running.
            let _ = self.node.wait_for_exit(DISK_ERROR_EXIT_TIMEOUT).await;
        }
    }

    /// Waits for the exit of a node that has seen a sync fail, and discards its unsynced writes.
    async fn finish_sync_failure(&self, state: &FaultState) -> Result<()> {
        let preload = self.get_preload()?;
        if self.node.pid().is_some_and(|pid| preload.has_failed_sync(pid)) {
            if state.pause_count > 0 {
                self.node.kill().await?;
            }
            self.node
                .wait_for_exit(DISK_ERROR_EXIT_TIMEOUT)
                .await
                .context("a failed sync must stop the node")?;
        }
        if self.node.pid().is_none() {
            preload.discard_unsynced_writes()?;
        }
        Ok(())
    }

    fn change_setting(&self, fault: Fault, sign: i64) -> Result<()> {
        let (setting, value) = match fault {
            Fault::ClockOffset { offset_ms } => (Setting::ClockOffsetMs, offset_ms),
            Fault::SlowDisk { sync_delay } => {
                (Setting::SyncDelayUs, sync_delay.as_micros().try_into()?)
            }
            Fault::DiskFull => (Setting::DiskFull, 1),
            Fault::FsyncFailure => (Setting::SyncFailure, 1),
            _ => return Ok(()),
        };
        self.get_preload()?.add_to_setting(setting, sign * value);
        Ok(())
    }

    fn get_preload(&self) -> Result<&PreloadControl> {
        self.preload.as_ref().context("the fault requires a testbed with preload = true")
    }
}
