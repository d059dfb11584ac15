//! Continues a restore on demand after a restart, and ends one whose image is lost.
//!
//! The partial store has commits of which it may be the only copy, so it is discarded only if other
//! mirrors than the image's hold a complete copy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use vireo_mirror_rules::{SegmentCopy, has_all_commits};
use vireo_protocol::mirror::{MirrorAddress, MirrorOperation, MirrorRegister, MirrorRequest};
use vireo_storage::PartialFiles;

use crate::client::Connection;
use crate::download::{list_mirrors, takes_commits};
use crate::image_download::ImageDownload;
use crate::local::{LocalStore, StoreHandle};
use crate::pages::PackLocation;
use crate::{MirrorSource, SourceError};

/// The answers of the mirrors of a register.
struct Listing {
    connections: Vec<(MirrorAddress, Connection)>,
    copies: Vec<SegmentCopy>,
    has_all_answers: bool,
}

impl Listing {
    fn has_all_commits(&self, register: &MirrorRegister) -> bool {
        let mirrors = Vec::from_iter(self.connections.iter().map(|(mirror, _)| mirror.clone()));
        has_all_commits(register, &mirrors, &self.copies)
    }
}

impl MirrorSource {
    /// Waits until the missing pages of the store can be read, or empties the store so that the start
    /// restores it again. No row may be read before it returns.
    pub async fn continue_restore(self: &Arc<Self>) -> Result<(), SourceError> {
        let database = &self.options.database;
        let Some(files) = database.get_partial_files() else { return Ok(()) };
        let start_time = Instant::now();
        loop {
            let register = self.call_directory(MirrorOperation::Read).await?.register;
            let mut listing = self.list_copies(&register, &BTreeSet::new()).await;
            let has_other_copy = listing.has_all_commits(&register);
            // The damage may lie outside the missing files.
            listing.copies.retain(|copy| !(copy.is_damaged && has_other_copy));
            if let Some(download) = self.locate_files(&register, &mut listing, &files).await {
                tracing::info!(missing_bytes = files.get_missing_bytes(), "continuing the restore");
                return Ok(Arc::new(download).start_threads(files)?);
            } else if has_other_copy
                && (listing.has_all_answers || start_time.elapsed() > IMAGE_TIMEOUT)
            {
                tracing::warn!(
                    "the image of the interrupted restore is unavailable; restoring from another copy"
                );
                return Ok(StoreHandle::open(database.clone())
                    .await?
                    .run_blocking(LocalStore::clear_state)
                    .await?);
            }
            self.set_wait_reason(
                "no mirror that answers has the files that the interrupted restore lacks".into(),
            );
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns whether `mirror` has missing pages of the store, and so must not be the only mirror of new
    /// commits: its loss would leave no complete copy. That does not apply once the other copy is lost.
    pub(crate) fn is_page_source(&self, mirror: &MirrorAddress) -> bool {
        let is_restoring = self.options.database.get_partial_files().is_some();
        let progress = self.progress.lock();
        is_restoring
            && progress.page_sources.contains(mirror)
            && !progress.status.is_copy_missing
            && progress.links.iter().all(|link| link.address != *mirror)
    }

    /// Returns whether the mirrors other than `lost_mirrors` hold every confirmed commit.
    pub(crate) async fn has_other_copy(&self, lost_mirrors: &BTreeSet<MirrorAddress>) -> bool {
        let Some(register) = self.get_register() else { return false };
        self.list_copies(&register, lost_mirrors).await.has_all_commits(&register)
    }

    async fn list_copies(
        &self,
        register: &MirrorRegister,
        omitted: &BTreeSet<MirrorAddress>,
    ) -> Listing {
        let list_segments = async |mirror: MirrorAddress| {
            let mut connection = self.connect_to_copy(register, &mirror).await.ok()?;
            let summaries = connection.fetch_segments(MirrorRequest::ListSegments).await.ok()?;
            Some((mirror, connection, summaries))
        };
        let mut mirrors = Vec::from_iter(list_mirrors(register).difference(omitted).cloned());
        // A file is read from the last mirror that has it, whose loss must leave the commits.
        mirrors.sort_by_key(|mirror| !takes_commits(register, mirror));
        let mirrors = mirrors.into_iter();
        let answers =
            join_all(mirrors.map(|mirror| timeout(LISTING_TIMEOUT, list_segments(mirror)))).await;
        let mut listing =
            Listing { connections: Vec::new(), copies: Vec::new(), has_all_answers: true };
        for answer in answers {
            let Ok(Some((mirror, connection, summaries))) = answer else {
                listing.has_all_answers = false;
                continue;
            };
            listing.copies.extend(self.convert_summaries(
                register,
                listing.connections.len(),
                &summaries,
            ));
            listing.connections.push((mirror, connection));
        }
        listing
    }

    /// Returns `None` unless the packs of `listing` have all of `files`.
    async fn locate_files(
        self: &Arc<Self>,
        register: &MirrorRegister,
        Listing { connections, copies, .. }: &mut Listing,
        files: &PartialFiles,
    ) -> Option<ImageDownload> {
        let parts = copies.iter().flat_map(|copy| copy.parts.iter().map(move |part| (copy, part)));
        let packs = Vec::from_iter(parts.filter_map(|(copy, part)| {
            let label = part.label.pack.as_ref().filter(|label| label.image.is_none())?;
            Some((copy.mirror_index, PackLocation::new(copy, part, label)))
        }));
        let result =
            ImageDownload::from_packs(self, register, connections, &packs, files.iterate_files())
                .await;
        result.inspect_err(|error| tracing::warn!("{error}")).ok()?
    }
}

/// A restore from another copy reads all of it before the relay serves.
const IMAGE_TIMEOUT: Duration = Duration::from_secs(10);
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(500);
