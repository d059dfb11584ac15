//! The keys with which a device tags its envelopes, so that relays need not verify their signatures.
//!
//! No submit waits for a key. One that lacks a key is sent without that tag, and starts a request.
//! Nor does the device look a recipient's home up: it guesses, and its own home corrects it.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use vireo_protocol::{
    AccountId, EncryptedTagKey, FederationId, RelayId, Request, SecretKey, Submit, SubmitExtension,
    TagKey,
};

use crate::platform::time::Instant;

/// One device's tag keys and its recipients' homes, which outlast its sessions. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct TagKeyCache(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    content: Mutex<TagKeys>,
    /// Whether a key or a home has been added since [`TagKeyCache::take_changed_keys`].
    is_changed: AtomicBool,
    changed: Notify,
}

/// The content of a [`TagKeyCache`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TagKeys {
    keys: HashMap<RelayId, TagKey>,
    homes: HashMap<AccountId, RelayId>,
    /// The guess for a new recipient. Most accounts are on a few large relays.
    last_reported_home: Option<RelayId>,
}

impl TagKeyCache {
    pub(crate) fn new(content: TagKeys) -> Self {
        Self(Arc::new(Shared { content: Mutex::new(content), ..Shared::default() }))
    }

    /// Stores the key that `relay` has issued.
    pub fn insert_key(&self, relay: RelayId, key: TagKey) {
        insert_bounded(&mut self.0.content.lock().keys, relay, key);
        self.record_change();
    }

    /// Stores the `home` of `recipient`.
    pub fn insert_home(&self, recipient: AccountId, home: RelayId) {
        let mut content = self.0.content.lock();
        insert_bounded(&mut content.homes, recipient, home);
        content.last_reported_home = Some(home);
        self.record_change();
    }

    /// Drops the key of the home of `recipient`, as if the device had never written to that relay.
    #[cfg(feature = "load-driver")]
    pub fn remove_recipient_key(&self, recipient: AccountId) {
        let mut content = self.0.content.lock();
        if let Some(home) = content.homes.get(&recipient).copied().or(content.last_reported_home) {
            content.keys.remove(&home);
        }
    }

    pub(crate) async fn wait_for_change(&self) {
        self.0.changed.notified().await
    }

    /// Returns the content if a key or a home has been added since the last call.
    pub(crate) fn take_changed_keys(&self) -> Option<TagKeys> {
        self.0.is_changed.swap(false, Ordering::Relaxed).then(|| self.0.content.lock().clone())
    }

    fn record_change(&self) {
        self.0.is_changed.store(true, Ordering::Relaxed);
        self.0.changed.notify_one();
    }
}

/// Tags the submits of a session, and requests the keys that they lack.
pub(super) struct Tagger {
    cache: TagKeyCache,
    /// The connection's relay, if it has protocol version 4.
    home: Option<RelayId>,
    /// The requests of this connection that have brought no key yet.
    requests: Vec<(RelayId, RequestState)>,
}

#[derive(Clone, Copy, PartialEq)]
enum RequestState {
    Unsent,
    /// With its request id.
    Unanswered(u64),
    /// With the time from which it may be repeated.
    Refused(Instant),
}

impl Tagger {
    pub fn new(cache: TagKeyCache) -> Self {
        Self { cache, home: None, requests: Vec::new() }
    }

    /// `home` is none for a relay that does not support tags.
    pub fn start_connection(&mut self, home: Option<RelayId>) {
        (self.home, self.requests) = (home, Vec::new());
    }

    /// Adds the tags for which the device has keys, and queues a request for each other key.
    pub fn add_tags(&mut self, submit: &mut Submit, now: Instant) {
        submit.extensions.0.clear();
        let home_key = self.home.and_then(|home| self.find_key(home, now));
        let home_tag = home_key.map(|key| key.compute_tag(&submit.envelope));
        submit.extensions.0.extend(home_tag.map(SubmitExtension::HomeTag));
        self.add_recipient_tag(submit, now);
    }

    /// Like [`Self::add_tags`], for a copy. The home verifies one signature for 32 of those.
    pub fn add_recipient_tag(&mut self, submit: &mut Submit, now: Instant) {
        let Some(home) = self.home else { return };
        let (recipient, mut content) =
            (submit.envelope.message.flow.recipient, self.cache.0.content.lock());
        let recipient_home = content.homes.get(&recipient).copied().unwrap_or_else(|| {
            // A right guess is never reported, and the next one may differ.
            let guess = content.last_reported_home.unwrap_or(home);
            insert_bounded(&mut content.homes, recipient, guess);
            guess
        });
        drop(content);
        let tag = self.find_key(recipient_home, now).map(|key| key.compute_tag(&submit.envelope));
        submit.extensions.0.extend(tag.map(SubmitExtension::RecipientTag));
        submit.extensions.0.push(SubmitExtension::RecipientHome(recipient_home));
    }

    /// Queues a request for the key of `relay` if the device lacks it.
    fn find_key(&mut self, relay: RelayId, now: Instant) -> Option<TagKey> {
        let key = self.cache.0.content.lock().keys.get(&relay).copied();
        if key.is_none() {
            self.queue_request(relay, now);
        }
        key
    }

    /// Stores a home that the relay has reported, and requests its key unless the device has it.
    pub fn handle_recipient_home(&mut self, recipient: AccountId, home: RelayId, now: Instant) {
        self.cache.insert_home(recipient, home);
        if !self.cache.0.content.lock().keys.contains_key(&home) {
            self.queue_request(home, now);
        }
    }

    /// Passes each request that is due to `transmit`, which returns its request id.
    pub fn poll_transmit(
        &mut self,
        device_key: &SecretKey,
        mut transmit: impl FnMut(Request) -> u64,
    ) {
        for &mut (relay, ref mut state) in &mut self.requests {
            if *state == RequestState::Unsent {
                let request = Request::GetTagKey { device: device_key.to_id(), relay };
                *state = RequestState::Unanswered(transmit(request));
            }
        }
    }

    pub fn is_unanswered(&self, request_id: u64) -> bool {
        self.find_request(request_id).is_some()
    }

    /// `key` is none if the request was refused.
    pub fn handle_response(
        &mut self,
        request_id: u64,
        key: Option<EncryptedTagKey>,
        federation: FederationId,
        device_key: &SecretKey,
        now: Instant,
    ) {
        let Some(index) = self.find_request(request_id) else { return };
        match key.and_then(|key| key.decrypt(federation, device_key)) {
            Some(key) => self.cache.insert_key(self.requests.swap_remove(index).0, key),
            None => self.requests[index].1 = RequestState::Refused(now + RETRY_INTERVAL),
        }
    }

    fn find_request(&self, request_id: u64) -> Option<usize> {
        self.requests.iter().position(|(_, state)| *state == RequestState::Unanswered(request_id))
    }

    fn queue_request(&mut self, relay: RelayId, now: Instant) {
        self.requests
            .retain(|(_, state)| !matches!(state, RequestState::Refused(time) if *time <= now));
        if self.requests.len() < MAX_REQUEST_COUNT
            && self.requests.iter().all(|(other, _)| *other != relay)
        {
            self.requests.push((relay, RequestState::Unsent));
        }
    }
}

fn insert_bounded<K: Eq + Hash, V>(map: &mut HashMap<K, V>, key: K, value: V) {
    if map.len() >= MAX_ENTRY_COUNT && !map.contains_key(&key) {
        // The order of a hash map is arbitrary, so this evicts a random eighth.
        let mut indexes = 1..;
        map.retain(|_, _| indexes.next().is_some_and(|index: usize| !index.is_multiple_of(8)));
    }
    map.insert(key, value);
}

/// After a refusal, as for a relay that is unreachable or has protocol version 3.
const RETRY_INTERVAL: Duration = Duration::from_mins(1);
/// Unanswered or recently refused. A later message starts the request that this omits.
const MAX_REQUEST_COUNT: usize = 32;
/// Of the keys, and of the homes: 256 KiB of each in a profile.
const MAX_ENTRY_COUNT: usize = 4096;

#[cfg(test)]
mod tests {
    use vireo_protocol::{Envelope, FlowId, Message, MessageKey, TagIssuer};

    use super::*;

    const FEDERATION: FederationId = FederationId([1; 32]);
    const DEVICE_SEED: [u8; 32] = [0; 32];

    #[test]
    fn key_is_requested_once_for_all_recipients_of_a_relay() {
        let (mut tagger, now) = (create_tagger(), Instant::now());
        assert_eq!(send_message(&mut tagger, 0, now), (0, create_relay(1)));
        assert_eq!(answer_requests(&mut tagger, true, now), 1);
        tagger.handle_recipient_home(create_account(0), create_relay(2), now);
        assert_eq!(send_message(&mut tagger, 0, now), (1, create_relay(2)));
        assert_eq!(answer_requests(&mut tagger, true, now), 1);
        assert_eq!(send_message(&mut tagger, 1, now), (2, create_relay(2)));
        // A correction for one recipient leaves the right guess for another.
        tagger.handle_recipient_home(create_account(0), create_relay(1), now);
        assert_eq!(send_message(&mut tagger, 0, now), (2, create_relay(1)));
        assert_eq!(send_message(&mut tagger, 1, now), (2, create_relay(2)));
        assert_eq!(answer_requests(&mut tagger, true, now), 0);
    }

    #[test]
    fn refused_request_is_repeated_after_an_interval() {
        let (mut tagger, now) = (create_tagger(), Instant::now());
        for (time, expected) in [(now, 1), (now + RETRY_INTERVAL / 2, 0), (now + RETRY_INTERVAL, 1)]
        {
            send_message(&mut tagger, 0, time);
            assert_eq!(answer_requests(&mut tagger, false, time), expected);
        }
    }

    #[test]
    fn home_of_version_3_gets_no_extension_and_no_request() {
        let (mut tagger, mut submit) = (Tagger::new(TagKeyCache::default()), create_submit(0));
        tagger.add_tags(&mut submit, Instant::now());
        assert!(submit.extensions.is_empty());
        assert_eq!(answer_requests(&mut tagger, true, Instant::now()), 0);
    }

    #[test]
    fn requests_and_homes_are_bounded() {
        let (mut tagger, now) = (create_tagger(), Instant::now());
        for index in 0..MAX_ENTRY_COUNT as u16 + 100 {
            tagger.handle_recipient_home(create_account(index), RelayId([index as u8; 32]), now);
        }
        assert_eq!(answer_requests(&mut tagger, false, now), MAX_REQUEST_COUNT);
        assert!(tagger.cache.0.content.lock().homes.len() <= MAX_ENTRY_COUNT);
    }

    /// Returns the number of the submit's tags, which must be valid, and the home that it names.
    fn send_message(tagger: &mut Tagger, recipient_index: u16, now: Instant) -> (usize, RelayId) {
        let mut submit = create_submit(recipient_index);
        tagger.add_tags(&mut submit, now);
        let home = submit.get_recipient_home().unwrap();
        for (relay, tag) in
            [(create_relay(1), submit.get_home_tag()), (home, submit.get_recipient_tag())]
        {
            let (envelope, digest) = (&submit.envelope, submit.envelope.message.compute_digest());
            assert!(tag.is_none_or(|tag| find_issuer(relay).is_tag_valid(envelope, digest, tag)));
        }
        (submit.extensions.len() - 1, home)
    }

    /// Returns the number of requests.
    fn answer_requests(tagger: &mut Tagger, is_granted: bool, now: Instant) -> usize {
        let (device_key, mut requests) = (SecretKey::from_seed(DEVICE_SEED), Vec::new());
        tagger.poll_transmit(&device_key, |request| {
            requests.push(request);
            requests.len() as u64
        });
        for (request_id, request) in (1..).zip(&requests) {
            let Request::GetTagKey { device, relay } = *request else { panic!("{request:?}") };
            let key = is_granted.then(|| find_issuer(relay).issue_key(device).unwrap());
            tagger.handle_response(request_id, key, FEDERATION, &device_key, now);
        }
        requests.len()
    }

    fn create_tagger() -> Tagger {
        let mut tagger = Tagger::new(TagKeyCache::default());
        tagger.start_connection(Some(create_relay(1)));
        tagger
    }

    fn create_submit(recipient_index: u16) -> Submit {
        let (device_key, recipient) =
            (SecretKey::from_seed(DEVICE_SEED), create_account(recipient_index));
        let flow = FlowId { sender: AccountId([3; 32]), device: device_key.to_id(), recipient };
        let message = Message { flow, key: MessageKey::MIN, ciphertext: "text".into() };
        Submit::new(Envelope::sign(message, FEDERATION, &device_key), None, 1)
    }

    fn create_account(index: u16) -> AccountId {
        AccountId(std::array::from_fn(|byte_index| index.to_le_bytes()[byte_index % 2]))
    }

    fn create_relay(seed: u8) -> RelayId {
        SecretKey::from_seed([seed; 32]).to_id()
    }

    fn find_issuer(relay: RelayId) -> TagIssuer {
        let seed = (1..=2).find(|&seed| create_relay(seed) == relay).unwrap();
        TagIssuer::new(FEDERATION, &SecretKey::from_seed([seed; 32]))
    }
}
