//! The continuation callback of Python's asynchronous calls; `python/vireo/_calls.py` is its caller.
//!
//! A callback in Python would discard the exception of a signal handler that runs inside it, and
//! would abort the process if a Rust thread called it while the interpreter exits.

use std::cell::RefCell;
use std::collections::BTreeSet;

use parking_lot::{Condvar, Mutex};
use uniffi::{RustFutureContinuationCallback, RustFuturePoll};

static WOKEN_CALL_IDS: Mutex<Vec<u64>> = Mutex::new(Vec::new());
static CALL_WOKEN: Condvar = Condvar::new();

thread_local! {
    /// UniFFI reports `Ready` on the thread that polls or frees the future. This takes no lock,
    /// which a forked child could not acquire.
    static READY_CALL_IDS: RefCell<BTreeSet<u64>> = const { RefCell::new(BTreeSet::new()) };
}

extern "C" fn record_poll_result(call_id: u64, result: RustFuturePoll) {
    match result {
        RustFuturePoll::Ready => _ = READY_CALL_IDS.with_borrow_mut(|ids| ids.insert(call_id)),
        RustFuturePoll::Wake => {
            WOKEN_CALL_IDS.lock().push(call_id);
            CALL_WOKEN.notify_one();
        }
    }
}

/// Returns the address of the callback to pass to a future's poll function, with a call id.
#[uniffi::export]
fn get_continuation_address() -> u64 {
    record_poll_result as RustFutureContinuationCallback as usize as u64
}

/// Returns whether this thread has completed or freed the call `call_id`, and forgets the call.
#[uniffi::export]
fn take_ready_call(call_id: u64) -> bool {
    READY_CALL_IDS.with_borrow_mut(|ids| ids.remove(&call_id))
}

/// Blocks until calls must be polled again, and returns their ids.
#[uniffi::export]
fn wait_for_wake_ups() -> Vec<u64> {
    let mut call_ids = WOKEN_CALL_IDS.lock();
    CALL_WOKEN.wait_while(&mut call_ids, |call_ids| call_ids.is_empty());
    std::mem::take(&mut call_ids)
}
