//! The calls for ephemeral messages, and their UniFFI types.

use tokio::sync::{Mutex, mpsc};
use vireo_client as client;

use crate::addresses::resolve_conversation;
use crate::handle::ClientHandle;
use crate::{Client, Result};

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Sends up to 4 KiB to those devices of `recipient` that read their timeline now, in one attempt.
    /// Nothing stores it, and it may be lost.
    async fn send_ephemeral(&self, recipient: String, content: Vec<u8>) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client
                    .send_ephemeral(resolve_conversation(&client, recipient).await?, content)
                    .await?)
            })
            .await
    }

    /// Starts receiving ephemeral messages, and storing the timeline's entries.
    async fn open_ephemerals(&self) -> Result<EphemeralStream> {
        EphemeralStream::open(self.0.clone()).await
    }
}

/// A decrypted ephemeral message whose sender has been verified.
#[derive(uniffi::Record)]
pub(crate) struct EphemeralMessage {
    sender: String,
    device: String,
    content: Vec<u8>,
    /// Set if the message is to a group.
    #[uniffi(default = None)]
    group: Option<String>,
}

/// The ephemeral messages that arrive while this exists.
#[derive(uniffi::Object)]
pub(crate) struct EphemeralStream {
    client: ClientHandle,
    messages: Mutex<mpsc::Receiver<client::Result<client::EphemeralMessage>>>,
}

impl EphemeralStream {
    /// The library's stream keeps its client open, so a call holds it, which `close` ends.
    pub async fn open(handle: ClientHandle) -> Result<Self> {
        let ((sender, messages), task_handle) = (mpsc::channel(1), handle.clone());
        let start = handle.run_call(|client| async move {
            let mut stream = client.stream_ephemerals();
            let forward = async move {
                loop {
                    tokio::select! {
                        result = stream.next_message() => drop(sender.send(result).await),
                        () = sender.closed() => return Ok(()),
                    }
                }
            };
            client::platform::task::spawn(async move { task_handle.run_call(|_| forward).await });
            Ok(())
        });
        start.await.map(|()| Self { client: handle, messages: Mutex::new(messages) })
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl EphemeralStream {
    /// Waits for the next message.
    async fn next_message(&self) -> Result<EphemeralMessage> {
        self.client.get()?;
        let result = self.messages.lock().await.recv().await.ok_or(client::Error::Closed)?;
        let client::EphemeralMessage { sender, device, content, group, .. } = result?;
        Ok(EphemeralMessage {
            sender: sender.to_string(),
            device: device.to_string(),
            content: content.into(),
            group: group.map(|group| group.to_string()),
        })
    }
}
