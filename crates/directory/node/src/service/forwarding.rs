//! Answers the requests that a relay forwards for a device.

use vireo_directory_core::{Caller, ConnectionId};
use vireo_protocol::directory::{ForwardedRequest, ForwardedResponse};
use vireo_protocol::{ApiError, ErrorCode, RelayId, Signed};

use super::Service;

impl Service {
    pub(super) async fn run_forwarded_request(
        &self,
        caller: Caller,
        forwarded: ForwardedRequest,
    ) -> Result<Box<Signed<ForwardedResponse>>, ApiError> {
        self.metrics.forwarded_requests.inc();
        // A relay limits the rate of each of its clients, so its own address has no limit.
        let is_relay = self.is_federation_member(caller.relay.0);
        let connection = if is_relay { ConnectionId(0) } else { caller.connection };
        // Nobody can authenticate with this key, so it has no rights.
        let caller = Caller { relay: RelayId([0; 32]), connection };
        match Box::pin(self.handle_request(caller, forwarded.decode_request()?)).await {
            // The relay fails over only after an error of the whole frame.
            Err(error) if error.code == ErrorCode::Unavailable => Err(error),
            result => Ok(Box::new(forwarded.sign_result(&self.key, &result))),
        }
    }
}
