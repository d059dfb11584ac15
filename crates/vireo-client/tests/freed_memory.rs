//! Searches the memory that `vodozemac` frees for the keys of a session.

#![allow(unsafe_code, reason = "only an allocator sees a block as it is freed")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use vodozemac::olm::{Account, OlmMessage, SessionConfig};

thread_local! {
    /// The key to search for, and the number of freed blocks that contained it.
    static SEARCH: Cell<Option<([u8; 32], usize)>> = const { Cell::new(None) };
}

struct SearchingAllocator;

// SAFETY: each call is forwarded to `System`.
unsafe impl GlobalAlloc for SearchingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller passes a valid `layout`.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if let Some((key, block_count)) = SEARCH.get() {
            // SAFETY: `block` is still allocated, and `alloc` has initialized it.
            let bytes = unsafe { std::slice::from_raw_parts(block, layout.size()) };
            let has_key = bytes.windows(key.len()).any(|window| window == key);
            SEARCH.set(Some((key, block_count + usize::from(has_key))));
        }
        // SAFETY: `alloc` has returned `block` for `layout`.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: SearchingAllocator = SearchingAllocator;

#[test]
#[should_panic(expected = "known issue")]
fn ratchet_step_leaves_no_root_key_in_freed_memory() {
    let (alice, mut bob, config) = (Account::new(), Account::new(), SessionConfig::version_1());
    let prekey = bob.generate_one_time_keys(1).created[0];
    let mut outbound = alice.create_outbound_session(config, bob.curve25519_key(), prekey).unwrap();
    let Ok(OlmMessage::PreKey(first)) = outbound.encrypt("first") else {
        panic!("expected a prekey message")
    };
    let mut inbound =
        bob.create_inbound_session(config, alice.curve25519_key(), &first).unwrap().session;
    let reply = inbound.encrypt("reply").unwrap();
    let pickle = serde_json::to_value(inbound.pickle()).unwrap();
    let root_key = pickle["sending_ratchet"]["active_ratchet"]["root_key"].clone();

    SEARCH.set(Some((serde_json::from_value(root_key).unwrap(), 0)));
    outbound.decrypt(&reply).unwrap();
    drop(outbound);
    assert_eq!(SEARCH.take().unwrap().1, 0, "known issue: freed blocks contain the root key");
}
