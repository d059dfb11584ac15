//! The store's record of every receipt that the relay can have issued.
//!
//! The rows commit in order with all other state. A store that contains a receipt's row therefore
//! contains every commit that was durable before the receipt was issued.

use serde::{Deserialize, Serialize};
use vireo_protocol::{Receipt, RelayId};
use vireo_state::prefixes::relay as prefixes;
use vireo_state::{Key, ReadError, RowSource, State};

use crate::{Host, LeaseClock, LeaseError};

/// The writer of the history during one leadership term.
pub struct History {
    head: Head,
    /// The uptime at which the index next advances to a multiple of [`INDEXES_PER_SECOND`].
    next_second_ms: u64,
}

impl History {
    /// Starts a boot whose id is derived from `random_value`, and from the `raft_term` of a group.
    /// Each term is a boot, so two copies of a store never continue under one id.
    ///
    /// Call it only after [`crate::LeaseHolder::check_recorded_evidence`] has succeeded.
    pub fn start_boot(
        state: &mut impl State,
        relay: RelayId,
        raft_term: Option<u64>,
        random_value: u64,
    ) -> Result<Self, LeaseError> {
        check_owner(state, relay)?;
        let random_id = random_value % MAX_JSON_INTEGER;
        let boot_id = raft_term.map_or(random_id, |term| insert_raft_term(random_id, term));
        let last_index = read_last_receipt(state)?.map(|receipt| receipt.durable_index);
        let durable_index = last_index.map_or(1, start_next_second);
        let head = Head { receipt: Receipt { relay, boot_id, durable_index }, spans_terms: false };
        EVIDENCE.delete(state);
        let history = Self { head, next_second_ms: 0 };
        history.write_head(state);
        Ok(history)
    }

    /// Continues the last boot, after [`crate::LeaseHolder::resume_lease`] has succeeded. The directory
    /// knows that boot, so it accepts the later receipts that peers report.
    pub fn continue_boot(state: &mut impl State) -> Result<Self, ReadError> {
        let head = HEAD.read(state)?.expect("a resumed lease belongs to a stored boot");
        let history = Self { head, next_second_ms: 0 };
        history.write_head(state);
        Ok(history)
    }

    /// Returns the newest receipt. The caller signs it only once this history's writes are durable.
    pub fn get_receipt(&self) -> Receipt {
        self.head.receipt
    }

    /// Raises the index for a group of commits. Returns false, unchanged, without a lease: an
    /// unchecked history must not grow to contain the receipt that would expose it.
    pub fn advance_index(
        &mut self,
        state: &mut impl State,
        clock: &LeaseClock,
        host: &impl Host,
    ) -> bool {
        if !clock.has_lease(host) {
            return false;
        }
        let (index, uptime_ms) = (&mut self.head.receipt.durable_index, host.read_uptime_ms());
        if uptime_ms < self.next_second_ms {
            *index += 1;
        } else {
            (*index, self.next_second_ms) = (start_next_second(*index), uptime_ms + 1000);
        }
        self.write_head(state);
        true
    }

    fn write_head(&self, state: &mut impl State) {
        HEAD.write(state, &self.head);
        build_boot_key(self.head.receipt.boot_id).write(state, &self.head.receipt.durable_index);
    }
}

/// Returns whether the leader of `raft_term` has started `boot_id`, as this store's last boot.
pub(crate) fn is_current_boot(
    source: &mut impl RowSource,
    boot_id: u64,
    raft_term: u64,
) -> Result<bool, ReadError> {
    let head = HEAD.read(source)?.filter(|head| head.receipt.boot_id == boot_id);
    Ok(head.is_some_and(|head| head.spans_terms || insert_raft_term(boot_id, raft_term) == boot_id))
}

/// Returns the receipt of the store's last commit.
pub fn read_last_receipt(source: &mut impl RowSource) -> Result<Option<Receipt>, ReadError> {
    Ok(HEAD.read(source)?.map(|head| head.receipt))
}

fn insert_raft_term(boot_id: u64, raft_term: u64) -> u64 {
    (boot_id & !RAFT_TERM_MASK) | (raft_term & RAFT_TERM_MASK)
}

fn start_next_second(index: u64) -> u64 {
    (index + 1).next_multiple_of(INDEXES_PER_SECOND)
}

/// Records `evidence` and returns true, unless the history contains it.
///
/// The rollback is confirmed, for every later start too, once that write is durable. Its commit
/// fails on a former leader, whose history lacks the receipts of its successor.
pub fn record_evidence(state: &mut impl State, evidence: Receipt) -> Result<bool, ReadError> {
    let is_evidence = !contains_receipt(state, &evidence)?;
    if is_evidence {
        EVIDENCE.write(state, &evidence);
    }
    Ok(is_evidence)
}

/// Fails if another relay than `relay` has started on this store.
pub fn check_owner(source: &mut impl RowSource, relay: RelayId) -> Result<(), LeaseError> {
    match HEAD.read(source)? {
        Some(head) if head.receipt.relay != relay => {
            Err(LeaseError::OtherRelay { stored: head.receipt.relay, configured: relay })
        }
        _ => Ok(()),
    }
}

/// Returns whether this store contains every commit that `receipt` covers.
pub fn contains_receipt(source: &mut impl RowSource, receipt: &Receipt) -> Result<bool, ReadError> {
    let last_index = build_boot_key(receipt.boot_id).read(source)?;
    Ok(last_index.is_some_and(|last_index| receipt.durable_index <= last_index))
}

/// The last commit that a relay has served or applied on one machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LocalReceipt {
    /// The receipt of that commit.
    pub receipt: Receipt,
    /// See [`crate::LeaseClock::get_lease_boot_id`].
    pub lease_boot_id: u64,
}

impl LocalReceipt {
    /// Returns the receipt, unless the directory's `stored` one shows that another store has served
    /// since, or has withdrawn this one.
    pub fn get_required_receipt(self, stored: &Receipt) -> Option<Receipt> {
        [self.lease_boot_id, self.receipt.boot_id].contains(&stored.boot_id).then_some(self.receipt)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Head {
    receipt: Receipt,
    /// Set by releases in which a group kept one boot through all of its terms.
    spans_terms: bool,
}

/// The row holds the boot's last index. It is never deleted, because a device keeps a receipt for
/// any length of time; each start or term adds about 20 bytes.
pub(crate) fn build_boot_key(boot_id: u64) -> Key<u64> {
    BOOTS.join(&boot_id.to_be_bytes())
}

pub(crate) const EVIDENCE: Key<Receipt> = Key::new(prefixes::ROLLBACK_EVIDENCE);
pub(crate) const BOOTS: Key<u64> = Key::new(prefixes::BOOTS);
const HEAD: Key<Head> = Key::new(prefixes::RECEIPT_HEAD);
/// Devices keep receipts as JSON.
const MAX_JSON_INTEGER: u64 = (1 << 53) - 1;
/// The bits of a group's boot id that hold its Raft term.
const RAFT_TERM_MASK: u64 = 0xffff;
/// Each boot, and each second with commits, takes at least this range of indexes.
pub(crate) const INDEXES_PER_SECOND: u64 = 4096;

#[cfg(test)]
mod tests {
    use vireo_state::{Keyspace, MemoryState};

    use super::*;

    const RELAY: RelayId = RelayId([7; 32]);

    #[test]
    fn stored_bytes_are_unchanged() {
        let mut state = MemoryState::default();
        let history = History::start_boot(&mut state, RELAY, None, 9).unwrap();
        let evidence = Receipt { durable_index: 2, ..history.get_receipt() };
        assert_eq!(record_evidence(&mut state, evidence), Ok(true));
        let rows = state.rows(Keyspace::Records);
        assert_eq!(rows[&b"\xf8b\0\0\0\0\0\0\0\x09"[..]][..], [1]);
        assert_eq!(rows[&b"\xf8e"[..]], [&RELAY.0[..], &[9, 2]].concat());
        assert_eq!(rows[&b"\xf8h"[..]], [&RELAY.0[..], &[9, 1, 0]].concat());
    }
}
