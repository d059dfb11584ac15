//! Envelopes: ciphertext signed by the sending device.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{MAX_CIPHERTEXT_BYTES, MAX_PROOF_LENGTH};
use crate::{
    AccountId, ApiError, Blob, DeviceId, Digest, ErrorCode, FederationId, MessageKey, SecretKey,
    Signature, SignatureChecks, Verify,
};

/// The unit of ordering: the messages from one device to one account.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct FlowId {
    /// The sending account.
    pub sender: AccountId,
    /// The sending device.
    pub device: DeviceId,
    /// The receiving account.
    pub recipient: AccountId,
}

/// The content of an envelope.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Message {
    /// Sender and recipient.
    pub flow: FlowId,
    /// The idempotency key.
    pub key: MessageKey,
    /// The payload, opaque to relays; at most 256 KiB.
    pub ciphertext: Blob,
}

impl Message {
    /// Returns whether the sender asks that no device be woken: the ciphertext starts with the byte `0x80`
    /// or `0x82`, the byte 0 and the sender's id.
    pub fn is_silent(&self) -> bool {
        matches!(&self.ciphertext[..], [0x80 | 0x82, 0, rest @ ..] if rest.starts_with(&self.flow.sender.0))
    }

    /// Returns whether this holds copies of sent messages for the sender's other devices: it is
    /// addressed to its sender, and its ciphertext starts with the byte 3 and that account's id.
    pub fn is_sent_copy(&self) -> bool {
        let FlowId { sender, recipient, .. } = self.flow;
        sender == recipient
            && matches!(&self.ciphertext[..], [3, rest @ ..] if rest.starts_with(&sender.0))
    }

    /// Returns whether this is a notice between libraries, which no application gets as a message: its
    /// ciphertext starts with the byte 2 and the sender's id.
    pub fn is_notice(&self) -> bool {
        matches!(&self.ciphertext[..], [2, rest @ ..] if rest.starts_with(&self.flow.sender.0))
    }

    /// Returns the content digest, which is the message's leaf in a Merkle tree.
    pub fn compute_digest(&self) -> Digest {
        let FlowId { sender, device, recipient } = self.flow;
        Digest::compute(&[
            &[LEAF_PREFIX],
            &sender.0,
            &device.0,
            &recipient.0,
            &self.key.0,
            &self.ciphertext,
        ])
    }
}

/// A message and the proof that its device signed it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Envelope {
    /// The signed content.
    pub message: Message,
    /// The sibling digests from the message's leaf to the Merkle root; empty if signed alone.
    pub proof: Vec<Digest>,
    /// The device's signature of the Merkle root.
    pub signature: Signature,
}

impl Envelope {
    const DOMAIN: &'static str = "vireo/envelope/1";

    /// Signs one message.
    pub fn sign(message: Message, federation: FederationId, device_key: &SecretKey) -> Self {
        Self::sign_batch(&[message], federation, device_key).remove(0)
    }

    /// Signs `messages` with one signature for each 128, which a verifier also checks once.
    pub fn sign_batch(
        messages: &[Message],
        federation: FederationId,
        device_key: &SecretKey,
    ) -> Vec<Self> {
        let mut envelopes = Vec::with_capacity(messages.len());
        for batch in messages.chunks(1 << MAX_PROOF_LENGTH) {
            let mut proofs = vec![Vec::new(); batch.len()];
            let root = build_tree(batch, &mut proofs);
            let signature = device_key.sign_detached(Self::DOMAIN, federation, &root);
            let pairs = batch.iter().cloned().zip(proofs);
            envelopes.extend(pairs.map(|(message, proof)| Self { message, proof, signature }));
        }
        envelopes
    }

    /// Checks the lengths and the format of the message key.
    pub fn validate(&self) -> Result<(), ApiError> {
        ApiError::check_limit(
            "ciphertext length",
            self.message.ciphertext.len(),
            MAX_CIPHERTEXT_BYTES,
        )?;
        ApiError::check_limit("proof length", self.proof.len(), MAX_PROOF_LENGTH)?;
        if !self.message.key.is_valid() {
            let detail = format!("message key {} is not a UUIDv7", self.message.key);
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
        }
        Ok(())
    }

    /// Returns the size that counts against quotas: an upper bound of the encoded length.
    pub fn byte_count(&self) -> usize {
        const FIXED_BYTES: usize = 3 * 32 + 16 + 3 + 1 + 64;
        FIXED_BYTES + self.message.ciphertext.len() + 32 * self.proof.len()
    }
}

impl Verify for Envelope {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        let root = self.proof.iter().copied().fold(self.message.compute_digest(), hash_children);
        checks.add_signature(Self::DOMAIN, self.message.flow.device.0, &root, self.signature);
    }
}

/// Returns the Merkle root of the non-empty `messages`, and extends the proof of each.
fn build_tree(messages: &[Message], proofs: &mut [Vec<Digest>]) -> Digest {
    if let [message] = messages {
        return message.compute_digest();
    }
    let middle = messages.len() / 2;
    let (left_proofs, right_proofs) = proofs.split_at_mut(middle);
    let left = build_tree(&messages[..middle], left_proofs);
    let right = build_tree(&messages[middle..], right_proofs);
    left_proofs.iter_mut().for_each(|proof| proof.push(right));
    right_proofs.iter_mut().for_each(|proof| proof.push(left));
    hash_children(left, right)
}

/// Sorts the children, so that a proof needs no left or right flags.
fn hash_children(first: Digest, second: Digest) -> Digest {
    Digest::compute(&[&[NODE_PREFIX], &first.min(second).0, &first.max(second).0])
}

const LEAF_PREFIX: u8 = 0;
const NODE_PREFIX: u8 = 1;
