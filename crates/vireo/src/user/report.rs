//! `vireo report`.

use anyhow::Result;
use serde_json::json;

use super::Invocation;
use super::contact::Contacts;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Account id, address or contact name of the sender
    account: String,
    /// Text for the operators, who cannot read the messages
    #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
    reason: String,
}

pub(super) async fn report_sender(arguments: Arguments, invocation: &Invocation) -> Result<()> {
    let Arguments { account: name, reason } = arguments;
    let client = invocation.open_client().await?;
    let contacts = Contacts::load_for(invocation, client, std::slice::from_ref(&name)).await?;
    let account = contacts.resolve_account(&name)?;
    invocation.wait_for("the home", client.report_sender(account, &reason)).await?;
    let text = format!("reported {name}; `vireo contact block` also stops its messages");
    invocation.output.print_result(&json!({ "account": account, "reported": true }), text)
}
