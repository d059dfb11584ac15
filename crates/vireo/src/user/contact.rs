//! `vireo contact`, and the use of contact names in other commands.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use serde_json::json;
use vireo_client::{AccountId, Client, ConversationId, GroupId};

use super::{Invocation, Subcommands};
use crate::error::CodedError;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Give an account a name, which other commands accept in place of its id
    Add {
        /// Name in this profile
        name: String,
        /// Account id
        account: AccountId,
    },
    /// Remove a name
    Remove {
        /// Name in this profile
        name: String,
    },
    /// List the names
    List,
    /// Refuse messages from an account
    Block {
        /// Account id or contact name
        account: String,
    },
    /// Accept messages from a blocked account again
    Unblock {
        /// Account id or contact name
        account: String,
    },
}

pub(super) async fn run_command(
    subcommands: Subcommands<Command>,
    invocation: &Invocation,
) -> Result<()> {
    let client = invocation.open_client().await?;
    let contacts = Contacts::load(client).await?;
    let print_contact = |name: &str, account: &AccountId| {
        let value = json!({ "name": name, "account": account });
        invocation.output.print_result(&value, format_args!("{account}  {name}"))
    };
    match &subcommands.command {
        Command::Add { name, account } => {
            client.set_contact(name, *account).await?;
            print_contact(name, account)
        }
        Command::Remove { name } => match client.remove_contact(name).await? {
            true => invocation
                .output
                .print_result(&json!({ "name": name }), format_args!("removed {name}")),
            false => {
                Err(CodedError::new("not_found", format!("no contact is named {name:?}")).into())
            }
        },
        Command::List => {
            contacts.accounts.iter().try_for_each(|(name, account)| print_contact(name, account))
        }
        Command::Block { account: name } | Command::Unblock { account: name } => {
            let blocked = matches!(subcommands.command, Command::Block { .. });
            let account = contacts.resolve_account(name)?;
            invocation.wait_for("the home", client.set_blocked(account, blocked)).await?;
            let text = format!("{} {name}", if blocked { "blocked" } else { "unblocked" });
            invocation.output.print_result(&json!({ "account": account, "blocked": blocked }), text)
        }
    }
}

#[derive(Default)]
pub(super) struct Contacts {
    accounts: BTreeMap<String, AccountId>,
    names: HashMap<AccountId, String>,
}

impl Contacts {
    pub async fn load(client: &Client) -> Result<Self> {
        let accounts = client.list_contacts().await?;
        let names = accounts.iter().map(|(name, account)| (*account, name.clone())).collect();
        Ok(Self { accounts, names })
    }

    /// Reads `text` as a contact name or an account id.
    pub fn resolve_account(&self, text: &str) -> Result<AccountId> {
        if let Some(account) = self.accounts.get(text) {
            return Ok(*account);
        }
        text.parse().map_err(|error| {
            let detail = format!("{text:?} is not in `vireo contact list` and is an {error}");
            CodedError::new("invalid_account", detail).into()
        })
    }

    /// Reads `text` as a contact name, an account id or a group id.
    pub fn resolve_recipient(&self, text: &str) -> Result<ConversationId> {
        if !self.accounts.contains_key(text)
            && text.trim().to_ascii_lowercase().starts_with("group1")
        {
            return Ok(text.parse::<GroupId>()?.into());
        }
        self.resolve_account(text).map(ConversationId::from)
    }

    /// Returns the contact name of `account`, or its id.
    pub fn format_account(&self, account: impl Into<ConversationId>) -> String {
        let account = account.into();
        self.names.get(&account.to_address()).cloned().unwrap_or_else(|| account.to_string())
    }
}
