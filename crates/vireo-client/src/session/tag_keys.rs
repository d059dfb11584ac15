//! The keys with which a device tags its envelopes, so that relays need not verify their signatures.
//!
//! No submit waits for a key. One that lacks a key is sent without that tag, and starts a request.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use vireo_protocol::{
    AccountId, EncryptedTagKey, FederationId, RelayId, Request, SecretKey, Submit, SubmitExtension,
    TagKey, Timestamp,
};

/// One device's tag keys, which outlast its sessions. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct TagKeyCache(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    keys: Mutex<TagKeys>,
    /// Whether a key has been added since [`TagKeyCache::take_changed_keys`].
    is_changed: AtomicBool,
    changed: Notify,
}

/// The content of a [`TagKeyCache`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TagKeys {
    home: Option<(RelayId, TagKey)>,
    recipients: HashMap<AccountId, RecipientKey>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct RecipientKey {
    /// None until a request has succeeded.
    key: Option<TagKey>,
    /// When to request it again, because the recipient may have moved.
    refresh_at: Timestamp,
}

impl TagKeyCache {
    pub(crate) fn new(keys: TagKeys) -> Self {
        Self(Arc::new(Shared { keys: Mutex::new(keys), ..Shared::default() }))
    }

    /// Stores the key that the device's own `home` has issued.
    pub fn insert_home_key(&self, home: RelayId, key: TagKey) {
        self.0.keys.lock().home = Some((home, key));
        self.record_change();
    }

    /// Stores the key that the home of `recipient` has issued at `now`.
    pub fn insert_recipient_key(&self, recipient: AccountId, key: TagKey, now: Timestamp) {
        let entry = RecipientKey { key: Some(key), refresh_at: now + REFRESH_INTERVAL };
        self.0.keys.lock().insert_entry(recipient, entry);
        self.record_change();
    }

    /// Drops the key for `recipient`, so that the next message is like a first one.
    #[cfg(feature = "load-driver")]
    pub fn remove_recipient_key(&self, recipient: AccountId) {
        self.0.keys.lock().recipients.remove(&recipient);
    }

    pub(crate) async fn wait_for_change(&self) {
        self.0.changed.notified().await
    }

    /// Returns all keys if one has been added since the last call. It omits the requests without an
    /// answer, so that the next process repeats them.
    pub(crate) fn take_changed_keys(&self) -> Option<TagKeys> {
        let is_changed = self.0.is_changed.swap(false, Ordering::Relaxed);
        let mut keys = is_changed.then(|| self.0.keys.lock().clone())?;
        keys.recipients.retain(|_, entry| entry.key.is_some());
        Some(keys)
    }

    fn record_change(&self) {
        self.0.is_changed.store(true, Ordering::Relaxed);
        self.0.changed.notify_one();
    }
}

impl TagKeys {
    fn insert_entry(&mut self, recipient: AccountId, entry: RecipientKey) {
        if self.recipients.len() >= MAX_RECIPIENT_COUNT && !self.recipients.contains_key(&recipient)
        {
            // The order of a hash map is arbitrary, so this evicts a random eighth.
            let mut index = 0;
            self.recipients.retain(|_, _| {
                index += 1;
                index % 8 != 0
            });
        }
        self.recipients.insert(recipient, entry);
    }
}

/// Tags the submits of a session, and requests the keys that they lack.
pub(super) struct Tagger {
    cache: TagKeyCache,
    /// The connection's relay, if it has protocol version 4.
    home: Option<RelayId>,
    /// Each connection requests its relay's key at most once.
    is_home_key_requested: bool,
    /// The recipients whose keys are to be requested; none stands for the home's own key.
    unsent: Vec<Option<AccountId>>,
    unanswered: Vec<(u64, Option<AccountId>)>,
}

impl Tagger {
    pub fn new(cache: TagKeyCache) -> Self {
        Self {
            cache,
            home: None,
            is_home_key_requested: false,
            unsent: Vec::new(),
            unanswered: Vec::new(),
        }
    }

    /// `home` is none for a relay that does not support tags.
    pub fn start_connection(&mut self, home: Option<RelayId>) {
        *self = Self { home, ..Self::new(self.cache.clone()) };
    }

    /// Returns the device's keys for its home and for `recipient`, and queues a request for each that
    /// is missing or old. `now` is the home's time.
    pub fn prepare_keys(&mut self, recipient: AccountId, now: Timestamp) -> [Option<TagKey>; 2] {
        let Some(home) = self.home else { return [None; 2] };
        let mut keys = self.cache.0.keys.lock();
        let home_key = keys.home.filter(|(relay, _)| *relay == home).map(|(_, key)| key);
        if home_key.is_none() && !std::mem::replace(&mut self.is_home_key_requested, true) {
            self.unsent.push(None);
        }
        let entry = keys.recipients.get(&recipient).copied();
        let recipient_key = entry.and_then(|entry| entry.key);
        // A later time was stored before a step of the clock.
        let is_fresh = |time| now < time && time <= now + 2 * REFRESH_INTERVAL;
        if !entry.is_some_and(|entry| is_fresh(entry.refresh_at))
            && self.unsent.len() + self.unanswered.len() < MAX_REQUEST_COUNT
        {
            keys.insert_entry(
                recipient,
                RecipientKey { key: recipient_key, refresh_at: now + RETRY_INTERVAL },
            );
            self.unsent.push(Some(recipient));
        }
        [home_key, recipient_key]
    }

    /// Adds the tags for which the device has keys.
    pub fn add_tags(&mut self, submit: &mut Submit, now: Timestamp) {
        let [home_key, recipient_key] =
            self.prepare_keys(submit.envelope.message.flow.recipient, now);
        let compute_tag = |key: TagKey| key.compute_tag(&submit.envelope);
        let home_tag = home_key.map(compute_tag).map(SubmitExtension::HomeTag);
        let recipient_tag = recipient_key.map(compute_tag).map(SubmitExtension::RecipientTag);
        submit.extensions = home_tag.into_iter().chain(recipient_tag).collect();
    }

    /// Passes each request that is due to `transmit`, which returns its request id.
    pub fn poll_transmit(
        &mut self,
        device_key: &SecretKey,
        mut transmit: impl FnMut(Request) -> u64,
    ) {
        for recipient in self.unsent.drain(..) {
            let request = Request::GetTagKey { device: device_key.to_id(), recipient };
            self.unanswered.push((transmit(request), recipient));
        }
    }

    pub fn is_unanswered(&self, request_id: u64) -> bool {
        self.unanswered.iter().any(|(id, _)| *id == request_id)
    }

    /// `key` is none if the request was refused.
    pub fn handle_response(
        &mut self,
        request_id: u64,
        key: Option<EncryptedTagKey>,
        federation: FederationId,
        device_key: &SecretKey,
        now: Timestamp,
    ) {
        let request = self.unanswered.extract_if(.., |(id, _)| *id == request_id).next();
        let key = key.and_then(|key| Some((key.relay, key.decrypt(federation, device_key)?)));
        match (request, key) {
            (Some((_, Some(recipient))), Some((_, key))) => {
                self.cache.insert_recipient_key(recipient, key, now)
            }
            (Some((_, None)), Some((home, key))) => self.cache.insert_home_key(home, key),
            _ => {}
        }
    }
}

/// 2% of all accounts move in a day, so 1% of the keys are those of a former home.
const REFRESH_INTERVAL: Duration = Duration::from_hours(24);
/// After a request that was refused or lost.
const RETRY_INTERVAL: Duration = Duration::from_mins(1);
/// Of one session. A later message starts the request that this omits.
const MAX_REQUEST_COUNT: usize = 16;
/// About 280 KiB in a profile.
const MAX_RECIPIENT_COUNT: usize = 4096;

#[cfg(test)]
mod tests {
    use vireo_protocol::{Envelope, FlowId, Message, MessageKey, TagIssuer};

    use super::*;

    const FEDERATION: FederationId = FederationId([1; 32]);
    const START_TIME: Timestamp = Timestamp(1 << 40);

    /// Returns how many tags the submit has and how many requests it starts. Answers those if `is_answered`.
    fn send_message(
        tagger: &mut Tagger,
        recipient_index: u16,
        now: Timestamp,
        is_answered: bool,
    ) -> (usize, usize) {
        let device_key = SecretKey::from_seed([2; 32]);
        let mut recipient = AccountId([0; 32]);
        recipient.0[..2].copy_from_slice(&recipient_index.to_le_bytes());
        let flow = FlowId { sender: AccountId([3; 32]), device: device_key.to_id(), recipient };
        let message = Message { flow, key: MessageKey::MIN, ciphertext: "text".into() };
        let mut submit = Submit::new(Envelope::sign(message, FEDERATION, &device_key), None, 1);
        tagger.add_tags(&mut submit, now);
        let issuer = TagIssuer::new(FEDERATION, &SecretKey::from_seed([4; 32]));
        for tag in submit.get_home_tag().into_iter().chain(submit.get_recipient_tag()) {
            assert!(issuer.is_tag_valid(&submit.envelope, tag));
        }
        let mut request_ids = Vec::new();
        tagger.poll_transmit(&device_key, |_| {
            request_ids.push(rand::random());
            request_ids[request_ids.len() - 1]
        });
        for &id in request_ids.iter().filter(|_| is_answered) {
            tagger.handle_response(id, issuer.issue_key(flow.device), FEDERATION, &device_key, now);
        }
        (submit.extensions.len(), request_ids.len())
    }

    fn create_tagger() -> Tagger {
        let mut tagger = Tagger::new(TagKeyCache::default());
        tagger.start_connection(Some(SecretKey::from_seed([4; 32]).to_id()));
        tagger
    }

    #[test]
    fn key_is_requested_once_a_day_and_used_meanwhile() {
        let (mut tagger, next_day) = (create_tagger(), START_TIME + REFRESH_INTERVAL);
        assert_eq!(send_message(&mut tagger, 0, START_TIME, true), (0, 2));
        assert_eq!(send_message(&mut tagger, 0, START_TIME, true), (2, 0));
        assert_eq!(send_message(&mut tagger, 0, next_day, false), (2, 1));
        assert_eq!(send_message(&mut tagger, 0, next_day, false), (2, 0));
        assert_eq!(send_message(&mut tagger, 0, next_day + RETRY_INTERVAL, false), (2, 1));
    }

    #[test]
    fn other_home_gets_no_home_tag_and_an_old_one_nothing() {
        let mut tagger = create_tagger();
        send_message(&mut tagger, 0, START_TIME, true);
        tagger.start_connection(Some(RelayId([5; 32])));
        assert_eq!(send_message(&mut tagger, 0, START_TIME, false), (1, 1));
        tagger.start_connection(None);
        assert_eq!(send_message(&mut tagger, 0, START_TIME, false), (0, 0));
    }

    #[test]
    fn requests_and_keys_are_bounded() {
        let mut tagger = create_tagger();
        let counts = (0..100).map(|index| send_message(&mut tagger, index, START_TIME, false).1);
        assert_eq!(counts.sum::<usize>(), MAX_REQUEST_COUNT);
        let mut tagger = create_tagger();
        for index in 0..MAX_RECIPIENT_COUNT as u16 + 100 {
            send_message(&mut tagger, index, START_TIME, true);
        }
        assert!(tagger.cache.0.keys.lock().recipients.len() <= MAX_RECIPIENT_COUNT);
    }
}
