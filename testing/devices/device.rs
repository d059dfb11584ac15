//! One device's profile, clock, network and process.

use std::path::PathBuf;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Child;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use vireo_client::Entry;
use vireo_faults::WallClock;
use vireo_protocol::{AccountId, SecretKey, decode};

use crate::proxy::Proxy;
use crate::worker::{Command, Event, Origin, WORKER_VARIABLE};

/// Carries the index of a run and its event; `None` is the end of its output.
pub type EventSender = mpsc::UnboundedSender<(usize, Option<Event>)>;

pub struct Device {
    pub origin: Origin,
    pub proxy: Proxy,
    pub process: Option<Process>,
    directory: PathBuf,
    clock: WallClock,
    clock_offset_ms: i64,
}

pub struct Process {
    pub run_index: usize,
    pub is_ready: bool,
    pub running_command_count: usize,
    child: Child,
    output_reader: JoinHandle<()>,
}

impl Device {
    pub async fn create(directory: PathBuf, origin: Origin) -> Self {
        let clock = WallClock::create(&directory.join("clock")).unwrap();
        Self {
            origin,
            proxy: Proxy::start().await,
            process: None,
            directory,
            clock,
            clock_offset_ms: 0,
        }
    }

    pub fn start_process(&mut self, run_index: usize, events: EventSender) {
        let arguments = serde_json::to_string(&(self.directory.join("profile"), &self.origin));
        let mut child = tokio::process::Command::new(std::env::current_exe().unwrap())
            .args(["worker::run_device", "--exact", "--ignored", "--nocapture", "--quiet"])
            .env_clear()
            .envs(self.clock.build_environment())
            .env(WORKER_VARIABLE, arguments.unwrap())
            .env("HTTPS_PROXY", format!("http://{}", self.proxy.address))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let output_reader = tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                let [event] = serde_json::from_str(&line).unwrap_or([Event::Text(line)]);
                let _ = events.send((run_index, Some(event)));
            }
            let _ = events.send((run_index, None));
        });
        self.process = Some(Process {
            run_index,
            is_ready: false,
            running_command_count: 0,
            child,
            output_reader,
        });
    }

    /// Sends SIGKILL, and waits until all events of the process are in the channel.
    pub async fn kill_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.child.kill().await.unwrap();
            process.output_reader.await.unwrap();
        }
    }

    pub fn is_ready(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.is_ready)
    }

    pub async fn send_command(&mut self, command: &Command) {
        let Some(process) = &mut self.process else { return };
        process.running_command_count += 1;
        let line = serde_json::to_string(command).unwrap() + "\n";
        // The end of its output reports a process that has exited.
        let _ = process.child.stdin.as_mut().unwrap().write_all(line.as_bytes()).await;
    }

    pub fn set_clock_offset(&mut self, offset_ms: i64) {
        self.clock.add_offset(offset_ms - self.clock_offset_ms);
        self.clock_offset_ms = offset_ms;
    }

    /// Copies a snapshot of the profile, which the process goes on using.
    pub fn create_backup(&self) {
        let path = self.directory.join(BACKUP_FILE_NAME);
        std::fs::write(&path, []).unwrap();
        self.open_database().execute("VACUUM INTO ?", [path.to_str().unwrap()]).unwrap();
    }

    /// Replaces the profile with the last backup. No process may be running.
    pub fn restore_backup(&self) {
        let profile = self.directory.join("profile");
        std::fs::remove_dir_all(&profile).unwrap();
        std::fs::create_dir(&profile).unwrap();
        std::fs::copy(self.directory.join(BACKUP_FILE_NAME), profile.join("profile.sqlite"))
            .unwrap();
    }

    /// Returns the account key, if the complete profile has it, and the device key.
    pub fn load_keys(&self) -> (Option<SecretKey>, SecretKey) {
        let sql = "SELECT value FROM properties WHERE name = 'identity'";
        let identity: Vec<u8> = self.open_database().query_row(sql, [], |row| row.get(0)).unwrap();
        let (_, account_seed, device_seed, _): (AccountId, Option<_>, _, [u8; 32]) =
            decode(&identity).unwrap();
        (account_seed.map(SecretKey::from_seed), SecretKey::from_seed(device_seed))
    }

    pub fn load_history(&self) -> Vec<Entry> {
        let database = self.open_database();
        let sql = "SELECT entry FROM history ORDER BY incarnation, position";
        let mut statement = database.prepare(sql).unwrap();
        let rows = statement.query_map([], |row| row.get::<_, Vec<u8>>(0)).unwrap();
        rows.map(|bytes| decode(&bytes.unwrap()).unwrap()).collect()
    }

    pub fn read_profile_files(&self) -> Vec<u8> {
        let files = self.directory.join("profile").read_dir().unwrap();
        files.flat_map(|file| std::fs::read(file.unwrap().path()).unwrap_or_default()).collect()
    }

    fn open_database(&self) -> rusqlite::Connection {
        rusqlite::Connection::open(self.directory.join("profile/profile.sqlite")).unwrap()
    }
}

const BACKUP_FILE_NAME: &str = "backup.sqlite";
