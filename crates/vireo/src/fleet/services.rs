//! `vireo fleet agent` and `vireo fleet run`.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use vireo_fleet::Fleet;
use vireo_fleet::agent::{self, Launcher};
use vireo_fleet_core::{Action, Plan, Step};
use vireo_protocol::FleetId;

use super::machines::DEFAULT_AGENT_PORT;
use crate::node::prepare_process;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct AgentOptions {
    /// The id that `vireo fleet init` prints; the agent obeys only the holder of that key
    #[arg(long, value_name = "ID")]
    fleet: FleetId,
    /// Directory for the machine's key and its nodes
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// Address of the agent's API; the nodes use four ports for each cell after it
    #[arg(long, value_name = "ADDRESS", default_value_t = (Ipv4Addr::UNSPECIFIED, DEFAULT_AGENT_PORT).into())]
    listen: SocketAddr,
    /// Kill the nodes when the agent ends, as the loss of the machine would
    #[arg(long)]
    kill_nodes_on_exit: bool,
}

pub(super) async fn run_agent(options: AgentOptions, output: Output) -> Result<()> {
    let AgentOptions { fleet, data_directory, listen, kill_nodes_on_exit } = options;
    let launcher = Launcher {
        // Resolving a symbolic link would hide an upgrade that points it at another file.
        binary: match std::env::args_os().next().map(PathBuf::from) {
            Some(path) if path.is_absolute() => path,
            _ => std::env::current_exe()?,
        },
        spawn_process: match kill_nodes_on_exit {
            true => vireo_cluster::spawn_child,
            false => |mut command| command.spawn(),
        },
    };
    let options = agent::AgentOptions {
        fleet,
        data_directory: std::path::absolute(data_directory)?,
        listen,
        launcher,
    };
    let report_start = |machine| {
        let host = if listen.ip().is_unspecified() {
            format!("HOST:{}", listen.port())
        } else {
            listen.to_string()
        };
        output.print_result(
            &json!({ "machine": machine, "listen": listen }),
            format_args!("The agent is running. To add its machine:\n  vireo fleet add-machine '{host}#{machine}'"),
        )
    };
    prepare_process()?
        .run_until_cancelled(agent::run_agent(options, report_start))
        .await
        .unwrap_or(Ok(()))
}

pub(super) async fn run_controller(fleet: &Fleet, output: Output) -> Result<()> {
    let report_step = |plan: &Plan, Step { machine_index, cell_index, action }: &Step| {
        let machine = plan.machines[*machine_index].get_address();
        let text = match action {
            Action::CreateNode { .. } => format!("created a node on {machine}"),
            Action::DeleteNode => format!("deleted the node on {machine}"),
            Action::RestartNode => format!("restarted the node on {machine}"),
            Action::RemoveMember { address, .. } => format!("removed the member {address}"),
            Action::TransferLeadership { address } => format!("made {address} the leader"),
        };
        let mut value = json!(action);
        (value["machine"], value["cell"]) = (machine.into(), (*cell_index).into());
        // The fleet needs its controller more than this output.
        let _ = output.print_result(&value, format_args!("cell {cell_index}: {text}"));
    };
    prepare_process()?
        .run_until_cancelled(vireo_fleet::run_controller(fleet, report_step))
        .await
        .unwrap_or(Ok(()))
}
