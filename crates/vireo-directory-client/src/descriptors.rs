//! A relay's copy of the other relays' descriptors, which outlasts a directory outage.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;
use rand::seq::IteratorRandom;
use vireo_protocol::{RelayDescriptor, RelayId, Signed};

use crate::{DirectoryClient, DirectoryError};

/// Verified descriptors of admitted relays, so at most [`crate::MAX_RELAY_COUNT`]. Clones share them.
#[derive(Clone)]
pub struct DescriptorCache {
    client: DirectoryClient,
    descriptors: Arc<RwLock<HashMap<RelayId, Signed<RelayDescriptor>>>>,
}

impl DescriptorCache {
    /// Creates an empty cache.
    pub fn new(client: DirectoryClient) -> Self {
        Self { client, descriptors: Arc::default() }
    }

    /// Returns the cached descriptor of `relay`.
    pub fn get_cached(&self, relay: RelayId) -> Option<Signed<RelayDescriptor>> {
        self.descriptors.read().get(&relay).cloned()
    }

    /// Returns whether the descriptor of `relay` is cached.
    pub fn contains_relay(&self, relay: RelayId) -> bool {
        self.descriptors.read().contains_key(&relay)
    }

    /// Returns the descriptor of `relay`, from the directory if it is not cached.
    pub async fn get(
        &self,
        relay: RelayId,
    ) -> Result<Option<Signed<RelayDescriptor>>, DirectoryError> {
        match self.get_cached(relay) {
            None => self.refresh(relay).await,
            descriptor => Ok(descriptor),
        }
    }

    /// Reads the descriptor of `relay` from the directory. An error leaves the cache unchanged.
    pub async fn refresh(
        &self,
        relay: RelayId,
    ) -> Result<Option<Signed<RelayDescriptor>>, DirectoryError> {
        self.update_descriptor(relay, self.client.get_descriptor(relay).await?);
        Ok(self.get_cached(relay))
    }

    /// Reads every descriptor from the directory.
    pub async fn load_all(&self) -> Result<(), DirectoryError> {
        for record in self.client.list_relays().await? {
            self.update_descriptor(record.relay, record.descriptor);
        }
        Ok(())
    }

    /// Returns up to `count` cached descriptors, drawn at random, of relays other than `excluded`.
    pub fn sample_descriptors(
        &self,
        count: usize,
        excluded: RelayId,
    ) -> Vec<Signed<RelayDescriptor>> {
        let descriptors = self.descriptors.read();
        let candidates = descriptors.values().filter(|descriptor| descriptor.relay != excluded);
        let mut sample = candidates.choose_multiple(&mut rand::rng(), count);
        rand::seq::SliceRandom::shuffle(&mut sample[..], &mut rand::rng());
        sample.into_iter().cloned().collect()
    }

    fn update_descriptor(&self, relay: RelayId, descriptor: Option<Signed<RelayDescriptor>>) {
        let mut descriptors = self.descriptors.write();
        let Some(descriptor) = descriptor else {
            descriptors.remove(&relay);
            return;
        };
        if descriptors.get(&relay).is_none_or(|cached| cached.version < descriptor.version) {
            descriptors.insert(relay, descriptor);
        }
    }
}
