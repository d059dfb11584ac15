//! Numbers the directory's decisions, so that a receipt shows whether any of them is lost.

use std::collections::BTreeSet;

use bytes::Bytes;
use vireo_protocol::directory::{DirectoryReceipt, GENERATION_SHIFT};
use vireo_protocol::{FederationId, RelayId, Verified};
use vireo_state::{Key, Keyspace, ReadError, RowSource, ScanLimit, State};

use crate::rows::*;
use crate::{Host, Leader, RequestError, Transaction};

impl Leader {
    /// Runs `handle_request`, and records what it has decided in the history and the snapshots.
    pub fn run_transaction<T>(
        &mut self,
        state: &mut dyn State,
        host: &dyn Host,
        handle_request: impl FnOnce(&mut Transaction) -> Result<T, RequestError>,
    ) -> Result<T, RequestError> {
        let mut tracker = WriteTracker { state, has_decision: false, relays: BTreeSet::new() };
        let result = handle_request(&mut self.begin_transaction(&mut tracker, host))?;
        let WriteTracker { state, has_decision, relays } = tracker;
        let mut transaction = self.begin_transaction(state, host);
        if has_decision {
            transaction.record_decision()?;
        }
        relays.into_iter().try_for_each(|relay| transaction.update_snapshot(relay))?;
        Ok(result)
    }
}

impl Transaction<'_> {
    /// Must precede every other transaction of a term. A new `group_id` shows a forced bootstrap,
    /// which may have lost decisions. For a store that has recorded no group, `is_forced` shows it.
    pub fn start_term(
        &mut self,
        group_id: Option<u64>,
        is_forced: bool,
    ) -> Result<(), RequestError> {
        let head = read_head(self.state)?;
        if group_id.is_some() && head.group_id != group_id {
            HISTORY_HEAD.write(self.state, &HistoryHead { group_id, ..head });
            if head.group_id.is_some() || is_forced {
                self.append_audit_entry(None, "force-bootstrap", "")?;
                self.start_repair(head.get_generation() + 1)?;
            }
        }
        if read_head(self.state)?.repair_stage.is_none() && self.has_skipped_relay()? {
            self.start_repair(head.get_generation() + 1)?;
        }
        // A leader of an earlier release updates no snapshot.
        for row in self.list_relay_rows()? {
            self.update_snapshot(row.relay)?;
            // It also forgets, at a change of exporter, whether accounts have left from the base.
            if CONFIRMED_TERM.read(self.state)?.is_none()
                && self.read_takeover(row.relay)?.base.is_some()
            {
                REPAIR_MARKS.join(&row.relay.0).write(self.state, &RepairMark::Reported);
            }
        }
        Ok(())
    }

    /// Starts a repair if `receipt` shows that decisions are lost.
    pub fn check_receipt(&mut self, receipt: &VerifiedReceipt) -> Result<(), RequestError> {
        if is_rollback_evidence(self.state, receipt)? {
            self.start_repair(receipt.get_generation() + 1)?;
        }
        Ok(())
    }

    /// Returns the sequence number of a new decision.
    pub(crate) fn record_decision(&mut self) -> Result<u64, ReadError> {
        let head = read_head(self.state)?;
        self.advance_head(head, head.sequence + 1);
        Ok(head.sequence + 1)
    }

    pub(crate) fn advance_head(&mut self, head: HistoryHead, sequence: u64) {
        let term_id = self.leader.leases.get_clock_id();
        if head.term_id != term_id {
            TERMS.join(&head.term_id.to_be_bytes()).write(self.state, &head.sequence);
        }
        HISTORY_HEAD.write(self.state, &HistoryHead { term_id, sequence, ..head });
    }
}

type VerifiedReceipt = Verified<vireo_protocol::Signed<DirectoryReceipt>>;

/// Returns the receipt of the last decision. Sign it only if `source` is durable.
pub fn read_receipt(
    source: &mut impl RowSource,
    federation: FederationId,
) -> Result<DirectoryReceipt, ReadError> {
    let HistoryHead { term_id, sequence, .. } = read_head(source)?;
    Ok(DirectoryReceipt { federation, term_id, sequence })
}

/// Returns whether `source` lacks the decision of `receipt`. A receipt of an earlier generation
/// shows nothing, because a repair has followed it.
pub fn is_rollback_evidence(
    source: &mut (impl RowSource + ?Sized),
    receipt: &DirectoryReceipt,
) -> Result<bool, ReadError> {
    let head = read_head(source)?;
    let last_sequence = match receipt.term_id == head.term_id {
        true => head.sequence,
        false => TERMS.join(&receipt.term_id.to_be_bytes()).read(source)?.unwrap_or(0),
    };
    Ok(receipt.get_generation() >= head.get_generation() && receipt.sequence > last_sequence)
}

pub(crate) fn read_head(source: &mut (impl RowSource + ?Sized)) -> Result<HistoryHead, ReadError> {
    Ok(HISTORY_HEAD.read(source)?.unwrap_or_default())
}

impl HistoryHead {
    pub fn get_generation(&self) -> u64 {
        self.sequence >> GENERATION_SHIFT
    }
}

/// Notes which decisions a transaction writes, so that no rule has to report its own.
struct WriteTracker<'a> {
    state: &'a mut dyn State,
    /// Whether a row that no snapshot contains has changed.
    has_decision: bool,
    /// The relays whose snapshots may have changed.
    relays: BTreeSet<RelayId>,
}

impl WriteTracker<'_> {
    fn record_write(&mut self, key: &[u8]) {
        fn parse_id<T>(key: &[u8], prefix: Key<T>) -> Option<[u8; 32]> {
            key.strip_prefix(&prefix[..])?.try_into().ok()
        }
        self.has_decision |= parse_id(key, REGISTERS).or(parse_id(key, RECEIPTS)).is_some();
        let ids = [
            parse_id(key, RELAYS),
            parse_id(key, CLOSING_RELAYS),
            parse_id(key, MIRROR_REGISTERS),
            parse_id(key, DEPOSITS),
            parse_id(key, TAKEOVERS),
            parse_id(key, WITHDRAWN_BOOTS),
            parse_id(key, EXPORT_CONSENTS),
            parse_id(key, FALLBACK_EXPORTERS),
            parse_id(key, POLICY_EXPORTS),
            parse_id(key, POSSIBLE_STARTS),
        ];
        self.relays.extend(ids.into_iter().flatten().map(RelayId));
    }
}

impl State for WriteTracker<'_> {
    fn get(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.state.get(keyspace, key)
    }

    fn scan(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        self.state.scan(keyspace, start, end, limit)
    }

    fn scan_readable(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)> {
        self.state.scan_readable(keyspace, start, end, limit)
    }

    fn put(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.record_write(key);
        self.state.put(keyspace, key, value);
    }

    fn insert(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.record_write(key);
        self.state.insert(keyspace, key, value);
    }

    fn delete(&mut self, keyspace: Keyspace, key: &[u8]) {
        self.record_write(key);
        self.state.delete(keyspace, key);
    }

    fn set_savepoint(&mut self) {
        self.state.set_savepoint();
    }

    fn roll_back(&mut self) {
        self.state.roll_back();
    }
}
