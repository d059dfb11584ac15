//! A client of the JSON API.

use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde_json::Value;
use vireo_cluster::Relay;
use vireo_protocol::{FederationId, Login, RelayId, Signed};

use super::{TIMEOUT, TestAccount};

/// Sends exact HTTP requests to one relay.
pub struct HttpClient {
    client: reqwest::Client,
    url: String,
    relay: RelayId,
    token: String,
}

impl HttpClient {
    /// Creates a client of the first node of `relay`, without a token.
    pub fn new(relay: &Relay) -> Self {
        let client = reqwest::Client::builder()
            .tls_backend_preconfigured(vireo_transport::build_device_client_config(Some(
                relay.id.0,
            )))
            .no_proxy()
            .timeout(TIMEOUT);
        Self {
            client: client.build().unwrap(),
            url: relay.url.clone(),
            relay: relay.id,
            token: String::new(),
        }
    }

    /// Sends later requests to the relay's node at `url`.
    pub fn with_url(self, url: &str) -> Self {
        Self { url: url.into(), ..self }
    }

    /// Gets a token for the device of `account`.
    pub async fn log_in(self, federation: FederationId, account: &TestAccount) -> Self {
        let (status, body) =
            self.post("/v1/logins", &self.sign_login(federation, account).await).await;
        assert_eq!(status, 200, "{body}");
        Self { token: body["token"].as_str().unwrap().into(), ..self }
    }

    /// Answers a new challenge as the device of `account`.
    pub async fn sign_login(
        &self,
        federation: FederationId,
        account: &TestAccount,
    ) -> Signed<Login> {
        let nonce = self.post("/v1/challenges", &()).await.1["nonce"].as_str().unwrap().parse();
        let device = account.device_key.to_id();
        let login = Login { relay: self.relay, nonce: nonce.unwrap(), account: account.id, device };
        account.device_key.sign(federation, login)
    }

    /// Returns the status and the body of a GET request.
    pub async fn get(&self, path: &str) -> (u16, Value) {
        Self::send_request(self.build_request(Method::GET, path)).await
    }

    /// Returns the status and the body of a POST request.
    pub async fn post(&self, path: &str, body: &impl Serialize) -> (u16, Value) {
        Self::send_request(self.build_request(Method::POST, path).json(body)).await
    }

    /// Starts a request that carries the token.
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    /// Returns the status and the JSON body, which is null if there is none.
    pub async fn send_request(request: RequestBuilder) -> (u16, Value) {
        let response = request.send().await.unwrap();
        (response.status().into(), response.json().await.unwrap_or_default())
    }
}
