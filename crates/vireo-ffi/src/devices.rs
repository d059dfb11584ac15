//! The calls that link and revoke devices, and that export the account key.

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use vireo_client::{self as client, PushSubscription};

use crate::addresses::look_up_account;
use crate::handle::ClientHandle;
use crate::process::{ProcessLocal, run_call};
use crate::records::{Device, parse_text};
use crate::{Client, Result};

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Adds the device whose `LinkRequest` has `code`, and returns its id. With
    /// `share_account_key` it can also move the account and manage devices.
    #[uniffi::method(default(share_account_key = false))]
    async fn approve_link(&self, code: String, share_account_key: bool) -> Result<String> {
        self.0
            .run_call(|client| async move {
                Ok(client.approve_link(&code.parse()?, share_account_key).await?.to_string())
            })
            .await
    }

    /// Lists the account's devices.
    async fn list_devices(&self) -> Result<Vec<Device>> {
        self.0
            .run_call(|client| async move {
                let devices = client.list_devices().await?.into_iter();
                Ok(devices
                    .map(|device| Device { id: device.id.to_string(), revoked: device.revoked })
                    .collect())
            })
            .await
    }

    /// Revokes another device of the account.
    async fn revoke_device(&self, device: String) -> Result<()> {
        self.0
            .run_call(|client| async move { Ok(client.revoke_device(parse_text(&device)?).await?) })
            .await
    }

    /// Returns the account key as one line of text, encrypted under `passphrase`.
    async fn export_key(&self, passphrase: String) -> Result<String> {
        self.0.run_call(|client| async move { Ok(client.export_key(&passphrase).await?) }).await
    }

    /// Sets or removes the Web Push endpoint that wakes this device. `vapid_key` is the P-256 secret
    /// key that the subscription is restricted to, if any.
    #[uniffi::method(default(vapid_key = None))]
    async fn set_push_subscription(
        &self,
        endpoint: Option<String>,
        vapid_key: Option<Vec<u8>>,
    ) -> Result<()> {
        self.0
            .run_call(|client| async move {
                let vapid_key = vapid_key.map(Into::into);
                let subscription =
                    endpoint.map(|endpoint| PushSubscription { endpoint, vapid_key });
                Ok(client.set_push_subscription(subscription).await?)
            })
            .await
    }
}

/// A new device that waits for `Client.approve_link`.
#[derive(uniffi::Object)]
struct LinkRequest {
    code: String,
    approval: ProcessLocal<Shared<BoxFuture<'static, client::Result<ClientHandle>>>>,
}

#[uniffi::export(async_runtime = "tokio")]
impl LinkRequest {
    /// Creates a profile for a new device of `account`; `relay_url` is any relay of its federation.
    #[uniffi::constructor]
    async fn create(directory: String, relay_url: String, account: String) -> Result<Self> {
        let account = look_up_account(relay_url.clone(), account).await?;
        let request = run_call(async move {
            client::Client::request_link(directory, &relay_url, account, &drop).await
        })
        .await??;
        let code = request.code().to_string();
        // A task, which continues between a cancelled call and the next.
        let approval = run_call(request.wait_for_approval())
            .map(|result| result.unwrap_or(Err(client::Error::Closed)).map(ClientHandle::from));
        Ok(Self { code, approval: approval.boxed().shared().into() })
    }

    /// Returns the code to approve within 10 minutes.
    fn get_code(&self) -> String {
        self.code.clone()
    }

    /// Waits until the code has been approved, and returns the new device's client. A call that
    /// was cancelled can be repeated.
    async fn wait_for_approval(&self) -> Result<Client> {
        self.approval.run_call(|approval| async { Ok(Client(approval.await?)) }).await
    }
}
