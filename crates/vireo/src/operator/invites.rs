//! Commands that manage invite codes.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::Result;
use vireo_protocol::{FleetRecord, Signed, Timestamp};
use vireo_relay::api::{CreatedInvite, Invite, InviteOptions};

use super::node::Node;
use super::table::{format_milliseconds, print_table};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create a code with which accounts register at, or move to, this relay
    Create {
        /// Number of accounts that the code admits
        #[arg(long, default_value = "1")]
        uses: NonZeroU32,
        /// Time until the code expires
        #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = humantime::parse_duration)]
        expires_in: Duration,
        /// Description that `list` shows
        #[arg(long)]
        note: Option<String>,
    },
    /// List the unexpired invites
    List,
    /// Revoke an invite; the accounts that it admitted stay
    Revoke {
        /// The id that `list` shows
        id: String,
    },
}

pub(super) async fn run_command(node: &Node, command: Command) -> Result<()> {
    match command {
        Command::Create { uses, expires_in, note } => {
            let status = node.get_status().await?;
            let options = InviteOptions {
                note: note.unwrap_or_default(),
                lifetime: expires_in,
                max_uses: uses.get(),
            };
            let created: CreatedInvite = node.post("/invites", &options).await?;
            node.output.print_result(&created, &created.code)?;
            let fleet = node
                .config
                .fleet_file
                .as_deref()
                .map(vireo_config::load_toml::<Signed<FleetRecord>>);
            let url = match fleet
                .and_then(Result::ok)
                .filter(|fleet| fleet.cells.first() == Some(&status.relay))
            {
                Some(fleet) => fleet.record.url,
                None => format!("{}#{}", status.url, status.relay),
            };
            node.output.print_note(format_args!(
                "The code is shown only once. To register with it:\n  vireo account create --relay '{url}' --invite {}",
                created.code
            ));
            Ok(())
        }
        Command::List => {
            let invites: Vec<Invite> = node.get("/invites", &()).await?;
            let header = ["ID", "USED", "EXPIRES IN", "NOTE"];
            print_table(node.output, &invites, "There is no unexpired invite.", &header, |invite| {
                vec![
                    invite.id.clone(),
                    format!("{} of {}", invite.accounts.len(), invite.max_uses),
                    format_milliseconds(invite.expires_at.0.checked_sub(Timestamp::now().0)),
                    invite.note.clone(),
                ]
            })
        }
        Command::Revoke { id } => {
            let invite: Invite = node.post("/invites/revoke", &id).await?;
            node.output.print_result(&invite, format_args!("Revoked invite {id}."))
        }
    }
}
