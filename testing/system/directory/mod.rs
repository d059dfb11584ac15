//! The directory on its own. The tests take the role of relays through the directory's client.

mod absent_relays;
mod failover;
mod leases;
mod operation;
mod records;
pub(crate) mod repair;
pub(crate) mod restored_state;
mod slow_path;
mod stolen_keys;

use vireo_directory_client::{ClientOptions, DirectoryClient, DirectoryError};
use vireo_protocol::{
    ErrorCode, FederationInfo, Register, RegisterOperation, RelayDescriptor, RelayId, Route,
    SecretKey, Signable, Signed,
};

use crate::support::TIMEOUT;

/// A relay's key and its directory client, without a relay process.
struct MockRelay {
    id: RelayId,
    key: SecretKey,
    client: DirectoryClient,
}

impl MockRelay {
    fn new(federation: &FederationInfo) -> Self {
        Self::with_key(federation, SecretKey::generate())
    }

    fn with_key(federation: &FederationInfo, key: SecretKey) -> Self {
        let options = ClientOptions { key: key.clone(), source_address: None, timeout: TIMEOUT };
        Self { id: key.to_id(), key, client: DirectoryClient::new(federation.clone(), options) }
    }

    fn sign_record<T: Signable>(&self, key: &SecretKey, record: T) -> Signed<T> {
        key.sign(self.client.get_federation().id, record)
    }

    fn sign_descriptor(
        &self,
        version: u64,
        peer_addresses: Vec<String>,
    ) -> Signed<RelayDescriptor> {
        let descriptor = RelayDescriptor {
            relay: self.id,
            version,
            client_urls: Vec::new(),
            peer_addresses,
            protocol_versions: vec![1],
        };
        self.sign_record(&self.key, descriptor)
    }

    async fn apply_operation(&self, operation: RegisterOperation) -> Register {
        self.client.apply_operations(&[operation]).await.unwrap().remove(0).unwrap().unwrap()
    }

    async fn register_account(&self) -> (SecretKey, Route) {
        let key = SecretKey::generate();
        let route = Route::new(key.to_id(), self.id);
        let register =
            self.apply_operation(RegisterOperation::Create(self.sign_record(&key, route))).await;
        assert_eq!(register.route.route, route);
        (key, route)
    }

    /// Commits the version after `route`, with the same home.
    async fn renew_route(&self, key: &SecretKey, route: Route) -> Route {
        let expected = route.move_to(self.id);
        let register =
            self.apply_operation(RegisterOperation::Renew(self.sign_record(key, expected))).await;
        assert_eq!(register.route.route, expected);
        expected
    }
}

#[track_caller]
fn get_refusal_code<T: std::fmt::Debug>(result: Result<T, DirectoryError>) -> ErrorCode {
    match result {
        Err(DirectoryError::Refused(error)) => error.code,
        other => panic!("expected a refusal, got {other:?}"),
    }
}
