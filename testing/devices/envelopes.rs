//! Reads what the relays hold, and decodes it as `docs/encryption.md` specifies, without the
//! library's decoder.

use serde::Deserialize;
use vireo_client::Result;
use vireo_client::session::{Federation, TimelineReader};
use vireo_protocol::{
    Blob, CommittedRoute, Cursor, DeviceId, DeviceList, Digest, Event, MessageKey, ReadTimeline,
    RelayId, SecretKey, Signed, TimelineEntry, TimelinePage, decode,
};
use vodozemac::olm::OlmMessage;

use crate::history::convert_length_to_index;

/// An envelope in an account's timeline or in one of its archives.
#[derive(Clone, Debug)]
pub struct StoredEnvelope {
    pub cursor: Cursor,
    pub key: MessageKey,
    pub digest: Digest,
    /// `None` for the library's own envelopes.
    pub message_index: Option<usize>,
    /// Whether the header names an original key.
    pub is_resend: bool,
    /// Whether the header has a repair token. A possible repetition of a message has none.
    pub has_token: bool,
    /// The devices for which it is encrypted, each with the ratchet key and the index in its chain.
    pub addressees: Vec<(DeviceId, ([u8; 32], u64))>,
}

/// Reads the timeline at the home, as the active device with `device_key`.
pub async fn read_timeline(
    federation: &Federation,
    route: CommittedRoute,
    device_key: &SecretKey,
) -> Result<Vec<StoredEnvelope>> {
    read_pages(route.incarnation, |after| async move {
        let reader = TimelineReader::connect(federation, route.home).await?;
        let read = ReadTimeline { after, limit: u32::MAX, archived: false };
        Ok(reader.read_timeline(route.account, device_key, read).await?.2)
    })
    .await
}

/// Reads the archive of `incarnation` at `relay`, as a device that was active at its end.
pub async fn read_archive(
    federation: &Federation,
    route: CommittedRoute,
    (relay, incarnation): (RelayId, u64),
    device_key: &SecretKey,
) -> Result<Vec<StoredEnvelope>> {
    read_pages(incarnation, |after| {
        federation.read_archive(relay, route.account, device_key, after)
    })
    .await
}

async fn read_pages<F: Future<Output = Result<TimelinePage>>>(
    incarnation: u64,
    read_page: impl Fn(Cursor) -> F,
) -> Result<Vec<StoredEnvelope>> {
    let (mut envelopes, mut position) = (Vec::new(), 0);
    loop {
        let page = read_page(Cursor { incarnation, position }).await?;
        position = page.entries.last().map_or(page.last_position, |entry| entry.position);
        envelopes.extend(page.entries.into_iter().filter_map(decode_entry));
        if position >= page.last_position {
            return Ok(envelopes);
        }
    }
}

#[derive(PartialEq, Deserialize)]
enum Purpose {
    Message,
    DeviceLink(DeviceId, usize, usize),
    Notice,
    Copies,
}

/// The device, the session's tag, and the Olm message's type and bytes.
type WrappedKey = (DeviceId, [u8; 8], usize, Blob);

/// The message id, the original's key, the fallback key and the repair token.
type Header = ([u8; 16], Option<MessageKey>, [u8; 32], Option<[u8; 16]>);

fn decode_entry(
    TimelineEntry { incarnation, position, event, .. }: TimelineEntry,
) -> Option<StoredEnvelope> {
    let Event::Message(envelope) = event else { return None };
    let (purpose, _, wrapped_keys, ciphertext): (
        Purpose,
        Signed<DeviceList>,
        Vec<WrappedKey>,
        Blob,
    ) = decode(&envelope.message.ciphertext).unwrap();
    let (_, original_key, _, token): Header = decode(&wrapped_keys.last().unwrap().3).unwrap();
    let wrapped_keys = wrapped_keys.into_iter().filter(|(device, ..)| *device != HEADER_DEVICE);
    let addressees = wrapped_keys.map(|(device, _, message_type, bytes)| {
        let message = match OlmMessage::from_parts(message_type, &bytes).unwrap() {
            OlmMessage::Normal(message) => message,
            OlmMessage::PreKey(message) => message.message().clone(),
        };
        (device, (message.ratchet_key().to_bytes(), message.chain_index()))
    });
    Some(StoredEnvelope {
        cursor: Cursor { incarnation, position },
        key: envelope.message.key,
        digest: Digest::compute(&[&envelope.message.ciphertext]),
        message_index: (purpose == Purpose::Message)
            .then(|| convert_length_to_index(ciphertext.len() - TAG_BYTES)),
        is_resend: original_key.is_some(),
        has_token: token.is_some_and(|token| token != INVALID_TOKEN),
        addressees: addressees.collect(),
    })
}

const HEADER_DEVICE: DeviceId = DeviceId([0; 32]);
const INVALID_TOKEN: [u8; 16] = [0; 16];
const TAG_BYTES: usize = 16;
