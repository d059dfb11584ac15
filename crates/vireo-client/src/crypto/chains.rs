//! Sender keys: one Megolm session (a *chain*) for each group and sending device. It wraps only content keys.

use std::time::Duration;

use rusqlite::Connection;
use vireo_protocol::{AccountId, Blob, DeviceId, Digest, Timestamp, decode, encode};
use vodozemac::megolm::{
    GroupSession, InboundGroupSession, MegolmMessage, SessionConfig, SessionKey,
};

use super::cipher::{decrypt_once, encrypt_once};
use super::prekeys::{decode_pickle, encode_pickle};
use super::sealer::Sender;
use crate::message_id::HeaderId;
use crate::payload::group::{BodyKind, ChainId, GroupLabel};
use crate::peer::Peer;
use crate::profile::sql::{Encoded, Statements};
use crate::{GroupId, Result};

pub(crate) struct OutboundChain {
    pub id: ChainId,
    group: GroupId,
    session: GroupSession,
    run_id: i64,
    created_at: Timestamp,
}

impl OutboundChain {
    pub fn generate(group: GroupId, sender: &Sender) -> Self {
        let (id, session) = (rand::random(), GroupSession::new(SESSION_CONFIG));
        Self { id, group, session, run_id: sender.run.id, created_at: sender.now }
    }

    /// Returns `None` unless `group` has a chain that may still be used.
    pub fn load(database: &Connection, group: GroupId, now: Timestamp) -> Result<Option<Self>> {
        let sql =
            "SELECT chain_id, pickle, run_id, created_at FROM outbound_chains WHERE group_id = ?";
        let row = database.query_rows::<(_, String, _, _)>(sql, [group.0])?.pop();
        let Some((id, pickle, run_id, created_at)) = row else { return Ok(None) };
        let session = GroupSession::from_pickle(decode_pickle(&pickle)?);
        let chain = Self { id, group, session, run_id, created_at: Timestamp(created_at) };
        let is_usable = chain.session.message_index() < MAX_CHAIN_MESSAGES
            && now < chain.created_at + MAX_CHAIN_AGE;
        Ok(is_usable.then_some(chain))
    }

    pub fn store(&self, database: &Connection) -> Result<()> {
        let pickle = encode_pickle(&self.session.pickle())?;
        let row = (self.group.0, self.id, pickle, self.run_id, self.created_at.0);
        database
            .execute_cached("REPLACE INTO outbound_chains VALUES (?, ?, ?, ?, ?)", row)
            .map(drop)
    }

    /// Returns whether the chain may be given to a further device. Another run may be that of a restored
    /// backup, whose next index has already been used.
    pub fn may_share(&self, sender: &Sender) -> bool {
        self.run_id == sender.run.id
    }

    /// Returns the key that decrypts from the next index on.
    pub fn export_key(&self) -> (ChainId, Blob) {
        (self.id, self.session.session_key().to_bytes().into())
    }

    pub fn wrap_key(&mut self, content_key: &[u8; 32]) -> BodyKind {
        let wrapped_key = self.session.encrypt(content_key).to_bytes().into();
        BodyKind::Chain { id: self.id, wrapped_key }
    }
}

/// Stores the chain that `peer` has sent in `label`, if it has one.
pub(crate) fn store_inbound_chain(
    database: &Connection,
    peer: Peer,
    label: &GroupLabel,
    now: Timestamp,
) -> Result<()> {
    let Some((id, Ok(key))) =
        label.chain_key.as_ref().map(|(id, key)| (id, SessionKey::from_bytes(key)))
    else {
        return Ok(());
    };
    let pickle = encode_pickle(&InboundGroupSession::new(&key, SESSION_CONFIG).pickle())?;
    // An archive can bring a chain again, at an index that this device has passed.
    let sql = "INSERT OR IGNORE INTO inbound_chains VALUES (NULL, ?, ?, ?, ?, ?, 0)";
    database.execute_cached(sql, (Encoded(peer), id, label.group.0, pickle, now.0))?;
    let sql = "DELETE FROM inbound_chains WHERE id IN (SELECT id FROM inbound_chains
               WHERE peer = ? AND group_id = ? ORDER BY id DESC LIMIT -1 OFFSET ?)";
    database.execute_cached(sql, (Encoded(peer), label.group.0, MAX_CHAINS_PER_PEER)).map(drop)
}

/// Returns whether a removed device of this account may have the chain `id` of `peer`.
pub(crate) fn is_chain_exposed(database: &Connection, peer: Peer, id: ChainId) -> Result<bool> {
    let sql = "SELECT 1 FROM inbound_chains WHERE peer = ? AND chain_id = ? AND is_exposed";
    Ok(database.prepare_cached(sql)?.exists((Encoded(peer), id))?)
}

/// Unwraps a content key from `peer`, and advances its chain past it. Also returns the chain's group. The inner
/// error says why the key is unreadable.
pub(super) fn unwrap_chain_key(
    database: &Connection,
    peer: Peer,
    id: ChainId,
    wrapped_key: &[u8],
    now: Timestamp,
) -> Result<Result<(Vec<u8>, GroupId), String>> {
    let sql = "SELECT id, pickle, group_id FROM inbound_chains WHERE peer = ? AND chain_id = ?";
    let Some((row_id, pickle, group)) =
        database.query_rows::<(i64, String, _)>(sql, (Encoded(peer), id))?.pop()
    else {
        return Ok(Err("this device does not have the sender's key for the group".to_owned()));
    };
    let mut session = InboundGroupSession::from_pickle(decode_pickle(&pickle)?);
    let decrypted = MegolmMessage::from_bytes(wrapped_key)
        .map_err(|error| error.to_string())
        .and_then(|message| session.decrypt(&message).map_err(|error| error.to_string()));
    if let Ok(decrypted) = &decrypted {
        session.advance_to(decrypted.message_index.saturating_add(1));
        let sql = "UPDATE inbound_chains SET pickle = ?, used_at = ? WHERE id = ?";
        database.execute_cached(sql, (encode_pickle(&session.pickle())?, now.0, row_id))?;
    }
    Ok(decrypted.map(|decrypted| (decrypted.plaintext, GroupId(group))))
}

pub(super) fn encrypt_label(content_key: &[u8; 32], label: &GroupLabel) -> Blob {
    encrypt_once(&derive_label_key(content_key), &[], &encode(label)).into()
}

pub(super) fn decrypt_label(content_key: &[u8; 32], label: &[u8]) -> Option<GroupLabel> {
    decode(&decrypt_once(&derive_label_key(content_key), &[], label)?).ok()
}

/// Returns the associated data of a body that several accounts get.
pub(super) fn encode_shared_context(sender: AccountId, device: DeviceId, id: HeaderId) -> Vec<u8> {
    encode(&("vireo/group-message/1", sender, device, id))
}

/// Returns the associated data of a notice about a group's members.
pub(crate) fn encode_notice_context(sender: Peer) -> Vec<u8> {
    encode(&("vireo/group-notice/1", sender))
}

fn derive_label_key(content_key: &[u8; 32]) -> [u8; 32] {
    Digest::compute(&[b"vireo/group-label/1", content_key]).0
}

const SESSION_CONFIG: SessionConfig = SessionConfig::version_1();
/// With `MAX_CHAIN_AGE`, this bounds what a stolen chain decrypts.
const MAX_CHAIN_MESSAGES: u32 = 100;
const MAX_CHAIN_AGE: Duration = Duration::from_hours(7 * 24);
/// A flow is ordered, so only an archive or a restored sender uses an earlier chain.
const MAX_CHAINS_PER_PEER: usize = 2;
