//! The Olm sessions that one transaction uses: loaded on first use, stored once at its end.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::Cache;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{DeviceId, EncryptionKey, Timestamp};
use vodozemac::olm::{Account, OlmMessage, Session, SessionConfig};

use super::fallback::load_stored_key;
use super::identity_keys::{IdentitySecret, InboundAccounts};
use super::lookahead::{ContentKey, Lookahead};
use super::prekeys::{decode_pickle, encode_pickle, load_outbound_account};
use crate::Result;
use crate::payload::{SessionTag, WrappedKey};
use crate::peer::Peer;
use crate::profile::device_lists::load_device_list;
use crate::profile::olm_sessions::is_replaced_key;
use crate::profile::sql::{Encoded, Statements};

pub(super) struct Ratchets<'a> {
    database: &'a Connection,
    device: DeviceId,
    /// The time on the home's clock.
    pub now: Timestamp,
    /// For new outbound sessions; `None` selects the stored one.
    pub identity_secret: Option<IdentitySecret>,
    accounts: HashMap<DeviceId, InboundAccounts>,
    outbound_account: Option<Account>,
    sessions: HashMap<SessionId, LoadedSession>,
    sending_tags: HashMap<Peer, SessionTag>,
    /// The index of the last message that this transaction has sent to each peer.
    chain_indexes: HashMap<Peer, u64>,
    lookaheads: HashMap<SessionId, Lookahead>,
    use_count: u64,
}

/// One opening of a profile.
///
/// A profile cannot know whether it is a restored backup, whose sending chains have already been
/// continued. A run therefore sends only on chains whose ratchet key it has generated itself.
pub(crate) struct Run {
    pub(super) id: i64,
    /// The peers with which this run has recently started a session.
    peers: Cache<Peer, ()>,
}

impl Run {
    pub fn generate() -> Arc<Self> {
        Arc::new(Self { id: rand::random(), peers: Cache::new(MAX_RUN_PEERS) })
    }
}

/// Consecutive runs without a reply start *transient* sessions. The peer does not reply on those, so
/// both ends keep only the last few.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum SessionKind {
    Permanent,
    TransientOutbound,
    TransientInbound,
}

/// The owner, the peer and the tag.
type SessionId = (DeviceId, Peer, SessionTag);

struct LoadedSession {
    session: Session,
    can_send: bool,
    /// The run that last encrypted.
    run_id: Option<i64>,
    kind: SessionKind,
    is_new: bool,
    /// The value of `use_count` at the last use; 0 if the session is unchanged.
    use_index: u64,
}

impl<'a> Ratchets<'a> {
    pub fn new(database: &'a Connection, device: DeviceId, now: Timestamp) -> Self {
        let (accounts, sessions, sending_tags, chain_indexes, lookaheads) = Default::default();
        Self {
            database,
            device,
            now,
            accounts,
            sessions,
            sending_tags,
            chain_indexes,
            lookaheads,
            identity_secret: None,
            outbound_account: None,
            use_count: 0,
        }
    }

    /// Selects a session with `peer` on which `run_id` can send, if there is one: the most recently
    /// used, or else the last one that this run has sent on.
    pub fn select_sending_session(&mut self, peer: Peer, run: &Run) -> Result<bool> {
        for required_run_id in [None, Some(run.id)] {
            if self.sending_tags.contains_key(&peer) {
                break;
            }
            if let Some(tag) = self.find_last_session(peer, required_run_id)?
                && self.can_send(peer, tag, run.id)?
            {
                self.sending_tags.insert(peer, tag);
            }
        }
        Ok(self.sending_tags.contains_key(&peer))
    }

    /// Starts and selects a session. Keys that are not valid X25519 keys start none.
    pub fn start_session(
        &mut self,
        peer: Peer,
        identity_key: EncryptionKey,
        prekey: EncryptionKey,
        run: &Run,
    ) -> Result<()> {
        // Concurrent runs would otherwise evict each other's transient sessions for ever.
        let is_transient = !run.peers.contains_key(&peer) && self.has_unanswered_session(peer)?;
        let kind =
            if is_transient { SessionKind::TransientOutbound } else { SessionKind::Permanent };
        let account = match &mut self.outbound_account {
            Some(account) => account,
            absent => absent.insert(load_outbound_account(
                self.database,
                self.device,
                self.identity_secret,
            )?),
        };
        if let Ok(session) =
            account.create_outbound_session(SESSION_CONFIG, identity_key.0.into(), prekey.0.into())
        {
            let base_key = session.session_keys().base_key.to_bytes();
            let tag = std::array::from_fn(|index| base_key[index]);
            let loaded = LoadedSession {
                session,
                can_send: true,
                run_id: None,
                kind,
                is_new: true,
                use_index: 0,
            };
            self.sessions.insert((self.device, peer, tag), loaded);
            self.sending_tags.insert(peer, tag);
        }
        Ok(())
    }

    /// Wraps `content_key` in the selected session with `peer`, if there is one.
    pub fn wrap_key(
        &mut self,
        peer: Peer,
        run: &Run,
        content_key: &[u8; 32],
    ) -> Option<WrappedKey> {
        let session_tag = *self.sending_tags.get(&peer)?;
        let id = (self.device, peer, session_tag);
        let prepared = self.lookaheads.get(&id).and_then(|ahead| ahead.take_message(content_key));
        let loaded = self.sessions.get_mut(&id)?;
        let message = prepared.or_else(|| {
            if let Some(lookahead) = self.lookaheads.remove(&id) {
                loaded.session = lookahead.into_session();
            }
            loaded.session.encrypt(content_key).ok()
        });
        self.use_count += 1;
        loaded.use_index = self.use_count;
        if loaded.run_id.replace(run.id).is_none() && loaded.is_new {
            run.peers.insert(peer, ());
        }
        let chain_index = match &message {
            Some(OlmMessage::Normal(message)) => message.chain_index(),
            Some(OlmMessage::PreKey(message)) => message.message().chain_index(),
            None => MAX_CHAIN_INDEX,
        };
        self.chain_indexes.insert(peer, chain_index);
        loaded.can_send = chain_index < MAX_CHAIN_INDEX;
        if !loaded.can_send {
            self.sending_tags.remove(&peer);
        }
        let (message_type, message) = message?.to_parts();
        Some(WrappedKey { device: peer.device, session_tag, message_type, message: message.into() })
    }

    /// Returns how many more messages fit the chain on which this transaction has sent to `peer`.
    pub fn get_chain_capacity(&self, peer: Peer) -> usize {
        let index = self.chain_indexes.get(&peer);
        index.map_or(0, |index| MAX_CHAIN_INDEX.saturating_sub(*index) as usize)
    }

    /// Prepares the next calls of [`Self::wrap_key`] for `peer`. The peer skips unused keys.
    pub fn start_lookahead(&mut self, peer: Peer, content_keys: Vec<ContentKey>) {
        if let Some(id) = self.sending_tags.get(&peer).map(|tag| (self.device, peer, *tag))
            && let (Some(loaded), Entry::Vacant(entry)) =
                (self.sessions.get(&id), self.lookaheads.entry(id))
            && let Some(lookahead) = Lookahead::start(&loaded.session, content_keys)
        {
            entry.insert(lookahead);
        }
    }

    /// Unwraps a content key from `peer`. The inner error says why the key is unreadable.
    pub fn unwrap_key(
        &mut self,
        peer: Peer,
        identity_key: EncryptionKey,
        wrapped: &WrappedKey,
        is_transient: bool,
    ) -> Result<Result<Vec<u8>, String>> {
        let message = match OlmMessage::from_parts(wrapped.message_type, &wrapped.message) {
            Ok(message) => message,
            Err(error) => return Ok(Err(error.to_string())),
        };
        // A device that writes to its own account holds both ends of one session.
        let is_loopback = peer.device == wrapped.device;
        let tag = wrapped.session_tag.map(|byte| if is_loopback { !byte } else { byte });
        let id = (wrapped.device, peer, tag);
        self.use_count += 1;
        let use_index = self.use_count;
        if let Some(loaded) = self.load_session(id)? {
            let result = loaded.session.decrypt(&message).inspect(|_| {
                loaded.use_index = use_index;
                if loaded.kind == SessionKind::TransientOutbound {
                    loaded.kind = SessionKind::Permanent;
                }
            });
            return Ok(result.map_err(|error| error.to_string()));
        }
        let OlmMessage::PreKey(message) = message else {
            return Ok(Err("this device does not have the message's session".to_owned()));
        };
        if !message.base_key().as_bytes().starts_with(&wrapped.session_tag) {
            return Ok(Err("the session tag does not match the session's base key".to_owned()));
        }
        let database = self.database;
        let accounts = self.load_account(wrapped.device)?;
        let result = accounts.create_session(database, SESSION_CONFIG, identity_key, &message)?;
        Ok(result.map_err(|error| error.to_string()).map(|created| {
            let loaded = LoadedSession {
                session: created.session,
                can_send: !is_loopback && !is_transient,
                kind: if is_transient {
                    SessionKind::TransientInbound
                } else {
                    SessionKind::Permanent
                },
                run_id: None,
                is_new: true,
                use_index,
            };
            self.sessions.insert(id, loaded);
            created.plaintext
        }))
    }

    pub fn store_changes(mut self) -> Result<()> {
        for (id, lookahead) in self.lookaheads {
            self.sessions.entry(id).and_modify(|loaded| loaded.session = lookahead.into_session());
        }
        for accounts in self.accounts.values() {
            accounts.store_prekeys(self.database)?;
        }
        let mut used: Vec<_> =
            self.sessions.iter().filter(|(_, loaded)| loaded.use_index > 0).collect();
        used.sort_by_key(|(_, loaded)| loaded.use_index);
        for ((owner, peer, tag), loaded) in used {
            let pickle = encode_pickle(&loaded.session.pickle())?;
            let initiator_key =
                EncryptionKey(loaded.session.session_keys().identity_key.to_bytes());
            let has_replaced_key = loaded.is_new
                && loaded.session.has_received_message()
                && load_device_list(self.database, peer.account)?
                    .is_some_and(|list| is_replaced_key(&list, peer.device, initiator_key));
            // A device list in this transaction may have retired the stored session.
            self.database.execute_cached(
                "REPLACE INTO olm_sessions VALUES (NULL, ?1, ?2, ?3, ?4, ?5 AND NOT EXISTS (
                     SELECT 1 FROM olm_sessions WHERE owner = ?1 AND peer = ?2 AND tag = ?3 AND NOT can_send
                 ), ?6, ?7, ?8)",
                (
                    owner.0,
                    Encoded(peer),
                    tag,
                    pickle,
                    loaded.can_send && !has_replaced_key,
                    self.now.0,
                    loaded.run_id,
                    Encoded(loaded.kind),
                ),
            )?;
            if loaded.is_new {
                let has_sent = loaded.run_id.is_some();
                let limit = match loaded.kind {
                    SessionKind::Permanent if has_sent => MAX_SENDING_SESSIONS,
                    SessionKind::Permanent => MAX_SESSIONS_PER_PEER,
                    _ => MAX_TRANSIENT_SESSIONS,
                };
                self.database.execute_cached(
                    "DELETE FROM olm_sessions WHERE id IN (SELECT id FROM olm_sessions
                     WHERE owner = ? AND peer = ? AND kind = ? AND (run_id IS NOT NULL) = ?
                     ORDER BY id DESC LIMIT -1 OFFSET ?)",
                    (owner.0, Encoded(peer), Encoded(loaded.kind), has_sent, limit),
                )?;
            }
        }
        Ok(())
    }

    /// Returns whether the session with `tag`, on which this transaction has sent, is transient.
    pub fn is_transient(&self, peer: Peer, tag: SessionTag) -> bool {
        let loaded = self.sessions.get(&(self.device, peer, tag));
        loaded.is_some_and(|loaded| loaded.kind != SessionKind::Permanent)
    }

    /// Finds the most recently used session for sending: of any run, or of `run_id`.
    fn find_last_session(&self, peer: Peer, run_id: Option<i64>) -> Result<Option<SessionTag>> {
        let sql = "SELECT tag FROM olm_sessions WHERE owner = ?1 AND peer = ?2 AND can_send
                   AND used_at > ?3 AND (?4 IS NULL OR run_id = ?4) ORDER BY id DESC LIMIT 1";
        let oldest_use = self.now - MAX_SENDING_IDLE_TIME;
        self.database.query_value(sql, (self.device.0, Encoded(peer), oldest_use.0, run_id))
    }

    fn has_unanswered_session(&mut self, peer: Peer) -> Result<bool> {
        let Some(tag) = self.find_last_session(peer, None)? else { return Ok(false) };
        let loaded = self.load_session((self.device, peer, tag))?;
        Ok(loaded.is_some_and(|loaded| !loaded.session.has_received_message()))
    }

    /// Until its first reply, a session needs the prekey that it started from.
    fn can_send(&mut self, peer: Peer, tag: SessionTag, run_id: i64) -> Result<bool> {
        let (database, now) = (self.database, self.now);
        let Some(LoadedSession { session, can_send: true, run_id: last_run_id, .. }) =
            self.load_session((self.device, peer, tag))?
        else {
            return Ok(false);
        };
        if *last_run_id != Some(run_id) && !is_ratchet_step_due(session) {
            return Ok(false);
        }
        let prekey = EncryptionKey(session.session_keys().one_time_key.to_bytes());
        Ok(session.has_received_message()
            || !load_stored_key(database, peer, now)?
                .is_some_and(|stored| stored.is_expired && stored.key == prekey))
    }

    fn load_account(&mut self, owner: DeviceId) -> Result<&mut InboundAccounts> {
        Ok(match self.accounts.entry(owner) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(InboundAccounts::load(self.database, owner)?),
        })
    }

    fn load_session(&mut self, id: SessionId) -> Result<Option<&mut LoadedSession>> {
        let entry = match self.sessions.entry(id) {
            Entry::Occupied(entry) => return Ok(Some(entry.into_mut())),
            Entry::Vacant(entry) => entry,
        };
        let (owner, peer, tag) = id;
        let sql = "SELECT pickle, can_send, run_id, kind FROM olm_sessions
                   WHERE owner = ? AND peer = ? AND tag = ?";
        let mut rows =
            self.database.query_rows::<(String, bool, _, _)>(sql, (owner.0, Encoded(peer), tag))?;
        let Some((pickle, can_send, run_id, Encoded(kind))) = rows.pop() else { return Ok(None) };
        let session = Session::from_pickle(decode_pickle(&pickle)?);
        Ok(Some(entry.insert(LoadedSession {
            session,
            can_send,
            run_id,
            kind,
            is_new: false,
            use_index: 0,
        })))
    }
}

/// Returns whether the session's next message starts a chain under a new random ratchet key.
fn is_ratchet_step_due(session: &Session) -> bool {
    // `vodozemac` does not expose its ratchet's state, so a discarded copy encrypts.
    let message = Session::from_pickle(session.pickle()).encrypt([]);
    matches!(message, Ok(OlmMessage::Normal(message)) if message.chain_index() == 0)
}

/// Deletes expired inherited keys, and sessions that have long been superseded.
///
/// `read_through` is the time of the last entry read, so that unread entries keep their keys.
pub(crate) fn delete_obsolete_keys(database: &Connection, read_through: Timestamp) -> Result<()> {
    database.execute_cached("DELETE FROM olm_accounts WHERE expires_at < ?", [read_through.0])?;
    database.execute_cached(
        "DELETE FROM olm_sessions WHERE owner NOT IN (SELECT owner FROM olm_accounts)
         OR (used_at < ? AND id NOT IN (SELECT max(id) FROM olm_sessions GROUP BY owner, peer))",
        [(read_through - SESSION_RETENTION).0],
    )?;
    Ok(())
}

const SESSION_CONFIG: SessionConfig = SessionConfig::version_1();
/// A receiver skips at most 2,000 messages of a chain. Ending each chain earlier lets it read on
/// after any number of expired messages.
const MAX_CHAIN_INDEX: u64 = 1990;
/// Far below `SESSION_RETENTION`, so that the peer still has a session that is used for sending.
const MAX_SENDING_IDLE_TIME: Duration = Duration::from_secs(90 * 24 * 3600);
const SESSION_RETENTION: Duration = Duration::from_secs(365 * 24 * 3600);
/// Each run of a peer can start a session. A message on a deleted one is repaired.
const MAX_SESSIONS_PER_PEER: usize = 128;
/// The sessions on which this device has sent count separately, because a reply can use any of them.
/// They hold 32 million unanswered messages.
const MAX_SENDING_SESSIONS: usize = 16 * 1024;
/// For each peer and direction.
const MAX_TRANSIENT_SESSIONS: usize = 2;
const MAX_RUN_PEERS: usize = 16 * 1024;
