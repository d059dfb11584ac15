//! The connection that carries a transfer.

use std::sync::Arc;

use vireo_protocol::attachment::count_chunks;
use vireo_protocol::call::Call;
use vireo_protocol::{AccountId, ApiError};

use crate::context::Context;
use crate::session::{DeviceConfig, DeviceSession, SharedConnection};
use crate::{Error, Result};

pub(super) enum Channel<'a> {
    /// The session that carries the messages. One chunk delays them less than a second connection would delay it.
    Main(&'a DeviceSession),
    /// A second session, which the client's transfers share, so that no message waits behind a chunk.
    Bulk(Arc<DeviceSession>),
    /// To the owner's home, without a login.
    Direct(Arc<SharedConnection>),
}

impl<'a> Channel<'a> {
    /// Returns the channel to the home for an attachment of `length` bytes. It connects in the background.
    pub fn open(context: &'a Context, length: u64) -> Self {
        if count_chunks(length) == 1 {
            return Self::Main(&context.session);
        }
        let mut shared = context.bulk_session.lock();
        let session = shared.upgrade().unwrap_or_else(|| {
            let state = context.session.state().borrow();
            let (account, device_key) = (context.account, context.device_key.clone());
            let config = DeviceConfig::new(account, device_key, state.home, state.route_rank);
            let config = DeviceConfig { receipt: state.receipt, ..config };
            Arc::new(DeviceSession::start(&context.federation, config))
        });
        *shared = Arc::downgrade(&session);
        Self::Bulk(session)
    }

    pub async fn open_direct(context: &Context, owner: AccountId) -> Result<Self> {
        let route = context.federation.look_up_route(owner).await?;
        let home = route.ok_or_else(|| ApiError::new_not_registered(owner))?.home;
        Ok(Self::Direct(context.federation.get_shared_connection(home)))
    }

    /// Waits until the device is logged in, and fails if its home has no attachments.
    pub async fn wait_until_ready(&self, context: &Context) -> Result<()> {
        let Some(session) = self.get_session() else { return Ok(()) };
        let home = session.wait_for_login().await?.route.home;
        let descriptor = context.federation.get_descriptor(home);
        if descriptor.is_some_and(|descriptor| !descriptor.protocol_versions.contains(&4)) {
            return Err(Error::Unsupported(format!(
                "{home}, the home of this account, runs a release without attachments"
            )));
        }
        Ok(())
    }

    /// Makes one attempt.
    pub async fn send_request<Output>(&self, call: impl Into<Call<Output>>) -> Result<Output> {
        match self {
            Self::Main(session) => session.attempt_call(call.into()).await,
            Self::Bulk(session) => session.attempt_call(call.into()).await,
            Self::Direct(connection) => connection.send_request(call.into()).await,
        }
    }

    fn get_session(&self) -> Option<&DeviceSession> {
        match self {
            Self::Main(session) => Some(session),
            Self::Bulk(session) => Some(session),
            Self::Direct(_) => None,
        }
    }
}
