//! `vireo device`.

use anyhow::Result;
use serde_json::json;
use vireo_client::{AccountId, Client, DeviceId, LinkCode, PushSubscription};

use super::account::show_account;
use super::{Invocation, Subcommands};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// On a new device: print a code, and wait until another device approves it
    Link {
        /// Id or address of the account to join
        account: String,
        /// URL of any relay of the account's federation
        #[arg(long, value_name = "URL")]
        relay: String,
    },
    /// Add the device that shows a code; it can then read and send as this account
    Approve {
        /// Code printed by `vireo device link` in the last 10 minutes
        code: LinkCode,
        /// Also let it move the account and manage devices; revoking it does not undo this
        #[arg(long)]
        share_account_key: bool,
    },
    /// List the account's devices
    List,
    /// End a device's access
    Revoke {
        /// Device id from `vireo device list`
        device: DeviceId,
    },
    /// Set the Web Push or UnifiedPush endpoint that wakes this device
    Push {
        /// URL of the push resource
        #[arg(required_unless_present = "remove")]
        endpoint: Option<String>,
        /// Stop the wake-ups
        #[arg(long, conflicts_with = "endpoint")]
        remove: bool,
    },
}

pub(super) async fn run_command(
    subcommands: Subcommands<Command>,
    invocation: &Invocation,
) -> Result<()> {
    let output = invocation.output;
    match subcommands.command {
        Command::Link { account, relay } => link_device(invocation, &account, &relay).await,
        Command::Approve { code, share_account_key } => {
            let request = invocation.open_client().await?.approve_link(&code, share_account_key);
            let device = invocation.wait_for("the home", request).await?;
            output.print_result(&json!({ "device": device }), format_args!("linked {device}"))
        }
        Command::List => {
            let client = invocation.open_client().await?;
            for device in invocation.wait_for("the home", client.list_devices()).await? {
                let is_current = device.id == client.device();
                let value = json!({ "device": device.id, "revoked": device.revoked, "current": is_current });
                let state = match (is_current, device.revoked) {
                    (true, _) => "this device",
                    (_, true) => "revoked",
                    _ => "active",
                };
                output.print_result(&value, format_args!("{}  {state}", device.id))?;
            }
            Ok(())
        }
        Command::Revoke { device } => {
            invocation
                .wait_for(
                    "the home and the directory",
                    invocation.open_client().await?.revoke_device(device),
                )
                .await?;
            output.print_result(
                &json!({ "device": device, "revoked": true }),
                format_args!("revoked {device}"),
            )
        }
        Command::Push { endpoint, remove } => {
            let subscription =
                endpoint.map(|endpoint| PushSubscription { endpoint, vapid_key: None });
            let request = invocation.open_client().await?.set_push_subscription(subscription);
            invocation.wait_for("the home", request).await?;
            let text = if remove { "wake-ups are off" } else { "wake-ups are on" };
            output.print_result(&json!({ "push": !remove }), text)
        }
    }
}

async fn link_device(invocation: &Invocation, account: &str, relay_url: &str) -> Result<()> {
    let account: AccountId = match account.contains('@') {
        true => {
            let lookup = Client::look_up_address(&invocation.profile_directory, relay_url, account);
            invocation.wait_for("the directory", lookup).await?
        }
        false => account
            .parse()
            .map_err(|error| crate::error::CodedError::new("invalid_account", error))?,
    };
    let on_progress = |progress| invocation.show_progress(progress);
    let request =
        Client::request_link(&invocation.profile_directory, relay_url, account, &on_progress);
    let request = invocation.wait_for("the relay", request).await?;
    let code = request.code().to_string();
    let text =
        format!("On the device that created the account, run:\n\nvireo device approve {code}\n");
    invocation.output.print_result(&json!({ "link_code": code }), text)?;
    let client = invocation.wait_long_for("the approval", request.wait_for_approval()).await?;
    show_account(invocation, client).await
}
