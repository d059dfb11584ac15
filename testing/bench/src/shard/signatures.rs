//! Signs the messages of the load phase during the setup, when the relays do not need the cores.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use vireo_protocol::{Digest, Envelope, FlowId, Message, MessageKey, Signature, Timestamp};

use super::driver::Driver;
use super::pacer::iterate_bursts;
use crate::payload::generate_payload;

/// What an envelope needs besides its flow and its payload.
pub struct PreparedSignature {
    pub key: MessageKey,
    pub proof: Box<[Digest]>,
    pub signature: Signature,
}

/// Returns one item for each message of the load phase, in order. Returns none if the devices must
/// sign while they send: a prepared key is older than its message by the rest of the setup, which
/// matters for deadlines and clock faults, a replaced device has another signing key, and the
/// session assigns the keys of copies.
pub fn prepare_signatures(driver: &Driver) -> VecDeque<PreparedSignature> {
    let (schedule, workload) = (&driver.schedule, &driver.schedule.workload);
    let message_count = schedule.outgoing.len() - schedule.count_preload_messages();
    if !workload.faults.is_empty()
        || !schedule.presence.device_events.is_empty()
        || workload.relays.delivery_window_s < MIN_DELIVERY_WINDOW_S
        || workload.streams.iter().any(|stream| stream.shared_body)
        || message_count > MAX_PREPARED_COUNT
    {
        return VecDeque::new();
    }
    let (start_time, mut device_keys) = (Timestamp::now(), FxHashMap::default());
    let mut signatures = VecDeque::with_capacity(message_count);
    for (time, device, indices) in iterate_bursts(schedule) {
        let device_key = device_keys
            .entry(device)
            .or_insert_with(|| driver.identities.derive_device_key(device, 0));
        let sender = driver.identities.get_account_id(schedule.population.get_account(device));
        let key_time = start_time + Duration::from_micros(time.cast_unsigned());
        let messages = schedule.outgoing[indices].iter().map(|message| Message {
            flow: FlowId {
                sender,
                device: device_key.to_id(),
                recipient: driver.identities.get_account_id(message.recipient),
            },
            key: driver.access_device(device, |state| {
                state.last_key = MessageKey::generate_after(state.last_key, key_time);
                state.last_key
            }),
            ciphertext: generate_payload(&driver.client_generator, message),
        });
        let envelopes =
            Envelope::sign_batch(&Vec::from_iter(messages), driver.federation.id(), device_key);
        signatures.extend(envelopes.into_iter().map(|Envelope { message, proof, signature }| {
            PreparedSignature { key: message.key, proof: proof.into(), signature }
        }));
    }
    signatures
}

const MIN_DELIVERY_WINDOW_S: f64 = 86_400.0;
/// About 250 MiB in each shard.
const MAX_PREPARED_COUNT: usize = 2_000_000;
