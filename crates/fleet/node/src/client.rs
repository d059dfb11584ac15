//! Calls the agents with the fleet's key.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use vireo_fleet_core::{Machine, MachineState, Observation, Plan, Revision};
use vireo_protocol::{ApiError, SecretKey};
use vireo_transport::{DialError, DialPolicy, Dialer, Identity};

use crate::FleetError;
use crate::api::{
    AGENT_PROTOCOL, CommandOutput, MachineReport, Request, read_message, write_message,
};

/// A client of all agents of a fleet.
#[derive(Clone)]
pub struct AgentClient(Dialer);

/// The answer of each machine of a plan, in the same order.
pub struct Survey(pub Vec<Result<MachineReport>>);

impl Survey {
    /// Converts the answers. `get_outage_duration` gets the index of each unreachable machine.
    pub fn to_observation(
        &self,
        mut get_outage_duration: impl FnMut(usize) -> Duration,
    ) -> Observation {
        let convert = |(index, result): (usize, &Result<MachineReport>)| match result {
            Ok(report) => MachineState::Reachable {
                nodes: report.nodes.clone(),
                accepts_nodes: report.node_error.is_none(),
            },
            Err(_) => MachineState::Unreachable(get_outage_duration(index)),
        };
        self.0.iter().enumerate().map(convert).collect()
    }

    /// Returns the reports, each with the index of its machine.
    pub fn list_reports(&self) -> impl Iterator<Item = (usize, &MachineReport)> {
        self.0.iter().enumerate().filter_map(|(index, result)| Some((index, result.as_ref().ok()?)))
    }

    /// Fails if a machine has a revision that `plan` lacks. `machines` are the surveyed ones.
    ///
    /// A controller acts only once most machines have its revision. One that has reached fewer, and is
    /// no later than that of `plan`, has therefore had no effect, and is replaced.
    pub fn check_revisions(&self, machines: &[Machine], plan: &Plan) -> Result<(), FleetError> {
        let revisions = self.list_revisions(machines, plan);
        let is_newer = |report: &MachineReport| {
            (report.revision.as_ref())
                .is_some_and(|revision| plan.is_superseded_by(revision, &revisions))
        };
        match self.list_reports().find(|(_, report)| is_newer(report)) {
            Some((index, _)) => Err(FleetError::OutdatedPlan(machines[index].get_address())),
            None => Ok(()),
        }
    }

    /// Returns the revision of each machine of `plan`, from a survey of `machines`.
    pub(crate) fn list_revisions(
        &self,
        machines: &[Machine],
        plan: &Plan,
    ) -> Vec<Option<&Revision>> {
        let find_revision = |machine: &Machine| {
            let mut reports = self.list_reports();
            reports.find(|&(index, _)| machines[index].id == machine.id)?.1.revision.as_ref()
        };
        plan.machines.iter().map(find_revision).collect()
    }
}

impl AgentClient {
    /// Creates a client that proves `fleet_key`.
    pub fn new(fleet_key: &SecretKey) -> Self {
        let policy = DialPolicy { allow_private_addresses: true, ..DialPolicy::default() };
        Self(Dialer::new(Identity::from_seed(&fleet_key.to_seed()), policy))
    }

    /// Gets the report of one machine.
    pub async fn fetch_report(&self, machine: &Machine) -> Result<MachineReport> {
        self.send_request(machine, Request::Report { controller: None }, CALL_TIMEOUT).await
    }

    /// Gets the report of each machine. With the name of a `controller`, it asks for their leases.
    pub async fn survey_machines(&self, machines: &[Machine], controller: Option<&str>) -> Survey {
        let create_request = || Request::Report { controller: controller.map(str::to_owned) };
        let calls = machines
            .iter()
            .map(|machine| self.send_request(machine, create_request(), REPORT_TIMEOUT));
        Survey(join_all(calls).await)
    }

    /// Calls the admin API of a node, with `POST` if there is a `body`. The inner error is the node's.
    pub async fn call_node<T: DeserializeOwned>(
        &self,
        machine: &Machine,
        cell_index: usize,
        path: &str,
        body: Option<serde_json::Value>,
    ) -> Result<Result<T, ApiError>> {
        let request = Request::CallNode { cell_index, path: path.to_owned(), body };
        self.send_request(machine, request, CALL_TIMEOUT).await
    }

    /// Runs `vireo admin` with `arguments` for a node.
    pub async fn run_admin_command(
        &self,
        machine: &Machine,
        cell_index: usize,
        arguments: Vec<String>,
    ) -> Result<CommandOutput> {
        self.send_request(machine, Request::RunAdminCommand { cell_index, arguments }, CALL_TIMEOUT)
            .await
    }

    /// Runs `vireo relay decommission` for a stopped node, which refuses if anything would be lost.
    pub async fn decommission_cell(
        &self,
        machine: &Machine,
        cell_index: usize,
    ) -> Result<CommandOutput> {
        self.send_request(machine, Request::Decommission { cell_index }, CALL_TIMEOUT).await
    }

    pub(crate) async fn send_request<T: DeserializeOwned>(
        &self,
        machine: &Machine,
        request: Request,
        limit: Duration,
    ) -> Result<T> {
        let address = machine.get_address();
        let exchange = async {
            let mut stream = self.0.dial(&address, &machine.id.0, AGENT_PROTOCOL).await.map_err(|error| match error {
                DialError::UnexpectedKey { .. } => anyhow!(
                    "{address} is not the agent {}; use the address that `vireo fleet agent` prints there", machine.id
                ),
                error => error.into(),
            })?;
            let result = async {
                write_message(&mut stream, &request).await?;
                read_message::<Result<T, String>>(&mut stream).await
            };
            result
                .await
                .and_then(|result| result.map_err(anyhow::Error::msg))
                .context(address.clone())
        };
        timeout(limit, exchange)
            .await
            .map_err(|_| anyhow!("{address} did not answer within {limit:?}"))?
    }
}

/// At most the difference between the controller's lease and the lifetime of its commands.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const _: () = assert!(
    REPORT_TIMEOUT.as_secs() + vireo_fleet_core::COMMAND_LIFETIME.as_secs()
        < vireo_fleet_core::CONTROLLER_LEASE_DURATION.as_secs()
);
/// Above the 80 s that a batch of large accounts may take to hop.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(100);

#[cfg(test)]
mod tests {
    use vireo_protocol::MachineId;

    use super::*;

    fn extend_plan(plan: &Plan, settings: &[u8]) -> Plan {
        let mut plan = plan.clone();
        plan.update_revision(settings);
        plan
    }

    #[test]
    fn only_a_diverged_minority_that_is_no_later_is_overridden() {
        let mut base = Plan::default();
        for index in 0..3 {
            let (id, host) = (MachineId([index; 32]), index.to_string());
            base.add_machine(Machine { id, host, port: 1, domain: None, is_removed: false })
                .unwrap();
        }
        base.update_revision(b"base");
        let (own, diverged) = (extend_plan(&base, b"own"), extend_plan(&base, b"diverged"));
        let later = extend_plan(&diverged, b"later");
        let create_report = |plan: Option<&Plan>| {
            Ok(MachineReport {
                version: String::new(),
                revision: plan.context("unreachable")?.get_revision(),
                controller: None,
                ticket: None,
                entry_error: None,
                node_error: None,
                nodes: Vec::new(),
            })
        };
        for (plans, expected) in [
            ([Some(&own), Some(&base), Some(&diverged)], true),
            ([Some(&own), None, Some(&diverged)], false),
            ([Some(&own), Some(&diverged), Some(&diverged)], false),
            ([Some(&own), Some(&own), Some(&later)], false),
        ] {
            let survey = Survey(plans.map(create_report).into());
            assert_eq!(survey.check_revisions(&own.machines, &own).is_ok(), expected);
        }
    }
}
