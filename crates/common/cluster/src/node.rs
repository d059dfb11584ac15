//! One node process: start, signal and observe.

use std::{
    ffi::OsString,
    fs::{self, File},
    net::IpAddr,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep};

use crate::{Listener, Metrics, Usage, address::NodeAddresses, metrics::fetch_text};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const LOG_TAIL_LINE_COUNT: usize = 20;

/// A relay or directory node, which may be stopped and started any number of times.
pub struct Node {
    /// Unique name, such as `relay-2-0` or `directory-1`.
    pub name: String,
    /// Directory with the node's config, keys, log and data directory.
    pub root_directory: PathBuf,
    /// The config file.
    pub config_path: PathBuf,
    /// The data directory, which holds neither config nor keys.
    pub data_directory: PathBuf,
    /// URL of the Prometheus metrics.
    pub metrics_url: String,
    /// The sockets to which devices and other nodes connect.
    pub listeners: Vec<Listener>,
    /// The element of `listeners` for replication, which is reserved on a single-node relay too.
    pub replication_listener: Listener,
    /// Source address of the node's outgoing connections, if the cluster is proxied.
    pub source_address: Option<IpAddr>,
    /// Whether the node runs on this machine.
    pub is_local: bool,
    binary: Mutex<PathBuf>,
    subcommand: &'static str,
    readiness_url: String,
    state: Mutex<ProcessState>,
}

/// Additions to a node's command line and environment.
#[derive(Clone, Default)]
pub struct LaunchOptions {
    /// A program and its arguments that `exec` the node, such as `taskset`.
    pub wrapper: Vec<OsString>,
    /// Environment variables.
    pub environment: Vec<(OsString, OsString)>,
}

/// With the value `true`, a relay may use a mirror on its own machine. Unlike the config key, an
/// earlier release ignores it.
pub const SAME_MACHINE_MIRROR_VARIABLE: &str = "VIREO_ALLOW_SAME_MACHINE_MIRROR";

#[derive(Default)]
struct ProcessState {
    launch_options: LaunchOptions,
    child: Option<Child>,
    exit_status: Option<ExitStatus>,
    usage_at_start: Usage,
    usage: Usage,
}

impl Node {
    pub(crate) fn new(
        binary: &Path,
        cluster_directory: &Path,
        subcommand: &'static str,
        suffix: &str,
        addresses: &NodeAddresses,
    ) -> Self {
        let name = format!("{subcommand}-{suffix}");
        let root_directory = cluster_directory.join(&name);
        let metrics_address = &addresses.metrics.advertised_address;
        Self {
            name,
            config_path: root_directory.join("config.toml"),
            data_directory: root_directory.join("data"),
            root_directory,
            metrics_url: format!("http://{metrics_address}/metrics"),
            readiness_url: format!("http://{metrics_address}/readyz"),
            listeners: vec![addresses.service.clone(), addresses.replication.clone()],
            replication_listener: addresses.replication.clone(),
            source_address: addresses.source,
            is_local: addresses.is_local,
            binary: Mutex::new(binary.to_owned()),
            subcommand,
            state: Mutex::default(),
        }
    }

    /// Sets the options of every later start.
    pub fn set_launch_options(&self, options: LaunchOptions) {
        self.state.lock().launch_options = options;
    }

    /// Sets the executable of every later start and command.
    pub fn set_binary(&self, binary: impl Into<PathBuf>) {
        *self.binary.lock() = binary.into();
    }

    /// Starts the process unless it is running. It does not wait for readiness.
    pub fn start(&self) -> Result<()> {
        ensure!(self.is_local, "{} belongs to another host", self.name);
        let mut state = self.state.lock();
        if state.get_running_child().is_some() {
            return Ok(());
        }
        let mut arguments = state.launch_options.wrapper.clone();
        arguments.push(self.binary.lock().clone().into());
        let log = File::options().create(true).append(true).open(self.log_path())?;
        let mut command = Command::new(&arguments[0]);
        command
            .args(&arguments[1..])
            .args([self.subcommand, "run", "--config"])
            .arg(&self.config_path);
        command.env(SAME_MACHINE_MIRROR_VARIABLE, "true");
        command.envs(state.launch_options.environment.clone());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        state.child = Some(
            crate::spawn_child(command)
                .with_context(|| format!("cannot run {:?} for {}", arguments[0], self.name))?,
        );
        state.exit_status = None;
        state.usage_at_start = state.usage;
        Ok(())
    }

    /// Calls [`Self::start`] on a blocking thread. All spawns of a process share one queue, in which
    /// a caller can wait for seconds while its runtime has timers and a fault proxy to serve.
    pub async fn start_async(self: &std::sync::Arc<Self>) -> Result<()> {
        let node = self.clone();
        tokio::task::spawn_blocking(move || node.start()).await?
    }

    /// Returns the process id if the node is running.
    pub fn pid(&self) -> Option<u32> {
        self.state.lock().get_running_child().map(|child| child.id())
    }

    /// Returns how the latest process ended, or `None` if it is running or was never started.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        let mut state = self.state.lock();
        state.get_running_child();
        state.exit_status
    }

    /// Sends `signal` to the process if it is running.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let mut state = self.state.lock();
        state.update_usage();
        match state.get_running_child() {
            Some(child) => kill_process(Pid::from_child(child), signal)
                .with_context(|| format!("cannot signal {}", self.name)),
            None => Ok(()),
        }
    }

    /// Sends SIGKILL and waits until the process has exited.
    pub async fn kill(&self) -> Result<()> {
        let pid = self.pid();
        self.send_signal(Signal::KILL)?;
        while pid.is_some() && self.pid() == pid {
            sleep(Duration::from_millis(2)).await;
        }
        Ok(())
    }

    /// Waits until the process has exited.
    pub async fn wait_for_exit(&self, timeout: Duration) -> Result<ExitStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(status) = self.exit_status() {
                return Ok(status);
            }
            ensure!(
                Instant::now() < deadline,
                "{} has not exited after {timeout:?}:\n{}",
                self.name,
                self.read_log_tail()
            );
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether the node reports that it is ready.
    pub async fn is_ready(&self) -> bool {
        self.fetch_readiness().await.is_ok()
    }

    /// Returns the body of a successful answer of `/readyz`.
    pub async fn fetch_readiness(&self) -> Result<String> {
        fetch_text(&self.readiness_url).await
    }

    /// Waits until the node is ready. Fails with the end of its log if it exits or `timeout` passes.
    pub async fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        while !self.is_ready().await {
            if let Some(status) = self.exit_status() {
                bail!(
                    "{} ended with {status} before it was ready:\n{}",
                    self.name,
                    self.read_log_tail()
                );
            }
            ensure!(
                Instant::now() < deadline,
                "{} is not ready after {timeout:?}:\n{}",
                self.name,
                self.read_log_tail()
            );
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Fetches the node's Prometheus metrics.
    pub async fn fetch_metrics(&self) -> Result<Metrics> {
        Ok(Metrics::parse(&fetch_text(&self.metrics_url).await?))
    }

    /// Runs `vireo --json admin --config CONFIG` with `arguments` and returns its output lines.
    pub async fn run_admin_command(&self, arguments: &[&str]) -> Result<Vec<serde_json::Value>> {
        let mut command = tokio::process::Command::new(self.binary.lock().clone());
        command.args(["--json", "admin", "--config"]).arg(&self.config_path).args(arguments);
        let output = command.kill_on_drop(true).output().await?;
        let stdout = String::from_utf8_lossy(&output.stdout);
        ensure!(
            output.status.success(),
            "admin command {arguments:?} failed on {}: {stdout}",
            self.name
        );
        Ok(stdout.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
    }

    /// Returns the node's CPU time and memory. A process that exited by itself counts as last read.
    pub fn read_usage(&self) -> Usage {
        let mut state = self.state.lock();
        state.update_usage();
        state.usage
    }

    /// Returns the allocated size of the files in the data directory.
    pub fn measure_storage_bytes(&self) -> u64 {
        use std::os::unix::fs::MetadataExt;
        // A running node deletes files during the walk; those count as zero.
        let entries = walkdir::WalkDir::new(&self.data_directory).into_iter();
        entries
            .filter_map(|entry| entry.ok()?.metadata().ok())
            .map(|metadata| metadata.blocks() * 512)
            .sum()
    }

    /// Returns the path of the file that receives the stdout and stderr of all starts.
    pub fn log_path(&self) -> PathBuf {
        self.root_directory.join("node.log")
    }

    /// Returns the last lines of the log.
    pub fn read_log_tail(&self) -> String {
        let log = fs::read(self.log_path()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    pub(crate) fn kill_blocking(&self) {
        if let Some(child) = &mut self.state.lock().child {
            // Both calls fail only if the process no longer exists.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl ProcessState {
    fn get_running_child(&mut self) -> Option<&Child> {
        if let Ok(Some(status)) = self.child.as_mut()?.try_wait() {
            self.child = None;
            self.exit_status = Some(status);
            self.usage = Usage { resident_bytes: 0, anonymous_bytes: 0, ..self.usage };
        }
        self.child.as_ref()
    }

    fn update_usage(&mut self) {
        if let Some(Ok(usage)) =
            self.child.as_ref().map(|child| self.usage_at_start.add_process(child.id()))
        {
            self.usage = Usage {
                peak_resident_bytes: usage.peak_resident_bytes.max(self.usage.peak_resident_bytes),
                ..usage
            };
        }
    }
}
