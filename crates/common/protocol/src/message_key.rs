//! Message keys.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use uuid::{Builder, Uuid, Variant};

use crate::Timestamp;
use crate::encoding::{ParseError, define_byte_array};

define_byte_array!(
    /// The idempotency key of a message: a UUIDv7 that is unique in the sending account and
    /// increases within a flow.
    MessageKey, 16, "^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$"
);

impl MessageKey {
    /// Below every valid key; the initial value of floors and watermarks.
    pub const MIN: Self = Self([0; 16]);
    /// Above every valid key.
    pub const MAX: Self = Self([0xff; 16]);

    /// Builds a key from its timestamp and random bits.
    pub fn new(timestamp: Timestamp, random_bytes: [u8; 10]) -> Self {
        Self(
            Builder::from_unix_timestamp_millis(timestamp.0, &random_bytes)
                .into_uuid()
                .into_bytes(),
        )
    }

    /// Builds the key of the `Cancel` with which the sender's `incarnation` probes a flow.
    pub fn new_probe(incarnation: u64) -> Self {
        let mut bytes = [0; 10];
        bytes[2..].copy_from_slice(&incarnation.to_be_bytes());
        Self::new(Timestamp(0), bytes)
    }

    /// Builds the key of the probe with which the sender's home of `rank` excludes its former homes.
    pub fn new_fence_probe(rank: crate::RouteRank) -> Self {
        // The version and the variant of a UUID replace the high bits of bytes 0 and 2.
        let [high_byte, low_bytes @ ..] = u64::from(rank).to_be_bytes();
        let mut bytes = [1, high_byte, 0, 0, 0, 0, 0, 0, 0, 0];
        bytes[3..].copy_from_slice(&low_bytes);
        Self::new(Timestamp(0), bytes)
    }

    /// Returns whether the key has the timestamp of [`Self::new_probe`], and so is always overdue.
    pub fn is_probe(self) -> bool {
        self.timestamp() == Timestamp(0)
    }

    /// Returns whether this is a key of [`Self::new_fence_probe`].
    pub fn is_fence_probe(self) -> bool {
        self.is_probe() && self.0[6] & 0x0f == 1
    }

    /// Generates a random key above `previous`, with the later of its timestamp and `now`.
    pub fn generate_after(previous: Self, now: Timestamp) -> Self {
        if now > previous.timestamp() {
            return Self::new(now, rand::random());
        }
        let next = previous.add_offset(rand::random::<u32>() as usize).add_offset(1);
        // The increment overflows into the variant bits with a probability of about 2^-31.
        if next.is_valid() {
            next
        } else {
            Self::new(Timestamp(previous.timestamp().0 + 1), rand::random())
        }
    }

    /// Like [`Self::generate_after`], for the first of `key_count` consecutive valid keys.
    pub fn generate_range_after(previous: Self, now: Timestamp, key_count: usize) -> Self {
        let first = Self::generate_after(previous, now);
        match first.add_offset(key_count).is_valid() {
            true => first,
            false => Self::new(Timestamp(first.timestamp().0 + 1), [0; 10]),
        }
    }

    /// Returns the key that is higher by `offset`, as a big-endian integer. It may be invalid.
    pub fn add_offset(self, offset: usize) -> Self {
        Self(u128::from_be_bytes(self.0).saturating_add(offset as u128).to_be_bytes())
    }

    /// Returns whether this is a UUID of version 7.
    pub fn is_valid(self) -> bool {
        let uuid = Uuid::from_bytes(self.0);
        uuid.get_version_num() == 7 && uuid.get_variant() == Variant::RFC4122
    }

    /// Returns the time at which the device assigned the key.
    pub fn timestamp(self) -> Timestamp {
        Timestamp((u128::from_be_bytes(self.0) >> 80) as u64)
    }

    /// Returns the time from which the message is overdue.
    pub fn deadline(self, delivery_window: Duration) -> Timestamp {
        self.timestamp() + delivery_window
    }
}

impl Default for MessageKey {
    fn default() -> Self {
        Self::MIN
    }
}

impl fmt::Display for MessageKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from_bytes(self.0).fmt(formatter)
    }
}

impl FromStr for MessageKey {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let uuid = Uuid::parse_str(text).map_err(|error| ParseError::new("message key", error))?;
        Ok(Self(uuid.into_bytes()))
    }
}
