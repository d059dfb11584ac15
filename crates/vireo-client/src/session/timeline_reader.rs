//! Reading the timelines of many devices over one connection.

use vireo_protocol::{
    AccountId, AccountRequest, CommittedRoute, Login, ReadTimeline, RelayFrame, RelayId, Request,
    SecretKey, TimelinePage,
};

use super::Federation;
use super::federation::NodeConnection;
use crate::Result;
use crate::platform::time::Instant;

/// A connection to one relay on which devices log in one after another, which saves a process
/// with many devices a TLS handshake for each. It neither retries nor follows redirects.
pub struct TimelineReader {
    federation: Federation,
    connection: NodeConnection,
}

impl TimelineReader {
    /// Connects to `relay` in one attempt.
    pub async fn connect(federation: &Federation, relay: RelayId) -> Result<Self> {
        Ok(Self { federation: federation.clone(), connection: federation.connect(relay).await? })
    }

    /// Logs in as a device and reads one page, in one round trip. An error closes the connection.
    pub async fn read_timeline(
        mut self,
        account: AccountId,
        device_key: &SecretKey,
        read: ReadTimeline,
    ) -> Result<(Self, CommittedRoute, TimelinePage)> {
        let NodeConnection { socket, hello } = &mut self.connection;
        let relay = hello.info.descriptor.relay;
        let login = Login { relay, nonce: hello.nonce, account, device: device_key.to_id() };
        socket.enqueue_request(Request::Login(device_key.sign(self.federation.id(), login)));
        socket.enqueue_request(Request::Account(AccountRequest::ReadTimeline(read)));
        socket.timer.start(Instant::now());
        let mut receive_response = async || loop {
            if let RelayFrame::Response { result, .. } = socket.receive_frame().await? {
                return result.map_err(crate::Error::from);
            }
        };
        let route = receive_response().await?.into_account()?.route;
        let page = receive_response().await?.into_timeline()?;
        socket.timer.stop();
        Ok((self, route, page))
    }
}
