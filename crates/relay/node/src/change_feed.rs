//! Keeps cached routes and descriptors current. Its lag is how long a former home is still believed.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use vireo_directory_client::ChangeFeed;
use vireo_mirror_host::track_directory_addresses;
use vireo_protocol::directory::Change;
use vireo_protocol::{RelayDescriptor, RelayId, Signed};
use vireo_storage::{read_checked_file, write_checked_file};

use crate::Relay;

/// The relays whose descriptor must be read again. `MAX_RELAY_COUNT` bounds them.
#[derive(Default)]
struct ChangedRelays {
    ids: Mutex<BTreeSet<RelayId>>,
    id_added: Notify,
    /// Notified when the feed has omitted changes, so that any relay may have changed.
    gap_found: Notify,
}

impl Relay {
    /// Never returns. Followers run it too, because they also give descriptors to devices.
    pub(crate) async fn follow_changes(&self) -> ! {
        // The feed starts first, so that it reports every descriptor that the list lacks.
        let mut feed = ChangeFeed::new(self.directory.clone());
        feed.wait_until_started().await;
        // Descriptors need the directory's leader, for which route changes must not wait.
        let changed_relays = ChangedRelays::default();
        // Until its report, a start asks every known directory node for lost mirror segments.
        let report = self.evidence.witness.subscribe_requested_report();
        let can_remove = || self.lease.is_valid() && report.borrow().is_none();
        match tokio::join!(
            self.read_changes(feed, &changed_relays),
            self.refresh_descriptors(&changed_relays),
            self.record_renewals(),
            self.announce_directory_nodes(),
            track_directory_addresses(&self.directory, &self.config.federation_file, can_remove)
        ) {}
    }

    async fn record_renewals(&self) -> Infallible {
        let mut renewals = self.lease.subscribe_takeovers();
        loop {
            renewals.changed().await.expect("the lease owns the sender");
            self.routes.record_renewal(Instant::now());
        }
    }

    /// Makes the devices connect again when a directory node is removed, because they learn the nodes
    /// only from a hello.
    async fn announce_directory_nodes(&self) -> Infallible {
        let mut previous = self.directory.get_federation().directory_addresses;
        loop {
            tokio::time::sleep(MEMBERSHIP_CHECK_INTERVAL).await;
            let current = self.directory.get_federation().directory_addresses;
            if previous.iter().any(|address| !current.contains(address)) {
                self.sessions.close_all_gradually().await;
            }
            previous = current;
        }
    }

    async fn read_changes(
        &self,
        mut feed: ChangeFeed,
        changed_relays: &ChangedRelays,
    ) -> Infallible {
        if self.config.peers.ignore_change_feed {
            std::future::pending::<()>().await;
        }
        loop {
            self.route_copies.record_sequence(feed.get_sequence());
            let batch = feed.next_changes().await;
            if batch.follows_gap {
                self.route_copies.record_gap();
                self.routes.clear();
                changed_relays.gap_found.notify_one();
            }
            for change in batch.changes {
                match change {
                    Change::Route { account, rank } => {
                        if self.routes.invalidate_route(account, rank)
                            && let Ok(leader) = self.get_leader()
                        {
                            leader.look_up_route(vireo_core::REFRESH_LOOKUP_ID, account);
                        }
                    }
                    Change::Relay(id) => {
                        changed_relays.ids.lock().insert(id);
                        changed_relays.id_added.notify_one();
                    }
                }
            }
        }
    }

    async fn refresh_descriptors(&self, changed_relays: &ChangedRelays) -> Infallible {
        self.reload_descriptors().await;
        loop {
            let (path, descriptors) =
                (self.get_descriptor_path(), self.descriptors.list_descriptors());
            if let Ok(Err(error)) =
                spawn_blocking(move || write_checked_file(&path, &descriptors)).await
            {
                tracing::warn!(%error, "cannot save the other relays' descriptors");
            }
            tokio::select! {
                () = changed_relays.id_added.notified() => {}
                () = changed_relays.gap_found.notified() => self.reload_descriptors().await,
            }
            let ids = std::mem::take(&mut *changed_relays.ids.lock());
            // A repair changes every relay, and all relays would ask the leader for each.
            if ids.len() > MAX_SINGLE_READ_COUNT {
                self.reload_descriptors().await;
                ids.into_iter().for_each(|id| self.disconnect_if_removed(id));
                continue;
            }
            for id in ids {
                self.refresh_descriptor(id).await;
            }
        }
    }

    /// Lets a process that serves without the directory reach its peers. Any other ignores the stored
    /// descriptors, which may precede a revocation.
    pub(crate) fn load_stored_peers(&self) {
        self.route_copies.service_resumed.notify_one();
        self.descriptors.add_descriptors(self.read_stored_descriptors());
    }

    pub(crate) fn read_stored_descriptors(&self) -> Vec<Signed<RelayDescriptor>> {
        read_checked_file(&self.get_descriptor_path()).unwrap_or_default().unwrap_or_default()
    }

    fn get_descriptor_path(&self) -> PathBuf {
        self.config.data_directory.join("descriptors")
    }

    async fn reload_descriptors(&self) {
        while self.descriptors.load_all().await.is_err() {
            tokio::time::sleep(DESCRIPTOR_RETRY_DELAY).await;
        }
        self.descriptors
            .list_removed_relays()
            .into_iter()
            .for_each(|id| self.disconnect_if_removed(id));
    }

    async fn refresh_descriptor(&self, id: RelayId) {
        while self.descriptors.refresh(id).await.is_err() {
            tokio::time::sleep(DESCRIPTOR_RETRY_DELAY).await;
        }
        self.disconnect_if_removed(id);
    }

    fn disconnect_if_removed(&self, id: RelayId) {
        if self.descriptors.get_cached(id).is_none()
            && let Ok(leader) = self.get_leader()
        {
            leader.disconnect_peer(id);
        }
    }
}

const MAX_SINGLE_READ_COUNT: usize = 64;
const DESCRIPTOR_RETRY_DELAY: Duration = Duration::from_secs(5);
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_millis(250);
