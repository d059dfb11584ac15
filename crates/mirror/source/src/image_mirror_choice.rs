//! Chooses the image mirror of each segment, and makes it the mirror of the commits when that fails.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use vireo_mirror_rules::compute_image_mirror_capacity;
use vireo_protocol::mirror::{MirrorAddress, MirrorKind, MirrorRegister};
use vireo_transport::LINK_MONITOR;

use crate::MirrorSource;
use crate::serve::{Supervisor, WriterEnd};
use crate::survey::OpenMirror;
use crate::switch::{
    IMPROVEMENT_DELAY, IMPROVEMENT_INTERVAL, REPLACEMENT_DELAY, Switch, SwitchReason,
};

impl MirrorSource {
    /// Returns the image mirror of a segment with `mirrors` that follows `register`: the previous one, or
    /// the mirror that this replaces. The register thus keeps both copies.
    pub(crate) fn carry_image_mirror(
        &self,
        register: &MirrorRegister,
        mirrors: &[OpenMirror],
    ) -> Option<MirrorAddress> {
        let [OpenMirror { address, .. }] = mirrors else { return None };
        let previous = register.segments.iter().rfind(|segment| !segment.mirrors.is_empty())?;
        let image_mirror = match previous.image_mirror.as_ref()? {
            image_mirror if image_mirror == address => &previous.mirrors[0].address,
            image_mirror => image_mirror,
        };
        // Half of the threshold, so that a store near it does not lose its image mirror at each start.
        (self.needs_image_mirror(2) && self.may_hold_images(image_mirror, address))
            .then(|| image_mirror.clone())
    }

    /// Returns whether the store has at least a `divisor`th of `mirror.large_store_mib`.
    pub(crate) fn needs_image_mirror(&self, divisor: u64) -> bool {
        let (config, database) = (&self.options.config, &self.options.database);
        let min_bytes = config.large_store_mib.saturating_mul(1 << 20) / divisor;
        config.count == 1 && database.collect_statistics().estimate_store_bytes() >= min_bytes
    }

    /// A directory node shares no segment with another kind of mirror, and the nodes of a relay fail together.
    fn may_hold_images(&self, candidate: &MirrorAddress, mirror: &MirrorAddress) -> bool {
        let options = &self.options;
        let is_allowed = match candidate.kind {
            MirrorKind::Standalone => {
                options.config.standalone.iter().any(|item| item.address == candidate.address)
            }
            MirrorKind::Relay => {
                !options.blocklist.contains(&candidate.key)
                    && !options.descriptors.is_removed(candidate.key)
            }
            MirrorKind::Directory => false,
        };
        is_allowed && mirror.kind != MirrorKind::Directory && candidate.key != mirror.key
    }

    /// Returns the best candidate for an image mirror beside `mirror`, by its last offer.
    pub(crate) fn find_image_candidate(&self, mirror: &MirrorAddress) -> Option<MirrorAddress> {
        let placement = self.placement.lock();
        let min_capacity = compute_image_mirror_capacity(placement.store_bytes);
        placement.list_usable_candidates().into_iter().find(|candidate| {
            let (offer, _) = placement.get_measurements(candidate);
            offer.stored_bytes.saturating_add(offer.available_bytes) >= min_capacity
                && self.may_hold_images(candidate, mirror)
                && (self.options.allow_same_machine
                    || placement.is_on_own_machine(candidate) == Some(false))
        })
    }
}

impl Supervisor<'_> {
    /// Returns the candidates to ask when commits wait. The image mirror needs the shortest copy, except
    /// for a mirror that has only restarted.
    pub fn list_replacements(&self, working_mirrors: &[MirrorAddress]) -> Vec<MirrorAddress> {
        let (links, image_mirror) = (self.source.list_links(), self.source.get_image_mirror());
        self.source.update_candidates();
        let placement = self.source.placement.lock();
        let mut candidates = placement.list_replacements(working_mirrors);
        if let Some(mirror) = image_mirror.filter(|mirror| placement.may_return(&mirror.address)) {
            candidates.retain(|candidate| *candidate != mirror.address);
            let is_current = links.iter().any(|link| Some(&link.address) == candidates.first());
            candidates.insert(is_current.into(), mirror.address.clone());
        }
        candidates
    }

    /// Waits until commits wait for a whole copy of which the image mirror has most, and opens the next
    /// segment there.
    pub async fn promote_image_mirror(&self) -> Result<Switch, WriterEnd> {
        let image_mirror = self.source.get_image_mirror().filter(|_| !self.is_promoted);
        let Some(image_mirror) = image_mirror else { return std::future::pending().await };
        loop {
            sleep(PROMOTION_INTERVAL).await;
            let is_copy_missing = self.source.progress.lock().status.is_copy_missing;
            if !is_copy_missing || !image_mirror.state.lock().has_image {
                continue;
            }
            match self.open_segment(vec![image_mirror.address.clone()], REPLACEMENT_DELAY).await? {
                Some(mirrors) => return Ok(Switch { mirrors, reason: SwitchReason::CopyLost }),
                None => sleep(IMPROVEMENT_INTERVAL).await,
            }
        }
    }

    /// Waits until the relay needs a first or another image mirror, and opens the next segment on that and
    /// on the current mirror. A failed one is removed even if no other is found.
    pub async fn change_image_mirror(
        &self,
        catch_up_lock: &Mutex<()>,
    ) -> Result<Switch, WriterEnd> {
        let source = self.source;
        loop {
            sleep(IMPROVEMENT_INTERVAL).await;
            let [link] = &source.list_links()[..] else { continue };
            let failure = match source.get_image_mirror() {
                None if source.needs_image_mirror(1) => None,
                None => continue,
                Some(mirror) if !source.may_hold_images(&mirror.address, &link.address) => {
                    Some((mirror.address.clone(), "it is revoked or blocked".to_owned()))
                }
                Some(mirror) => match mirror.state.lock().find_failure() {
                    Some(error) => Some((mirror.address.clone(), error.to_string())),
                    None => continue,
                },
            };
            // A restore reads the present image mirror, and could send a new one nothing.
            if source.options.database.get_partial_files().is_some()
                || source.progress.lock().status.is_copy_missing
                || LINK_MONITOR.is_congested()
            {
                continue;
            }
            let _guard = catch_up_lock.lock().await;
            if let Some((address, _)) = &failure
                && source.placement.lock().may_return(address)
            {
                source.placement.lock().add_penalty(address, FAILURE_PENALTY, Instant::now());
            }
            let image_mirror = self.open_image_mirror(&link.address).await;
            if (image_mirror.is_some() || failure.is_some())
                && let Some(mirrors) =
                    self.open_segment(vec![link.address.clone()], IMPROVEMENT_DELAY).await?
            {
                if let Some((address, error)) = failure {
                    tracing::warn!("replacing {address} as the image mirror: {error}");
                }
                return Ok(Switch { mirrors, reason: SwitchReason::ImageMirror(image_mirror) });
            }
        }
    }

    /// Returns the best candidate, if that accepts the next segment.
    async fn open_image_mirror(&self, mirror: &MirrorAddress) -> Option<MirrorAddress> {
        let candidate = self.source.find_image_candidate(mirror)?;
        let (id, epoch) =
            (*self.next_segment.lock(), self.pipeline.update_rules(|rules| rules.next_epoch()));
        match self.source.open_mirror(&candidate, id, epoch).await {
            Ok(opened) if opened.connection.serves_pages => return Some(candidate),
            Ok(_) => self.source.placement.lock().add_penalty(
                &candidate,
                FAILURE_PENALTY,
                Instant::now(),
            ),
            Err(_) => self.source.placement.lock().record_failure(&candidate, Instant::now()),
        }
        None
    }
}

const PROMOTION_INTERVAL: Duration = Duration::from_millis(50);
/// Keeps the relay away for about a minute the first time, and for an hour the second.
const FAILURE_PENALTY: u32 = 7;
