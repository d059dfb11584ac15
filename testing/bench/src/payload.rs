//! Message payloads and their hashes.

use vireo_protocol::{Blob, FlowId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::random::Generator;
use crate::schedule::{Message, MessageId, Upload};

/// Returns the payload of `message`: its ID, followed by random bytes that depend on the ID, or
/// for a copy on its device and time.
pub fn generate_payload(generator: &Generator, message: &Message) -> Blob {
    let mut payload = vec![0; message.size_bytes as usize];
    let (id, rest) = payload.split_at_mut(size_of::<MessageId>());
    id.copy_from_slice(&message.id.to_le_bytes());
    let mut generator = match message.upload {
        Upload::Separate => generator.derive_for(!u64::from(message.id)),
        Upload::FirstCopy | Upload::NextCopy => {
            generator.derive_for(message.time.cast_unsigned() ^ u64::from(message.device) << 40)
        }
    };
    generator.fill_bytes(rest);
    Blob(payload.into())
}

/// Returns the message ID in `payload`, or an ID that no message has if it is too short.
pub fn read_message_id(payload: &[u8]) -> MessageId {
    payload.first_chunk().map_or(MessageId::MAX, |bytes| MessageId::from_le_bytes(*bytes))
}

/// Returns the hash by which the checker compares a received message with the sent one.
pub fn compute_content_hash(flow: &FlowId, payload: &[u8]) -> u64 {
    xxh3_64_with_seed(
        payload,
        xxh3_64([flow.sender.0, flow.device.0, flow.recipient.0].as_flattened()),
    )
}
