//! An exporter's record of where the accounts went, for the next repair of the directory.
//!
//! Without it, the loss of a destination would let the older copies replace its accounts unnoticed.

use std::collections::BTreeSet;
use std::path::PathBuf;

use tokio::task::spawn_blocking;
use vireo_core::AdminQuery;
use vireo_directory_client::DirectoryError;
use vireo_protocol::directory::Admission;
use vireo_protocol::{CommittedRoute, ErrorCode, RelayId};
use vireo_storage::{create_directory, read_checked_file, write_checked_file};

use crate::Relay;
use crate::directory_repair::send_routes;
use crate::drain::DrainHost;

impl Relay {
    /// Replaces the record of the export of `home`, which began in the directory's `generation`.
    pub(super) async fn save_exported_routes(
        &self,
        home: RelayId,
        generation: u64,
        export: &impl DrainHost,
    ) -> anyhow::Result<()> {
        let mut routes = Vec::new();
        for index in 0..export.partition_count() {
            let mut after = None;
            loop {
                let query = AdminQuery::ListRoutes { after };
                let (page, cursor) = export.query_partition(index, query).await?.into_routes()?;
                routes.extend(page.into_iter().filter(|route| route.home != home));
                after = cursor;
                if after.is_none() {
                    break;
                }
            }
        }
        let directory = self.get_record_directory();
        let write_file = move || {
            create_directory(&directory)?;
            write_checked_file(&directory.join(home.to_string()), &(generation, routes))
        };
        Ok(spawn_blocking(write_file).await??)
    }

    /// Sends the records to the repair of `generation`. A repair voids the routes that it does not
    /// restore, so a record is valid for one.
    pub(crate) async fn report_exported_routes(&self, generation: u64) -> anyhow::Result<()> {
        for home in self.evidence.witness.get_evidence().snapshots.into_keys() {
            let (recorded_generation, routes) = self.read_record(home).await?;
            if recorded_generation + 1 == generation {
                self.send_recorded_routes(&routes).await?;
            }
        }
        Ok(())
    }

    /// Restores the recorded routes from `home` to relays that are lost, in case the repair has not
    /// got them. Returns whether there are any.
    pub(super) async fn report_lost_destinations(&self, home: RelayId) -> anyhow::Result<bool> {
        let (_, mut routes) = self.read_record(home).await?;
        let relays = self.directory.list_relays().await?.into_iter();
        let lost_relays = relays.filter(|record| record.admission == Admission::Decommissioned);
        let lost_relays = BTreeSet::from_iter(lost_relays.map(|record| record.relay));
        routes.retain(|route| lost_relays.contains(&route.home));
        self.send_recorded_routes(&routes).await?;
        Ok(!routes.is_empty())
    }

    /// Returns the generation and the routes.
    async fn read_record(&self, home: RelayId) -> anyhow::Result<(u64, Vec<CommittedRoute>)> {
        let path = self.get_record_directory().join(home.to_string());
        let record =
            spawn_blocking(move || read_checked_file(&path)).await?.unwrap_or_else(|error| {
                tracing::warn!(%error, "ignoring the recorded routes of an export");
                None
            });
        Ok(record.unwrap_or_default())
    }

    async fn send_recorded_routes(&self, routes: &[CommittedRoute]) -> Result<(), DirectoryError> {
        match send_routes(routes, &self.directory).await {
            // The exported store may have contained forged routes.
            Err(DirectoryError::Refused(error)) if error.code == ErrorCode::InvalidSignature => {
                Ok(())
            }
            result => result,
        }
    }

    fn get_record_directory(&self) -> PathBuf {
        self.config.data_directory.join("exported-routes")
    }
}
