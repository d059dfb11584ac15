//! `vireo message`.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use vireo_client::{MessageId, Scope};

use super::content::read_file;
use super::status::StatusLine;
use super::{Invocation, Subcommands};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Replace the content of a message that this account has sent
    #[command(group = clap::ArgGroup::new("content").required(true))]
    #[command(override_usage = "vireo message edit [OPTIONS] <ID> <TEXT|--file <FILE>>")]
    Edit {
        /// Id printed by `vireo conversation ACCOUNT --ids`, or as `message_id` with --json
        id: MessageId,
        /// New text of the message
        #[arg(group = "content")]
        text: Option<String>,
        /// Use the content of this file (at most 244 KiB)
        #[arg(long, group = "content")]
        file: Option<PathBuf>,
    },
    /// Delete a message and its edits permanently
    Delete {
        /// Id printed by `vireo conversation ACCOUNT --ids`, or as `message_id` with --json
        id: MessageId,
        /// The devices from which it is deleted
        #[arg(long, value_enum, default_value_t = ScopeName::Account)]
        scope: ScopeName,
    },
}

#[derive(Clone, Copy, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ScopeName {
    /// This device
    Device,
    /// All devices of this account
    Account,
    /// All devices of both accounts; only for a message that this account has sent
    Everyone,
}

pub(super) async fn run_command(
    subcommands: Subcommands<Command>,
    invocation: &Invocation,
) -> Result<()> {
    let client = invocation.open_client().await?;
    let goal = "the home's answer (the change stays in the outbox, and a later command sends it)";
    match subcommands.command {
        Command::Edit { id, text, file } => {
            let content = match file {
                Some(path) => read_file(&path)?,
                None => text.unwrap_or_default().into(),
            };
            let saved = invocation.wait_for(goal, client.edit_message(id, content)).await?;
            StatusLine::new(saved.key, None, saved.status).with_id(id).print_status(invocation)
        }
        Command::Delete { id, scope: name } => {
            let (scope, devices) = match name {
                ScopeName::Device => (Scope::Device, "on this device"),
                ScopeName::Account => (Scope::Account, "for this account"),
                ScopeName::Everyone => (Scope::Everyone, "for everyone"),
            };
            invocation.wait_for(goal, client.delete_message(id, scope)).await?;
            let value = json!({ "message_id": id, "scope": name, "deleted": true });
            invocation
                .output
                .print_result(&value, format_args!("The message is deleted {devices}."))
        }
    }
}
