//! `vireo fleet status`, and the view of the fleet that the other commands start from.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use vireo_fleet::{Fleet, FleetConfig, Survey};
use vireo_fleet_core::{
    CONTROLLER_LEASE_DURATION, CellPhase, Layout, Observation, Plan, VOTER_COUNT,
};
use vireo_protocol::{FleetId, MachineId, RelayId};

use crate::error::CodedError;
use crate::operator::table::{format_optional, format_table};
use crate::output::Output;

/// The plan, and every agent's answer.
pub(super) struct Snapshot {
    pub config: FleetConfig,
    pub plan: Plan,
    pub survey: Survey,
    observation: Observation,
}

#[derive(Serialize)]
struct FleetStatus<'a> {
    fleet: FleetId,
    url: &'a str,
    controller: Option<&'a str>,
    is_settled: bool,
    machines: Vec<MachineStatus<'a>>,
    cells: Vec<CellStatus>,
}

#[derive(Serialize)]
struct MachineStatus<'a> {
    id: MachineId,
    address: String,
    domain: Option<&'a str>,
    state: MachineCondition,
    node_count: Option<usize>,
    leader_count: usize,
    connection_count: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
enum MachineCondition {
    Up,
    /// Some of its nodes wait for a restart.
    Outdated,
    Leaving,
    Unreachable,
}

#[derive(Serialize)]
pub(super) struct CellStatus {
    pub index: usize,
    id: RelayId,
    pub state: CellCondition,
    pub is_retiring: bool,
    leader: Option<String>,
    voters: Vec<String>,
    pub account_count: Option<u64>,
    pending_message_count: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum CellCondition {
    Healthy,
    /// A node is joining or leaving.
    Moving,
    /// It has fewer healthy voters than it should.
    Degraded,
    /// It is empty, and `rebalance` has not finished its retirement.
    Stopped,
    /// It has never had a leader.
    Starting,
    /// No reachable node knows a leader.
    Unavailable,
}

impl Snapshot {
    /// Fails if the operator's files are an old copy.
    pub async fn take(fleet: &Fleet) -> Result<Self> {
        let (config, plan) = (fleet.read_config()?, fleet.update_plan(|_| Ok(()))?);
        let survey = fleet.agents.survey_machines(&plan.machines, None).await;
        // The controller may have stored and sent another revision meanwhile.
        survey.check_revisions(&plan.machines, &fleet.read_plan()?)?;
        Ok(Self { observation: survey.to_observation(|_| Duration::ZERO), config, plan, survey })
    }

    pub fn get_layout(&self) -> Layout<'_> {
        Layout::new(&self.plan, &self.observation, self.config.replacement_delay)
    }

    pub fn get_controller(&self) -> Option<&str> {
        self.survey.list_reports().find_map(|(_, report)| report.controller.as_deref())
    }

    pub fn is_settled(&self) -> bool {
        self.survey.list_reports().all(|(_, report)| report.revision == self.plan.get_revision())
            && self.get_layout().is_settled()
    }

    /// Returns the cells that are not retired.
    pub fn list_cells(&self) -> Vec<CellStatus> {
        let layout = self.get_layout();
        let describe_cell = |(index, cell): (usize, &vireo_fleet_core::Cell)| {
            let located = layout.cells[index].as_ref();
            let state = match located {
                None if !cell.is_serving() => CellCondition::Stopped,
                None if cell.is_founded => CellCondition::Unavailable,
                None => CellCondition::Starting,
                Some(cell) if cell.is_stable() => CellCondition::Healthy,
                Some(cell)
                    if cell.voters.iter().filter(|voter| voter.is_healthy).count()
                        < VOTER_COUNT =>
                {
                    CellCondition::Degraded
                }
                Some(_) => CellCondition::Moving,
            };
            let leader = located.and_then(|cell| layout.get_node(cell.get_leader_index()?, index));
            CellStatus {
                index,
                id: cell.id,
                state,
                is_retiring: cell.phase != CellPhase::Open,
                leader: located.map(|cell| cell.group.leader.clone()),
                voters: located.map(|cell| cell.group.list_voters()).unwrap_or_default(),
                account_count: leader.and_then(|node| node.account_count),
                pending_message_count: leader.and_then(|node| node.pending_message_count),
            }
        };
        let cells = self.plan.cells.iter().enumerate();
        cells.filter(|(_, cell)| cell.phase != CellPhase::Retired).map(describe_cell).collect()
    }

    fn list_machines(&self) -> Vec<MachineStatus<'_>> {
        let layout = self.get_layout();
        let leader_counts = layout.count_leaders();
        let machines = self.plan.machines.iter().enumerate().map(|(index, machine)| {
            let nodes = layout.list_nodes(index);
            let state = match nodes {
                None => MachineCondition::Unreachable,
                Some(_) if machine.is_removed => MachineCondition::Leaving,
                Some(nodes) if nodes.iter().any(|node| node.is_outdated) => {
                    MachineCondition::Outdated
                }
                Some(_) => MachineCondition::Up,
            };
            MachineStatus {
                id: machine.id,
                address: machine.get_address(),
                domain: machine.domain.as_deref(),
                state,
                node_count: nodes.map(<[_]>::len),
                leader_count: leader_counts[index],
                connection_count: nodes
                    .map(|nodes| nodes.iter().map(|node| node.connection_count).sum()),
            }
        });
        machines.collect()
    }
}

/// Returns the first snapshot that `is_done`. Fails if no controller runs.
pub(super) async fn wait_for_controller(
    fleet: &Fleet,
    output: Output,
    is_done: impl Fn(&Snapshot) -> bool,
) -> Result<Snapshot> {
    let (mut controller_time, mut last_note) = (Instant::now(), String::new());
    loop {
        let snapshot = Snapshot::take(fleet).await?;
        if is_done(&snapshot) {
            return Ok(snapshot);
        }
        if snapshot.get_controller().is_some() {
            controller_time = Instant::now();
        }
        let detail = "no reachable machine has a controller; start `vireo fleet run`, which finishes the change";
        ensure!(
            controller_time.elapsed() < CONTROLLER_LEASE_DURATION,
            CodedError::new("not_running", detail)
        );
        let healthy_count = snapshot
            .list_cells()
            .iter()
            .filter(|cell| cell.state == CellCondition::Healthy)
            .count();
        let note = format!(
            "Waiting: {healthy_count} of {} cells are healthy and have no node in transit.",
            snapshot.list_cells().len()
        );
        if note != last_note {
            output.print_note(&note);
            last_note = note;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub(super) async fn print_status(fleet: &Fleet, wait: bool, output: Output) -> Result<()> {
    let snapshot =
        wait_for_controller(fleet, output, |snapshot| !wait || snapshot.is_settled()).await?;
    let status = FleetStatus {
        fleet: fleet.get_id(),
        url: &snapshot.config.url,
        controller: snapshot.get_controller(),
        is_settled: snapshot.is_settled(),
        machines: snapshot.list_machines(),
        cells: snapshot.list_cells(),
    };
    output.print_result(&status, format_status(&status))
}

fn format_status(status: &FleetStatus) -> String {
    let account_count: u64 = status.cells.iter().filter_map(|cell| cell.account_count).sum();
    let summary = [
        ["Fleet".into(), status.fleet.to_string()],
        ["URL".into(), status.url.into()],
        ["Controller".into(), status.controller.unwrap_or("not running").into()],
        ["Accounts".into(), account_count.to_string()],
    ];
    let machines = status.machines.iter().map(|machine| {
        vec![
            machine.address.clone(),
            format!("{:?}", machine.state).to_lowercase(),
            format_optional(machine.domain),
            format_optional(machine.node_count),
            machine.leader_count.to_string(),
            format_optional(machine.connection_count),
        ]
    });
    let cells = status.cells.iter().map(|cell| {
        vec![
            cell.index.to_string(),
            format!("{:?}", cell.state).to_lowercase(),
            format_optional(cell.leader.as_ref()),
            cell.voters.len().to_string(),
            format_optional(cell.account_count),
            format_optional(cell.pending_message_count),
        ]
    });
    let create_header = |names: [&str; 6]| std::iter::once(names.map(String::from).to_vec());
    [
        format_table(summary.map(Vec::from)),
        format_table(
            create_header(["MACHINE", "STATE", "DOMAIN", "NODES", "LEADERS", "CONNECTIONS"])
                .chain(machines),
        ),
        format_table(
            create_header(["CELL", "STATE", "LEADER", "VOTERS", "ACCOUNTS", "QUEUED"]).chain(cells),
        ),
    ]
    .join("\n\n")
}

const POLL_INTERVAL: Duration = Duration::from_millis(500);
