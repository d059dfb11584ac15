//! The requests about fleets.

use vireo_directory_core::{Caller, read_fleet};
use vireo_protocol::directory::{Consistency, JoinFleet, ReadFleet};
use vireo_protocol::{ApiError, FleetRecord, Signed};
use vireo_storage::Urgency;

use crate::service::{Service, convert_request_error};

impl Service {
    pub async fn join_fleet(
        &self,
        Caller { relay, .. }: Caller,
        JoinFleet(record): JoinFleet,
    ) -> Result<(), ApiError> {
        let record = record.verify_for_cell(self.key.to_id(), relay)?;
        self.run_on_leader(Urgency::Lazy, move |transaction| transaction.join_fleet(relay, record))
            .await
    }

    pub async fn read_fleet(
        &self,
        _: Caller,
        ReadFleet(relay): ReadFleet,
    ) -> Result<Option<Signed<FleetRecord>>, ApiError> {
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        read_fleet(&mut reader, relay).map_err(|error| convert_request_error(error.into()))
    }
}
