//! What a device list implies: its active devices, and the incarnation of its version.

use std::collections::BTreeSet;

use vireo_protocol::{DeviceId, DeviceList};

/// Returns a version above every list of the incarnations before `incarnation`. Senders may cache
/// one that only a lost home had.
pub(crate) fn compute_first_version(incarnation: u64) -> u64 {
    match incarnation {
        ..=1 => 1,
        _ => MAX_TIMESTAMP_VERSION + incarnation * VERSIONS_PER_INCARNATION,
    }
}

/// Returns the incarnation in which a list with `version` was signed.
pub(crate) fn compute_incarnation(version: u64) -> u64 {
    (version.saturating_sub(MAX_TIMESTAMP_VERSION) / VERSIONS_PER_INCARNATION).max(1)
}

pub(crate) fn list_active_ids(list: &DeviceList) -> BTreeSet<DeviceId> {
    list.iter_active().map(|device| device.id).collect()
}

/// Above any wall time in milliseconds, which stored lists have as their version: the year 10889.
const MAX_TIMESTAMP_VERSION: u64 = 1 << 48;
/// Keeps the versions of 500 million incarnations below 2^53, so that they are exact in JSON.
const VERSIONS_PER_INCARNATION: u64 = 1 << 24;
/// Bounds the list that each message carries.
pub(crate) const MAX_REVOKED_DEVICES: usize = 16;
