//! Keeps cached routes and descriptors current. Safety does not depend on it.

use std::time::Duration;

use vireo_directory_client::ChangeFeed;
use vireo_protocol::RelayId;
use vireo_protocol::directory::Change;

use crate::Relay;

impl Relay {
    /// Never returns. Followers run it too, because they also give descriptors to devices.
    pub(crate) async fn follow_changes(&self) -> ! {
        // The feed starts first, so that it reports every descriptor that the list lacks.
        let mut feed = ChangeFeed::new(self.directory.clone());
        feed.wait_until_started().await;
        while self.descriptors.load_all().await.is_err() {
            tokio::time::sleep(DESCRIPTOR_RETRY_DELAY).await;
        }
        if self.config.peers.ignore_change_feed {
            std::future::pending::<()>().await;
        }
        loop {
            for change in feed.next_changes().await {
                match change {
                    Change::Route { account, rank } => {
                        if self.routes.invalidate_route(account, rank)
                            && let Ok(leader) = self.get_leader()
                        {
                            leader.look_up_route(vireo_core::REFRESH_LOOKUP_ID, account);
                        }
                    }
                    Change::Relay(id) => self.refresh_descriptor(id).await,
                }
            }
        }
    }

    async fn refresh_descriptor(&self, id: RelayId) {
        while self.descriptors.refresh(id).await.is_err() {
            tokio::time::sleep(DESCRIPTOR_RETRY_DELAY).await;
        }
        if self.descriptors.get_cached(id).is_none()
            && let Ok(leader) = self.get_leader()
        {
            leader.disconnect_peer(id);
        }
    }
}

const DESCRIPTOR_RETRY_DELAY: Duration = Duration::from_secs(5);
