//! An exporter's record of where the accounts went, for the next repair of the directory.
//!
//! Without it, the loss of a destination would let the older copies replace its accounts unnoticed.

use std::path::{Path, PathBuf};

use tokio::task::spawn_blocking;
use vireo_core::AdminQuery;
use vireo_directory_client::DirectoryError;
use vireo_protocol::{CommittedRoute, ErrorCode, RelayId};
use vireo_storage::{StoreError, create_directory, read_checked_file, write_checked_file};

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

    /// Sends the records to the repair of `generation`.
    pub(crate) async fn report_exported_routes(&self, generation: u64) -> anyhow::Result<()> {
        for relay in self.evidence.witness.get_evidence().snapshots.into_keys() {
            let path = self.get_record_directory().join(relay.to_string());
            let routes = spawn_blocking(move || read_routes(&path, generation)).await?;
            let routes = routes.unwrap_or_else(|error| {
                tracing::warn!(%error, "ignoring the recorded routes of an export");
                Vec::new()
            });
            match send_routes(&routes, &self.directory).await {
                // The exported store may have contained forged routes.
                Err(DirectoryError::Refused(error))
                    if error.code == ErrorCode::InvalidSignature => {}
                result => result?,
            }
        }
        Ok(())
    }

    fn get_record_directory(&self) -> PathBuf {
        self.config.data_directory.join("exported-routes")
    }
}

/// A repair voids the routes that it does not restore, and repeats the export. So a record is valid
/// for one repair.
fn read_routes(path: &Path, generation: u64) -> Result<Vec<CommittedRoute>, StoreError> {
    let (recorded_generation, routes): (u64, _) = read_checked_file(path)?.unwrap_or_default();
    Ok(if recorded_generation + 1 == generation { routes } else { Vec::new() })
}
