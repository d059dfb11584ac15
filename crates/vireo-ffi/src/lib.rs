//! The UniFFI interface of `vireo-client`, from which the Python and TypeScript packages are
//! generated. It converts types and has no logic of its own.

#[cfg(target_family = "wasm")]
extern crate vireo_typescript as uniffi;

mod account;
mod addresses;
mod attachments;
#[cfg(target_family = "wasm")]
mod browser;
mod contacts;
mod conversations;
mod devices;
mod ephemerals;
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
mod file_locks;
mod groups;
mod handle;
mod messages;
mod process;
mod records;
mod sending;
mod timeline;
#[cfg(not(target_family = "wasm"))]
mod wake_ups;

use vireo_client as client;

use crate::handle::ClientHandle;
use crate::records::Error;

uniffi::setup_scaffolding!();

type Result<T, E = Error> = std::result::Result<T, E>;

/// One device of one account, with its keys, outbox and history in a profile directory.
#[derive(uniffi::Object)]
struct Client(ClientHandle);

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Opens an existing profile without waiting for the network.
    #[uniffi::constructor]
    async fn open(directory: String) -> Result<Self> {
        ClientHandle::create(client::Client::open(directory)).await.map(Self)
    }

    /// Opens a profile; if it has no account, creates one at `relay_url`.
    #[uniffi::constructor(default(invite = None))]
    async fn open_or_create(
        directory: String,
        relay_url: String,
        invite: Option<String>,
    ) -> Result<Self> {
        ClientHandle::create(async move {
            client::Client::open_or_create(directory, &relay_url, invite).await
        })
        .await
        .map(Self)
    }

    /// Creates a profile as a new device of the account that `export_key` exported.
    #[uniffi::constructor]
    async fn import_key(directory: String, export: String, passphrase: String) -> Result<Self> {
        ClientHandle::create(async move {
            client::Client::import_key(directory, &export, &passphrase).await
        })
        .await
        .map(Self)
    }

    /// Creates a profile from an exported key and claims the account for `relay_url`, like
    /// `recover_at`. The new device replaces all others.
    #[uniffi::constructor(default(invite = None))]
    async fn recover_from_key(
        directory: String,
        export: String,
        passphrase: String,
        relay_url: String,
        invite: Option<String>,
    ) -> Result<Self> {
        let recovery = async move {
            client::Client::recover_from_key(
                directory,
                &export,
                &passphrase,
                &relay_url,
                invite,
                &drop,
            )
            .await
        };
        ClientHandle::create(recovery).await.map(Self)
    }

    /// Returns the account's permanent id.
    fn get_account_id(&self) -> String {
        self.0.account.to_string()
    }

    /// Returns this device's id.
    fn get_device_id(&self) -> String {
        self.0.device.to_string()
    }

    /// Returns the last error that the client retried, to explain why a call has not returned.
    fn get_last_error(&self) -> Result<Option<String>> {
        Ok(self.0.get()?.last_error().map(|error| error.to_string()))
    }

    /// Ends the long retry delays of a long outage. Call it when the device's network returns.
    fn retry_now(&self) -> Result<()> {
        self.0.get().map(|client| client.retry_now())
    }

    /// Calls `finish_maintenance`, and then disconnects. Every running or later call raises the error
    /// `closed`. A program calls this before it exits or is suspended.
    async fn close(&self) -> Result<()> {
        self.0.close().await
    }

    /// Answers requests to send messages again, sends the outbox and refills prekeys, for up to 2 s
    /// plus three round trips. The client stays open.
    async fn finish_maintenance(&self) -> Result<()> {
        self.0.run_call(|client| async move { Ok(client.close().await?) }).await
    }
}
