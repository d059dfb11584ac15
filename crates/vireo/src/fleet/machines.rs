//! `vireo fleet add-machine` and `remove-machine`, which change the plan that the controller follows.

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use vireo_fleet::{Fleet, Survey};
use vireo_fleet_core::{Machine, VOTER_COUNT};

use super::status::{Snapshot, wait_for_controller};
use crate::error::CodedError;
use crate::node_files::is_private_host;
use crate::output::Output;

/// Above the default ports of a directory node and a relay, which may share the machine.
pub(super) const DEFAULT_AGENT_PORT: u16 = 7500;

#[derive(clap::Args)]
pub(crate) struct AddOptions {
    /// HOST[:PORT]#MACHINE_ID, as the agent prints it; devices and other relays connect to HOST
    #[arg(value_parser = parse_machine)]
    machine: Machine,
    /// Failure domain, such as a rack; a cell has its nodes in different ones
    #[arg(long, value_name = "NAME")]
    domain: Option<String>,
    /// Wait until the machine has its share of the nodes
    #[arg(long)]
    wait: bool,
}

#[derive(clap::Args)]
pub(crate) struct RemoveOptions {
    /// The machine's HOST or HOST:PORT, as `status` shows it
    host: String,
    /// Wait until the machine can be switched off
    #[arg(long)]
    wait: bool,
}

pub(super) async fn add_machine(fleet: &Fleet, options: AddOptions, output: Output) -> Result<()> {
    let machine = Machine { domain: options.domain, ..options.machine };
    let (address, config) = (machine.get_address(), fleet.read_config()?);
    let allows_private =
        config.relay.get("peers").and_then(|peers| peers.get("allow_private_addresses")?.as_bool());
    let detail = format!(
        "{address} is a private or loopback address, which relays do not dial by default; in a private \
         federation, set relay.peers.allow_private_addresses = true in {}",
        fleet.get_config_path().display()
    );
    ensure!(
        allows_private == Some(true) || !is_private_host(&machine.host),
        CodedError::new("usage", detail)
    );
    let report = fleet.agents.fetch_report(&machine).await;
    let report = report.context(CodedError::new("unreachable", "the machine was not added"))?;
    Snapshot::take(fleet).await?;
    let plan = fleet.update_plan(|plan| {
        Survey(vec![Ok(report)]).check_revisions(std::slice::from_ref(&machine), plan)?;
        plan.add_machine(machine.clone()).map_err(|error| CodedError::new("refused", error).into())
    })?;
    let missing_count = VOTER_COUNT
        .saturating_sub(plan.machines.iter().filter(|machine| !machine.is_removed).count());
    if options.wait && missing_count == 0 {
        wait_for_controller(fleet, output, Snapshot::is_settled).await?;
    }
    let next_step = match missing_count {
        0 if options.wait => "It has its share of the nodes.".into(),
        0 => "The controller now gives it nodes.".into(),
        _ => format!("The fleet needs {missing_count} more."),
    };
    let value = json!({ "machine": machine.id, "address": address });
    output.print_result(&value, format_args!("{address} is a machine of the fleet. {next_step}"))
}

pub(super) async fn remove_machine(
    fleet: &Fleet,
    options: RemoveOptions,
    output: Output,
) -> Result<()> {
    let host = options.host.to_ascii_lowercase();
    Snapshot::take(fleet).await?;
    let mut address = String::new();
    fleet.update_plan(|plan| {
        let addresses = Vec::from_iter(plan.machines.iter().map(Machine::get_address));
        let index = plan
            .machines
            .iter()
            .position(|machine| machine.host == host || machine.get_address() == host);
        let detail = format!("{host:?} is not a machine of the fleet, which has {addresses:?}");
        let index = index.ok_or_else(|| CodedError::new("not_found", detail))?;
        address.clone_from(&addresses[index]);
        plan.remove_machine(index).map_err(|error| CodedError::new("refused", error).into())
    })?;
    let mut text =
        "is being emptied. Keep it running until `vireo fleet status` no longer lists it.";
    if options.wait {
        let is_forgotten = |snapshot: &Snapshot| {
            snapshot.plan.machines.iter().all(|machine| machine.get_address() != address)
        };
        wait_for_controller(fleet, output, is_forgotten).await?;
        text = "is removed. Stop its agent, and take it out of the DNS name or balancer of the fleet's URL.";
    }
    output.print_result(
        &json!({ "address": address, "is_complete": options.wait }),
        format_args!("{address} {text}"),
    )
}

fn parse_machine(text: &str) -> Result<Machine> {
    let create_error =
        || anyhow!("expected HOST[:PORT]#MACHINE_ID, as `vireo fleet agent` prints it");
    let (address, id) = text.trim().split_once('#').ok_or_else(create_error)?;
    let url = url::Url::parse(&format!("agent://{}", address.to_ascii_lowercase()))
        .map_err(|_| create_error())?;
    let host = url
        .host_str()
        .filter(|_| url.path().is_empty() && url.username().is_empty())
        .ok_or_else(create_error)?;
    let port = url.port().unwrap_or(DEFAULT_AGENT_PORT);
    let machine =
        Machine { id: id.parse()?, host: host.into(), port, domain: None, is_removed: false };
    vireo_config::validate_address("HOST", &machine.get_address()).map_err(|_| create_error())?;
    Ok(machine)
}
