//! `vireo fleet admin`: runs a command of `vireo admin` on the leaders of the cells.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use serde_json::{Value, json};
use vireo_core::{AccountState, AccountSummary};
use vireo_fleet::{CommandOutput, Fleet, Leaders};
use vireo_protocol::AccountId;

use super::status::Snapshot;
use crate::error::CodedError;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Run it only on the cell with this index
    #[arg(long = "cell", value_name = "INDEX")]
    cell_index: Option<usize>,
    /// The command and its arguments, such as `invite create` or `queue`
    #[arg(
        required = true,
        trailing_var_arg = true,
        allow_hyphen_values = true,
        value_name = "COMMAND"
    )]
    arguments: Vec<String>,
}

pub(super) async fn run_command(
    fleet: &Fleet,
    Options { cell_index, mut arguments }: Options,
    output: Output,
) -> Result<()> {
    let output = if arguments.iter().any(|argument| argument == "--json") {
        Output::new(true)
    } else {
        output
    };
    arguments.retain(|argument| argument != "--json");
    let command = arguments.first().map(String::as_str).unwrap_or_default();
    let detail =
        format!("`{command}` on all cells at once would stop the fleet; name one with --cell");
    ensure!(
        cell_index.is_some() || !matches!(command, "drain" | "replication"),
        CodedError::new("usage", detail)
    );
    let cell_index = cell_index.or(matches!(command, "invite" | "invites").then_some(0));
    let snapshot = Snapshot::take(fleet).await?;
    let leaders = Leaders::new(&fleet.agents, &snapshot.plan);
    let account = arguments.iter().find_map(|argument| argument.parse().ok());
    let indices = match (cell_index, account) {
        (Some(index), _) => {
            let detail = format!("--cell is {index}, expected one of {:?}", leaders.list_cells());
            ensure!(leaders.list_cells().contains(&index), CodedError::new("not_found", detail));
            vec![index]
        }
        (None, Some(account)) if HOME_COMMANDS.contains(&command) => {
            find_homes(&leaders, account).await?
        }
        (None, _) => leaders.list_cells(),
    };
    if output.is_json() {
        arguments.insert(0, "--json".into());
    }
    let run_on_cell = |index| leaders.run_admin_command(index, &arguments);
    let mut failed_cells = Vec::new();
    for (index, result) in
        indices.iter().copied().zip(join_all(indices.iter().copied().map(run_on_cell)).await)
    {
        failed_cells
            .extend((!result.as_ref().is_ok_and(|result| result.is_success)).then_some(index));
        let prefix = if cell_index.is_some() { String::new() } else { format!("cell {index}: ") };
        match result {
            Ok(result) => print_cell_output(index, &prefix, &result, output)?,
            Err(error) => output.print_error(&error.context(format!("cell {index}"))),
        }
    }
    let detail = format!("the command failed on the cells {failed_cells:?}");
    ensure!(failed_cells.is_empty(), CodedError::new("cells_failed", detail));
    Ok(())
}

/// Returns the cells that host `account`, which are two during its hop.
async fn find_homes(leaders: &Leaders<'_>, account: AccountId) -> Result<Vec<usize>> {
    let path = format!("/accounts/{account}");
    let find_account = async |index| {
        let summary: AccountSummary = leaders.call_leader(index, &path, None).await.ok()?;
        (summary.state != AccountState::Departed).then_some(index)
    };
    let homes = Vec::from_iter(
        join_all(leaders.list_cells().into_iter().map(&find_account)).await.into_iter().flatten(),
    );
    let detail = format!("no reachable cell hosts {account}");
    ensure!(!homes.is_empty(), CodedError::new("account_not_found", detail));
    Ok(homes)
}

fn print_cell_output(
    cell_index: usize,
    prefix: &str,
    result: &CommandOutput,
    output: Output,
) -> Result<()> {
    let convert_line = |line: &str| {
        let mut value = serde_json::from_str(line)
            .ok()
            .filter(Value::is_object)
            .unwrap_or_else(|| json!({ "text": line }));
        value["cell"] = cell_index.into();
        (value, format!("{prefix}{line}"))
    };
    output.print_results(result.stdout.lines().map(convert_line))?;
    result.stderr.lines().for_each(|line| output.print_note(format_args!("{prefix}{line}")));
    Ok(())
}

/// The commands that only an account's home can execute.
const HOME_COMMANDS: [&str; 4] = ["accounts", "delete", "discard-entries", "message"];
