//! A relay's copy of the other relays' descriptors, which outlasts a directory outage.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rand::seq::IteratorRandom;
use vireo_protocol::directory::{Admission, Consistency, RelayRecord};
use vireo_protocol::takeover::IsTakeoverRepeated;
use vireo_protocol::{RelayDescriptor, RelayId, Signed};

use crate::{DirectoryClient, DirectoryError};

/// Verified descriptors of admitted relays, so at most `MAX_RELAY_COUNT`. Clones share them.
#[derive(Clone)]
pub struct DescriptorCache {
    client: DirectoryClient,
    descriptors: Arc<RwLock<HashMap<RelayId, Signed<RelayDescriptor>>>>,
    /// For each former member of the federation, when the leader last reported it as such.
    removal_times: Arc<Mutex<HashMap<RelayId, Instant>>>,
    /// The state of each relay, and the start of the linearizable read that reported it.
    relay_states: Arc<RwLock<HashMap<RelayId, (Instant, RelayState)>>>,
    /// The end of the last read of [`Self::confirm_offer_source`] for each source; locked during one.
    confirmation_times: Arc<tokio::sync::Mutex<HashMap<RelayId, Instant>>>,
    /// The recent results of [`Self::may_be_repeated_takeover`] with their times; locked during a read.
    repeated_takeovers: Arc<tokio::sync::Mutex<HashMap<RelayId, (Instant, bool)>>>,
    /// When [`Self::load_all`] first succeeded.
    first_load_time: Arc<OnceLock<Instant>>,
    /// The start of the last load of [`Self::complete_if_new`]; locked during it.
    reload_time: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct RelayState {
    is_closing: bool,
    is_decommissioned: bool,
    exporter: Option<RelayId>,
}

impl DescriptorCache {
    /// Creates an empty cache.
    pub fn new(client: DirectoryClient) -> Self {
        Self {
            client,
            descriptors: Arc::default(),
            removal_times: Arc::default(),
            relay_states: Arc::default(),
            confirmation_times: Arc::default(),
            repeated_takeovers: Arc::default(),
            first_load_time: Arc::default(),
            reload_time: Arc::default(),
        }
    }

    /// Returns the cached descriptor of `relay`.
    pub fn get_cached(&self, relay: RelayId) -> Option<Signed<RelayDescriptor>> {
        self.descriptors.read().get(&relay).cloned()
    }

    /// Returns whether the descriptor of `relay` is cached.
    pub fn contains_relay(&self, relay: RelayId) -> bool {
        self.descriptors.read().contains_key(&relay)
    }

    /// Returns whether the last record of `relay` shows that it is closing.
    pub fn is_closing(&self, relay: RelayId) -> bool {
        self.get_state(relay).is_closing
    }

    /// Returns whether the last record of `relay` shows that it will never serve again.
    pub fn is_decommissioned(&self, relay: RelayId) -> bool {
        self.get_state(relay).is_decommissioned
    }

    /// Returns whether `source` may offer the accounts of `home`: as that relay while it is closing,
    /// or as its exporter. Asks the leader before it refuses, at most once a second for each source.
    pub async fn confirm_offer_source(&self, source: RelayId, home: RelayId) -> bool {
        let is_confirmed = || {
            let state = self.get_state(home);
            state.exporter.map_or(state.is_closing && source == home, |exporter| exporter == source)
        };
        if !is_confirmed() {
            let mut times = self.confirmation_times.lock().await;
            if times.get(&source).is_none_or(|time| time.elapsed() >= CONFIRMATION_INTERVAL) {
                // After an error the answer stays false.
                let _ = self.refresh(home).await;
                times.insert(source, Instant::now());
            }
        }
        is_confirmed()
    }

    /// Returns false if the leader has denied [`IsTakeoverRepeated`] within the last second.
    pub async fn may_be_repeated_takeover(&self, home: RelayId) -> bool {
        let mut results = self.repeated_takeovers.lock().await;
        results.retain(|_, (time, _)| time.elapsed() < CONFIRMATION_INTERVAL);
        if let Some(&(_, is_repeated)) = results.get(&home) {
            return is_repeated;
        }
        let is_repeated =
            self.client.execute_request(IsTakeoverRepeated(home)).await.unwrap_or(true);
        results.insert(home, (Instant::now(), is_repeated));
        is_repeated
    }

    fn get_state(&self, relay: RelayId) -> RelayState {
        self.relay_states.read().get(&relay).map(|&(_, state)| state).unwrap_or_default()
    }

    /// Returns the relays that have a descriptor and are neither closing nor taken over.
    pub fn list_open_relays(&self) -> Vec<RelayId> {
        self.descriptors
            .read()
            .keys()
            .copied()
            .filter(|&relay| self.get_state(relay) == RelayState::default())
            .collect()
    }

    /// Returns whether `relay` is revoked or decommissioned, or has not started since it was.
    pub fn is_removed(&self, relay: RelayId) -> bool {
        !self.contains_relay(relay) && self.removal_times.lock().contains_key(&relay)
    }

    /// Returns the relays that any record has shown as revoked or decommissioned.
    pub fn list_removed_relays(&self) -> Vec<RelayId> {
        self.removal_times.lock().keys().copied().collect()
    }

    /// Returns the descriptor of `relay`, from the directory if it is not cached.
    pub async fn get(
        &self,
        relay: RelayId,
    ) -> Result<Option<Signed<RelayDescriptor>>, DirectoryError> {
        match self.get_cached(relay) {
            None => self.refresh_from_nearest_node(relay).await,
            descriptor => Ok(descriptor),
        }
    }

    /// Like [`Self::refresh`], but asks the leader only if a stale read finds no usable descriptor.
    pub async fn refresh_from_nearest_node(
        &self,
        relay: RelayId,
    ) -> Result<Option<Signed<RelayDescriptor>>, DirectoryError> {
        if let Some(record) = self.client.read_relay(relay, Consistency::Stale).await?
            && record.admission == Admission::Admitted
        {
            self.apply_record(record, None);
            if let Some(descriptor) = self.get_cached(relay) {
                return Ok(Some(descriptor));
            }
        }
        self.refresh(relay).await
    }

    /// Reads the descriptor of `relay` from the leader. An error leaves the cache unchanged.
    pub async fn refresh(
        &self,
        relay: RelayId,
    ) -> Result<Option<Signed<RelayDescriptor>>, DirectoryError> {
        let request_time = Instant::now();
        if let Some(record) = self.client.read_relay(relay, Consistency::Linearizable).await? {
            self.apply_record(record, Some(request_time));
        }
        Ok(self.get_cached(relay))
    }

    /// Returns all cached descriptors.
    pub fn list_descriptors(&self) -> Vec<Signed<RelayDescriptor>> {
        self.descriptors.read().values().cloned().collect()
    }

    /// Adds the verified `descriptors` of an earlier process, unless newer records are known.
    pub fn add_descriptors(&self, descriptors: Vec<Signed<RelayDescriptor>>) {
        for descriptor in descriptors {
            let (relay, admission, descriptor) =
                (descriptor.relay, Admission::Admitted, Some(descriptor));
            let record =
                RelayRecord { relay, admission, descriptor, is_closing: false, exporter: None };
            self.apply_record(record, None);
        }
    }

    /// Reads every descriptor from the directory.
    pub async fn load_all(&self) -> Result<(), DirectoryError> {
        let request_time = Instant::now();
        for record in self.client.list_relays().await? {
            self.apply_record(record, Some(request_time));
        }
        self.first_load_time.get_or_init(Instant::now);
        Ok(())
    }

    /// Reads every descriptor if the cache is new and may lack relays that started with this one.
    /// Concurrent calls share one read. A failure or a timeout leaves the cache as it is.
    pub async fn complete_if_new(&self) {
        if self.first_load_time.get().is_some_and(|time| time.elapsed() > NEW_CACHE_DURATION) {
            return;
        }
        let request_time = Some(Instant::now());
        let reload = async {
            let mut reload_time = self.reload_time.lock().await;
            let start_time = Instant::now();
            if *reload_time < request_time && self.load_all().await.is_ok() {
                *reload_time = Some(start_time);
            }
        };
        let _ = tokio::time::timeout(RELOAD_TIMEOUT, reload).await;
    }

    /// Returns the number of cached descriptors of relays other than `excluded`.
    pub fn count_descriptors(&self, excluded: RelayId) -> usize {
        let descriptors = self.descriptors.read();
        descriptors.len() - usize::from(descriptors.contains_key(&excluded))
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

    /// `request_time` is the start of a linearizable read, and `None` for a stale one. A removed
    /// relay is cached again only from a record that is known to be newer than its removal.
    fn apply_record(&self, record: RelayRecord, request_time: Option<Instant>) {
        let RelayRecord { relay, admission, descriptor, is_closing, exporter } = record;
        let state = RelayState {
            is_closing,
            is_decommissioned: admission == Admission::Decommissioned,
            exporter,
        };
        if let Some(state) = request_time.map(|time| (time, state)) {
            let mut states = self.relay_states.write();
            states.entry(relay).and_modify(|known| *known = state.max(*known)).or_insert(state);
        }
        let mut descriptors = self.descriptors.write();
        let mut removal_times = self.removal_times.lock();
        if admission != Admission::Admitted {
            descriptors.remove(&relay);
            removal_times.insert(relay, Instant::now());
        } else if let Some(descriptor) = descriptor
            && removal_times.get(&relay).copied() <= request_time
            && descriptors.get(&relay).is_none_or(|cached| cached.version < descriptor.version)
        {
            descriptors.insert(relay, descriptor);
        }
    }
}

const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);
const NEW_CACHE_DURATION: Duration = Duration::from_secs(10);
/// A device's request waits this long for an unreachable directory.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(1);
