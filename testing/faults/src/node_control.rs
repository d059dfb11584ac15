//! The effects of overlapping faults on one node's process, disk and clock.

use std::{
    fs,
    path::PathBuf,
    process::ExitStatus,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use tokio::{sync::Mutex, task::spawn_blocking, time::sleep};
use vireo_cluster::{Node, Signal};
use vireo_protocol::RelayId;
use vireo_storage::remove_restart_records;

use crate::network::packet_limit::{add_packet_limit, remove_packet_limit};
use crate::{
    Fault,
    disk::{
        files::{copy_directory, erase_directory, flip_random_bit},
        interface::Setting,
        preload::PreloadControl,
    },
};

/// Time for a node to exit after it has received a disk error.
const DISK_ERROR_EXIT_TIMEOUT: Duration = Duration::from_secs(30);
/// Time for a single node to become ready, which shows that it has survived a full disk.
const FULL_DISK_READY_TIMEOUT: Duration = Duration::from_secs(10);
const CRASH_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The exit code of a node that has reported an error, unlike a panic or a signal.
const ERROR_EXIT_CODE: i32 = 1;

pub(crate) struct NodeControl {
    node: Arc<Node>,
    relay: Option<RelayId>,
    /// Whether the node has a Raft log, and so exits when a write to it fails.
    is_replicated: bool,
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
    /// Whether a fault other than a disk error has ended the latest process.
    is_ended_by_fault: bool,
}

impl NodeControl {
    pub(crate) fn new(
        node: Arc<Node>,
        relay: Option<RelayId>,
        is_replicated: bool,
        preload: Option<PreloadControl>,
        memory_limit_mib: Option<u64>,
    ) -> Self {
        Self {
            node,
            relay,
            is_replicated,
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
                self.discard_volatile_state()?;
            }
            Fault::BitFlip { seed } => {
                self.stop_node(&mut state).await?;
                flip_random_bit(&self.node.data_directory, seed)?;
                state.has_flipped_bit = true;
            }
            Fault::DiskErase | Fault::Destruction => self.erase_disk(&mut state).await?,
            Fault::DiskRollback { snapshot_id } => {
                self.erase_disk(&mut state).await?;
                fs::rename(self.get_snapshot_path(snapshot_id), &self.node.data_directory)?;
            }
            Fault::DiskSnapshot { snapshot_id } => {
                state.pause_count += 1;
                self.node.send_signal(Signal::STOP)?;
                self.write_snapshot(snapshot_id).await?;
            }
            Fault::ProcessPause => {
                state.pause_count += 1;
                self.node.send_signal(Signal::STOP)?;
            }
            Fault::DiskFull | Fault::FsyncFailure => state.disk_error_count += 1,
            Fault::PacketLimit { packets_per_s } => add_packet_limit(&self.node, packets_per_s)?,
            _ => {}
        }
        Ok(())
    }

    pub(crate) async fn remove_fault(&self, fault: Fault) -> Result<()> {
        let mut state = self.state.lock().await;
        self.change_setting(fault, -1)?;
        match fault {
            Fault::ProcessKill
            | Fault::PowerLoss
            | Fault::BitFlip { .. }
            | Fault::DiskErase
            | Fault::DiskRollback { .. } => state.stop_count -= 1,
            Fault::ProcessPause | Fault::DiskSnapshot { .. } => state.pause_count -= 1,
            Fault::DiskFull | Fault::FsyncFailure => state.disk_error_count -= 1,
            Fault::Decommission => self.erase_disk(&mut state).await?,
            Fault::PacketLimit { packets_per_s } => {
                return remove_packet_limit(&self.node, packets_per_s);
            }
            _ => return Ok(()),
        }
        self.resume_node(&mut state).await
    }

    /// See [`crate::Testbed::lose_power_during`].
    pub(crate) async fn lose_power_during(
        &self,
        crash_point: usize,
        operation: impl Future<Output = ()>,
    ) -> Result<bool> {
        let preload = self.get_preload()?;
        if self.node.pid().is_none() {
            preload.truncate_partial_records()?;
        }
        preload.set_crash_countdown(crash_point);
        let wait_for_crash = async {
            while !preload.has_reached_crash_point() {
                sleep(CRASH_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = operation => {}
            () = wait_for_crash => {}
        }
        let has_crashed = preload.set_crash_countdown(0);
        if has_crashed {
            self.node.kill().await?;
            self.discard_volatile_state()?;
        }
        Ok(has_crashed)
    }

    fn discard_volatile_state(&self) -> Result<()> {
        remove_restart_records(&format!("-{}", self.node.replication_listener.advertised_address))?;
        if let Some(relay) = self.relay {
            remove_restart_records(&relay.to_string())?;
        }
        self.get_preload()?.discard_unsynced_writes()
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
        self.check_exit_status(|_| may_be_down)
    }

    /// Fails if the node has exited with a status that `is_expected` rejects.
    fn check_exit_status(&self, is_expected: impl FnOnce(ExitStatus) -> bool) -> Result<()> {
        if let Some(status) = self.node.exit_status() {
            ensure!(
                is_expected(status),
                "{} ended unexpectedly with {status}:\n{}",
                self.node.name,
                self.node.read_log_tail()
            );
        }
        Ok(())
    }

    async fn stop_node(&self, state: &mut FaultState) -> Result<()> {
        state.stop_count += 1;
        state.is_ended_by_fault |= self.node.pid().is_some() || state.has_flipped_bit;
        self.node.kill().await
    }

    async fn erase_disk(&self, state: &mut FaultState) -> Result<()> {
        self.stop_node(state).await?;
        state.has_flipped_bit = false;
        let data_directory = self.node.data_directory.clone();
        spawn_blocking(move || erase_directory(&data_directory)).await?
    }

    /// Copies the data directory once all threads of the process, which was sent SIGSTOP, have stopped.
    async fn write_snapshot(&self, snapshot_id: usize) -> Result<()> {
        let (node, snapshot_path) = (self.node.clone(), self.get_snapshot_path(snapshot_id));
        spawn_blocking(move || {
            if let Some(process_id) = node.pid().and_then(|id| Pid::from_raw(id.cast_signed())) {
                let options =
                    WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                waitid(WaitId::Pid(process_id), options)?;
            }
            copy_directory(&node.data_directory, &snapshot_path)
        })
        .await?
    }

    fn get_snapshot_path(&self, snapshot_id: usize) -> PathBuf {
        self.node.root_directory.join(format!("snapshot-{snapshot_id}"))
    }

    /// Continues or starts the node, unless a fault still stops it.
    ///
    /// A node that was paused after a disk error exits only now, so this handles those errors.
    async fn resume_node(&self, state: &mut FaultState) -> Result<()> {
        if state.stop_count + state.pause_count > 0 || self.excess_memory_mib.get().is_some() {
            return Ok(());
        }
        let process_id = self.node.pid();
        self.node.send_signal(Signal::CONT)?;
        if process_id.is_some() && state.disk_error_count > 0 {
            return Ok(());
        }
        let [failed_write, failed_sync] =
            [Setting::DiskFull, Setting::SyncFailure].map(|setting| {
                let failed_id = self.preload.as_ref()?.take_failed_process_id(setting)?;
                process_id.is_none_or(|id| id == failed_id).then_some(setting)
            });
        let disk_error = failed_sync.or(failed_write);
        if process_id.is_some() && !self.wait_for_exit_after(disk_error).await? {
            return Ok(());
        }
        let may_have_any_status =
            std::mem::take(&mut state.is_ended_by_fault) || state.has_flipped_bit;
        self.check_exit_status(|status| {
            may_have_any_status || (disk_error.is_some() && status.code() == Some(ERROR_EXIT_CODE))
        })?;
        match &self.preload {
            Some(preload) if failed_sync.is_some() => preload.discard_unsynced_writes()?,
            Some(preload) => preload.truncate_partial_records()?,
            None => {}
        }
        self.node.start_async().await
    }

    /// Returns whether the running node has exited because of `disk_error`, whose fault has ended.
    async fn wait_for_exit_after(&self, disk_error: Option<Setting>) -> Result<bool> {
        let exit = self.node.wait_for_exit(DISK_ERROR_EXIT_TIMEOUT);
        match disk_error {
            None => Ok(false),
            Some(Setting::SyncFailure) => {
                exit.await.map(|_| true).context("a failed sync must stop the node")
            }
            // It keeps running if only a checkpoint or a compaction has failed.
            Some(_) if self.is_replicated => Ok(exit.await.is_ok()),
            // A single node waits for free space, except during its start-up.
            Some(_) => {
                let readiness = self.node.wait_until_ready(FULL_DISK_READY_TIMEOUT).await;
                Ok(readiness.is_err() && self.node.pid().is_none())
            }
        }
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
