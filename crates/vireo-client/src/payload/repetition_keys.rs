//! The message keys of attempts that may follow a delivered one.
//!
//! The home reports an expiry to all devices of the account, and can do so before they have the message's
//! copy. So the key itself tells them that the failure is not definite.

use vireo_protocol::{MessageKey, Timestamp};

/// Like [`MessageKey::generate_after`], for an attempt that may follow a delivered one.
pub(crate) fn generate_repetition_key(previous: MessageKey, now: Timestamp) -> MessageKey {
    generate_marked_key(previous, now, REPETITION_SUFFIX)
}

/// Like [`MessageKey::generate_after`], for a message to a group. No envelope has this key.
pub(crate) fn generate_group_key(previous: MessageKey, now: Timestamp) -> MessageKey {
    generate_marked_key(previous, now, GROUP_SUFFIX)
}

fn generate_marked_key(previous: MessageKey, now: Timestamp, suffix: &[u8; 4]) -> MessageKey {
    let base = MessageKey::generate_after(previous, now);
    // Two restored copies of a profile must not generate the same key.
    let increment = u128::from(rand::random::<u32>() >> 8) + 1;
    let mut key =
        MessageKey(u128::from_be_bytes(base.0).saturating_add(increment << 32).to_be_bytes());
    if !key.is_valid() {
        key = MessageKey::new(Timestamp(base.timestamp().0 + 1), rand::random());
    }
    key.0[12..].copy_from_slice(suffix);
    key
}

/// Also holds for any other key with a probability of 2^-32.
pub(crate) fn is_repetition_key(key: MessageKey) -> bool {
    key.0.ends_with(REPETITION_SUFFIX)
}

/// Also holds for any other key with a probability of 2^-32.
pub(crate) fn is_group_key(key: MessageKey) -> bool {
    key.0.ends_with(GROUP_SUFFIX)
}

const REPETITION_SUFFIX: &[u8; 4] = b"rept";
const GROUP_SUFFIX: &[u8; 4] = b"grup";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_increase_and_stay_close_to_the_clock() {
        let now = Timestamp(1_000_000);
        let mut previous = MessageKey::new(now, [0xff; 10]);
        for _ in 0..10_000 {
            let key = generate_repetition_key(previous, now);
            assert!(key > previous && key.is_valid() && is_repetition_key(key), "{key}");
            previous = key;
        }
        assert!(previous.timestamp().0 < now.0 + 1000, "{previous}");
    }
}
