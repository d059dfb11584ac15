//! A fleet on this machine, run through the `vireo fleet` commands. Each of its machines is an agent
//! on a loopback address of its own.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::time::{sleep, timeout};
use toml::{Table, toml};
use vireo_fleet_core::{Machine, NodePort};
use vireo_protocol::{FederationInfo, FleetId, FleetRecord, MachineId, RelayId, Signed};

use crate::address::NodeAddresses;
use crate::{ClusterSpec, Listener, Node, spawn_child};

/// What a [`LocalFleet`] starts with.
#[derive(Clone, Debug)]
pub struct FleetSpec {
    /// The machines that it starts with.
    pub machine_count: usize,
    /// Further machines, which [`LocalFleet::add_machine`] can add.
    pub spare_machine_count: usize,
    /// The number of cells.
    pub cell_count: usize,
    /// TOML that is merged into `fleet.toml`.
    pub config_overrides: Table,
    /// A running fleet to use instead: its `fleet.toml`, and the host and port of each agent.
    pub external: Option<(PathBuf, Vec<(String, u16)>)>,
}

impl FleetSpec {
    /// Describes one cell for each machine.
    pub fn new(machine_count: usize) -> Self {
        Self {
            machine_count,
            spare_machine_count: 0,
            cell_count: machine_count,
            config_overrides: Table::new(),
            external: None,
        }
    }
}

/// A fleet's files and processes. Dropping it kills them.
pub struct LocalFleet {
    /// The fleet's public key.
    pub id: FleetId,
    /// The fleet's URL, which is the entry port of the first machine.
    pub url: String,
    /// The path of `fleet.toml`.
    pub config_path: PathBuf,
    /// Its first cells, each with a handle for the node that each machine may have.
    pub cells: Vec<(RelayId, Vec<Arc<Node>>)>,
    spec: FleetSpec,
    binary: PathBuf,
    root_directory: PathBuf,
    /// The host and the port of each agent.
    agents: Vec<(String, u16)>,
    /// By the name of the log file.
    processes: Mutex<BTreeMap<String, Child>>,
}

impl LocalFleet {
    /// Writes the fleet's files, unless they exist. The relay of `adopted_config` becomes its first cell.
    pub fn create(
        cluster: &ClusterSpec,
        spec: &FleetSpec,
        federation: &FederationInfo,
        adopted_config: Option<&Path>,
    ) -> Result<Self> {
        let total_count = spec.machine_count + spec.spare_machine_count;
        ensure!(
            (3..=MAX_MACHINE_COUNT).contains(&total_count),
            "the fleet has {total_count} machines, expected 3 to {MAX_MACHINE_COUNT}"
        );
        let root_directory = cluster.root_directory.canonicalize()?;
        let first_host = Ipv4Addr::new(127, 128 | federation.id.0[0], federation.id.0[1], 1);
        let (directory, url) =
            (root_directory.join("fleet"), format!("https://{first_host}:{ENTRY_PORT}"));
        let get_agent =
            |index| (Ipv4Addr::from_bits(first_host.to_bits() + index).to_string(), AGENT_PORT);
        let local_fleet =
            (directory.join("fleet.toml"), (0..total_count as u32).map(get_agent).collect());
        let (config_path, agents) = spec.external.clone().unwrap_or(local_fleet);
        ensure!(
            agents.len() == total_count,
            "{} hosts are given for the fleet's {total_count} machines",
            agents.len()
        );
        if spec.external.is_none() && !config_path.exists() {
            let federation_path = root_directory.join("federation.toml");
            vireo_config::write_federation_file(&federation_path, federation)?;
            let (option, path) = adopted_config
                .map_or(("--federation", &*federation_path), |path| ("--adopt", path));
            let mut command = Command::new(&cluster.binary);
            command
                .args([
                    "fleet",
                    "init",
                    "--url",
                    &url,
                    "--cells",
                    &spec.cell_count.to_string(),
                    option,
                ])
                .arg(path);
            let output = command.arg("--output-directory").arg(&directory).output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
        let record: Signed<FleetRecord> =
            vireo_config::load_toml(&config_path.with_file_name("fleet-record.toml"))?;
        ensure!(
            spec.external.is_none() || record.cells.len() == spec.cell_count,
            "the fleet has {} cells, expected {}",
            record.cells.len(),
            spec.cell_count
        );
        let (spec, binary, cells, processes) =
            (spec.clone(), cluster.binary.clone(), Vec::new(), Mutex::default());
        let mut fleet = Self {
            id: record.fleet,
            url: record.url.clone(),
            config_path,
            cells,
            spec,
            binary,
            root_directory,
            agents,
            processes,
        };
        if fleet.spec.external.is_none() {
            fleet.update_config(toml! {
                [relay]
                admission = { registrations = "open", moves = "open" }
                peers.allow_private_addresses = true
                rate_limits.enabled = false
            })?;
            fleet.update_config(fleet.spec.config_overrides.clone())?;
        }
        let list_nodes = |cell_index| {
            (0..total_count).map(|index| fleet.create_node_handle(index, cell_index)).collect()
        };
        fleet.cells =
            record.cells.iter().enumerate().map(|(index, &id)| (id, list_nodes(index))).collect();
        Ok(fleet)
    }

    /// Merges `overrides` into `fleet.toml`.
    pub fn update_config(&self, overrides: Table) -> Result<()> {
        crate::config::update_file(&self.config_path, overrides)
    }

    /// Starts the first machines and the controller, without waiting for the cells.
    pub async fn start(&self) -> Result<()> {
        if self.spec.external.is_some() {
            return Ok(());
        }
        for index in 0..self.spec.machine_count {
            self.add_machine(index).await?;
        }
        self.start_controller()
    }

    /// Waits until every cell is healthy and the controller has nothing to do. Returns `vireo fleet status`.
    pub async fn wait_until_settled(&self) -> Result<Value> {
        let result = timeout(SETTLING_TIMEOUT, self.run_command(&["status", "--wait"])).await;
        let Ok(result) = result else {
            let (status, doctor) =
                (self.run_command(&["status"]).await, self.run_command(&["doctor"]).await);
            anyhow::bail!(
                "the fleet has not settled after {SETTLING_TIMEOUT:?}: {status:?}\n{doctor:?}"
            );
        };
        result
    }

    /// Starts a machine's agent, and adds it to the fleet.
    pub async fn add_machine(&self, index: usize) -> Result<()> {
        let address = self.start_agent(index).await?;
        self.run_command(&["add-machine", &address]).await.map(drop)
    }

    /// Starts a machine's agent unless it runs, and returns its `HOST:PORT#MACHINE_ID`.
    pub async fn start_agent(&self, index: usize) -> Result<String> {
        let (address, directory) =
            (self.get_machine(index).get_address(), self.get_machine_directory(index));
        let mut command = Command::new(&self.binary);
        command.args([
            "fleet",
            "agent",
            "--kill-nodes-on-exit",
            "--fleet",
            &self.id.to_string(),
            "--listen",
            &address,
        ]);
        command.arg("--data-dir").arg(&directory);
        self.start_process(format!("machine-{index}"), command)?;
        let wait_for_listener = async {
            while tokio::net::TcpStream::connect(&address).await.is_err() {
                sleep(POLL_INTERVAL).await;
            }
        };
        let describe_error =
            || format!("the agent at {address} has not started; see {}.log", directory.display());
        timeout(SETTLING_TIMEOUT, wait_for_listener).await.with_context(describe_error)?;
        let id: MachineId = vireo_config::read_key_file(&directory.join("machine.key"))?.to_id();
        Ok(format!("{address}#{id}"))
    }

    /// Starts `vireo fleet run` unless it runs.
    pub fn start_controller(&self) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(["fleet", "run", "--config"]).arg(&self.config_path);
        self.start_process(CONTROLLER_NAME.into(), command)
    }

    /// Kills a machine's agent and nodes with SIGKILL.
    pub fn kill_machine(&self, index: usize) {
        self.kill_process(&format!("machine-{index}"));
    }

    /// Kills the controller with SIGKILL.
    pub fn kill_controller(&self) {
        self.kill_process(CONTROLLER_NAME);
    }

    /// Runs `vireo fleet` with `arguments`, and returns its last JSON line. An error has all lines.
    pub async fn run_command(&self, arguments: &[&str]) -> Result<Value> {
        let mut command = tokio::process::Command::new(&self.binary);
        command.args(["--json", "fleet", "--config"]).arg(&self.config_path).args(arguments);
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await?;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(
            output.status.success(),
            "`vireo fleet {}` failed: {stdout}{stderr}",
            arguments.join(" ")
        );
        Ok(serde_json::from_str(stdout.lines().next_back().unwrap_or("null"))?)
    }

    /// Returns the host of a machine.
    pub fn get_host(&self, index: usize) -> String {
        self.agents[index].0.clone()
    }

    /// Returns the `--data-dir` of a machine's agent.
    pub fn get_machine_directory(&self, index: usize) -> PathBuf {
        self.root_directory.join(format!("machine-{index}"))
    }

    /// Returns the process id of a machine's agent, if that was started.
    pub fn get_agent_process_id(&self, index: usize) -> Option<u32> {
        self.processes.lock().get(&format!("machine-{index}")).map(Child::id)
    }

    fn get_machine(&self, index: usize) -> Machine {
        Machine {
            id: MachineId([0; 32]),
            host: self.get_host(index),
            port: self.agents[index].1,
            domain: None,
            is_removed: false,
        }
    }

    /// The agent owns the process, so the handle is that of a node on another host.
    fn create_node_handle(&self, machine_index: usize, cell_index: usize) -> Arc<Node> {
        let [metrics, service, replication] =
            [NodePort::Metrics, NodePort::Api, NodePort::Replication].map(|port| {
                let machine = self.get_machine(machine_index);
                Listener {
                    listen_address: (
                        Ipv4Addr::UNSPECIFIED,
                        machine.get_node_port(cell_index, port),
                    )
                        .into(),
                    advertised_address: machine.get_node_address(cell_index, port),
                }
            });
        let addresses =
            NodeAddresses { is_local: false, source: None, metrics, service, replication };
        let suffix = format!("cell-{cell_index}-machine-{machine_index}");
        Arc::new(Node::new(&self.binary, &self.root_directory, "relay", &suffix, &addresses))
    }

    fn start_process(&self, name: String, mut command: Command) -> Result<()> {
        let mut processes = self.processes.lock();
        if processes.get_mut(&name).is_none_or(|child| !matches!(child.try_wait(), Ok(None))) {
            let log = File::options()
                .create(true)
                .append(true)
                .open(self.root_directory.join(format!("{name}.log")))?;
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            processes.insert(name, spawn_child(command)?);
        }
        Ok(())
    }

    fn kill_process(&self, name: &str) {
        self.processes.lock().remove(name).into_iter().for_each(kill_child);
    }

    /// Kills every process.
    pub fn stop(&self) {
        std::mem::take(&mut *self.processes.lock()).into_values().for_each(kill_child);
    }
}

impl Drop for LocalFleet {
    fn drop(&mut self) {
        self.stop();
    }
}

fn kill_child(mut child: Child) {
    // Both fail only for a process that has been reaped.
    let _ = child.kill().and_then(|()| child.wait());
}

const CONTROLLER_NAME: &str = "controller";
const ENTRY_PORT: u16 = 4399;
const AGENT_PORT: u16 = 4400;
const MAX_MACHINE_COUNT: usize = 200;
const SETTLING_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
