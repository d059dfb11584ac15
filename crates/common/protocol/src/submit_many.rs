//! One upload for the copies of a message to many recipients.
//!
//! It is only a shorter form of the [`Submit`]s that [`SubmitMany::to_submits`] returns: each recipient
//! gets an ordinary envelope with its own key, order and outcome.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::envelope::{compute_root, sign_leaves};
use crate::limits::{
    MAX_CIPHERTEXT_BYTES, MAX_LARGE_SHARED_BODY_BYTES, MAX_SHARED_BODY_BYTES, MAX_SUBMIT_RECIPIENTS,
};
use crate::{
    AccountId, ApiError, Blob, DeviceId, Digest, Envelope, ErrorCode, FederationId, FlowId,
    Message, MessageKey, RelayId, SecretKey, Signature, SignatureChecks, Submit, SubmitExtension,
    Tag, Verify,
};

/// A request to save one copy of a message for each of up to 1,024 recipients.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct SubmitMany {
    /// The sending account.
    pub sender: AccountId,
    /// The sending device.
    pub device: DeviceId,
    /// The key of copy 0. That of copy i is higher by i, as a big-endian integer.
    pub first_key: MessageKey,
    /// The bytes that all copies have.
    pub body: SharedBody,
    /// What differs between the copies.
    #[schema(min_items = 1, max_items = 1024)]
    pub copies: Vec<MessageCopy>,
    /// For each 32 consecutive copies, the device's signature of their Merkle root.
    #[schema(max_items = 32)]
    pub signatures: Vec<Signature>,
    /// If present, a copy i without an `after` of its own has this key plus i.
    pub first_after: Option<MessageKey>,
    /// The sending account's incarnation at the first attempt with these keys.
    pub incarnation: u64,
}

/// The bytes before and after each copy's `part`; together at most 16 KiB.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct SharedBody {
    /// The start of each ciphertext.
    pub head: Blob,
    /// The end of each ciphertext.
    pub tail: Blob,
}

/// One recipient's share of a [`SubmitMany`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct MessageCopy {
    /// The receiving account.
    pub recipient: AccountId,
    /// The bytes between `head` and `tail`; usually none.
    #[serde(default)]
    pub part: Blob,
    /// The previous key of the flow, if its result is outstanding. It must be saved first.
    pub after: Option<MessageKey>,
    /// The envelope's tag for the recipient's home.
    #[schema(ignore)]
    #[schema(value_type = Object)]
    pub tag: Option<Tag>,
    /// The first bytes of [`SubmitExtension::RecipientHome`].
    #[schema(ignore)]
    #[schema(value_type = Object)]
    pub home_prefix: Option<[u8; 2]>,
}

impl MessageCopy {
    /// Creates a copy without `after` and without a tag.
    pub fn new(recipient: AccountId, part: Blob) -> Self {
        Self { recipient, part, after: None, tag: None, home_prefix: None }
    }

    /// Returns whether the device takes another relay than `home` for the recipient's home.
    pub fn assumes_other_home(&self, home: RelayId) -> bool {
        self.home_prefix.is_some_and(|prefix| !home.0.starts_with(&prefix))
    }
}

impl SharedBody {
    /// Returns the ciphertext of the copy with `part`.
    pub fn join_part(&self, part: &[u8]) -> Blob {
        [&self.head[..], part, &self.tail].concat().into()
    }

    /// Checks the number of `copies`, and the lengths of this body and of their ciphertexts.
    pub fn check_limits(&self, copies: &[MessageCopy]) -> Result<(), ApiError> {
        let body_bytes = self.byte_count();
        ApiError::check_limit(
            "the length of head and tail",
            body_bytes,
            MAX_LARGE_SHARED_BODY_BYTES,
        )?;
        ApiError::check_limit("the number of copies", copies.len(), self.compute_max_copy_count())?;
        let part_bytes = copies.iter().map(|copy| copy.part.len()).max().unwrap_or(0);
        ApiError::check_limit("ciphertext length", body_bytes + part_bytes, MAX_CIPHERTEXT_BYTES)
    }

    /// Returns how many copies of one request may share this body.
    pub fn compute_max_copy_count(&self) -> usize {
        MAX_SUBMIT_RECIPIENTS * MAX_SHARED_BODY_BYTES / self.byte_count().max(MAX_SHARED_BODY_BYTES)
    }

    /// Returns the total length of `head` and `tail`.
    pub fn byte_count(&self) -> usize {
        self.head.len() + self.tail.len()
    }
}

impl SubmitMany {
    /// Signs `copies`. Get `first_key` from [`MessageKey::generate_range_after`].
    pub fn sign(
        sender: AccountId,
        first_key: MessageKey,
        body: SharedBody,
        copies: Vec<MessageCopy>,
        incarnation: u64,
        federation: FederationId,
        device_key: &SecretKey,
    ) -> Self {
        let (device, signatures, first_after) = (device_key.to_id(), Vec::new(), None);
        let mut submit =
            Self { sender, device, first_key, body, copies, signatures, first_after, incarnation };
        let leaves = Vec::from_iter(submit.iter_messages().map(|message| message.compute_digest()));
        let blocks = leaves.chunks(COPIES_PER_SIGNATURE);
        submit.signatures =
            blocks.map(|leaves| sign_leaves(leaves, federation, device_key)).collect();
        submit
    }

    /// Returns the request that stands for `envelopes`, if there is one: they are the result of
    /// [`Envelope::sign_copies`], have consecutive keys, and fit the limits.
    pub fn from_envelopes(envelopes: &[Envelope], incarnation: u64) -> Option<Self> {
        let Message { flow, key, ciphertext } = &envelopes.first()?.message;
        let (mut head, mut tail) = (&ciphertext[..], &ciphertext[..]);
        let ciphertexts = envelopes.iter().map(|envelope| &envelope.message.ciphertext);
        for other in ciphertexts.clone() {
            head = &head[..count_equal_items(head.iter(), other.iter())];
        }
        for other in ciphertexts {
            let length = count_equal_items(tail.iter().rev(), other[head.len()..].iter().rev());
            tail = &tail[tail.len() - length..];
        }
        let create_copy = |Envelope { message, .. }: &Envelope| {
            let part = message.ciphertext.slice(head.len()..message.ciphertext.len() - tail.len());
            MessageCopy::new(message.flow.recipient, part.into())
        };
        let signatures = envelopes.iter().step_by(COPIES_PER_SIGNATURE);
        let request = Self {
            sender: flow.sender,
            device: flow.device,
            first_key: *key,
            body: SharedBody { head: head.to_vec().into(), tail: tail.to_vec().into() },
            copies: envelopes.iter().map(create_copy).collect(),
            signatures: signatures.map(|envelope| envelope.signature).collect(),
            first_after: None,
            incarnation,
        };
        request.validate().ok()?;
        request.to_submits().iter().map(|submit| &submit.envelope).eq(envelopes).then_some(request)
    }

    /// Returns the key of the copy at `index`.
    pub fn get_key(&self, index: usize) -> MessageKey {
        self.first_key.add_offset(index)
    }

    /// Checks the counts, the lengths and the format of the message keys.
    pub fn validate(&self) -> Result<(), ApiError> {
        self.body.check_limits(&self.copies)?;
        let copy_count = self.copies.len();
        let expected_count = copy_count.div_ceil(COPIES_PER_SIGNATURE);
        let mut keys = (0..copy_count).map(|index| self.get_key(index));
        let detail = if copy_count == 0 {
            "the submit has no copies".to_owned()
        } else if self.signatures.len() != expected_count {
            let count = self.signatures.len();
            format!("{copy_count} copies have {count} signatures; expected {expected_count}")
        } else if let Some(key) = keys.find(|key| !key.is_valid()) {
            format!("message key {key} is not a UUIDv7")
        } else {
            return Ok(());
        };
        Err(ApiError::new(ErrorCode::InvalidRequest, detail))
    }

    /// Returns an upper bound of the sum of the copies' [`Envelope::byte_count`].
    pub fn count_expanded_bytes(&self) -> usize {
        let proof_length = COPIES_PER_SIGNATURE.ilog2() as usize;
        let count_bytes = |copy: &MessageCopy| {
            Envelope::count_bytes(self.body.byte_count() + copy.part.len(), proof_length)
        };
        self.copies.iter().map(count_bytes).sum()
    }

    /// Returns the submit of each copy of a valid request. A home of protocol version 3 needs these.
    pub fn to_submits(&self) -> Vec<Submit> {
        self.to_submits_with_digests().into_iter().map(|(submit, _)| submit).collect()
    }

    /// Like [`Self::to_submits`], with the [`Message::compute_digest`] of each.
    pub fn to_submits_with_digests(&self) -> Vec<(Submit, Digest)> {
        let messages = Vec::from_iter(self.iter_messages());
        let leaves = Vec::from_iter(messages.iter().map(Message::compute_digest));
        let mut messages = messages.into_iter();
        let mut envelopes = Vec::with_capacity(leaves.len());
        for (leaves, &signature) in leaves.chunks(COPIES_PER_SIGNATURE).zip(&self.signatures) {
            envelopes.extend(Envelope::attach_proofs(&mut messages, leaves, signature));
        }
        let create_submit = |(index, (envelope, copy)): (usize, (Envelope, &MessageCopy))| Submit {
            envelope,
            after: copy.after.or(self.first_after.map(|key| key.add_offset(index))),
            incarnation: self.incarnation,
            extensions: copy.tag.map(SubmitExtension::RecipientTag).into_iter().collect(),
        };
        envelopes.into_iter().zip(&self.copies).enumerate().map(create_submit).zip(leaves).collect()
    }

    /// Takes `after`, the tag for the recipient's home and that home from each of `submits`, which
    /// are those of [`Self::to_submits`]. No signature covers these fields.
    pub fn copy_unsigned_fields<'a>(&mut self, submits: impl IntoIterator<Item = &'a Submit>) {
        for (copy, submit) in self.copies.iter_mut().zip(submits) {
            copy.after = submit.after;
            copy.tag = submit.get_recipient_tag();
            copy.home_prefix = submit.get_recipient_home().map(|home| [home.0[0], home.0[1]]);
        }
        let first_after = self.copies.first().and_then(|copy| copy.after);
        self.first_after = first_after.filter(|first_after| {
            let mut copies = self.copies.iter().enumerate();
            copies.all(|(index, copy)| copy.after == Some(first_after.add_offset(index)))
        });
        if self.first_after.is_some() {
            self.copies.iter_mut().for_each(|copy| copy.after = None);
        }
    }

    /// The copies without a part share one buffer.
    fn iter_messages(&self) -> impl Iterator<Item = Message> {
        let common_ciphertext = self.body.join_part(&[]);
        self.copies.iter().enumerate().map(move |(index, copy)| Message {
            flow: FlowId { sender: self.sender, device: self.device, recipient: copy.recipient },
            key: self.get_key(index),
            ciphertext: match copy.part.is_empty() {
                true => common_ciphertext.clone(),
                false => self.body.join_part(&copy.part),
            },
        })
    }
}

/// A request that [`SubmitMany::validate`] refuses is not hashed, and counts as unsigned.
impl Verify for SubmitMany {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        if self.validate().is_err() {
            return checks.refuse_value(Envelope::DOMAIN);
        }
        let leaves = Vec::from_iter(self.iter_messages().map(|message| message.compute_digest()));
        for (leaves, &signature) in leaves.chunks(COPIES_PER_SIGNATURE).zip(&self.signatures) {
            checks.add_signature(Envelope::DOMAIN, self.device.0, &compute_root(leaves), signature);
        }
    }
}

/// Returns the length of the common prefix of two sequences.
pub fn count_equal_items<I: Iterator<Item: PartialEq>>(left: I, right: I) -> usize {
    left.zip(right).take_while(|(left, right)| left == right).count()
}

/// A proof then has 160 bytes, so a further copy takes under 300 on a link even with its signature.
pub const COPIES_PER_SIGNATURE: usize = 32;
