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
    pub(crate) const DOMAIN: &'static str = "vireo/envelope/1";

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
        Self::sign_blocks(messages, 1 << MAX_PROOF_LENGTH, federation, device_key)
    }

    /// Signs `messages` as [`crate::SubmitMany`] needs them.
    pub fn sign_copies(
        messages: &[Message],
        federation: FederationId,
        device_key: &SecretKey,
    ) -> Vec<Self> {
        Self::sign_blocks(messages, crate::COPIES_PER_SIGNATURE, federation, device_key)
    }

    fn sign_blocks(
        messages: &[Message],
        block_length: usize,
        federation: FederationId,
        device_key: &SecretKey,
    ) -> Vec<Self> {
        let mut envelopes = Vec::with_capacity(messages.len());
        for batch in messages.chunks(block_length) {
            let leaves = Vec::from_iter(batch.iter().map(Message::compute_digest));
            let signature = sign_leaves(&leaves, federation, device_key);
            envelopes.extend(Self::attach_proofs(batch.iter().cloned(), &leaves, signature));
        }
        envelopes
    }

    /// Takes one of `messages` for each of the non-empty `leaves`, whose root has `signature`.
    pub(crate) fn attach_proofs(
        messages: impl Iterator<Item = Message>,
        leaves: &[Digest],
        signature: Signature,
    ) -> impl Iterator<Item = Self> {
        let max_proof_length = leaves.len().next_power_of_two().ilog2() as usize;
        let mut proofs =
            Vec::from_iter(leaves.iter().map(|_| Vec::with_capacity(max_proof_length)));
        build_tree(leaves, &mut proofs);
        let pairs = proofs.into_iter().zip(messages);
        pairs.map(move |(proof, message)| Self { message, proof, signature })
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
        Self::count_bytes(self.message.ciphertext.len(), self.proof.len())
    }

    pub(crate) fn count_bytes(ciphertext_length: usize, proof_length: usize) -> usize {
        const FIXED_BYTES: usize = 3 * 32 + 16 + 3 + 1 + 64;
        FIXED_BYTES + ciphertext_length + 32 * proof_length
    }
}

impl Verify for Envelope {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        self.add_signature_check(checks, self.message.compute_digest());
    }
}

impl Envelope {
    /// `digest` is that of the message.
    pub(crate) fn add_signature_check(&self, checks: &mut SignatureChecks<'_>, digest: Digest) {
        let root = self.proof.iter().copied().fold(digest, hash_children);
        checks.add_signature(Self::DOMAIN, self.message.flow.device.0, &root, self.signature);
    }
}

/// Signs the Merkle root of the non-empty `leaves`.
pub(crate) fn sign_leaves(
    leaves: &[Digest],
    federation: FederationId,
    device_key: &SecretKey,
) -> Signature {
    device_key.sign_detached(Envelope::DOMAIN, federation, &compute_root(leaves))
}

/// Returns the Merkle root of the non-empty `leaves`.
pub(crate) fn compute_root(leaves: &[Digest]) -> Digest {
    build_tree(leaves, &mut [])
}

/// Returns the Merkle root of the non-empty `leaves`, and extends `proofs`: one for each, or none.
fn build_tree(leaves: &[Digest], proofs: &mut [Vec<Digest>]) -> Digest {
    if let [leaf] = leaves {
        return *leaf;
    }
    let middle = leaves.len() / 2;
    let (left_proofs, right_proofs) = proofs.split_at_mut(middle.min(proofs.len()));
    let left = build_tree(&leaves[..middle], left_proofs);
    let right = build_tree(&leaves[middle..], right_proofs);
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
