//! Reading the timelines of many devices over one connection.

use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, CommittedRoute, Login, ReadTimeline, RelayFrame,
    RelayId, Request, Response, SecretKey, TimelinePage,
};

use super::Federation;
use super::federation::NodeConnection;
use super::socket::apply_timeout;
use crate::{Error, Result};

/// A connection to one relay on which devices log in one after another, which saves a process
/// with many devices a TLS handshake for each. It neither retries nor follows redirects.
pub struct TimelineReader {
    federation: Federation,
    connection: NodeConnection,
}

impl TimelineReader {
    /// Connects to `relay` in one attempt.
    pub async fn connect(federation: &Federation, relay: RelayId) -> Result<Self> {
        Ok(Self {
            federation: federation.clone(),
            connection: federation.connect(relay, None).await?,
        })
    }

    /// Logs in as a device and reads one page, in one round trip. An error closes the connection.
    pub async fn read_timeline(
        mut self,
        account: AccountId,
        device_key: &SecretKey,
        read: ReadTimeline,
    ) -> Result<(Self, CommittedRoute, TimelinePage)> {
        let NodeConnection { socket, hello, url } = &mut self.connection;
        let relay = hello.info.descriptor.relay;
        let login = Login { relay, nonce: hello.nonce, account, device: device_key.to_id() };
        socket.enqueue_request(Request::Login(device_key.sign(self.federation.id(), login)));
        socket.enqueue_request(Request::Account(AccountRequest::ReadTimeline(read)));
        let responses = async {
            let mut route = None;
            loop {
                let RelayFrame::Response { result, .. } = socket.receive_frame().await? else {
                    continue;
                };
                match (result?, route) {
                    (Response::Account(AccountResponse::Account(info)), None) => {
                        route = Some(info.route)
                    }
                    (Response::Account(AccountResponse::Timeline(page)), Some(route)) => {
                        return Ok((route, page));
                    }
                    _ => return Err(Error::new_unexpected_response("Timeline")),
                }
            }
        };
        let (route, page) =
            apply_timeout(self.federation.options().request_timeout, url, responses).await?;
        Ok((self, route, page))
    }
}
