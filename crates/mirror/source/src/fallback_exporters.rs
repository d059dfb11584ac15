//! Chooses the relays that export this one if none of its mirrors can, and registers their offers.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use vireo_directory_client::DirectoryError;
use vireo_mirror_rules::MaskKey;
use vireo_protocol::mirror::{MirrorAddress, MirrorRequest, MirrorResponse};
use vireo_protocol::takeover::{
    ExportOffer, MAX_ENCRYPTED_MASK_KEY_BYTES, MAX_FALLBACK_EXPORTER_COUNT, ReadFallbackExporters,
    SetFallbackExporters,
};
use vireo_protocol::{Signed, Verify};

use crate::{MirrorSource, SourceOptions};

/// When each node was last asked within `OFFER_LIFETIME`, and its offer if it has made one.
type Answers = HashMap<MirrorAddress, (Instant, Option<Signed<ExportOffer>>)>;

impl MirrorSource {
    /// Registers fallback exporters at once, and replaces those that no longer answer or consent.
    pub(crate) async fn maintain_fallback_exporters(&self) -> Infallible {
        let (mut answers, mut is_registered) = (Answers::new(), false);
        self.options.descriptors.complete_if_new().await;
        self.update_candidates();
        loop {
            answers.retain(|_, (asked_at, _)| asked_at.elapsed() < OFFER_LIFETIME);
            let mut nodes = Vec::new();
            if count_missing_offers(&answers) > 0 {
                nodes = self.placement.lock().list_reachable_relays();
                nodes.retain(|node| !answers.contains_key(node));
            }
            if !is_registered || !nodes.is_empty() {
                is_registered = self.update_fallback_exporters(nodes, &mut answers).await.is_ok();
                self.progress.lock().has_asked_exporters = true;
                if !is_registered {
                    sleep(DIRECTORY_RETRY_DELAY).await;
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Asks as many of `nodes` as offers are missing, the registered ones first.
    async fn update_fallback_exporters(
        &self,
        mut nodes: Vec<MirrorAddress>,
        answers: &mut Answers,
    ) -> Result<(), DirectoryError> {
        let SourceOptions { key, directory, descriptors, blocklist, .. } = &self.options;
        let stored = directory.execute_request(ReadFallbackExporters(key.to_id())).await?;
        nodes.sort_by_key(|node| stored.iter().all(|offer| offer.exporter != node.key));
        let requests =
            nodes.into_iter().take(count_missing_offers(answers)).map(|node| async move {
                let offer =
                    timeout(OFFER_TIMEOUT, self.fetch_export_offer(&node)).await.ok().flatten();
                (node, (Instant::now(), offer))
            });
        answers.extend(join_all(requests).await);
        let mut offers = merge_offers(&stored, answers);
        offers.retain(|offer| {
            !blocklist.contains(&offer.exporter) && !descriptors.is_removed(offer.exporter)
        });
        if offers != stored {
            directory.execute_request(SetFallbackExporters(offers)).await?;
        }
        Ok(())
    }

    /// Returns only an offer that the directory accepts, so that one relay cannot block the others.
    async fn fetch_export_offer(&self, node: &MirrorAddress) -> Option<Signed<ExportOffer>> {
        let SourceOptions { key, directory, .. } = &self.options;
        let request = MirrorRequest::GetExportOffer { mask_key: MaskKey::derive(key).0 };
        let response = self.connect(node).await.ok()?.call(request).await.ok()?;
        let MirrorResponse::ExportOffer(offer) = response else { return None };
        let is_valid = (offer.exporter, offer.relay) == (node.key, key.to_id())
            && offer.encrypted_mask_key.len() <= MAX_ENCRYPTED_MASK_KEY_BYTES
            && (*offer).clone().verify(directory.get_federation().id).is_ok();
        is_valid.then_some(*offer)
    }
}

fn count_missing_offers(answers: &Answers) -> usize {
    MAX_FALLBACK_EXPORTER_COUNT - merge_offers(&[], answers).len()
}

/// Returns the current offers, and then as many of the other `stored` ones as fit, because their
/// relays may return. The order is stable, so that unchanged answers cause no write.
fn merge_offers(stored: &[Signed<ExportOffer>], answers: &Answers) -> Vec<Signed<ExportOffer>> {
    let mut current = Vec::from_iter(answers.values().filter_map(|(_, offer)| offer.as_ref()));
    current.sort_by_key(|offer| offer.exporter);
    let mut offers = Vec::<Signed<ExportOffer>>::new();
    for offer in current.into_iter().chain(stored) {
        if offers.iter().all(|other| other.exporter != offer.exporter) {
            offers.push(offer.clone());
        }
    }
    offers.truncate(MAX_FALLBACK_EXPORTER_COUNT);
    offers
}

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const OFFER_LIFETIME: Duration = Duration::from_mins(1);
const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
const DIRECTORY_RETRY_DELAY: Duration = Duration::from_secs(5);
