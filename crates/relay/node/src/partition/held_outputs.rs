//! The bound on the outputs that wait for a commit.
//!
//! Replies to reads wait like all others but write nothing, so a stalled log does not limit them.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use vireo_core::Output;
use vireo_link::get_chunk_bytes;
use vireo_protocol::{AccountResponse, Event, TimelineEntry};

/// The approximate size of a partition's unreleased outputs.
#[derive(Default)]
pub(super) struct HeldOutputs(Arc<AtomicUsize>);

/// One batch's share of [`HeldOutputs`], which dropping returns.
pub(super) struct Reservation {
    total_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl HeldOutputs {
    pub fn reserve_memory(&self, outputs: &[Output]) -> Reservation {
        let byte_count = size_of_val(outputs) + outputs.iter().map(get_read_bytes).sum::<usize>();
        self.0.fetch_add(byte_count, Relaxed);
        Reservation { total_bytes: self.0.clone(), byte_count }
    }

    /// Returns whether the partition must wait for its commits before it takes more input.
    pub fn is_full(&self) -> bool {
        self.0.load(Relaxed) >= MAX_HELD_BYTES
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

/// Returns the size of the data in `output` that neither a write nor a link's credit accounts for.
fn get_read_bytes(output: &Output) -> usize {
    let get_entry_bytes = |entry: &TimelineEntry| match &entry.event {
        Event::Message(envelope) => size_of_val(entry) + envelope.byte_count(),
        _ => size_of_val(entry),
    };
    match output {
        Output::Reply { result: Ok(response), .. } => match response {
            AccountResponse::Timeline(page) => page.entries.iter().map(get_entry_bytes).sum(),
            AccountResponse::Account(info) => size_of_val(&info.devices.devices[..]),
            AccountResponse::Keys(bundle) => size_of_val(&bundle.devices.devices[..]),
            _ => 0,
        },
        Output::Send { message, .. } => get_chunk_bytes(message),
        _ => 0,
    }
}

/// Exceeded by at most one batch.
const MAX_HELD_BYTES: usize = 16 << 20;
