//! The encrypted client library and the user commands.

pub(crate) mod account_state;
mod addresses;
mod approvals;
mod archives;
pub(crate) mod attachments;
mod block_history;
mod closure;
mod commands;
mod conversation;
mod copy_check;
mod device_changes;
mod device_clocks;
mod devices;
mod early_copies;
mod ephemerals;
mod erasure;
mod forwarding;
mod group_failures;
mod groups;
mod interruptions;
mod lost_messages;
mod messaging;
mod outbox;
mod outcomes;
mod processes;
mod receipts;
mod recovered_devices;
mod relay_time;
mod repair;
mod restore_check;
mod restored_sender;
mod revisions;

use std::path::PathBuf;

use vireo_client::session::{DeviceConfig, DeviceSession};
use vireo_client::{AccountId, Client, Draft, EntryKind, MessageStatus};
use vireo_protocol::{SecretKey, decode};

use crate::support::{TestFederation, apply_timeout};

impl TestFederation {
    fn get_profile_path(&self, name: &str) -> PathBuf {
        self.root_directory().join(name)
    }

    pub(crate) async fn create_client(&self, name: &str, relay_index: usize) -> Client {
        let url = &self.get_relay(relay_index).url;
        apply_timeout(Client::open_or_create(self.get_profile_path(name), url, None)).await.unwrap()
    }

    /// Reads a profile's account, account key and device key, for requests that the library does not make.
    fn load_keys(&self, name: &str) -> (AccountId, Option<SecretKey>, SecretKey) {
        let path = self.get_profile_path(name).join("profile.sqlite");
        let sql = "SELECT value FROM properties WHERE name = 'identity'";
        let database = rusqlite::Connection::open(path).unwrap();
        let identity: Vec<u8> = database.query_row(sql, [], |row| row.get(0)).unwrap();
        let (account, account_seed, device_seed, _): (_, Option<_>, _, [u8; 32]) =
            decode(&identity).unwrap();
        (account, account_seed.map(SecretKey::from_seed), SecretKey::from_seed(device_seed))
    }

    fn load_account_key(&self, name: &str) -> SecretKey {
        self.load_keys(name).1.unwrap()
    }

    fn start_device_session(&self, name: &str) -> DeviceSession {
        let (account, _, device_key) = self.load_keys(name);
        DeviceSession::start(
            &self.client,
            DeviceConfig::new(account, device_key, self.get_relay(0).id, 0),
        )
    }

    async fn move_client(&self, client: &Client, relay_index: usize) {
        let relay = self.get_relay(relay_index);
        assert_eq!(
            apply_timeout(client.move_to(&relay.url, None, &drop)).await.unwrap().home,
            relay.id
        );
    }
}

/// Sends `text` and returns its final status.
async fn send_text(sender: &Client, recipient: AccountId, text: &str) -> MessageStatus {
    let saved = apply_timeout(sender.send(Draft::new(recipient, text.to_owned()))).await.unwrap();
    apply_timeout(sender.wait_for_outcome(saved.key)).await.unwrap()
}

/// Returns the whole timeline.
async fn read_entries(client: &Client) -> Vec<EntryKind> {
    apply_timeout(client.synchronize()).await.unwrap();
    let mut entries: Vec<vireo_client::Entry> = Vec::new();
    loop {
        let page = client.read_history(entries.last().map(|entry| entry.cursor)).await.unwrap();
        if page.is_empty() {
            return entries.into_iter().map(|entry| entry.kind).collect();
        }
        entries.extend(page);
    }
}

/// Returns the text of every message, and asserts that none is unreadable.
async fn read_texts(client: &Client) -> Vec<String> {
    let convert_to_text = |kind| match kind {
        EntryKind::Message { content, .. } => Some(String::from_utf8(content.into()).unwrap()),
        EntryKind::Unreadable { reason, .. } => panic!("a message is unreadable: {reason}"),
        _ => None,
    };
    read_entries(client).await.into_iter().filter_map(convert_to_text).collect()
}

/// Asserts that a new message in each direction is delivered and decrypted.
async fn assert_conversation(first: &Client, second: &Client, text: &str) {
    for (sender, recipient) in [(first, second), (second, first)] {
        assert_eq!(send_text(sender, recipient.account(), text).await, MessageStatus::Delivered);
        assert_eq!(read_texts(recipient).await.last().unwrap(), text);
    }
}
