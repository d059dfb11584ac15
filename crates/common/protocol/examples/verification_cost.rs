//! Prints the time to verify one envelope, for several batch sizes.
//!
//! `cargo run --release -p vireo-protocol --example verification_cost`

use std::time::Instant;

use vireo_protocol::{
    Envelope, FederationId, FlowId, Message, MessageKey, SecretKey, verify_batch,
};

fn main() {
    let federation = SecretKey::generate().to_id();
    let single_envelopes = [1, 2, 4, 16, 64, 256].map(|batch_size| (batch_size, 1));
    for (batch_size, burst_length) in single_envelopes.into_iter().chain([(64, 4), (64, 64)]) {
        let bursts =
            (0..ENVELOPE_COUNT / burst_length).map(|_| sign_burst(federation, burst_length));
        let envelopes: Vec<_> = bursts.flatten().collect();
        let time_batch = |batch: &[Envelope]| {
            let started_at = Instant::now();
            let results = verify_batch(federation, batch.iter().collect(), &|_| false);
            assert!(results.iter().all(Result::is_ok), "a valid envelope was refused");
            started_at.elapsed() / batch_size as u32
        };
        let mut durations: Vec<_> = envelopes.chunks(batch_size).map(time_batch).collect();
        durations.sort_unstable();
        let (minimum, median) = (durations[0], durations[durations.len() / 2]);
        println!(
            "batch of {batch_size:>3}, {burst_length:>2} per signature: median {median:.1?}, minimum {minimum:.1?}"
        );
    }
}

/// Each burst has its own device, because a batch shares work between signatures of one key.
fn sign_burst(federation: FederationId, length: usize) -> Vec<Envelope> {
    let key = SecretKey::generate();
    let flow = FlowId { sender: key.to_id(), device: key.to_id(), recipient: key.to_id() };
    let ciphertext = vec![0; CIPHERTEXT_BYTES].into();
    let messages = vec![Message { flow, key: MessageKey::MIN, ciphertext }; length];
    Envelope::sign_batch(&messages, federation, &key)
}

const ENVELOPE_COUNT: usize = 8192;
const CIPHERTEXT_BYTES: usize = 700;
