//! The process of a node, which outlives the agent that started it.
//!
//! Its standard input is a locked file, so the lock shows whether it runs, also to a later agent.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::SystemTime;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use crate::files::{open_lock_file, read_json_file};

/// How an agent starts its nodes.
pub struct Launcher {
    /// The `vireo` binary. An upgrade replaces this file.
    pub binary: PathBuf,
    /// Starts a process.
    pub spawn_process: fn(Command) -> io::Result<Child>,
}

impl Launcher {
    pub(super) fn read_binary_version(&self) -> Option<BinaryVersion> {
        let metadata = self.binary.metadata().ok()?;
        Some((metadata.len(), metadata.modified().ok()?))
    }
}

/// The size and the modification time of the binary.
pub(super) type BinaryVersion = (u64, SystemTime);

/// What a process was started with.
#[derive(Serialize, Deserialize)]
pub(super) struct Launch {
    process_id: u32,
    pub binary_version: Option<BinaryVersion>,
    pub config_text: String,
}

pub(super) struct Process {
    directory: PathBuf,
    /// Absent if an earlier agent has started it.
    child: Option<Child>,
    pub launch: Option<Launch>,
}

impl Process {
    pub fn open(directory: &Path) -> Self {
        let launch = read_json_file(&directory.join(LAUNCH_FILE_NAME)).ok();
        Self { directory: directory.to_owned(), child: None, launch }
    }

    pub fn is_running(&mut self) -> bool {
        match self.child.as_mut().map(Child::try_wait) {
            Some(Ok(status)) => status.is_none(),
            _ => File::open(self.directory.join(LOCK_FILE_NAME))
                .is_ok_and(|file| file.try_lock().is_err()),
        }
    }

    pub fn start(
        &mut self,
        launcher: &Launcher,
        config_path: &Path,
        config_text: String,
    ) -> Result<()> {
        let (lock, launch_path) = (
            open_lock_file(&self.directory.join(LOCK_FILE_NAME))?,
            self.directory.join(LAUNCH_FILE_NAME),
        );
        lock.try_lock().context("the node's previous process has not ended")?;
        // The id of the previous process must never be taken for this one's.
        fs::write(&launch_path, "")?;
        let log =
            File::options().create(true).append(true).open(self.directory.join(LOG_FILE_NAME))?;
        let binary_version = launcher.read_binary_version();
        let mut command = Command::new(&launcher.binary);
        command.args(["relay", "run", "--config"]).arg(config_path);
        command.stdin(lock).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = (launcher.spawn_process)(command)
            .with_context(|| format!("cannot run {}", launcher.binary.display()))?;
        let launch =
            self.launch.insert(Launch { process_id: child.id(), binary_version, config_text });
        self.child = Some(child);
        Ok(fs::write(launch_path, serde_json::to_vec(launch)?)?)
    }

    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if self.is_running() {
            let process_id = self
                .launch
                .as_ref()
                .and_then(|launch| Pid::from_raw(launch.process_id.try_into().ok()?));
            let describe_error = || {
                format!(
                    "the id of the process in {} is unknown; end it by hand",
                    self.directory.display()
                )
            };
            kill_process(process_id.with_context(describe_error)?, signal)?;
        }
        Ok(())
    }

    pub fn read_last_log_line(&self) -> io::Result<String> {
        let (mut log, mut tail) = (File::open(self.directory.join(LOG_FILE_NAME))?, Vec::new());
        log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(MAX_LOG_LINE_BYTES)))?;
        log.take(MAX_LOG_LINE_BYTES).read_to_end(&mut tail)?;
        Ok(String::from_utf8_lossy(&tail).trim().lines().next_back().unwrap_or_default().to_owned())
    }

    /// Keeps the log and its predecessor below [`MAX_LOG_BYTES`] each.
    pub fn rotate_log(&self) -> io::Result<()> {
        let path = self.directory.join(LOG_FILE_NAME);
        if path.metadata()?.len() > MAX_LOG_BYTES {
            fs::copy(&path, path.with_added_extension("1"))?;
            File::options().write(true).open(path)?.set_len(0)?;
        }
        Ok(())
    }
}

const LOCK_FILE_NAME: &str = "process.lock";
const LAUNCH_FILE_NAME: &str = "process.json";
const LOG_FILE_NAME: &str = "relay.log";
const MAX_LOG_LINE_BYTES: u64 = 1024;
const MAX_LOG_BYTES: u64 = 32 << 20;
