//! `vireo account`.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::{Value, json};
use vireo_client::{AccountInfo, AddressLink, Client};
use vireo_config::{read_text_file, write_private_file};

use super::passphrase::PassphraseOption;
use super::{Invocation, Subcommands};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create an account at a relay
    Create {
        /// URL of the relay
        #[arg(long, value_name = "URL")]
        relay: String,
        /// Invite code from the relay's operator
        #[arg(long, value_name = "CODE")]
        invite: Option<String>,
        /// Also claim the permanent address NAME@DOMAIN, with the relay's domain
        #[arg(long)]
        name: Option<String>,
    },
    /// Claim the permanent address NAME@DOMAIN, with the home's domain
    Claim {
        /// 1 to 32 letters, digits, `.`, `_` or `-`
        name: String,
    },
    /// Show the account's id, address and home
    Show,
    /// Move the account and its messages to another relay
    Move {
        #[command(flatten)]
        destination: Destination,
        /// First delete the account's attachments, which a relay of a release without them cannot take
        #[arg(long)]
        drop_attachments: bool,
    },
    /// Leave a home that is unreachable or refuses a move
    ///
    /// If the home is down, the account moves with all its messages once the home returns or its
    /// mirror takes over. Otherwise the devices read their unread messages from the home whenever it
    /// answers. With --key-file, those messages are lost.
    Recover {
        #[command(flatten)]
        destination: Destination,
        /// Recover into a new profile from this exported key, replacing all devices
        #[arg(long, value_name = "FILE")]
        key_file: Option<PathBuf>,
        #[command(flatten)]
        passphrase: PassphraseOption,
    },
    /// Show or choose the relays that may take the account over if its home closes
    Standby(super::standby::Options),
    /// Write the account key to a new file, encrypted under a passphrase
    Export(KeyFile),
    /// Make a new profile a device of an exported account
    Import(KeyFile),
    /// Close the account permanently; needs the account key
    Close {
        /// Confirm that the account can never be used again
        #[arg(long, required = true)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub(crate) struct Destination {
    /// URL of the new home
    #[arg(long, value_name = "URL")]
    to: String,
    /// Invite code from the new home's operator
    #[arg(long, value_name = "CODE")]
    invite: Option<String>,
}

#[derive(clap::Args)]
pub(crate) struct KeyFile {
    /// File with the encrypted key
    file: PathBuf,
    #[command(flatten)]
    passphrase: PassphraseOption,
}

pub(super) async fn run_command(
    subcommands: Subcommands<Command>,
    invocation: &Invocation,
) -> Result<()> {
    let directory = &invocation.profile_directory;
    let on_progress = |progress| invocation.show_progress(progress);
    let client = match subcommands.command {
        Command::Create { relay, invite, name } => {
            if let Some(name) = &name {
                let check = Client::check_name(directory, &relay, name);
                invocation.wait_for("the relay and the directory", check).await?;
            }
            let create = Client::create(directory, &relay, invite, &on_progress);
            let client = invocation.wait_for("the registration", create).await?;
            if let Some(name) = &name {
                let claim = invocation.wait_for("the address", client.claim_address(name)).await;
                claim.inspect_err(|_| {
                    let note =
                        "The account exists. Give it an address with `vireo account claim NAME`.";
                    invocation.output.print_note(note)
                })?;
            }
            client
        }
        Command::Claim { name } => {
            let client = invocation.open_client().await?;
            invocation.wait_for("the home and the directory", client.claim_address(&name)).await?;
            client.clone()
        }
        Command::Show => Client::open(directory).await?,
        Command::Move { destination: Destination { to, invite }, drop_attachments } => {
            let client = invocation.open_client().await?;
            if drop_attachments {
                invocation
                    .wait_for("the home", super::attachment::delete_attachments(client))
                    .await?;
            }
            let route = invocation
                .wait_long_for("the move", client.move_to(&to, invite, &on_progress))
                .await?;
            let info = invocation.wait_for("the new home", client.get_account()).await?;
            return print_account(invocation, client, &AccountInfo { route, ..info }).await;
        }
        Command::Recover { destination: Destination { to, invite }, key_file: None, .. } => {
            let client = invocation.open_client().await?;
            wait_for_recovery(invocation, client.recover_at(&to, invite, &on_progress)).await?;
            let info = invocation.wait_for("the new home", client.get_account()).await?;
            return print_recovery(invocation, client, &info).await;
        }
        Command::Recover {
            destination: Destination { to, invite },
            key_file: Some(file),
            passphrase,
        } => {
            let (export, passphrase) = (read_text_file(&file)?, passphrase.read(false)?);
            let request = Client::recover_from_key(
                directory,
                &export,
                &passphrase,
                &to,
                invite,
                &on_progress,
            );
            wait_for_recovery(invocation, request).await?
        }
        Command::Standby(options) => return super::standby::run_command(options, invocation).await,
        Command::Export(KeyFile { file, passphrase }) => {
            let client = invocation.open_client().await?;
            let export = client.export_key(&passphrase.read(true)?).await?;
            write_private_file(&file, &format!("{export}\n"))?;
            let value = json!({ "account": client.account(), "file": file.to_string_lossy() });
            return invocation
                .output
                .print_result(&value, format_args!("wrote {}", file.display()));
        }
        Command::Import(KeyFile { file, passphrase }) => {
            let (export, passphrase) = (read_text_file(&file)?, passphrase.read(false)?);
            let goal = "the account's home (if it is gone, use `account recover --key-file`)";
            invocation.wait_for(goal, Client::import_key(directory, &export, &passphrase)).await?
        }
        Command::Close { .. } => {
            let client = invocation.open_client().await?;
            invocation.wait_for("the home and the directory", client.close_account()).await?;
            let value = json!({ "account": client.account(), "closed": true });
            return invocation.output.print_result(&value, "the account is closed");
        }
    };
    show_account(invocation, client).await
}

pub(super) async fn show_account(invocation: &Invocation, client: Client) -> Result<()> {
    let client = invocation.set_client(client);
    let info = invocation.wait_for("the home", client.get_account()).await?;
    print_account(invocation, client, &info).await
}

async fn wait_for_recovery<T>(
    invocation: &Invocation,
    recovery: impl Future<Output = vireo_client::Result<T>>,
) -> Result<T> {
    let mut recovery = std::pin::pin!(recovery);
    // A `--timeout` that included the wait for the old home could end before every claim.
    match tokio::time::timeout(vireo_client::OLD_HOME_TIMEOUT, &mut recovery).await {
        Ok(result) => Ok(result?),
        Err(_) => invocation.wait_long_for("the recovery", recovery).await,
    }
}

async fn print_account(invocation: &Invocation, client: &Client, info: &AccountInfo) -> Result<()> {
    let (value, text) = describe_account(client, info).await;
    invocation.output.print_result(&value, text)
}

async fn print_recovery(
    invocation: &Invocation,
    client: &Client,
    info: &AccountInfo,
) -> Result<()> {
    let (mut value, mut text) = describe_account(client, info).await;
    let devices: Vec<_> = info.devices.iter_active().map(|device| device.id).collect();
    value["devices"] = json!(devices);
    text.extend(devices.iter().map(|device| format!("\ndevice         {device}")));
    invocation.output.print_result(&value, text)?;
    invocation.output.print_note(
        "These devices can read new messages. Remove a lost one with `vireo device revoke DEVICE`.",
    );
    Ok(())
}

async fn describe_account(
    client: &Client,
    AccountInfo { route, closed, .. }: &AccountInfo,
) -> (Value, String) {
    // The command has taken effect, so it must not fail for this.
    let home_url = client.get_relay_url(route.home).await.ok();
    let address = client.get_address().await.ok().flatten();
    let link = address.clone().map(|address| AddressLink { address, account: Some(route.account) });
    let value = json!({
        "account": route.account,
        "address": address,
        "link": link.as_ref().map(ToString::to_string),
        "home": route.home,
        "home_url": home_url,
        "route_version": route.version,
        "hop_count": route.rank().hop_count,
        "incarnation": route.incarnation,
        "closed": closed,
    });
    let text = format!(
        "account        {}\n{}home           {}\nhome URL       {}\nroute version  {}\nstate          {}",
        route.account,
        link.map(|link| format!("address        {}\nlink           {link}\n", link.address))
            .unwrap_or_default(),
        route.home,
        home_url.as_deref().unwrap_or("unknown").escape_debug(),
        route.rank(),
        if *closed { "closed" } else { "open" }
    );
    (value, text)
}
