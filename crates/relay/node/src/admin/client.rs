//! The client of the admin API.

use std::path::Path;

use reqwest::RequestBuilder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use vireo_protocol::{ApiError, ErrorCode};
use vireo_transport::build_device_client_config;

use crate::admin::endpoint::Endpoint;

/// Calls the admin API of a node on this machine. Calls have no timeout.
pub struct AdminClient {
    client: reqwest::Client,
    endpoint: Endpoint,
}

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The node gave no answer.
    #[error("the relay is not running, or runs as another user: {0:#}")]
    Unreachable(anyhow::Error),
    /// The node refused the request, or its answer is unreadable.
    #[error(transparent)]
    Refused(ApiError),
}

impl From<reqwest::Error> for ClientError {
    fn from(error: reqwest::Error) -> Self {
        if error.is_decode() {
            let detail = format!("the relay's answer is unreadable: {:#}", anyhow::anyhow!(error));
            return Self::Refused(ApiError::new(ErrorCode::Unavailable, detail));
        }
        Self::Unreachable(error.into())
    }
}

impl AdminClient {
    /// Finds the node that uses `data_directory`.
    pub fn new(data_directory: &Path) -> Result<Self, ClientError> {
        let endpoint = Endpoint::read_file(data_directory).map_err(ClientError::Unreachable)?;
        let client = reqwest::Client::builder()
            .tls_backend_preconfigured(build_device_client_config(None))
            .no_proxy()
            .build()?;
        Ok(Self { client, endpoint })
    }

    /// Returns the URL of the dashboard, which contains the token.
    pub fn get_dashboard_url(&self) -> String {
        self.build_url(&format!("/#{}", self.endpoint.token))
    }

    /// Gets `path` with the query parameters `query`, which is `&()` for none.
    pub async fn get<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.send_request(self.client.get(self.build_url(path)).query(query)).await
    }

    /// Posts `body` to `path` as JSON.
    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.send_request(self.client.post(self.build_url(path)).json(body)).await
    }

    fn build_url(&self, path: &str) -> String {
        format!("http://{}{path}", self.endpoint.address)
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> Result<T, ClientError> {
        let response = request.bearer_auth(&self.endpoint.token).send().await?;
        if !response.status().is_success() {
            return Err(ClientError::Refused(response.json().await?));
        }
        Ok(response.json().await?)
    }
}
