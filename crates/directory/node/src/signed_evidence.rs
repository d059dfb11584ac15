//! Signs each receipt and snapshot once, although every relay reads it.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound::{Excluded, Unbounded};

use parking_lot::Mutex;
use vireo_directory_core::{read_receipt, read_repair, read_snapshots};
use vireo_protocol::directory::{DirectoryReceipt, RelaySnapshot, ReportId, SNAPSHOT_PAGE_BYTES};
use vireo_protocol::{RelayId, SecretKey, Signed};
use vireo_state::ReadError;
use vireo_storage::Reader;

#[derive(Default)]
pub(crate) struct SignedEvidence {
    /// All answers between two commits carry the same one.
    receipt: Mutex<Option<Signed<DirectoryReceipt>>>,
    snapshots: Mutex<SnapshotCache>,
}

/// The current snapshot of each relay, as of one decision.
#[derive(Default)]
struct SnapshotCache {
    by_sequence: BTreeMap<u64, Signed<RelaySnapshot>>,
    sequences: HashMap<RelayId, u64>,
    decision: Option<DirectoryReceipt>,
    repair: Option<ReportId>,
}

impl SignedEvidence {
    pub fn sign_receipt(
        &self,
        key: &SecretKey,
        receipt: DirectoryReceipt,
    ) -> Signed<DirectoryReceipt> {
        let mut cache = self.receipt.lock();
        let cached = cache.filter(|cached| cached.record == receipt);
        *cache.insert(cached.unwrap_or_else(|| key.sign(receipt.federation, receipt)))
    }

    /// Like [`read_snapshots`], with signatures.
    pub fn read_snapshots(
        &self,
        key: &SecretKey,
        reader: &mut Reader,
        after: u64,
    ) -> Result<Vec<Signed<RelaySnapshot>>, ReadError> {
        let mut cache = self.snapshots.lock();
        cache.add_new_snapshots(key, reader)?;
        let mut byte_count = 0;
        let snapshots = cache.by_sequence.range((Excluded(after), Unbounded)).map(|entry| entry.1);
        let page = snapshots.take_while(|snapshot| {
            let previous_count = byte_count;
            byte_count += snapshot.content.len();
            previous_count < SNAPSHOT_PAGE_BYTES
        });
        Ok(page.cloned().collect())
    }
}

impl SnapshotCache {
    fn add_new_snapshots(&mut self, key: &SecretKey, reader: &mut Reader) -> Result<(), ReadError> {
        let (federation, repair) = (key.to_id(), read_repair(reader)?);
        let decision = read_receipt(reader, federation)?;
        // A repair merges into snapshots without a new sequence number.
        let generation = self.decision.map(|decision| decision.get_generation());
        if (self.repair, generation) != (repair, Some(decision.get_generation())) {
            *self = Self { repair, ..Self::default() };
        }
        while self.decision != Some(decision) {
            let after = self.by_sequence.last_key_value().map_or(0, |(&sequence, _)| sequence);
            let page = read_snapshots(reader, federation, after)?;
            if page.is_empty() {
                self.decision = Some(decision);
            }
            for snapshot in page {
                if let Some(previous) = self.sequences.insert(snapshot.relay, snapshot.sequence) {
                    self.by_sequence.remove(&previous);
                }
                self.by_sequence.insert(snapshot.sequence, key.sign(federation, snapshot));
            }
        }
        Ok(())
    }
}
