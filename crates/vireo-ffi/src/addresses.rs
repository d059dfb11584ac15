//! The calls about addresses, and the use of an address in place of an account id.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use vireo_client::{self as client, AccountId, ConversationId};

use crate::process::run_call;
use crate::records::parse_text;
use crate::{Client, Result};

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Gives the account the permanent address `name@DOMAIN`, with the domain of its home, and returns it.
    async fn claim_address(&self, name: String) -> Result<String> {
        self.0
            .run_call(|client| async move { Ok(client.claim_address(&name).await?.to_string()) })
            .await
    }

    /// Returns the account's address, if it has one.
    async fn get_address(&self) -> Result<Option<String>> {
        self.0
            .run_call(|client| async move {
                Ok(client.get_address().await?.map(|address| address.to_string()))
            })
            .await
    }

    /// Returns the account id of an address or a link, and pins it. Every call that takes an account id does that.
    async fn resolve_address(&self, address: String) -> Result<String> {
        self.0
            .run_call(
                |client| async move { Ok(client.resolve_address(&address).await?.to_string()) },
            )
            .await
    }

    /// Returns the account id of each pinned address, without the network.
    async fn list_addresses(&self) -> Result<HashMap<String, String>> {
        self.0
            .run_call(|client| async move {
                let pins = client.list_addresses().await?.into_iter();
                Ok(pins
                    .map(|(address, account)| (address.to_string(), account.to_string()))
                    .collect())
            })
            .await
    }

    /// Returns the pinned address of `account`, such as a message's sender, without the network.
    async fn find_address(&self, account: String) -> Result<Option<String>> {
        self.0
            .run_call(|client| async move {
                Ok(client
                    .find_address(parse_text(&account)?)
                    .await?
                    .map(|address| address.to_string()))
            })
            .await
    }

    /// Ends `Conversation.is_request` for `account`, on all devices.
    async fn accept_contact(&self, account: String) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client.accept_contact(resolve_account(&client, account).await?).await?)
            })
            .await
    }
}

/// Replaces each address or link in `texts` with its account id.
pub(crate) async fn replace_addresses(
    client: &client::Client,
    mut texts: Vec<&mut String>,
) -> Result<()> {
    texts.retain(|text| text.contains('@'));
    if !texts.is_empty() {
        let accounts = client.resolve_addresses(&texts).await?;
        texts.into_iter().zip(accounts).for_each(|(text, account)| *text = account.to_string());
    }
    Ok(())
}

pub(crate) async fn resolve_accounts(
    client: &client::Client,
    mut texts: Vec<String>,
) -> Result<Vec<AccountId>> {
    replace_addresses(client, texts.iter_mut().collect()).await?;
    texts.iter().map(|text| parse_text(text)).collect()
}

pub(crate) async fn resolve_account(client: &client::Client, text: String) -> Result<AccountId> {
    Ok(resolve_accounts(client, vec![text]).await?[0])
}

pub(crate) async fn resolve_conversation(
    client: &client::Client,
    mut text: String,
) -> Result<ConversationId> {
    replace_addresses(client, vec![&mut text]).await?;
    parse_text(&text)
}

/// Returns the account of `text`, an id or an address, for a profile that does not exist yet.
pub(crate) async fn look_up_account(relay_url: String, text: String) -> Result<AccountId> {
    if !text.contains('@') {
        return parse_text(&text);
    }
    Ok(run_call(async move { client::Client::look_up_address("", &relay_url, &text).await })
        .await??)
}

/// Keeps concurrent calls that send to one address in the order of their start, while they resolve it.
#[derive(Default)]
pub(crate) struct SendOrder(Mutex<HashMap<String, Weak<tokio::sync::Mutex<()>>>>);

impl SendOrder {
    /// Enqueues `drafts`, whose recipients may be addresses.
    pub async fn enqueue_drafts(
        &self,
        client: &client::Client,
        mut drafts: Vec<crate::records::Draft>,
    ) -> Result<Vec<client::Outgoing>> {
        let recipients = drafts.iter().map(|draft| &draft.recipient);
        let addresses = recipients.filter(|text| text.contains('@'));
        // Sorted, so that two batches cannot deadlock.
        let addresses = std::collections::BTreeSet::from_iter(
            addresses.map(|text| text.trim().to_ascii_lowercase()),
        );
        let mut guards = Vec::new();
        for address in addresses {
            guards.push(self.get_lock(address).lock_owned().await);
        }
        replace_addresses(client, drafts.iter_mut().map(|draft| &mut draft.recipient).collect())
            .await?;
        let drafts = drafts.into_iter().map(TryInto::try_into).collect::<Result<_>>()?;
        // The first poll fixes the order. The commit is shared with the following calls.
        let mut enqueue = std::pin::pin!(futures_util::future::maybe_done(client.enqueue(drafts)));
        let _ = futures_util::poll!(enqueue.as_mut());
        drop(guards);
        enqueue.as_mut().await;
        Ok(enqueue.take_output().expect("the future has completed")?)
    }

    fn get_lock(&self, address: String) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.0.lock();
        if let Some(lock) = locks.get(&address).and_then(Weak::upgrade) {
            return lock;
        }
        if locks.len() == locks.capacity() {
            locks.retain(|_, lock| lock.strong_count() > 0);
        }
        let lock = Arc::default();
        locks.insert(address, Arc::downgrade(&lock));
        lock
    }
}
