//! Suspends confirmations while the mirrors are known to lack a complete copy.
//!
//! A new commit could not be restored then. A mirror that has not answered may still have its copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use vireo_mirror_rules::{has_intact_copy, may_have_intact_copy};
use vireo_protocol::mirror::{MirrorAddress, MirrorRegister, MirrorRequest, SegmentSummary};

use crate::MirrorSource;
use crate::client::MirrorError;
use crate::download::list_mirrors;
use crate::link::Link;
use crate::pipeline::Pipeline;

/// The last answer of each mirror since a copy was last known or assumed to exist.
pub(crate) type Listings = BTreeMap<MirrorAddress, Vec<SegmentSummary>>;

/// The check during one segment.
pub(crate) struct CopyMonitor {
    pub source: Arc<MirrorSource>,
    pub pipeline: Arc<Pipeline>,
    pub register: Arc<Mutex<MirrorRegister>>,
    pub links: Vec<Arc<Link>>,
    pub listings: Arc<Mutex<Listings>>,
}

/// Returns whether the first commit after `previous_links` must wait for the mirrors' listings.
/// A mirror loses data only with a restart, which closes its connection, or by damage.
pub(crate) fn may_have_lost_copy(previous_links: &[Arc<Link>]) -> bool {
    !has_complete_mirror(previous_links)
        || previous_links.iter().any(|link| {
            let problem = &link.state.lock().problem;
            !matches!(problem, None | Some(MirrorError::Silent | MirrorError::Slow))
        })
}

/// A mirror that does not sync lacks the commits that the others confirm, so they must be complete too.
fn has_complete_mirror(links: &[Arc<Link>]) -> bool {
    let are_all_complete = links.iter().all(|link| link.state.lock().is_complete());
    links.iter().any(|link| {
        let state = link.state.lock();
        state.is_complete() && (state.problem.is_none() || are_all_complete)
    })
}

impl CopyMonitor {
    pub async fn run(self) {
        let mut next_listing_at = Instant::now();
        loop {
            if has_complete_mirror(&self.links) {
                self.listings.lock().clear();
                self.set_copy_missing(false);
                sleep(LISTING_INTERVAL).await;
            } else if Instant::now() >= next_listing_at {
                // Commits outdate the answers, so a check that a switch aborts must store none.
                let mut listings = self.listings.lock().clone();
                let is_lost = self.is_copy_lost(&mut listings).await;
                *self.listings.lock() = if is_lost { listings } else { Listings::new() };
                self.set_copy_missing(is_lost && self.can_copy_store());
                next_listing_at = Instant::now() + LISTING_INTERVAL;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn is_copy_lost(&self, listings: &mut Listings) -> bool {
        let (source, register) = (&self.source, self.register.lock().clone());
        let fetch_listing = async |mirror: MirrorAddress| {
            let fetch = async {
                let mut connection = source.connect_to_copy(&register, &mirror).await?;
                connection.fetch_segments(MirrorRequest::ListSegments).await
            };
            let is_current = self.links.iter().any(|link| link.address == mirror);
            let duration = if is_current { CURRENT_MIRROR_TIMEOUT } else { FORMER_MIRROR_TIMEOUT };
            (timeout(duration, fetch).await.ok().and_then(Result::ok), mirror)
        };
        let mirrors = list_mirrors(&register);
        let mut answers = FuturesUnordered::from_iter(mirrors.iter().cloned().map(&fetch_listing));
        let (mut copies, mut silent_mirrors) = (Vec::new(), mirrors.clone());
        while let Some((summaries, mirror)) = answers.next().await {
            listings.extend(summaries.map(|summaries| (mirror.clone(), summaries)));
            let Some(summaries) = listings.get(&mirror) else { continue };
            silent_mirrors.remove(&mirror);
            copies.extend(source.convert_summaries(&register, 0, summaries));
            if has_intact_copy(&register, copies.clone()) {
                return false;
            }
        }
        !may_have_intact_copy(&register, copies, |mirror| silent_mirrors.contains(mirror))
    }

    /// Waiting would never end for a damaged store, nor for one that only deletions can make fit.
    fn can_copy_store(&self) -> bool {
        !self.source.options.database.has_found_damage()
            && self.links.iter().any(|link| !link.state.lock().is_upload_blocked)
    }

    fn set_copy_missing(&self, is_missing: bool) {
        let epoch = self.register.lock().epoch;
        // An aborted task runs until it yields, which may be during the next segment.
        self.pipeline.update_rules(|rules| {
            if rules.next_epoch() == epoch + 1 {
                rules.set_copy_missing(is_missing);
            }
        });
        let was_missing =
            std::mem::replace(&mut self.source.progress.lock().status.is_copy_missing, is_missing);
        if is_missing && !was_missing {
            tracing::warn!("{COPY_MISSING}");
        }
    }
}

pub(crate) const COPY_MISSING: &str =
    "no mirror has an intact copy of the store, so commits wait until the relay has sent one";
const LISTING_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A current mirror has just answered, but one that trickles must not hold up a quorum of others.
const CURRENT_MIRROR_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest time by which a mirror that the relay has left delays a commit.
const FORMER_MIRROR_TIMEOUT: Duration = Duration::from_millis(800);
