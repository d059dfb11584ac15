//! Authorizes a relay's requests to test its published addresses.

use vireo_directory_core::Caller;
use vireo_protocol::directory::{ProbeAddresses, ProbePeerPort, ProbeResult};
use vireo_protocol::{ApiError, ErrorCode, RelayDescriptor, RelayId};
use vireo_transport::{DialPolicy, Identity};

use super::Service;
use crate::reachability::{build_dial_policy, probe_descriptor, probe_peer_port};

impl Service {
    pub(super) async fn probe_addresses(
        &self,
        caller: Caller,
        _: ProbeAddresses,
    ) -> Result<Vec<ProbeResult>, ApiError> {
        let descriptor = self.get_admitted_descriptor(caller.relay).await?;
        let _permit = self.probe_permits.acquire().await;
        Ok(probe_descriptor(build_dial_policy(&self.config), &descriptor).await)
    }

    pub(super) async fn probe_peer_port(
        &self,
        Caller { relay, .. }: Caller,
        ProbePeerPort { address }: ProbePeerPort,
    ) -> Result<Option<String>, ApiError> {
        if !self.get_admitted_descriptor(relay).await?.peer_addresses.contains(&address) {
            let detail = format!("the descriptor of {relay} lacks the peer address");
            return Err(ApiError::new(ErrorCode::NotFound, detail));
        }
        let _permit = self.peer_probe_permits.acquire().await;
        let policy = build_dial_policy(&self.config);
        let policy = DialPolicy { source_address: self.config.source_address, ..policy };
        Ok(probe_peer_port(policy, Identity::from_seed(&self.key.to_seed()), relay, &address).await)
    }

    async fn get_admitted_descriptor(&self, relay: RelayId) -> Result<RelayDescriptor, ApiError> {
        self.check_admission(relay).await?;
        match self.read_applied_record(relay)?.and_then(|record| record.descriptor) {
            Some(descriptor) => Ok(descriptor.record),
            None => Err(ApiError::new(ErrorCode::NotFound, format!("{relay} has no descriptor"))),
        }
    }
}
