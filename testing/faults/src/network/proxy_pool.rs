//! Running the proxy in this process or in child processes.

use std::{
    ffi::OsString,
    io::{self, BufRead, BufReader, Write},
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::proxy::{ProxyConfig, start_proxy};

const READY_LINE: &str = "ready\n";

/// Where the proxy runs.
#[derive(Clone, Debug, Default)]
pub enum ProxyPlacement {
    /// As tasks of the caller's Tokio runtime, which suits small federations.
    #[default]
    InProcess,
    /// In child processes, over which the kernel spreads the connections.
    Processes {
        /// A program that calls [`run_proxy_process`] when given `arguments`.
        program: PathBuf,
        /// The arguments of `program`.
        arguments: Vec<OsString>,
        /// Number of single-threaded processes. Each holds one descriptor per listener of the
        /// federation and two per connection, within its open-file limit.
        process_count: usize,
    },
}

/// Runs one proxy process: reads its config from stdin and serves until it is killed.
///
/// Call it outside a Tokio runtime.
pub fn run_proxy_process() -> Result<()> {
    let config =
        serde_json::from_reader(io::stdin().lock()).context("invalid proxy config on stdin")?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut tasks = start_proxy(&config)?;
        io::stdout().write_all(READY_LINE.as_bytes())?;
        Err(tasks.join_next().await.context("the proxy config has no listener")??)
            .context("the fault proxy failed")
    })
}

#[derive(Default)]
pub(crate) struct ProxyPool {
    tasks: Mutex<JoinSet<io::Error>>,
    children: Mutex<Vec<Child>>,
}

impl ProxyPool {
    pub(crate) fn start(placement: &ProxyPlacement, config: &ProxyConfig) -> Result<Self> {
        let mut pool = Self::default();
        let ProxyPlacement::Processes { program, arguments, process_count } = placement else {
            *pool.tasks.get_mut() = start_proxy(config)?;
            return Ok(pool);
        };
        ensure!(*process_count > 0, "process_count is 0, expected at least 1");
        let config = serde_json::to_vec(config)?;
        for _ in 0..*process_count {
            let mut command = Command::new(program);
            command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut child = vireo_cluster::spawn_child(command)
                .with_context(|| format!("cannot run {program:?}"))?;
            let (mut stdin, stdout) =
                child.stdin.take().zip(child.stdout.take()).expect("both are piped");
            pool.children.get_mut().push(child);
            stdin.write_all(&config)?;
            drop(stdin);
            let mut line = String::new();
            BufReader::new(stdout).read_line(&mut line)?;
            ensure!(
                line == READY_LINE,
                "the fault proxy printed {line:?}, expected {READY_LINE:?}"
            );
        }
        Ok(pool)
    }

    pub(crate) fn list_process_ids(&self) -> Vec<u32> {
        self.children.lock().iter().map(Child::id).collect()
    }

    pub(crate) fn check_health(&self) -> Result<()> {
        if let Some(error) = self.tasks.lock().try_join_next() {
            bail!("the fault proxy failed: {}", error?);
        }
        for child in self.children.lock().iter_mut() {
            if let Some(status) = child.try_wait()? {
                bail!("fault proxy process {} ended with {status}", child.id());
            }
        }
        Ok(())
    }
}

impl Drop for ProxyPool {
    fn drop(&mut self) {
        for child in self.children.get_mut() {
            // Both calls fail only if the process no longer exists.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
