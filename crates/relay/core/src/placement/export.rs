//! The source's side of a move.
//!
//! The destination pulls chunks while the account stays active. A row that changes after it was
//! sent is sent again. The account is fenced only for the rows that change during the last round trip.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use strum::VariantArray;
use vireo_protocol::{
    AccountId, Blob, Chunk, Digest, Pull, PullResult, RegisterOperation, RelayId, Release, Row,
};
use vireo_state::{ReadError, ScanLimit};

use super::rows::{INITIAL_DIGEST, extend_digest};
use crate::account::Account;
use crate::damage::UnreadableRow;
use crate::partition::Step;
use crate::store::{AccountEntry, Hosting, Page, Stage, StorageId, Table};
use crate::{Mutant, Output, Result, Rule};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Export {
    /// The newest request.
    pull: Pull,
    pulled_at: Duration,
    /// The answer to `pull`, or none while it waits for the register.
    chunk: Option<Chunk>,
    /// The last key that the scan has sent, or none once it has sent every table.
    cursor: Option<Bytes>,
    /// The keys behind the cursor whose rows have changed since they were sent.
    dirty_keys: BTreeSet<Bytes>,
    /// How many more chunks may follow the scan before the account is fenced.
    remaining_chunk_count: u32,
    digest: Digest,
    fenced_at: Option<Duration>,
}

impl Export {
    fn new(pull: Pull, uptime: Duration) -> Self {
        Self {
            pull,
            pulled_at: uptime,
            chunk: None,
            cursor: Some(Bytes::new()),
            dirty_keys: BTreeSet::new(),
            remaining_chunk_count: MAX_CATCH_UP_CHUNKS,
            digest: INITIAL_DIGEST,
            fenced_at: None,
        }
    }

    pub fn account(&self) -> AccountId {
        self.pull.route.account
    }

    pub fn mark_dirty(&mut self, key: &[u8]) {
        if self.cursor.as_ref().is_none_or(|cursor| key <= &cursor[..])
            && !self.dirty_keys.contains(key)
        {
            self.dirty_keys.insert(Bytes::copy_from_slice(key));
        }
    }

    /// Accounts for a chunk of `rows`, and returns whether every row has now been sent.
    fn record_chunk(&mut self, rows: &[Row]) -> bool {
        self.digest = extend_digest(self.digest, rows);
        let is_complete = self.cursor.is_none() && self.dirty_keys.is_empty();
        if self.cursor.is_none() {
            self.remaining_chunk_count =
                if is_complete { 0 } else { self.remaining_chunk_count.saturating_sub(1) };
        }
        is_complete
    }

    /// A fenced export ends only through the register.
    pub fn is_abandoned(&self, uptime: Duration) -> bool {
        self.fenced_at.is_none()
            && (uptime > self.pulled_at + IDLE_TIMEOUT || self.dirty_keys.len() > MAX_DIRTY_KEYS)
    }
}

impl Step<'_> {
    /// Leaves a request unanswered if the destination's next attempt may find the source ready.
    pub fn handle_pull(&mut self, peer: RelayId, pull: Pull) -> Result {
        let entry = self.read_entry(pull.route.account)?;
        let is_authorized =
            |hosting: &Hosting| pull.route.is_move_from(&hosting.route) && pull.route.home == peer;
        let Some(hosting) = entry.hosting.filter(is_authorized) else { return Ok(()) };
        if entry.is_claimed() || !self.runtime.has_lease || peer == self.config.relay {
            return Ok(());
        }
        if self.is_mutant(Mutant::CacheUncommittedRoute) {
            self.host.update_route(pull.route.record);
        }
        let uptime = self.runtime.uptime;
        let is_same_transfer = |export: &&mut Export| {
            (export.pull.route, export.pull.transfer_id) == (pull.route, pull.transfer_id)
        };
        let Some(export) =
            self.memory.transfers.exports.get_mut(&hosting.storage).filter(is_same_transfer)
        else {
            return self.start_export(hosting, pull);
        };
        export.pulled_at = uptime;
        let has_next_chunk = export.chunk.as_ref().is_some_and(|chunk| chunk.release.is_none());
        if has_next_chunk && pull.chunk_index == export.pull.chunk_index + 1 {
            (export.pull, export.chunk) = (pull, None);
        }
        if pull.chunk_index != export.pull.chunk_index {
            // The destination ignores this unless a replayed request has restarted the export.
            self.outputs.push(Output::new_pull_reply(peer, &pull, PullResult::Restart));
        } else if let Some(chunk) = export.chunk.clone() {
            self.outputs.push(Output::new_pull_reply(peer, &pull, PullResult::Chunk(chunk)));
        } else if export.remaining_chunk_count == 0 && export.fenced_at.is_none() {
            self.send_operation(RegisterOperation::Read(pull.route.account));
        } else {
            self.send_chunk(hosting)?;
        }
        Ok(())
    }

    /// Fences the account if its export waits for the register, which has `fence_epoch`.
    pub(super) fn fence_account(&mut self, entry: &mut AccountEntry, fence_epoch: u64) -> Result {
        let is_renewing =
            entry.pending.as_ref().is_some_and(|pending| pending.stage == Stage::Renew);
        let Some(mut hosting) = entry.get_active_hosting().filter(|_| !is_renewing) else {
            return Ok(());
        };
        let export = self.memory.transfers.exports.get_mut(&hosting.storage);
        let Some(export) = export.filter(|export| export.chunk.is_none()) else { return Ok(()) };
        export.fenced_at = Some(self.runtime.uptime);
        hosting.fence_epoch = Some(fence_epoch);
        entry.hosting = Some(hosting);
        self.host.record_rule(Rule::Fenced);
        self.send_chunk(hosting)
    }

    /// A fence whose export a restart has lost counts as timed out.
    pub(super) fn is_fence_timed_out(&self, storage: StorageId) -> bool {
        let fenced_at =
            self.memory.transfers.exports.get(&storage).and_then(|export| export.fenced_at);
        fenced_at.is_none_or(|fenced_at| self.runtime.uptime >= fenced_at + FENCE_TIMEOUT)
    }

    fn start_export(&mut self, hosting: Hosting, pull: Pull) -> Result {
        let destination = pull.route.home;
        let transfers = &self.memory.transfers;
        let current_destination =
            transfers.exports.get(&hosting.storage).map(|export| export.pull.route.home);
        let refusal = if pull.route.standby && !self.runtime.is_draining {
            Some(PullResult::NotDraining)
        } else {
            (pull.chunk_index > 0).then_some(PullResult::Restart)
        };
        if let Some(refusal) = refusal {
            self.outputs.push(Output::new_pull_reply(destination, &pull, refusal));
        } else if current_destination.is_some_and(|current| current != destination) {
            // The first of two concurrent moves proceeds; the register decides the other.
        } else if let Some(fence_epoch) = hosting.fence_epoch {
            // The destination starts again, so it will not use the release.
            self.abort_move(&hosting.route, fence_epoch);
        } else if !transfers.cooldowns.contains_key(&pull.route.account)
            && (current_destination.is_some() || self.has_export_capacity())
        {
            self.memory
                .transfers
                .exports
                .insert(hosting.storage, Export::new(pull, self.runtime.uptime));
            self.send_chunk(hosting)?;
        }
        Ok(())
    }

    fn has_export_capacity(&self) -> bool {
        let (exports, chunk_bytes) =
            (&self.memory.transfers.exports, self.config.chunk_bytes as u64);
        let chunks = exports.values().filter_map(|export| export.chunk.as_ref());
        let held_bytes: u64 = chunks.map(|chunk| chunk.estimated_bytes.min(chunk_bytes)).sum();
        exports.len() < MAX_EXPORTS && held_bytes / MAX_FULL_CHUNKS < chunk_bytes
    }

    /// Answers the export's newest request. A read error ends the export.
    fn send_chunk(&mut self, hosting: Hosting) -> Result {
        let Some(mut export) = self.memory.transfers.exports.remove(&hosting.storage) else {
            return Ok(());
        };
        let mut account = self.load_account(hosting)?;
        let rows = match self.read_changed_rows(&account, &mut export) {
            Ok(rows) => rows,
            Err(row) => return self.handle_export_error(&mut account, row),
        };
        self.memory.damage.remove_failed_export(account.id());
        let header = account.header;
        let is_complete = export.record_chunk(&rows);
        if hosting.fence_epoch.is_none() {
            self.host.record_rule(Rule::ChunkPreCopied);
        }
        let destination = export.pull.route.home;
        let release = hosting.fence_epoch.filter(|_| is_complete).map(|fence_epoch| {
            let (account, version) = (hosting.route.account, hosting.route.version);
            let source = self.config.relay;
            self.host.sign_release(Release {
                account,
                version,
                fence_epoch,
                source,
                destination,
                digest: export.digest,
            })
        });
        let estimated_bytes =
            header.timeline_bytes + header.outbox_bytes + header.flow_record_count * FLOW_ROW_BYTES;
        let chunk = export.chunk.insert(Chunk { rows, estimated_bytes, release }).clone();
        self.outputs.push(Output::new_pull_reply(
            destination,
            &export.pull,
            PullResult::Chunk(chunk),
        ));
        self.memory.transfers.exports.insert(hosting.storage, export);
        Ok(())
    }

    /// Fails unless `row` is a timeline entry that every device has acknowledged. That entry is
    /// trimmed early, and the destination's next request starts the copy again.
    fn handle_export_error(&mut self, account: &mut Account, row: UnreadableRow) -> Result {
        let UnreadableRow { mut error, position } = row;
        if let Some(position) = position {
            if self.trim_if_acknowledged(account, position)? {
                self.report_damage(error);
                return Ok(());
            }
            error = ReadError::Damaged(format!(
                "unacknowledged timeline position {position}: {}. If that is permanent, run `vireo \
                 admin discard-entries {} {position}`",
                error,
                account.id()
            ));
        }
        self.memory.damage.record_failed_export(
            account.id(),
            error.to_string(),
            self.runtime.uptime,
        );
        Err(ReadError::Damaged(format!("{} cannot move: {}", account.id(), error)))
    }

    fn read_changed_rows(
        &mut self,
        account: &Account,
        export: &mut Export,
    ) -> Result<Vec<Row>, UnreadableRow> {
        let mut rows = Vec::new();
        let mut free_bytes = self.config.chunk_bytes;
        let mut add_row = |free_bytes: &mut usize, key: Bytes, value: Option<Bytes>| {
            *free_bytes =
                free_bytes.saturating_sub(key.len() + value.as_ref().map_or(0, Bytes::len));
            rows.push(Row {
                key: Blob(key.slice(StorageId::BYTE_COUNT..)),
                value: value.map(Blob),
            });
        };
        // Changed rows follow the scan, so each is sent once, unless `dirty_keys` is large.
        if let Some(after) = export.cursor.take_if(|_| export.dirty_keys.len() < MAX_DIRTY_KEYS / 4)
        {
            for &table in Table::VARIANTS {
                let limit = ScanLimit { row_count: usize::MAX, byte_count: free_bytes };
                let page = self.scan_table(account, table, &after, limit)?;
                page.rows
                    .into_iter()
                    .for_each(|(key, value)| add_row(&mut free_bytes, key, Some(value)));
                export.cursor = page.cursor;
                if export.cursor.is_some() {
                    break;
                }
            }
        }
        while free_bytes > 0
            && let Some(key) = export.dirty_keys.pop_first()
        {
            let table =
                Table::from_repr(key[StorageId::BYTE_COUNT]).expect("the key is an account's row");
            let value = self.state.get(table.keyspace(), &key)?;
            add_row(&mut free_bytes, key, value);
        }
        Ok(rows)
    }

    fn scan_table(
        &mut self,
        account: &Account,
        table: Table,
        after: &[u8],
        limit: ScanLimit,
    ) -> Result<Page, UnreadableRow> {
        let prefix = account.storage.table_prefix::<()>(table);
        Ok(match (table, account.header.count_rows(table)) {
            (Table::Timeline, _) => self.scan_timeline(account, after, limit)?,
            (_, Some(row_count)) => self.scan_counted_rows(&prefix, row_count, after, limit)?,
            (_, None) => self.scan_prefix(&prefix, after, limit)?,
        })
    }
}

/// Bounds the accounts that a partition fences at once.
const MAX_EXPORTS: usize = 256;
/// Bounds the memory of a partition's exports, each of which keeps its last chunk.
const MAX_FULL_CHUNKS: u64 = 64;
const MAX_DIRTY_KEYS: usize = 200_000;
/// Ends the pre-copy of an account that changes as fast as it is copied.
const MAX_CATCH_UP_CHUNKS: u32 = 64;
const FENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// Above the destination's longest interval between two requests.
const IDLE_TIMEOUT: Duration = Duration::from_secs(12);
const FLOW_ROW_BYTES: u64 = 100;
