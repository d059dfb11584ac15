//! A client that can be closed while the foreign language still references it.

use std::sync::Arc;

use futures_util::future::{BoxFuture, TryFutureExt};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use vireo_client::platform::erased::{Erased, TypedFuture};
use vireo_client::{AccountId, Client, DeviceId, Error};

use crate::Result;
use crate::process::{ProcessLocal, run_call};

/// Shared by a client, its timelines and its link request. Only a running call holds a clone of the
/// library's client, whose connection and tasks end with the last one.
#[derive(Clone)]
pub(crate) struct ClientHandle {
    pub account: AccountId,
    pub device: DeviceId,
    pub send_order: Arc<crate::addresses::SendOrder>,
    state: Arc<ProcessLocal<State>>,
}

type ErasedCall<'a> = BoxFuture<'a, Result<Erased>>;

struct State {
    /// `None` once `close` has started.
    client: Mutex<Option<Client>>,
    /// Cancelled when `close` ends, which ends the running calls.
    closed: CancellationToken,
}

impl ClientHandle {
    /// Awaits `future`, unless this process is a forked child.
    pub async fn create(
        future: impl Future<Output = vireo_client::Result<Client>> + Send + 'static,
    ) -> Result<Self> {
        Ok(run_call(future).await??.into())
    }

    /// Fails if the client is closed.
    pub fn get(&self) -> Result<Client> {
        Ok(self.state.get()?.client.lock().clone().ok_or(Error::Closed)?)
    }

    /// Like [`run_call`], with a clone of the client. Fails when the client is closed.
    pub fn run_call<'a, R: Send + 'static, F>(
        &'a self,
        body: impl FnOnce(Client) -> F + Send + 'a,
    ) -> TypedFuture<'a, R, crate::Error>
    where
        F: Future<Output = Result<R>> + Send + 'static,
    {
        let erase_output = |value| Box::new(value) as Erased;
        TypedFuture::new(
            self.start_call(Box::new(move |client| Box::pin(body(client).map_ok(erase_output)))),
        )
    }

    fn start_call<'a>(
        &'a self,
        body: Box<dyn FnOnce(Client) -> ErasedCall<'static> + Send + 'a>,
    ) -> ErasedCall<'a> {
        Box::pin(async move {
            let (body, closed) = (body(self.get()?), self.state.get()?.closed.clone());
            run_call(closed.run_until_cancelled_owned(body)).await?.ok_or(Error::Closed)?
        })
    }

    /// Closes the client, also if this call fails or is cancelled. A second call waits for the first.
    pub async fn close(&self) -> Result<()> {
        let state = self.state.get()?;
        let Some(client) = state.client.lock().take() else {
            return run_call(state.closed.clone().cancelled_owned()).await;
        };
        let _guard = state.closed.clone().drop_guard();
        Ok(run_call(client.close()).await??)
    }
}

impl From<Client> for ClientHandle {
    fn from(client: Client) -> Self {
        let (account, device) = (client.account(), client.device());
        let state = State { client: Mutex::new(Some(client)), closed: CancellationToken::new() };
        Self { account, device, send_order: Arc::default(), state: Arc::new(state.into()) }
    }
}
