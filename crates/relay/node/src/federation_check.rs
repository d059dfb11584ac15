//! Binds a store to its federation, under which alone its accounts' signatures are valid.

use std::path::Path;

use anyhow::ensure;
use vireo_protocol::FederationId;
use vireo_state::{Key, ReadError, prefixes};
use vireo_storage::{Database, Urgency, Writer};

use crate::directory_repair::read_evidence_federation;

/// Fails if the store in `data_directory` has served in another federation than `configured`.
pub(crate) fn check_federation(
    database: &Database,
    data_directory: &Path,
    configured: FederationId,
) -> anyhow::Result<()> {
    // A start restores a damaged store. That of an earlier release has only the evidence.
    // A read of a partly restored store could wait for a page, which nothing fetches yet.
    let is_readable = database.get_partial_files().is_none();
    let stored = is_readable.then(|| FEDERATION.read(&mut database.reader()).ok()?).flatten();
    let stored = stored.or_else(|| {
        read_evidence_federation(data_directory).filter(|_| database.applied_index() > 0)
    });
    if let Some(stored) = stored {
        ensure!(
            stored == configured,
            "data_directory {} belongs to {stored}, but federation_file is that of {configured}. \
             Restore the earlier federation_file, or create another relay with `vireo relay init`",
            data_directory.display()
        );
    }
    Ok(())
}

/// Call it while the relay holds a lease of `federation`.
pub(crate) fn save_federation(
    writer: &mut Writer,
    federation: FederationId,
) -> Result<(), ReadError> {
    if FEDERATION.read(writer)?.is_none() {
        FEDERATION.write(writer, &federation);
        writer.commit_with(Urgency::Lazy, drop);
    }
    Ok(())
}

const FEDERATION: Key<FederationId> = Key::new(prefixes::relay::FEDERATION);
