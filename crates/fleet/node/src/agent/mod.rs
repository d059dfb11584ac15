//! The agent: runs one machine's nodes, and obeys only the holder of the fleet's key.
//!
//! Its data directory has all that it needs, so the nodes start and restart without a controller.

mod entry;
mod node;
mod process;
mod progress;
mod server;

use std::collections::BTreeMap;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use vireo_config::{read_key_file, replace_private_file, write_key_file};
use vireo_fleet_core::{
    Action, Cell, ControllerLease, Machine, NodeReport, Plan, Revision, Ticket,
};
use vireo_protocol::{FleetId, MachineId, SecretKey};
use vireo_transport::{Identity, Listener};

use self::entry::Entry;
use self::node::Node;
pub use self::process::Launcher;
use crate::api::{AGENT_PROTOCOL, MachineReport, MachineSettings};
use crate::files::{PLAN_FILE_NAME, lock_exclusively, read_json_file, write_json_file};
use crate::node_config::{CERTIFICATE_FILE_NAME, RECORD_FILE_NAME};

/// The parameters of [`run_agent`].
pub struct AgentOptions {
    /// The fleet whose key it obeys.
    pub fleet: FleetId,
    /// Holds its key and its nodes.
    pub data_directory: PathBuf,
    /// The local address of its API.
    pub listen: SocketAddr,
    /// Starts the nodes.
    pub launcher: Launcher,
}

/// Runs the agent until the future is dropped, which leaves its nodes running. Calls `report_start`
/// once it accepts connections.
pub async fn run_agent(
    options: AgentOptions,
    report_start: impl FnOnce(MachineId) -> Result<()>,
) -> Result<()> {
    let nodes_directory = options.data_directory.join(NODES_DIRECTORY_NAME);
    std::fs::create_dir_all(&nodes_directory)
        .with_context(|| format!("cannot create {}", nodes_directory.display()))?;
    let _lock = lock_exclusively(&options.data_directory.join("agent.lock"), "agent")?;
    let key_path = options.data_directory.join("machine.key");
    if !key_path.exists() {
        write_key_file(&key_path, &SecretKey::generate())?;
    }
    let key = read_key_file(&key_path)?;
    let listener =
        Listener::bind(options.listen, &Identity::from_seed(&key.to_seed()), AGENT_PROTOCOL)
            .context("--listen")?;
    let agent = Arc::new(Agent {
        id: key.to_id(),
        assignment: RwLock::new(Assignment::read(&options)?.map(Arc::new)),
        nodes: Mutex::new(Node::open_all(&nodes_directory)?),
        lease: Mutex::default(),
        // A ticket of an earlier process cannot be valid, because the lease holds the last one.
        start_time: Instant::now(),
        entry: Arc::default(),
        last_stall: Mutex::default(),
        options,
    });
    report_start(agent.id)?;
    tokio::select! {
        never = server::serve_requests(agent.clone(), listener) => match never {},
        never = agent.supervise_nodes() => match never {},
    }
}

struct Agent {
    id: MachineId,
    options: AgentOptions,
    /// Absent until a controller has configured the machine.
    assignment: RwLock<Option<Arc<Assignment>>>,
    nodes: Mutex<BTreeMap<usize, Arc<Node>>>,
    lease: Mutex<ControllerLease>,
    start_time: Instant,
    entry: Arc<Entry>,
    /// When it last deleted a stalled node, and why that had stalled.
    last_stall: Mutex<Option<(Instant, String)>>,
}

/// What the controller has last told this machine.
#[derive(Serialize, Deserialize)]
struct Assignment {
    revision: Option<Revision>,
    machine: Machine,
    cells: Vec<Cell>,
    settings: MachineSettings,
}

impl Assignment {
    fn read(options: &AgentOptions) -> Result<Option<Self>> {
        let path = options.data_directory.join(ASSIGNMENT_FILE_NAME);
        let assignment: Option<Self> = path.exists().then(|| read_json_file(&path)).transpose()?;
        let fleet = assignment
            .as_ref()
            .map_or(options.fleet, |assignment| assignment.settings.record.fleet);
        ensure!(
            fleet == options.fleet,
            "{} belongs to {fleet}, and --fleet is {}",
            options.data_directory.display(),
            options.fleet
        );
        Ok(assignment)
    }

    /// The file with the revision is last, so that the controller repeats an interrupted write.
    fn write(&self, directory: &Path, plan: &Plan) -> Result<()> {
        if let Some(text) = &self.settings.certificate_pem {
            replace_private_file(&directory.join(CERTIFICATE_FILE_NAME), text)?;
        }
        replace_private_file(
            &directory.join(RECORD_FILE_NAME),
            &toml::to_string(&self.settings.record)?,
        )?;
        write_json_file(&directory.join(PLAN_FILE_NAME), plan)?;
        write_json_file(&directory.join(ASSIGNMENT_FILE_NAME), self)
    }
}

impl Agent {
    /// Starts each node that is not running, and keeps the targets of the entry port current.
    async fn supervise_nodes(&self) -> std::convert::Infallible {
        loop {
            if let Ok(assignment) = self.get_assignment() {
                for node in self.list_nodes() {
                    node.keep_running(&assignment, &self.options.launcher);
                }
                self.entry.update_targets(&assignment, &self.report_nodes().await);
            }
            tokio::time::sleep(SUPERVISION_INTERVAL).await;
        }
    }

    async fn report_nodes(&self) -> Vec<NodeReport> {
        let Ok(assignment) = self.get_assignment() else { return Vec::new() };
        let nodes = self.list_nodes();
        join_all(nodes.iter().map(|node| node.create_report(&assignment, &self.options.launcher)))
            .await
    }

    async fn create_report(&self, controller: Option<&str>) -> MachineReport {
        // The ticket comes first, so that the report includes the effect of every earlier command.
        let (ticket, holder) = {
            let (mut lease, now) = (self.lease.lock(), self.start_time.elapsed());
            let ticket = controller.and_then(|name| lease.issue_ticket(name, now).ok());
            (ticket, lease.get_holder(now).map(str::to_owned))
        };
        let stall = self.last_stall.lock().clone();
        let stall = stall.filter(|(time, _)| time.elapsed() < NODE_RETRY_DELAY);
        MachineReport {
            node_error: stall.map(|(_, cause)| cause),
            version: env!("CARGO_PKG_VERSION").into(),
            revision: self.get_assignment().ok().and_then(|assignment| assignment.revision.clone()),
            controller: holder,
            ticket,
            entry_error: self.entry.get_error(),
            nodes: self.report_nodes().await,
        }
    }

    /// An agent that cannot write can neither create nor delete a node, so its machine counts as unreachable.
    fn check_disk(&self) -> Result<()> {
        let directory = &self.options.data_directory;
        let result = tempfile::tempfile_in(directory.join(NODES_DIRECTORY_NAME))
            .and_then(|mut file| file.write_all(&[0; 4096]));
        result.with_context(|| format!("the agent cannot write to {}", directory.display()))
    }

    fn configure_machine(
        &self,
        ticket: &Ticket,
        plan: &Plan,
        settings: MachineSettings,
    ) -> Result<()> {
        self.lease.lock().check_ticket(ticket, self.start_time.elapsed())?;
        let mut current = self.assignment.write();
        let revision = current.as_ref().and_then(|assignment| assignment.revision.as_ref());
        ensure!(
            revision.is_none_or(|revision| !plan.precedes_revision(revision)),
            "the machine has a newer plan"
        );
        let machine = plan
            .machines
            .iter()
            .find(|machine| machine.id == self.id)
            .context("the plan does not list the machine")?;
        let assignment = Assignment {
            revision: plan.get_revision(),
            machine: machine.clone(),
            cells: plan.cells.clone(),
            settings,
        };
        assignment.write(&self.options.data_directory, plan)?;
        *current = Some(Arc::new(assignment));
        Ok(())
    }

    /// Returns false if the action is no longer due.
    async fn execute_action(
        &self,
        ticket: &Ticket,
        revision: Revision,
        cell_index: usize,
        action: Action,
        key_seed: Option<[u8; 32]>,
    ) -> Result<bool> {
        let (assignment, launcher) = (self.get_assignment()?, &self.options.launcher);
        ensure!(
            assignment.revision == Some(revision),
            "the machine has another revision of the plan"
        );
        let node = self.get_node(cell_index).ok();
        let report = match &node {
            Some(node) => Some(node.create_report(&assignment, launcher).await),
            None => None,
        };
        // No new ticket is issued until the action shows in the reports.
        let effect = {
            let lease = self.lease.lock();
            lease.check_ticket(ticket, self.start_time.elapsed())?;
            if !action.applies_to(report.as_ref()) {
                return Ok(false);
            }
            node.as_ref().map(|node| node.begin_action(&action)).transpose()?
        };
        tracing::info!(cell_index, ?action, "executing a step");
        match (action, node) {
            (Action::CreateNode { peers, is_founder }, _) => {
                let key =
                    SecretKey::from_seed(key_seed.context("the command lacks the cell's key")?);
                let nodes_directory = self.options.data_directory.join(NODES_DIRECTORY_NAME);
                let node =
                    Arc::new(Node::create(&nodes_directory, cell_index, &key, peers, is_founder)?);
                self.nodes.lock().insert(cell_index, node.clone());
                node.keep_running(&assignment, launcher);
            }
            (Action::DeleteNode, Some(node)) => {
                if let Some(report) = report.filter(|report| report.is_stalled) {
                    let cause = report.error.unwrap_or_default();
                    let cause = format!("a node of cell {cell_index} could not catch up: {cause}");
                    *self.last_stall.lock() = Some((Instant::now(), cause));
                }
                node.stop_process().await?;
                let files = node.detach_files()?;
                self.nodes.lock().remove(&cell_index);
                tokio::task::spawn_blocking(|| drop(files));
            }
            (Action::RestartNode, Some(node)) => {
                node.stop_process().await?;
                drop(effect);
                node.keep_running(&assignment, launcher);
            }
            (Action::RemoveMember { address, .. }, Some(node)) => {
                node.create_client()?.post::<()>("/replication/remove", &address).await?;
            }
            (Action::TransferLeadership { address }, Some(node)) => {
                node.create_client()?.post::<()>("/replication/transfer", &address).await?;
            }
            (_, None) => return Ok(false),
        }
        Ok(true)
    }

    fn get_assignment(&self) -> Result<Arc<Assignment>> {
        self.assignment.read().clone().context("no controller has configured the machine")
    }

    fn get_node(&self, cell_index: usize) -> Result<Arc<Node>> {
        let node = self.nodes.lock().get(&cell_index).cloned();
        node.with_context(|| format!("the machine has no node of cell {cell_index}"))
    }

    fn list_nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().values().cloned().collect()
    }
}

const NODES_DIRECTORY_NAME: &str = "nodes";
const ASSIGNMENT_FILE_NAME: &str = "assignment.json";
/// How long a machine gets no node after one has stalled there, unless its agent is restarted.
const NODE_RETRY_DELAY: Duration = Duration::from_hours(6);
const SUPERVISION_INTERVAL: Duration = Duration::from_secs(1);
