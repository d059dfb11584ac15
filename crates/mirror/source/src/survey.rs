//! Probes candidate mirrors, and opens a new segment on the first that answer.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};
use vireo_config::read_machine_tags;
use vireo_protocol::RelayId;
use vireo_protocol::mirror::{
    IMAGE_MIRROR_BOOT_ID, MAX_MIRROR_ADDRESS_BYTES, MirrorAddress, MirrorKind, MirrorOffer,
    MirrorRequest, MirrorResponse, SegmentHandle, SegmentId, SegmentMirror,
};
use vireo_transport::LINK_MONITOR;

use crate::client::{Connection, MirrorError};
use crate::config::MAX_LABEL_BYTES;
use crate::placement::{MAX_CANDIDATE_COUNT, MIN_AVAILABLE_BYTES, get_group_index};
use crate::{MirrorSource, SourceOptions};

/// A mirror that has synced the creation of a segment.
pub(crate) struct OpenMirror {
    pub address: MirrorAddress,
    pub handle: SegmentHandle,
    pub connection: Connection,
}

impl OpenMirror {
    pub fn to_segment_mirror(&self) -> SegmentMirror {
        SegmentMirror { address: self.address.clone(), boot_id: self.handle.boot_id }
    }
}

impl MirrorSource {
    /// Keeps the ranking of candidates current, so that a switch needs no survey. After a first
    /// burst it costs one handshake in each `PROBE_CREDIT_INTERVAL`, unless a mirror is missing.
    pub(crate) async fn survey_candidates(&self) -> Infallible {
        let (mut credit_count, started_at) = (MAX_PROBE_COUNT, Instant::now());
        let mut credited_at = started_at;
        loop {
            let links = self.list_links();
            let preferred = links.iter().filter(|link| link.address.kind != MirrorKind::Directory);
            let is_searching = preferred.count() < self.options.config.count;
            let has_local_mirror = links
                .iter()
                .any(|link| self.placement.lock().is_on_own_machine(&link.address) == Some(true));
            let is_credit_due =
                credited_at.elapsed() >= PROBE_CREDIT_INTERVAL && !LINK_MONITOR.is_congested();
            if is_credit_due {
                (credit_count, credited_at) =
                    (MAX_PROBE_COUNT.min(credit_count + 1), Instant::now());
            }
            if is_searching || is_credit_due || credited_at == started_at {
                self.update_candidates();
            }
            let mut due = self.placement.lock().list_due_probes(Instant::now());
            due.truncate(MAX_PROBE_COUNT);
            due.retain(|address| match address.kind {
                MirrorKind::Standalone => true,
                MirrorKind::Directory => is_searching || has_local_mirror,
                MirrorKind::Relay => {
                    credit_count.checked_sub(1).map(|count| credit_count = count).is_some()
                        || is_searching
                }
            });
            join_all(due.iter().map(|address| self.probe_candidate(address))).await;
            sleep(SURVEY_INTERVAL).await;
        }
    }

    /// Reads the candidates from the configuration, the descriptors and the directory's members.
    pub(crate) fn update_candidates(&self) {
        let SourceOptions { config, descriptors, directory, blocklist, key, .. } = &self.options;
        let create_address =
            |kind, key, address: &String| MirrorAddress { kind, key, address: address.clone() };
        let federation = directory.get_federation();
        let mut fixed: Vec<_> = self.list_links().iter().map(|link| link.address.clone()).collect();
        fixed.extend(self.get_image_mirror().map(|mirror| mirror.address.clone()));
        fixed.retain(|mirror| !descriptors.is_removed(mirror.key));
        for mirror in &config.standalone {
            fixed.push(create_address(MirrorKind::Standalone, mirror.id, &mirror.address));
        }
        for address in &federation.directory_addresses {
            fixed.push(create_address(MirrorKind::Directory, RelayId(federation.id.0), address));
        }
        let mut addresses = fixed.clone();
        for descriptor in descriptors.sample_descriptors(MAX_CANDIDATE_COUNT, key.to_id()) {
            for address in descriptor.peer_addresses.iter().take(MAX_NODES_PER_RELAY) {
                addresses.push(create_address(MirrorKind::Relay, descriptor.relay, address));
            }
        }
        addresses.retain(|mirror| {
            mirror.address.len() <= MAX_MIRROR_ADDRESS_BYTES && !blocklist.contains(&mirror.key)
        });
        self.update_store_bytes();
        self.placement.lock().update_candidates(addresses, |mirror| {
            let descriptor = descriptors.get_cached(mirror.key);
            fixed.contains(mirror)
                || descriptor.is_some_and(|known| known.peer_addresses.contains(&mirror.address))
        });
    }

    fn update_store_bytes(&self) {
        let store_bytes = self.options.database.collect_statistics().estimate_store_bytes();
        self.placement.lock().store_bytes = store_bytes;
    }

    /// Creates segment `id` on the first of `candidates` that answer: `mirror.count` of
    /// [one group](get_group_index) if possible, and at least `mirror.quorum`. After each silence of
    /// `delay`, one more is asked.
    pub(crate) async fn open_mirrors(
        &self,
        id: SegmentId,
        epoch: u64,
        candidates: Vec<MirrorAddress>,
        delay: Duration,
    ) -> Result<Vec<OpenMirror>, String> {
        let (count, quorum) = (self.options.config.count, self.options.config.quorum);
        let mut candidates = candidates.into_iter().filter(|address| !self.is_page_source(address));
        let mut attempts = FuturesUnordered::new();
        let mut groups = [Vec::<OpenMirror>::new(), Vec::new()];
        let (mut errors, mut start_count) = (Vec::new(), count);
        let select_group =
            |groups: &[Vec<_>; 2]| groups.iter().position(|group| group.len() >= quorum);
        while select_group(&groups).is_none_or(|index| groups[index].len() < count) {
            let is_useful = |address: &MirrorAddress| {
                select_group(&groups).is_none_or(|index| get_group_index(address) <= index)
            };
            for address in candidates.by_ref().filter(is_useful).take(start_count) {
                attempts
                    .push(async move { (self.open_mirror(&address, id, epoch).await, address) });
            }
            start_count = 1;
            match timeout(delay, attempts.next()).await {
                Ok(Some((Ok(mirror), address))) => {
                    let group = &mut groups[get_group_index(&address)];
                    // One process may have two addresses.
                    if group.iter().all(|other| other.handle != mirror.handle) {
                        group.push(mirror);
                    }
                    let index = select_group(&groups).unwrap_or(get_group_index(&address));
                    start_count = count.saturating_sub(groups[index].len() + attempts.len());
                }
                Ok(Some((Err(error), address))) => {
                    let (placement, now) = (&self.placement, Instant::now());
                    match error {
                        MirrorError::Unsuitable(_) | MirrorError::Refused(_) => {
                            placement.lock().record_refusal(&address, now);
                        }
                        _ => placement.lock().record_failure(&address, now),
                    }
                    errors.push(format!("{address}: {error}"));
                }
                Ok(None) => break,
                Err(_) if select_group(&groups).is_some() => break,
                Err(_) => {}
            }
        }
        errors.sort();
        let is_last_resort =
            select_group(&groups).is_none() && self.get_status().check_committing().is_err();
        self.placement.lock().is_last_resort = is_last_resort;
        let index = select_group(&groups)
            .ok_or_else(|| format!("no mirror is available; {}", errors.join("; ")))?;
        Ok(std::mem::take(&mut groups[index]))
    }

    /// Asks for the mirror's offer, and records it with the round trip.
    pub(crate) async fn fetch_offer(
        &self,
        connection: &mut Connection,
        address: &MirrorAddress,
    ) -> Result<MirrorOffer, MirrorError> {
        let sent_at = Instant::now();
        match connection.call(MirrorRequest::GetOffer).await? {
            MirrorResponse::Offer(offer)
                if offer.boot_id != IMAGE_MIRROR_BOOT_ID
                    && offer
                        .failure_domain
                        .as_ref()
                        .is_none_or(|label| label.len() <= MAX_LABEL_BYTES) =>
            {
                self.placement.lock().record_offer(address, offer.clone(), sent_at.elapsed());
                Ok(offer)
            }
            _ => Err(MirrorError::UnexpectedResponse),
        }
    }

    pub(crate) async fn open_mirror(
        &self,
        address: &MirrorAddress,
        id: SegmentId,
        epoch: u64,
    ) -> Result<OpenMirror, MirrorError> {
        let mut connection = self.connect_for_commits(address).await?;
        let offer = self.fetch_offer(&mut connection, address).await?;
        let handle = SegmentHandle { id, epoch, boot_id: offer.boot_id };
        self.check_machine(&mut connection, address).await?;
        self.update_store_bytes();
        let result = self.placement.lock().check_offer(&offer);
        if let Err(reason) = result {
            // A draining mirror offers as little as a full one, but accepts data.
            let may_be_draining = self.placement.lock().may_use_draining_mirror(&offer);
            let byte_count = MIN_AVAILABLE_BYTES as usize;
            if !may_be_draining || self.measure_transfer(address, handle, byte_count).await.is_err()
            {
                return Err(MirrorError::Unsuitable(reason));
            }
        }
        connection.append_blocks(handle, Vec::new()).await?;
        Ok(OpenMirror { address: address.clone(), handle, connection })
    }

    /// Fails if one disk may hold both the store and this mirror's copy, unless that is allowed.
    pub(crate) async fn check_machine(
        &self,
        connection: &mut Connection,
        address: &MirrorAddress,
    ) -> Result<(), MirrorError> {
        let is_remote = || self.placement.lock().is_on_own_machine(address) == Some(false);
        if self.options.allow_same_machine || is_remote() {
            return Ok(());
        }
        self.compare_machines(connection, address).await?;
        let reason = "it runs on this machine, and `peers.allow_same_machine_mirror` is false";
        is_remote().then_some(()).ok_or_else(|| MirrorError::Unsuitable(reason.to_owned()))
    }

    async fn compare_machines(
        &self,
        connection: &mut Connection,
        address: &MirrorAddress,
    ) -> Result<(), MirrorError> {
        let MirrorResponse::MachineTags(tags) =
            connection.call(MirrorRequest::GetMachineTags).await?
        else {
            return Err(MirrorError::UnexpectedResponse);
        };
        let own_tags = read_machine_tags(self.options.key.to_id(), address.key);
        let is_same_machine = tags.is_same_machine(&own_tags);
        self.placement.lock().record_probe(address, is_same_machine, Instant::now());
        Ok(())
    }

    async fn probe_candidate(&self, address: &MirrorAddress) {
        let probe = async {
            let mut connection = self.connect(address).await?;
            // The first answer may wait for the mirror's own request to the directory.
            for _ in 0..PROBE_SAMPLE_COUNT {
                self.fetch_offer(&mut connection, address).await?;
            }
            self.compare_machines(&mut connection, address).await
        };
        if !matches!(timeout(PROBE_TIMEOUT, probe).await, Ok(Ok(()))) {
            self.placement.lock().record_failure(address, Instant::now());
        }
    }
}

const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_CREDIT_INTERVAL: Duration = Duration::from_secs(10);
/// With a probability of 98%, this many random relays include one of the nearest eighth.
const MAX_PROBE_COUNT: usize = 32;
const PROBE_SAMPLE_COUNT: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_NODES_PER_RELAY: usize = 5;
