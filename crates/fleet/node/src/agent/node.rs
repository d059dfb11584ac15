//! One node on the agent's machine: its files, its supervision and its report.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use vireo_config::{replace_private_file, write_federation_file, write_key_file};
use vireo_fleet_core::{Action, GroupMember, GroupReport, NodeReport};
use vireo_protocol::SecretKey;
use vireo_relay::RelayConfig;
use vireo_relay::admin::{AdminClient, NodeStatus};
use vireo_replication::{Bootstrap, Role, Status, request_bootstrap};

use super::Assignment;
use super::process::{Launcher, Process};
use super::progress::CopyProgress;
use crate::files::{read_json_file, write_json_file};
use crate::node_config::*;

pub(super) struct Node {
    cell_index: usize,
    directory: PathBuf,
    /// The voters when it was created.
    first_peers: Vec<String>,
    state: Mutex<State>,
}

struct State {
    process: Process,
    /// The last attempt to start the process, or the agent's start if it has found one running.
    start_time: Option<Instant>,
    start_error: Option<String>,
    /// Whether this process has been a member of its group.
    has_joined: bool,
    /// Present until the node has first joined. A later failure may come from an upgrade, which it must stop.
    progress: Option<CopyProgress>,
    congestion_time: Option<Instant>,
    /// Whether an action is stopping the process.
    is_stopping: bool,
}

/// Until it is dropped, the node is reported as not running, and is not started.
pub(super) struct StopGuard(Option<Arc<Node>>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.iter().for_each(|node| node.state.lock().is_stopping = false);
    }
}

impl Node {
    /// Also deletes what an interrupted creation or deletion has left.
    pub fn open_all(nodes_directory: &Path) -> Result<BTreeMap<usize, Arc<Self>>> {
        let mut nodes = BTreeMap::new();
        for entry in fs::read_dir(nodes_directory)? {
            let (name, path) = entry
                .map(|entry| (entry.file_name().to_string_lossy().into_owned(), entry.path()))?;
            if let Some(Ok(cell_index)) = name.strip_prefix(DIRECTORY_PREFIX).map(str::parse) {
                nodes.insert(cell_index, Arc::new(Self::open(path, cell_index)?));
            } else if name.starts_with(TEMPORARY_PREFIX) {
                fs::remove_dir_all(path)?;
            }
        }
        Ok(nodes)
    }

    /// The directory appears complete or not at all.
    pub fn create(
        nodes_directory: &Path,
        cell_index: usize,
        key: &SecretKey,
        peers: Vec<String>,
        is_founder: bool,
    ) -> Result<Self> {
        let files = TempDir::with_prefix_in(TEMPORARY_PREFIX, nodes_directory)?;
        let data_directory = files.path().join(DATA_DIRECTORY_NAME);
        fs::create_dir(&data_directory)?;
        if is_founder {
            request_bootstrap(&data_directory, Bootstrap::NewGroup)?;
        }
        fs::File::create(files.path().join(NEW_NODE_FILE_NAME))?;
        write_key_file(&files.path().join(KEY_FILE_NAME), key)?;
        write_json_file(&files.path().join(PEERS_FILE_NAME), &peers)?;
        let directory = nodes_directory.join(format!("{DIRECTORY_PREFIX}{cell_index}"));
        fs::rename(files.path(), &directory)?;
        fs::File::open(nodes_directory)?.sync_all()?;
        Self::open(directory, cell_index)
    }

    fn open(directory: PathBuf, cell_index: usize) -> Result<Self> {
        let mut process = Process::open(&directory);
        let start_time = process.is_running().then(Instant::now);
        let state = State {
            process,
            start_time,
            start_error: None,
            has_joined: false,
            congestion_time: None,
            progress: directory.join(NEW_NODE_FILE_NAME).exists().then(CopyProgress::default),
            is_stopping: false,
        };
        let first_peers = read_json_file(&directory.join(PEERS_FILE_NAME))?;
        Ok(Self { cell_index, directory, first_peers, state: Mutex::new(state) })
    }

    /// Moves the files of the stopped node to a directory that dropping the result deletes.
    pub fn detach_files(&self) -> Result<TempDir> {
        let files = TempDir::with_prefix_in(
            TEMPORARY_PREFIX,
            self.directory.parent().context("no parent directory")?,
        )?;
        fs::rename(&self.directory, files.path())?;
        Ok(files)
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE_NAME)
    }

    pub fn create_client(&self) -> Result<AdminClient> {
        Ok(AdminClient::new(&self.directory.join(DATA_DIRECTORY_NAME))?)
    }

    /// Starts the process unless it runs, or has just been started. Stops that of a cell that no longer serves.
    pub fn keep_running(&self, assignment: &Assignment, launcher: &Launcher) {
        let mut state = self.state.lock();
        if state.is_stopping || !self.directory.exists() {
            return;
        }
        if assignment.cells.get(self.cell_index).is_some_and(|cell| !cell.is_serving()) {
            state.start_error =
                state.process.send_signal(Signal::TERM).err().map(|error| format!("{error:#}"));
            return;
        }
        // A log that cannot be rotated must not stop the node.
        let _ = state.process.rotate_log();
        if state.process.is_running()
            || state.start_time.is_some_and(|time| time.elapsed() < MIN_START_INTERVAL)
        {
            return;
        }
        (state.start_time, state.has_joined) = (Some(Instant::now()), false);
        let mut start_process = || {
            let (config_text, federation_path) =
                (self.format_config(assignment)?, self.directory.join(FEDERATION_FILE_NAME));
            replace_private_file(&self.get_config_path(), &config_text)?;
            let _ = fs::remove_file(&federation_path);
            write_federation_file(&federation_path, &assignment.settings.federation)?;
            state.process.start(launcher, &self.get_config_path(), config_text)
        };
        state.start_error = start_process().err().map(|error| format!("{error:#}"));
        tracing::info!(cell_index = self.cell_index, error = state.start_error, "starting a node");
    }

    /// Hides the node from later reports if `action` stops it.
    pub fn begin_action(self: &Arc<Self>, action: &Action) -> Result<StopGuard> {
        if !matches!(action, Action::DeleteNode | Action::RestartNode) {
            return Ok(StopGuard(None));
        }
        ensure!(
            !std::mem::replace(&mut self.state.lock().is_stopping, true),
            "the node is already stopping"
        );
        Ok(StopGuard(Some(self.clone())))
    }

    /// A leader passes its leadership on before it exits.
    pub async fn stop_process(&self) -> Result<()> {
        for signal in [Signal::TERM, Signal::KILL] {
            self.state.lock().process.send_signal(signal)?;
            let wait_for_exit = async {
                while self.state.lock().process.is_running() {
                    sleep(EXIT_POLL_INTERVAL).await;
                }
            };
            if timeout(EXIT_TIMEOUT, wait_for_exit).await.is_ok() {
                self.state.lock().start_time = None;
                return Ok(());
            }
        }
        bail!(
            "the node of cell {} did not exit within {EXIT_TIMEOUT:?} of SIGKILL",
            self.cell_index
        )
    }

    pub async fn create_report(&self, assignment: &Assignment, launcher: &Launcher) -> NodeReport {
        let start_time = self.state.lock().start_time;
        let fetch_status = async {
            let client = self.create_client()?;
            anyhow::Ok(tokio::try_join!(
                client.get::<NodeStatus>("/status", &()),
                client.get::<Status>("/replication", &())
            )?)
        };
        let statuses = timeout(STATUS_TIMEOUT, fetch_status).await.ok().and_then(Result::ok);
        let mut state = self.state.lock();
        let is_running = !state.is_stopping && state.process.is_running();
        // An answer of a process that has ended since says nothing about the current one.
        let statuses = statuses.filter(|_| is_running && state.start_time == start_time);
        let is_outdated = state.process.launch.as_ref().is_some_and(|launch| {
            launcher
                .read_binary_version()
                .is_some_and(|version| launch.binary_version != Some(version))
                || self.format_config(assignment).is_ok_and(|text| text != launch.config_text)
        });
        let mut report = NodeReport {
            cell_index: self.cell_index,
            is_running,
            is_outdated,
            ..NodeReport::default()
        };
        if let Some((node, replication)) = statuses {
            state.has_joined |= replication.is_ready;
            state.congestion_time =
                node.is_link_congested.then(Instant::now).or(state.congestion_time);
            report.was_congested =
                state.congestion_time.is_some_and(|time| time.elapsed() < CONGESTION_MEMORY);
            add_statuses(&mut report, node, replication);
        }
        report.is_joining = !state.has_joined
            && (!is_running || state.start_time.is_none_or(|time| time.elapsed() < JOIN_TIMEOUT));
        if state.has_joined && state.progress.take().is_some() {
            // If the file remains, the next agent tries again.
            _ = fs::remove_file(self.directory.join(NEW_NODE_FILE_NAME));
        }
        if let Some(progress) = &mut state.progress {
            let data_directory = self.directory.join(DATA_DIRECTORY_NAME);
            report.is_stalled = progress.measure_stall(&data_directory, Instant::now())
                > assignment.settings.config.replacement_delay.max(MIN_STALL_TIMEOUT);
        }
        if report.group.is_none() {
            report.error =
                state.start_error.clone().or_else(|| state.process.read_last_log_line().ok());
            let config = RelayConfig::load(&self.get_config_path())
                .ok()
                .and_then(|config| config.replication);
            report.peers = Vec::from_iter(
                config.and_then(|config| config.read_peers().ok()).unwrap_or_default(),
            );
        }
        report
    }

    fn format_config(&self, Assignment { machine, settings, .. }: &Assignment) -> Result<String> {
        let has_certificate = settings.certificate_pem.is_some();
        let config = build_node_config(
            &settings.config,
            has_certificate,
            machine,
            self.cell_index,
            &self.first_peers,
        );
        Ok(format!(
            "# The fleet's agent replaces this file. Edit [relay] in fleet.toml.\n{}",
            config.map_err(anyhow::Error::msg)?
        ))
    }
}

fn add_statuses(report: &mut NodeReport, node: NodeStatus, replication: Status) {
    let members = replication.members.iter().map(|member| GroupMember {
        address: member.address.clone(),
        is_voter: member.role == Role::Voter,
        is_responsive: !replication.unresponsive_members.contains(&member.address),
    });
    let leader = replication.leader.as_ref().filter(|_| replication.is_ready);
    report.group = leader.map(|leader| GroupReport {
        term: replication.term,
        leader: leader.address.clone(),
        leader_api_address: leader
            .service_addresses
            .first()
            .and_then(|url| Some(url.strip_prefix("https://")?.to_owned())),
        members: members.collect(),
    });
    let unavailable_reason = node.unavailable_reason.filter(|_| node.is_leader);
    report.is_ready = report.group.is_some() && node.lease_remaining_seconds > 0;
    report.is_impaired = !node.has_disk_space || node.is_damaged || node.lease_error.is_some();
    report.error = node.lease_error.or(unavailable_reason);
    (report.account_count, report.pending_message_count) =
        (node.account_count, node.pending_message_count);
    report.connection_count = node.connection_count;
}

const DIRECTORY_PREFIX: &str = "cell-";
const TEMPORARY_PREFIX: &str = "temporary-";
const PEERS_FILE_NAME: &str = "first-peers.json";
const NEW_NODE_FILE_NAME: &str = "new";
const MIN_START_INTERVAL: Duration = Duration::from_secs(2);
/// A node that its leader does not even list as a learner after this long has been removed.
const JOIN_TIMEOUT: Duration = Duration::from_secs(60);
/// Above the time to start a large store, and to apply the log after a copy.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(120);
const CONGESTION_MEMORY: Duration = Duration::from_mins(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const EXIT_TIMEOUT: Duration = Duration::from_secs(15);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(25);
