//! `vireo contact`, and the use of contact names in other commands.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use serde_json::json;
use vireo_client::{AccountId, Address, AddressLink, Client, ConversationId, GroupId};

use super::{Invocation, Subcommands};
use crate::error::CodedError;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Give an account a name, which other commands accept in place of its id
    Add {
        /// Name in this profile
        name: String,
        /// Account id or address
        account: String,
    },
    /// Remove a name
    Remove {
        /// Name in this profile
        name: String,
    },
    /// List the names
    List,
    /// Print and pin the account id of each address, or list the pinned addresses
    Resolve {
        /// Addresses, or links of the form vireo:ADDRESS?id=ACCOUNT
        addresses: Vec<String>,
    },
    /// Accept the request that a first message is
    Accept {
        /// Account id, address or contact name
        account: String,
    },
    /// Refuse messages from an account
    Block {
        /// Account id, address or contact name
        account: String,
    },
    /// Accept messages from a blocked account again
    Unblock {
        /// Account id, address or contact name
        account: String,
    },
}

pub(super) async fn run_command(
    subcommands: Subcommands<Command>,
    invocation: &Invocation,
) -> Result<()> {
    let client = invocation.open_client().await?;
    let texts = match &subcommands.command {
        Command::Add { account, .. }
        | Command::Accept { account }
        | Command::Block { account }
        | Command::Unblock { account } => std::slice::from_ref(account),
        _ => &[],
    };
    let contacts = Contacts::load_for(invocation, client, texts).await?;
    let print_contact = |name: &str, account: &AccountId| {
        let value = json!({ "name": name, "account": account });
        invocation.output.print_result(&value, format_args!("{account}  {name}"))
    };
    match &subcommands.command {
        Command::Add { name, account } => {
            let account = contacts.resolve_account(account)?;
            client.set_contact(name, account).await?;
            print_contact(name, &account)
        }
        Command::Resolve { addresses } => {
            let mut pins = Vec::new();
            let accounts =
                invocation.wait_for("the directory", client.resolve_addresses(addresses));
            for (text, account) in addresses.iter().zip(accounts.await?) {
                pins.push((text.parse::<AddressLink>()?.address, account));
            }
            if addresses.is_empty() {
                pins.extend(client.list_addresses().await?);
            }
            invocation.output.print_results(pins.into_iter().map(|(address, account)| {
                (
                    Some(json!({ "address": address, "account": account })),
                    format!("{account}  {address}"),
                )
            }))
        }
        Command::Accept { account: name } => {
            let account = contacts.resolve_account(name)?;
            client.accept_contact(account).await?;
            let value = json!({ "account": account, "accepted": true });
            invocation.output.print_result(&value, format_args!("accepted {name}"))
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
    /// The accounts of the addresses among the command's arguments.
    resolved: HashMap<String, AccountId>,
    /// The pinned addresses of the accounts that the command prints.
    addresses: parking_lot::Mutex<HashMap<AccountId, Address>>,
}

impl Contacts {
    pub async fn load(client: &Client) -> Result<Self> {
        let accounts = client.list_contacts().await?;
        let names = accounts.iter().map(|(name, account)| (*account, name.clone())).collect();
        Ok(Self { accounts, names, ..Self::default() })
    }

    /// Also resolves the addresses among the arguments `texts`.
    pub async fn load_for(
        invocation: &Invocation,
        client: &Client,
        texts: &[String],
    ) -> Result<Self> {
        let mut contacts = Self::load(client).await?;
        let is_address =
            |text: &&String| text.contains('@') && !contacts.accounts.contains_key(*text);
        let addresses = Vec::from_iter(texts.iter().filter(is_address).cloned());
        if !addresses.is_empty() {
            let resolve = client.resolve_addresses(&addresses);
            let accounts =
                invocation.wait_for("the directory's answer about an address", resolve).await?;
            contacts.resolved.extend(addresses.into_iter().zip(accounts));
        }
        Ok(contacts)
    }

    /// Lets [`Self::format_account`] and [`Self::get_address`] use the pinned addresses of `accounts`.
    pub async fn load_addresses(
        &self,
        client: &Client,
        accounts: impl IntoIterator<Item = AccountId>,
    ) -> Result<()> {
        for account in HashSet::<_>::from_iter(accounts) {
            if self.get_address(account).is_none()
                && let Some(address) = client.find_address(account).await?
            {
                self.addresses.lock().insert(account, address);
            }
        }
        Ok(())
    }

    pub fn get_address(&self, account: AccountId) -> Option<Address> {
        self.addresses.lock().get(&account).cloned()
    }

    /// Reads `text` as a contact name, an address that [`Self::load_for`] has got, or an account id.
    pub fn resolve_account(&self, text: &str) -> Result<AccountId> {
        if let Some(account) = self.accounts.get(text).or(self.resolved.get(text)) {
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
            && !text.contains('@')
            && text.trim().to_ascii_lowercase().starts_with("group1")
        {
            return Ok(text.parse::<GroupId>()?.into());
        }
        self.resolve_account(text).map(ConversationId::from)
    }

    /// Returns the contact name of `account`, its address or its id.
    pub fn format_account(&self, account: impl Into<ConversationId>) -> String {
        let account = account.into();
        let name = self.names.get(&account.to_address()).cloned();
        name.or_else(|| Some(self.get_address(account.to_address())?.to_string()))
            .unwrap_or_else(|| account.to_string())
    }
}
