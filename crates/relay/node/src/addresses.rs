//! Grants addresses, and keeps their bindings for a repair of the directory.

use bytes::Bytes;
use vireo_directory_client::{DirectoryClient, DirectoryError};
use vireo_protocol::directory::{BindAddress, MAX_ADDRESS_COUNT, RestoreAddresses};
use vireo_protocol::{AddressBinding, AddressClaim, AddressGrant, ApiError, ErrorCode, Signed};
use vireo_state::{Key, ScanLimit, decode_row, prefixes};
use vireo_storage::{Database, Urgency};

use crate::leader::Leader;

impl Leader {
    /// Countersigns the `claim` of a hosted account. Returns once the binding is durable here too.
    pub(crate) async fn grant_address(
        &self,
        claim: Signed<AddressClaim>,
    ) -> Result<AddressBinding, ApiError> {
        let relay = &self.relay;
        let grant = AddressGrant { relay: relay.id, claim };
        let grant = relay.key.sign(relay.directory.get_federation().id, grant);
        let binding = match relay.directory.execute_request(BindAddress(Box::new(grant))).await {
            Err(DirectoryError::Refused(error)) => return Err(error),
            result => *result?,
        };
        let ticket = {
            let mut writer = self.address_writer.lock();
            BINDINGS.join(&binding.address().compute_digest().0).write(&mut *writer, &binding);
            writer.commit(Urgency::Immediate)
        };
        ticket.await.map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))?;
        Ok(binding)
    }
}

/// Sends the directory each readable binding that the relay of `database` has granted.
pub(crate) async fn report_addresses(
    database: &Database,
    directory: &DirectoryClient,
) -> anyhow::Result<()> {
    let mut after = Bytes::new();
    loop {
        let (mut reader, limit) = (database.reader(), ScanLimit::from_row_count(MAX_ADDRESS_COUNT));
        let read_page = move || BINDINGS.scan_readable(&mut reader, &after, limit).rows;
        let rows = tokio::task::spawn_blocking(read_page).await?;
        let Some((last_key, _)) = rows.last() else { return Ok(()) };
        after = last_key.clone();
        let bindings = rows.iter().filter_map(|(_, value)| decode_row(value).ok()).collect();
        directory.execute_request(RestoreAddresses(bindings)).await?;
    }
}

const BINDINGS: Key<AddressBinding> = Key::new(prefixes::relay::ADDRESSES);
