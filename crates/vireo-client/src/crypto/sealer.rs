//! Turns queued outbox rows into signed envelopes, within one transaction.

use std::collections::HashMap;
use std::sync::Arc;

use rusqlite::Connection;
use vireo_protocol::limits::MAX_PROOF_LENGTH;
use vireo_protocol::{
    AccountId, Blob, Device, DeviceList, EncryptionKey, Envelope, FederationId, FlowId, Message,
    MessageKey, Prekey, SecretKey, Signed, SubmitMany, Timestamp, encode,
};

use super::chains::{OutboundChain, encode_notice_context, encode_shared_context, encrypt_label};
use super::cipher::encrypt_once;
use super::fallback::{StoredKey, clear_session_request, load_stored_key, replace_stored_key};
use super::identity_keys::find_listed_secret;
use super::lookahead::ContentKey;
use super::prekeys::load_published_prekeys;
use super::ratchets::{Ratchets, Run};
use super::sealed_box::BoxKeys;
use super::shared_bodies::split_ciphertexts;
use crate::Result;
use crate::message_id::HeaderId;
use crate::payload::group::{BodyKind, GroupHeader, GroupLabel};
use crate::payload::notice::Notice;
use crate::payload::repetition_keys::{generate_group_key, generate_repetition_key};
use crate::payload::{Extension, Header, Payload, Purpose, RepairToken, WrappedKey};
use crate::peer::Peer;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::outbox::{RowId, store_envelope};
use crate::profile::properties::Property;
use crate::profile::sql::Statements;
use crate::profile::uploads::store_upload;

/// The sending device while it is logged in.
pub(crate) struct Sender {
    pub federation: FederationId,
    pub account: AccountId,
    pub device_key: SecretKey,
    pub incarnation: u64,
    /// The time on the home's clock.
    pub now: Timestamp,
    pub run: Arc<Run>,
}

/// What an envelope says about its content.
#[derive(Clone, Copy)]
pub(crate) struct Label {
    pub purpose: Purpose,
    pub id: HeaderId,
    /// Set in a resend.
    pub original_key: Option<MessageKey>,
    /// Whether any device that gets the envelope may request the content.
    pub has_token: bool,
    /// Whether the message may have been delivered under an earlier key.
    pub is_repetition: bool,
}

impl From<Purpose> for Label {
    fn from(purpose: Purpose) -> Self {
        Self {
            purpose,
            id: HeaderId::generate(),
            original_key: None,
            has_token: purpose == Purpose::Message,
            is_repetition: false,
        }
    }
}

/// One member's outbox row of a message to a group.
pub(crate) struct Delivery {
    pub row_id: RowId,
    pub account: AccountId,
    /// Those that get an Olm message.
    pub devices: Vec<Device>,
}

/// What the envelopes of one ciphertext have in common.
struct Body {
    purpose: Purpose,
    is_silent: bool,
    content_key: ContentKey,
    extensions: Vec<WrappedKey>,
    header: Header,
    ciphertext: Blob,
}

pub(crate) struct Sealer<'a> {
    database: &'a Connection,
    sender: &'a Sender,
    sender_devices: Signed<DeviceList>,
    fallback_key: EncryptionKey,
    ratchets: Ratchets<'a>,
    last_key: MessageKey,
    /// The keys of the next envelopes, in descending order. They are below `last_key`.
    reserved_keys: Vec<MessageKey>,
    /// The peers whose requested session is started and not used yet.
    requesting_peers: Vec<Peer>,
    /// The last key for each recipient of this transaction.
    flow_keys: HashMap<AccountId, MessageKey>,
    /// For the next envelope.
    extensions: Vec<Extension>,
    group_label: Option<GroupLabel>,
    /// The keys of the next messages, which other threads are wrapping.
    content_keys: std::vec::IntoIter<ContentKey>,
    row_ids: Vec<RowId>,
    messages: Vec<Message>,
}

impl<'a> Sealer<'a> {
    pub fn new(database: &'a Connection, sender: &'a Sender) -> Result<Self> {
        let sender_devices = load_own_device_list(database, sender.account)?;
        let mut ratchets = Ratchets::new(database, sender.device_key.to_id(), sender.now);
        ratchets.identity_secret =
            find_listed_secret(database, &sender_devices, &sender.device_key)?;
        Ok(Self {
            database,
            sender,
            sender_devices,
            fallback_key: load_published_prekeys(database)?.fallback_key,
            ratchets,
            last_key: MessageKey::load(database)?.unwrap_or_default(),
            reserved_keys: Vec::new(),
            requesting_peers: Vec::new(),
            flow_keys: HashMap::new(),
            extensions: Vec::new(),
            group_label: None,
            content_keys: Default::default(),
            row_ids: Vec::new(),
            messages: Vec::new(),
        })
    }

    /// Selects a session for each of `devices`, and returns those that have none.
    pub fn select_sessions(
        &mut self,
        account: AccountId,
        devices: &[Device],
    ) -> Result<Vec<Device>> {
        let mut missing = Vec::new();
        for device in devices {
            let peer = Peer { account, device: device.id };
            if self.ratchets.select_sending_session(peer, &self.sender.run)? {
                continue;
            }
            match load_stored_key(self.database, peer, self.sender.now)? {
                Some(StoredKey { key, is_expired: false, is_requested: true }) => {
                    self.ratchets.start_session(
                        peer,
                        device.encryption_key,
                        key,
                        &self.sender.run,
                    )?;
                    self.requesting_peers.push(peer);
                }
                _ => missing.push(*device),
            }
        }
        Ok(missing)
    }

    /// Starts a session from the device's one-time key in `prekeys`, or else from its fallback key.
    /// Without either it starts none.
    pub fn start_session(
        &mut self,
        account: AccountId,
        device: Device,
        prekeys: &[Prekey],
    ) -> Result<()> {
        let peer = Peer { account, device: device.id };
        let find_key = |fallback| {
            let mut prekeys = prekeys.iter();
            Some(
                prekeys
                    .find(|prekey| (prekey.device, prekey.fallback) == (device.id, fallback))?
                    .key,
            )
        };
        if let Some(key) = find_key(true) {
            replace_stored_key(self.database, peer, key, self.sender.now, false)?;
        }
        match find_key(false).or(self.load_fallback_key(peer)?) {
            Some(key) => {
                self.ratchets.start_session(peer, device.encryption_key, key, &self.sender.run)
            }
            None => Ok(()),
        }
    }

    pub fn load_fallback_key(&self, peer: Peer) -> Result<Option<EncryptionKey>> {
        Ok(load_stored_key(self.database, peer, self.sender.now)?
            .filter(|stored| !stored.is_expired)
            .map(|stored| stored.key))
    }

    /// Makes all further keys exceed `key`.
    pub fn raise_last_key(&mut self, key: MessageKey) {
        self.last_key = self.last_key.max(key);
    }

    /// Returns `count` keys that precede those of all further envelopes.
    pub fn reserve_keys(&mut self, count: usize) -> Vec<MessageKey> {
        let generate_key = |_| {
            self.last_key = MessageKey::generate_after(self.last_key, self.sender.now);
            self.last_key
        };
        (0..count).map(generate_key).collect()
    }

    /// Gives the next envelopes `keys` from [`Self::reserve_keys`].
    pub fn use_reserved_keys(&mut self, keys: Vec<MessageKey>) {
        self.reserved_keys = keys.into_iter().rev().collect();
    }

    pub fn has_reserved_keys(&self) -> bool {
        !self.reserved_keys.is_empty()
    }

    /// Adds `extension` to the next envelope.
    pub fn add_extension(&mut self, extension: Extension) {
        self.extensions.push(extension);
    }

    /// Returns the content with which the next envelope carries `notice`.
    pub fn encode_notice(&mut self, notice: &Notice) -> Vec<u8> {
        if notice.is_content() {
            return encode(notice);
        }
        self.add_extension(Extension::Notice(notice.clone()));
        if let Notice::Replayed { .. } = notice {
            self.add_extension(Extension::OnlyShownIds);
        }
        encode(&Notice::EMPTY)
    }

    /// Announces that the next `row_count` rows are for the same `devices` as the last one.
    pub fn expect_rows(&mut self, account: AccountId, devices: &[Device], row_count: usize) {
        let peers = devices.iter().map(|device| Peer { account, device: device.id });
        let capacities = peers.clone().map(|peer| self.ratchets.get_chain_capacity(peer));
        let key_count = capacities.fold(row_count, usize::min);
        if key_count >= MIN_LOOKAHEAD_ROWS {
            let content_keys: Vec<ContentKey> = (0..key_count).map(|_| rand::random()).collect();
            peers.for_each(|peer| self.ratchets.start_lookahead(peer, content_keys.clone()));
            self.content_keys = content_keys.into_iter();
        }
    }

    /// Assigns the next key and encrypts `content` for those of `devices` with a selected session.
    /// A notice stays unencrypted.
    pub fn encrypt_row(
        &mut self,
        id: RowId,
        recipient: AccountId,
        devices: &[Device],
        label: impl Into<Label>,
        content: &[u8],
    ) -> Result<MessageKey> {
        let label: Label = label.into();
        let key = self.reserved_keys.pop().unwrap_or_else(|| match label.is_repetition {
            true => generate_repetition_key(self.last_key, self.sender.now),
            false => MessageKey::generate_after(self.last_key, self.sender.now),
        });
        self.raise_last_key(key);
        let flow = self.get_flow(recipient);
        let content_key = self.content_keys.next().unwrap_or_else(rand::random);
        if let Some(group_label) = self.group_label.take() {
            let label = encrypt_label(&content_key, &group_label);
            self.add_extension(Extension::Group(GroupHeader { body: BodyKind::Single, label }));
        }
        // An empty notice without another one only carries receipts.
        let is_silent = match label.purpose {
            Purpose::Notice => {
                content == encode(&Notice::EMPTY)
                    && !self
                        .extensions
                        .iter()
                        .any(|extension| matches!(extension, Extension::Notice(_)))
            }
            _ => self.has_silent_attributes(),
        };
        let ciphertext = match label.purpose {
            Purpose::Notice => content.to_vec().into(),
            _ => encrypt_once(&content_key, &encode(&(flow, key)), content).into(),
        };
        let body = self.take_body(label, content_key, ciphertext, is_silent);
        let ciphertext = self.encode_payload(recipient, devices, &body)?.into();
        self.flow_keys.insert(recipient, key);
        self.row_ids.push(id);
        self.messages.push(Message { flow, key, ciphertext });
        if self.messages.len() == 1 << MAX_PROOF_LENGTH {
            self.store_envelopes()?;
        }
        Ok(key)
    }

    /// Makes the next envelope of [`Self::encrypt_row`] one of a message to a group.
    pub fn set_group_label(&mut self, label: GroupLabel) {
        self.group_label = Some(label);
    }

    /// Returns the key of a new message to a group, which precedes those of its deliveries.
    pub fn reserve_group_key(&mut self) -> Result<MessageKey> {
        self.last_key = generate_group_key(self.last_key, self.sender.now);
        self.last_key.store(self.database).map(|()| self.last_key)
    }

    /// Encrypts the message `id` once for all `deliveries`, and returns the key of each. Its content key is
    /// wrapped by `chain`, or else for the devices of each delivery.
    pub fn encrypt_shared_body(
        &mut self,
        deliveries: &[Delivery],
        id: HeaderId,
        group_label: &GroupLabel,
        chain: Option<&mut OutboundChain>,
        content: &[u8],
    ) -> Result<Vec<MessageKey>> {
        let Sender { account, ref device_key, .. } = *self.sender;
        let (content_key, is_silent) = (rand::random(), self.has_silent_attributes());
        let body = chain.map_or(BodyKind::Shared, |chain| chain.wrap_key(&content_key));
        let label = encrypt_label(&content_key, group_label);
        self.add_extension(Extension::Group(GroupHeader { body, label }));
        let associated_data = encode_shared_context(account, device_key.to_id(), id);
        let ciphertext = encrypt_once(&content_key, &associated_data, content).into();
        let body = self.take_body(
            Label { id, ..Purpose::Message.into() },
            content_key,
            ciphertext,
            is_silent,
        );
        let mut ciphertexts = Vec::new();
        for Delivery { account, devices, .. } in deliveries {
            ciphertexts.push((*account, self.encode_payload(*account, devices, &body)?));
        }
        self.store_uploads(deliveries, &ciphertexts)
    }

    /// Encrypts a notice about a group's members once for all `deliveries`, and returns the key of each.
    pub fn encrypt_group_notice(
        &mut self,
        deliveries: &[Delivery],
        plaintext: &[u8],
        is_silent: bool,
    ) -> Result<Vec<MessageKey>> {
        let sender = Peer { account: self.sender.account, device: self.sender.device_key.to_id() };
        let (keys, ciphertext) =
            BoxKeys::encrypt_content(&encode_notice_context(sender), plaintext);
        self.add_extension(Extension::GroupNotice(ciphertext));
        let content = encode(&Notice::EMPTY).into();
        let mut body = self.take_body(Purpose::Notice.into(), rand::random(), content, is_silent);
        let mut ciphertexts = Vec::new();
        for Delivery { account, devices, .. } in deliveries {
            body.extensions
                .push(Extension::GroupNoticeKeys(keys.create_empty_box(devices)).to_wrapped_key());
            ciphertexts.push((*account, self.encode_payload(*account, &[], &body)?));
            body.extensions.pop();
        }
        self.store_uploads(deliveries, &ciphertexts)
    }

    fn store_uploads(
        &mut self,
        deliveries: &[Delivery],
        ciphertexts: &[(AccountId, Vec<u8>)],
    ) -> Result<Vec<MessageKey>> {
        let Sender { federation, account, ref device_key, incarnation, now, .. } = *self.sender;
        let ((shared, uploads), mut keys) = (split_ciphertexts(ciphertexts), Vec::new());
        for copies in uploads {
            let first_key = MessageKey::generate_range_after(self.last_key, now, copies.len());
            let deliveries = &deliveries[keys.len()..][..copies.len()];
            for (index, delivery) in deliveries.iter().enumerate() {
                self.last_key = first_key.add_offset(index);
                self.flow_keys.insert(delivery.account, self.last_key);
                keys.push(self.last_key);
            }
            let upload = SubmitMany::sign(
                account,
                first_key,
                shared.clone(),
                copies,
                incarnation,
                federation,
                device_key,
            );
            store_upload(
                self.database,
                &Vec::from_iter(deliveries.iter().map(|delivery| delivery.row_id)),
                &upload,
            )?;
        }
        self.last_key.store(self.database).map(|()| keys)
    }

    pub fn get_flow(&self, recipient: AccountId) -> FlowId {
        FlowId { sender: self.sender.account, device: self.sender.device_key.to_id(), recipient }
    }

    fn has_silent_attributes(&self) -> bool {
        let mut extensions = self.extensions.iter();
        extensions.any(|extension| matches!(extension, Extension::Attributes(attributes) if attributes.is_silent))
    }

    /// Takes the added extensions.
    fn take_body(
        &mut self,
        label: Label,
        content_key: ContentKey,
        ciphertext: Blob,
        is_silent: bool,
    ) -> Body {
        let Label { purpose, id, original_key, has_token, .. } = label;
        let token = has_token.then(|| RepairToken::derive(&self.sender.device_key.to_seed(), id));
        let header = Header { id, original_key, fallback_key: self.fallback_key, token };
        let extensions =
            self.extensions.drain(..).map(|extension| extension.to_wrapped_key()).collect();
        Body { purpose, is_silent, content_key, extensions, header, ciphertext }
    }

    /// Wraps the content key for those of `devices` with a selected session.
    fn encode_payload(
        &mut self,
        recipient: AccountId,
        devices: &[Device],
        body: &Body,
    ) -> Result<Vec<u8>> {
        let (mut wrapped_keys, mut transient_tags) = (Vec::new(), Vec::new());
        for peer in devices.iter().map(|device| Peer { account: recipient, device: device.id }) {
            if let Some(wrapped) = self.ratchets.wrap_key(peer, &self.sender.run, &body.content_key)
            {
                let tag = wrapped.session_tag;
                transient_tags.extend(self.ratchets.is_transient(peer, tag).then_some(tag));
                wrapped_keys.push(wrapped);
            }
            for peer in self.requesting_peers.extract_if(.., |requester| *requester == peer) {
                clear_session_request(self.database, peer)?;
            }
        }
        if !transient_tags.is_empty() {
            wrapped_keys.push(Extension::TransientSessions(transient_tags).to_wrapped_key());
        }
        let previous_key = match self.flow_keys.get(&recipient) {
            Some(previous_key) => *previous_key,
            None => load_flow_key(self.database, recipient)?,
        };
        wrapped_keys.extend(body.extensions.iter().cloned());
        wrapped_keys.push(body.header.to_wrapped_key(previous_key));
        let (sender_devices, ciphertext) = (self.sender_devices.clone(), body.ciphertext.clone());
        let mut bytes =
            encode(&Payload { purpose: body.purpose, sender_devices, wrapped_keys, ciphertext });
        if body.is_silent {
            // The two-byte encoding of `purpose`, which a client that does not know it reads as usual.
            bytes.splice(..1, [0x80 | bytes[0], 0]);
        }
        Ok(bytes)
    }

    fn store_envelopes(&mut self) -> Result<()> {
        let Sender { federation, device_key, incarnation, .. } = self.sender;
        let envelopes = Envelope::sign_batch(&self.messages, *federation, device_key);
        self.messages.clear();
        for (id, envelope) in self.row_ids.drain(..).zip(&envelopes) {
            store_envelope(self.database, id, envelope, *incarnation)?;
        }
        if !envelopes.is_empty() {
            self.last_key.store(self.database)?;
        }
        Ok(())
    }

    /// Signs and stores the remaining envelopes, and stores the ratchets.
    pub fn store_changes(mut self) -> Result<()> {
        self.store_envelopes()?;
        for (recipient, key) in self.flow_keys {
            let sql = "REPLACE INTO outgoing_flows VALUES (?, ?)";
            self.database.execute_cached(sql, (recipient.0, key.0))?;
        }
        self.ratchets.store_changes()
    }
}

/// Returns the key of the last envelope that this profile has sealed for `recipient`.
pub(crate) fn load_flow_key(database: &Connection, recipient: AccountId) -> Result<MessageKey> {
    let sql = "SELECT last_key FROM outgoing_flows WHERE recipient = ?";
    Ok(database.query_value(sql, [recipient.0])?.unwrap_or(MessageKey::MIN))
}

/// Fewer messages do not repay the start of a thread.
const MIN_LOOKAHEAD_ROWS: usize = 32;
