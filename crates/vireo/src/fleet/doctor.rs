//! `vireo fleet doctor`: the checks of the fleet as a whole, and those of `vireo admin doctor` on each node.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use vireo_fleet::Fleet;
use vireo_fleet_core::{Machine, VOTER_COUNT};
use vireo_protocol::{FleetRecord, Signed};
use vireo_transport::build_device_client_config;

use super::status::{CellCondition, Snapshot};
use crate::error::CodedError;
use crate::operator::doctor::{Severity, format_finding};
use crate::output::Output;

/// A finding of `vireo admin doctor`, and what it concerns.
#[derive(Serialize, Deserialize)]
struct Finding {
    check: String,
    severity: Severity,
    detail: String,
    fix: Option<String>,
    machine: Option<String>,
    cell: Option<usize>,
}

impl Finding {
    fn new(check: &str, severity: Severity, detail: impl Display, fix: impl Display) -> Self {
        let fix = (severity != Severity::Ok).then(|| fix.to_string());
        Self {
            check: check.into(),
            severity,
            detail: format!("{detail:#}"),
            fix,
            machine: None,
            cell: None,
        }
    }
}

pub(super) async fn run_checks(fleet: &Fleet, output: Output) -> Result<()> {
    let snapshot = Snapshot::take(fleet).await?;
    let (node_findings, url_finding) =
        tokio::join!(check_nodes(fleet, &snapshot), check_url(fleet, &snapshot.config.url));
    let findings = check_machines(&snapshot).into_iter().chain(check_cells(&snapshot));
    let findings = Vec::from_iter(findings.chain([url_finding]).chain(node_findings));
    for finding in &findings {
        let Finding { check, severity, detail, fix, machine, cell } = finding;
        let subjects = cell
            .iter()
            .map(|cell| format!("cell {cell}: "))
            .chain(machine.iter().map(|machine| format!("{machine}: ")));
        let detail = subjects.collect::<String>() + detail;
        output.print_result(finding, format_finding(*severity, check, &detail, fix.as_deref()))?;
    }
    let error_count = findings.iter().filter(|finding| finding.severity == Severity::Error).count();
    ensure!(
        error_count == 0,
        CodedError::new("checks_failed", format!("{error_count} checks failed"))
    );
    Ok(())
}

fn check_machines(snapshot: &Snapshot) -> Vec<Finding> {
    let (controller, machines) = (snapshot.get_controller(), &snapshot.plan.machines);
    let machine_count = machines.iter().filter(|machine| !machine.is_removed).count();
    let mut findings = vec![
        Finding::new(
            "controller",
            Severity::from_conditions(controller.is_none(), false),
            controller.unwrap_or("no controller is running, so no dead machine is replaced"),
            "Start `vireo fleet run`.",
        ),
        Finding::new(
            "machines",
            Severity::from_conditions(false, machine_count < VOTER_COUNT),
            format_args!("the fleet has {machine_count} machines"),
            format_args!("It needs {VOTER_COUNT}. Run `vireo fleet add-machine`."),
        ),
    ];
    for (machine, result) in machines.iter().zip(&snapshot.survey.0) {
        let finding = match result.as_ref().map(|report| (&report.entry_error, &report.node_error))
        {
            Err(error) => Finding::new(
                "agent",
                Severity::Error,
                error,
                "Start its agent, or run `vireo fleet remove-machine` if it is lost.",
            ),
            Ok((Some(error), _)) => Finding::new(
                "entry",
                Severity::Error,
                error,
                "Let the agent bind the port, or set entry_port in fleet.toml.",
            ),
            Ok((None, Some(error))) => Finding::new(
                "capacity",
                Severity::Warning,
                error,
                "The machine gets no new node for 6 hours. Remove the cause, and restart its agent.",
            ),
            Ok((None, None)) => continue,
        };
        findings.push(Finding { machine: Some(machine.get_address()), ..finding });
    }
    findings
}

fn check_cells(snapshot: &Snapshot) -> Vec<Finding> {
    let (layout, cells, mut findings) = (snapshot.get_layout(), snapshot.list_cells(), Vec::new());
    for status in &cells {
        let located = &layout.cells[status.index];
        let indices =
            located.iter().flat_map(|cell| &cell.voters).filter_map(|voter| voter.machine_index);
        let domains = Vec::from_iter(
            indices.filter_map(|index| snapshot.plan.machines[index].domain.as_ref()),
        );
        let (severity, detail, fix) = match status.state {
            CellCondition::Healthy | CellCondition::Stopped if status.is_retiring => (
                Severity::Warning,
                "its retirement is unfinished",
                "Run `vireo fleet rebalance`.".into(),
            ),
            CellCondition::Starting => {
                (Severity::Error, "it has not started", describe_founding(snapshot, status.index))
            }
            CellCondition::Unavailable => (
                Severity::Error,
                "no reachable node knows a leader",
                "Start the machines of its voters.".into(),
            ),
            CellCondition::Degraded => (
                Severity::Warning,
                "it has too few healthy voters",
                "Fix its nodes' findings, and stop no other machine.".into(),
            ),
            CellCondition::Healthy if BTreeSet::from_iter(&domains).len() < domains.len() => (
                Severity::Warning,
                "two of its voters share a failure domain",
                format!("Add machines until the fleet has {VOTER_COUNT} domains."),
            ),
            CellCondition::Healthy | CellCondition::Moving | CellCondition::Stopped => continue,
        };
        findings.push(Finding {
            cell: Some(status.index),
            ..Finding::new("cell", severity, detail, fix)
        });
    }
    if findings.is_empty() {
        findings.push(Finding::new(
            "cells",
            Severity::Ok,
            format_args!("all {} tolerate the loss of a machine", cells.len()),
            "",
        ));
    }
    let counts = Vec::from_iter(cells.iter().filter_map(|cell| cell.account_count));
    let (largest, mean) = (
        counts.iter().copied().max().unwrap_or(0),
        counts.iter().sum::<u64>() / counts.len().max(1) as u64,
    );
    let severity = Severity::from_conditions(
        largest > mean + (mean / 5).max(MIN_REPORTED_ACCOUNT_SURPLUS),
        false,
    );
    let detail = format!("the largest cell has {largest} accounts, and the mean is {mean}");
    findings.push(Finding::new("balance", severity, detail, "Run `vireo fleet rebalance`."));
    findings
}

fn describe_founding(snapshot: &Snapshot, cell_index: usize) -> String {
    let is_machine = |address: &String| {
        let get_address = |machine: &Machine| {
            machine.get_node_address(cell_index, vireo_fleet_core::NodePort::Replication)
        };
        snapshot.plan.machines.iter().any(|machine| get_address(machine) == *address)
    };
    match snapshot.plan.cells[cell_index].founders.as_slice() {
        founders @ [address, _, ..] if !is_machine(address) => format!(
            "Unless the adopted relay is replicated, add `replication = {{ listen = \"0.0.0.0:{}\", address = {address:?}, peers = {founders:?} }}` \
             at the top of its configuration, and run `vireo admin replication enable` there.",
            address.rsplit(':').next().unwrap_or_default()
        ),
        _ => "It starts once the controller runs and every machine is reachable.".into(),
    }
}

/// Asks the URL as a new device would.
async fn check_url(fleet: &Fleet, url: &str) -> Finding {
    let fetch_record = async {
        let client = reqwest::Client::builder()
            .tls_backend_preconfigured(build_device_client_config(None))
            .no_proxy()
            .timeout(URL_TIMEOUT);
        let response = client.build()?.get(format!("{url}/v1/fleet")).send().await?;
        let record: Signed<FleetRecord> = response.error_for_status()?.json().await?;
        ensure!(record.fleet == fleet.get_id(), "{url} belongs to {}", record.fleet);
        Ok(())
    };
    let fix =
        "Point its name at the machines, and set a publicly trusted `certificate` in fleet.toml.";
    match fetch_record.await {
        Ok(()) => Finding::new("url", Severity::Ok, format_args!("{url} reaches a cell"), fix),
        Err(error) => Finding::new("url", Severity::Error, error, fix),
    }
}

/// Returns the findings that need attention, or else one that counts the nodes.
async fn check_nodes(fleet: &Fleet, snapshot: &Snapshot) -> Vec<Finding> {
    let nodes = snapshot
        .survey
        .list_reports()
        .flat_map(|(index, report)| report.nodes.iter().map(move |node| (index, node)));
    let checks = nodes.map(|(index, node)| async move {
        let (machine, cell_index) = (&snapshot.plan.machines[index], node.cell_index);
        let mut findings =
            run_node_doctor(fleet, machine, cell_index).await.unwrap_or_else(|error| {
                vec![Finding::new("node", Severity::Error, error, "Repeat the check.")]
            });
        if let Some(error) = node.error.as_ref().filter(|_| !node.is_running) {
            let fix = format!("See nodes/cell-{cell_index}/relay.log in the agent's --data-dir.");
            findings.insert(0, Finding::new("process", Severity::Error, error, fix));
        }
        findings.retain(|finding| finding.severity != Severity::Ok);
        Vec::from_iter(findings.into_iter().map(|finding| Finding {
            machine: Some(machine.get_address()),
            cell: Some(cell_index),
            ..finding
        }))
    });
    let results: Vec<_> = stream::iter(checks).buffered(MAX_CONCURRENT_NODE_COUNT).collect().await;
    let node_count = results.len();
    match Vec::from_iter(results.into_iter().flatten()) {
        findings if findings.is_empty() => vec![Finding::new(
            "nodes",
            Severity::Ok,
            format_args!("{node_count} have no finding"),
            "",
        )],
        findings => findings,
    }
}

async fn run_node_doctor(
    fleet: &Fleet,
    machine: &Machine,
    cell_index: usize,
) -> Result<Vec<Finding>> {
    let output = fleet
        .agents
        .run_admin_command(machine, cell_index, vec!["--json".into(), "doctor".into()])
        .await?;
    // The last line of a failed command is its error.
    let findings =
        Vec::from_iter(output.stdout.lines().filter_map(|line| serde_json::from_str(line).ok()));
    ensure!(!findings.is_empty(), "{}{}", output.stdout.trim(), output.stderr.trim());
    Ok(findings)
}

/// Each makes the directory connect to its cell.
const MAX_CONCURRENT_NODE_COUNT: usize = 16;
/// A smaller surplus costs a machine nothing noticeable.
const MIN_REPORTED_ACCOUNT_SURPLUS: u64 = 1000;
const URL_TIMEOUT: Duration = Duration::from_secs(10);
