//! The last copy of each recent body in one direction of a connection. Both sides apply the same
//! changes in the same order, so an index names the same base on each.
//!
//! A wrong delta yields an envelope whose tag and signature are invalid, and no more.

use std::collections::VecDeque;

use vireo_protocol::limits::{MAX_PROOF_LENGTH, MAX_SUBMIT_RECIPIENTS};
use vireo_protocol::{Envelope, EnvelopeDelta, FlowId, Message, MessageKey, count_equal_items};

/// The bases, from the most recently used.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RecentCopies {
    bases: VecDeque<Envelope>,
    byte_count: usize,
}

impl RecentCopies {
    /// Returns the difference of `envelope` from a base of the same submit, if there is one. Either
    /// way, `envelope` becomes a base.
    pub fn compute_delta(&mut self, envelope: &Envelope) -> Option<EnvelopeDelta> {
        let mut bases = self.bases.iter().enumerate();
        let base = bases.find_map(|(index, base)| Some((index, get_key_offset(base, envelope)?)));
        let delta = base.and_then(|(base_index, key_offset)| {
            let base = self.remove_base(base_index)?;
            let (ciphertext, proof) = (&envelope.message.ciphertext, &envelope.proof);
            let (head_length, tail_length) =
                count_shared_bytes(&base.message.ciphertext, ciphertext);
            let digest_count = count_equal_items(base.proof.iter().rev(), proof.iter().rev());
            Some(EnvelopeDelta {
                base_index: base_index as u8,
                key_offset,
                recipient: envelope.message.flow.recipient,
                shared_lengths: (head_length as u16, tail_length as u16),
                part: ciphertext.slice(head_length..ciphertext.len() - tail_length).into(),
                proof_start: proof[..proof.len() - digest_count].to_vec(),
                shared_digest_count: digest_count as u8,
                signature: Some(envelope.signature)
                    .filter(|signature| *signature != base.signature),
            })
        });
        self.insert_base(envelope.clone());
        delta
    }

    /// Reverses the other side's [`Self::compute_delta`]. Returns none if `delta` fits no base.
    pub fn apply_delta(&mut self, delta: &EnvelopeDelta) -> Option<Envelope> {
        let base = self.remove_base(delta.base_index.into())?;
        let Message { flow, key, ciphertext } = base.message;
        let (head_length, tail_length) = delta.shared_lengths;
        let (head, remainder) = ciphertext.split_at_checked(head_length.into())?;
        let tail = &remainder[remainder.len().checked_sub(tail_length.into())?..];
        let ciphertext = match delta.part.is_empty() && tail.len() == remainder.len() {
            true => ciphertext.clone(),
            false => [head, &delta.part, tail].concat().into(),
        };
        let key = u128::from_be_bytes(key.0).checked_add_signed(delta.key_offset.into())?;
        let proof_end =
            &base.proof[base.proof.len().checked_sub(delta.shared_digest_count.into())?..];
        let envelope = Envelope {
            message: Message {
                flow: FlowId { recipient: delta.recipient, ..flow },
                key: MessageKey(key.to_be_bytes()),
                ciphertext,
            },
            proof: [&delta.proof_start, proof_end].concat(),
            signature: delta.signature.unwrap_or(base.signature),
        };
        self.insert_base(envelope.clone());
        Some(envelope)
    }

    /// Makes `envelope` the first base unless it is too large, and drops those beyond the limits.
    pub fn insert_base(&mut self, envelope: Envelope) {
        if envelope.byte_count() > MAX_BASE_BYTES || envelope.proof.len() > MAX_PROOF_LENGTH {
            return;
        }
        self.byte_count += envelope.byte_count();
        self.bases.push_front(envelope);
        while self.bases.len() > MAX_BASE_COUNT || self.byte_count > MAX_TOTAL_BYTES {
            self.remove_base(self.bases.len() - 1);
        }
    }

    fn remove_base(&mut self, index: usize) -> Option<Envelope> {
        self.bases.remove(index).inspect(|base| self.byte_count -= base.byte_count())
    }
}

/// Returns the key of `envelope` minus that of `base`, if one submit may have both.
fn get_key_offset(base: &Envelope, envelope: &Envelope) -> Option<i16> {
    let [base_key, key] =
        [base, envelope].map(|envelope| u128::from_be_bytes(envelope.message.key.0));
    let (base_flow, flow) = (&base.message.flow, &envelope.message.flow);
    (key.abs_diff(base_key) < MAX_SUBMIT_RECIPIENTS as u128
        && (base_flow.sender, base_flow.device) == (flow.sender, flow.device))
        .then_some(key.wrapping_sub(base_key) as i16)
}

/// Returns the lengths of the common prefix, and of the common suffix of what follows it.
fn count_shared_bytes(base: &[u8], bytes: &[u8]) -> (usize, usize) {
    if base == bytes {
        return (bytes.len(), 0);
    }
    let head_length = count_equal_items(base.iter(), bytes.iter());
    let [base, bytes] = [base, bytes].map(|bytes| bytes[head_length..].iter().rev());
    (head_length, count_equal_items(base, bytes))
}

/// These three are part of the protocol. The copies of a submit leave in a few runs, so the bases
/// need to cover only the submits that are being transmitted together.
const MAX_BASE_COUNT: usize = 32;
const MAX_TOTAL_BYTES: usize = 64 * 1024;
/// The largest body with a part for 32 devices. Its lengths fit a `u16`.
const MAX_BASE_BYTES: usize = 32 * 1024;
