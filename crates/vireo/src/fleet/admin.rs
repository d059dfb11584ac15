//! `vireo fleet admin`: runs a command of `vireo admin` on the leaders of the cells.

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use serde_json::{Value, json};
use vireo_fleet::{CommandOutput, Fleet};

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
    let leaders = snapshot.list_leaders();
    let indices = cell_index.map_or(0..leaders.len(), |index| index..index.saturating_add(1));
    let detail = format!("--cell is {}, expected less than {}", indices.start, leaders.len());
    ensure!(indices.end <= leaders.len(), CodedError::new("not_found", detail));
    if output.is_json() {
        arguments.insert(0, "--json".into());
    }
    let run_on_cell = async |index: usize| {
        let leader = leaders[index].context("the cell has no reachable leader")?;
        fleet.agents.run_admin_command(leader, index, arguments.clone()).await
    };
    let mut failed_cells = Vec::new();
    for (index, result) in indices.clone().zip(join_all(indices.map(&run_on_cell)).await) {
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
