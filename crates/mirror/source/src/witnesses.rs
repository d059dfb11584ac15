//! Asks other relays whether the directory has decided anything against this relay's segment.
//!
//! After a reboot, only disks say that a segment was never sealed or replaced, and a disk may be old.
//! Every relay gets each such decision within a second, signed by the directory.

use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use rand::seq::IteratorRandom;
use tokio::time::timeout;
use vireo_directory_client::NodeAnswers;
use vireo_directory_core::is_segment_current;
use vireo_protocol::node_query::{NodeAnswer, NodeQuery, SnapshotReport};
use vireo_protocol::{RelayDescriptor, Signed, Verify};
use vireo_transport::Dialer;

use crate::MirrorSource;

impl MirrorSource {
    /// Returns whether a renewal of the lease has just succeeded.
    pub(crate) fn reaches_directory(&self) -> bool {
        let report = self.options.directory.create_report(self.options.key.to_id());
        report.is_some_and(|report| report.reaches_directory)
    }

    /// Returns whether half of a sample of the relays in `descriptors` send a report that `is_counted`,
    /// and the newest snapshot of any lets the writer of the register's `epoch` continue.
    pub(crate) async fn confirm_segment(
        &self,
        descriptors: Vec<Signed<RelayDescriptor>>,
        epoch: u64,
        is_counted: fn(&SnapshotReport) -> bool,
    ) -> bool {
        let (relay, directory) = (self.options.key.to_id(), &self.options.directory);
        let own_report = directory.create_report(relay);
        if own_report.as_ref().is_none_or(|report| report.reaches_directory) {
            return false;
        }
        let others = descriptors.iter().filter(|descriptor| descriptor.relay != relay);
        let sample = others.choose_multiple(&mut rand::rng(), MAX_WITNESS_COUNT);
        let mut requests = Vec::new();
        for descriptor in &sample {
            requests.push(self.fetch_report(descriptor));
        }
        let reports = Vec::from_iter(join_all(requests).await.into_iter().flatten());
        let report_count = reports.iter().filter(|report| is_counted(report)).count();
        let federation = directory.get_federation().id;
        let snapshots = reports.into_iter().chain(own_report).filter_map(|report| report.snapshot);
        let newest = snapshots
            .filter(|item| (item.federation, item.relay) == (federation, relay))
            .filter(|item| item.verify(federation).is_ok())
            .max_by_key(|item| item.sequence);
        2 * report_count >= sample.len()
            && newest.is_some_and(|item| is_segment_current(&item, epoch))
    }

    async fn fetch_report(&self, descriptor: &RelayDescriptor) -> Option<SnapshotReport> {
        let dialer = &Dialer::new(self.identity.clone(), self.options.dial_policy);
        let mut attempts = Vec::new();
        for address in &descriptor.peer_addresses {
            attempts.push(Box::pin(async move {
                let query = NodeAnswers::request(
                    dialer,
                    descriptor.relay,
                    address,
                    NodeQuery::ReadSnapshot,
                );
                match query.await.map_err(drop)?.receive_answer().await {
                    Ok(Some(NodeAnswer::Snapshot(report))) => Ok(*report),
                    _ => Err(()),
                }
            }));
        }
        (!attempts.is_empty()).then_some(())?;
        Some(timeout(WITNESS_TIMEOUT, select_ok(attempts)).await.ok()?.ok()?.0)
    }
}

const MAX_WITNESS_COUNT: usize = 32;
/// Three round trips between any two sites.
const WITNESS_TIMEOUT: Duration = Duration::from_millis(1500);
