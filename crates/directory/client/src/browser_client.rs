//! The client in a browser, which cannot connect to the nodes.

use std::sync::Arc;

use vireo_protocol::directory::TypedRequest;
use vireo_protocol::{FederationId, FederationInfo};

use crate::{DirectoryError, Forwarder};

/// A client of one directory, whose requests a [`Forwarder`] carries.
#[derive(Clone)]
pub struct DirectoryClient {
    pub(crate) federation: FederationId,
    info: FederationInfo,
    forwarder: Arc<dyn Forwarder>,
}

impl DirectoryClient {
    /// Creates a client of the directory of `info`.
    pub fn new(info: FederationInfo, forwarder: Arc<dyn Forwarder>) -> Self {
        Self { federation: info.id, info, forwarder }
    }

    /// Has no effect, because only relays need the nodes' addresses.
    pub fn add_addresses(&self, _: &[String]) {}

    /// Returns the federation as [`Self::new`] got it.
    pub fn get_federation(&self) -> FederationInfo {
        self.info.clone()
    }

    /// Sends `request`. The caller verifies the signatures of any records.
    pub async fn execute_request<R: TypedRequest>(
        &self,
        request: R,
    ) -> Result<R::Output, DirectoryError> {
        let response = self.forwarder.send_request(request.into()).await?;
        R::extract_output(response).ok_or(DirectoryError::UnexpectedResponse)
    }
}
