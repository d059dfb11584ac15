//! The source's side of a move.
//!
//! The destination pulls chunks while the account stays active. A row that changes after it was
//! sent is sent again. The account is fenced only for the rows that change during the last round trip.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::{
    AccountId, Chunk, Digest, Pull, PullResult, RegisterOperation, RelayId, Release, Row, Version3,
};
use vireo_reliability::ChunkWindow;
use vireo_state::{ReadError, ScanLimit};

use super::PlacementHandler;
use super::rows::{TRANSFERRED_TABLES, find_invalid_envelope, get_row_kind};
use crate::account::AccountTransaction;
use crate::damage::{UnreadableRow, ignore_damage};
use crate::store::{
    AccountEntry, Header, Hosting, INITIAL_DIGEST, Page, RowKind, Stage, StorageId, Table,
    count_rows, extend_digest,
};
use crate::{Host, Output, Result, Rule};

/// Its large fields are shared, so that a handler's working copy is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Export {
    /// The newest request.
    pull: Pull,
    pulled_at: Duration,
    /// The first tick after `pulled_at`. The time until then may have been spent reading the chunk.
    idle_since: Duration,
    /// The answer to `pull`, or none while it waits for the register.
    chunk: Option<Arc<Chunk>>,
    /// The chunks after `chunk` that were built before their request.
    next_chunks: VecDeque<Arc<Chunk>>,
    /// How many of the first `next_chunks` are on their way.
    pushed_count: usize,
    delays: ChunkWindow,
    /// The size of the account at the start.
    initial_bytes: u64,
    /// The last key that the scan has sent, or none once it has sent every table.
    cursor: Option<Bytes>,
    /// The keys behind the cursor whose rows have changed since they were sent.
    dirty_keys: Arc<BTreeSet<Bytes>>,
    /// How many of the first `dirty_keys` the running handler has sent.
    sent_key_count: usize,
    /// How many more chunks may follow the scan before the account is fenced.
    remaining_chunk_count: u32,
    digest: Digest,
    fenced_at: Option<Duration>,
    /// The version of the link on which the transfer started.
    protocol_version: u32,
}

impl Export {
    fn new(pull: Pull, uptime: Duration, protocol_version: u32) -> Self {
        Self {
            pull,
            pulled_at: uptime,
            idle_since: uptime,
            chunk: None,
            next_chunks: VecDeque::new(),
            pushed_count: 0,
            delays: ChunkWindow::default(),
            initial_bytes: 0,
            cursor: Some(Bytes::new()),
            dirty_keys: Arc::default(),
            sent_key_count: 0,
            remaining_chunk_count: MAX_CATCH_UP_CHUNKS,
            digest: INITIAL_DIGEST,
            fenced_at: None,
            protocol_version,
        }
    }

    pub fn account(&self) -> AccountId {
        self.pull.route.account
    }

    pub fn get_fence_destination(&self) -> Option<RelayId> {
        self.fenced_at.map(|_| self.pull.route.home)
    }

    /// Returns whether the destination is still fetching the chunks of the scan. One that refuses
    /// the account fetches the first chunk after each offer.
    pub fn is_advancing(&self, uptime: Duration) -> bool {
        self.pull.chunk_index > 0
            && self.cursor.is_some()
            && uptime <= self.pulled_at + IDLE_TIMEOUT
    }

    pub fn mark_dirty(&mut self, key: Bytes) {
        if self.cursor.as_ref().is_none_or(|cursor| key <= cursor) && get_row_kind(&key).is_some() {
            Arc::make_mut(&mut self.dirty_keys).insert(key);
        }
    }

    pub fn remove_sent_keys(&mut self) {
        let dirty_keys = Arc::make_mut(&mut self.dirty_keys);
        for _ in 0..std::mem::take(&mut self.sent_key_count) {
            dirty_keys.pop_first();
        }
    }

    /// Accounts for a chunk of `rows`, and returns whether every row has now been sent.
    fn record_chunk(&mut self, rows: &[Row]) -> bool {
        self.digest = extend_digest(self.digest, rows);
        let is_complete = self.cursor.is_none() && self.dirty_keys.len() == self.sent_key_count;
        if self.cursor.is_none() {
            self.remaining_chunk_count =
                if is_complete { 0 } else { self.remaining_chunk_count.saturating_sub(1) };
        }
        is_complete
    }

    /// A fenced export ends only through the register.
    pub fn is_abandoned(&mut self, uptime: Duration, host: &mut dyn Host) -> bool {
        if self.idle_since <= self.pulled_at {
            self.idle_since = uptime;
        }
        let timeout = IDLE_TIMEOUT + host.get_transit_time(self.pull.route.home);
        self.fenced_at.is_none()
            && (uptime > self.idle_since + timeout || self.dirty_keys.len() > MAX_DIRTY_KEYS)
    }
}

impl PlacementHandler<'_> {
    /// Leaves a request unanswered if the destination's next attempt may find the source ready.
    pub fn handle_pull(&mut self, entry: &AccountEntry, peer: RelayId, pull: Pull) -> Result {
        let is_authorized =
            |hosting: &Hosting| pull.route.is_move_from(&hosting.route) && pull.route.home == peer;
        let Some(hosting) = entry.hosting.filter(is_authorized) else { return Ok(()) };
        if entry.is_claimed()
            || !(self.transaction.runtime.has_lease || self.transaction.config.exporter.is_some())
            || peer == self.transaction.config.relay
        {
            return Ok(());
        }
        #[cfg(feature = "mutants")]
        crate::mutant::cache_uncommitted_route(&mut self.transaction, pull.route.record);
        let uptime = self.transaction.runtime.uptime;
        let is_same_transfer = |export: &&mut Export| {
            (export.pull.route, export.pull.transfer_id) == (pull.route, pull.transfer_id)
        };
        let Some(export) = self.export.as_mut().filter(is_same_transfer) else {
            return self.start_export(hosting, pull);
        };
        export.pulled_at = uptime;
        let has_next_chunk = export.chunk.as_ref().is_some_and(|chunk| chunk.release.is_none());
        if has_next_chunk && pull.chunk_index == export.pull.chunk_index + 1 {
            (export.pull, export.chunk) = (pull, export.next_chunks.pop_front());
            export.delays.record_acknowledgement(uptime);
            if export.pushed_count > 0 {
                export.pushed_count -= 1;
                return self.push_chunks(hosting);
            }
        }
        // The destination has ignored the chunks that followed a lost one.
        export.pushed_count = 0;
        export.delays.discard_sent_chunks();
        if pull.chunk_index != export.pull.chunk_index {
            // The destination ignores this unless a replayed request has restarted the export.
            self.transaction.outputs.push(Output::new_pull_reply(peer, &pull, PullResult::Restart));
        } else if let Some(chunk) = export.chunk.as_deref().cloned() {
            self.transaction.outputs.push(Output::new_pull_reply(
                peer,
                &pull,
                PullResult::Chunk(chunk),
            ));
        } else if export.remaining_chunk_count == 0 && export.fenced_at.is_none() {
            self.send_operation(RegisterOperation::Read(pull.route.account));
        } else {
            self.send_chunk(hosting)?;
            self.push_chunks(hosting)?;
        }
        Ok(())
    }

    /// Sends chunks ahead of their requests while they wait in no queue, and in any case once the copy
    /// has outlasted the account's initial size: that of a busy account might otherwise never end.
    fn push_chunks(&mut self, hosting: Hosting) -> Result {
        let chunk_bytes = self.transaction.config.chunk_bytes;
        // One chunk replaces the acknowledged one, and the other widens the window.
        for _ in 0..2 {
            let Some(export) = &self.export else { break };
            let others =
                self.transfers.exports.values().filter(|other| other.account() != self.account);
            let is_lagging =
                export.pull.chunk_index > export.initial_bytes / chunk_bytes as u64 + LAG_CHUNKS;
            let may_push = (is_lagging || export.delays.has_spare_capacity())
                && export.remaining_chunk_count > 0
                && export.fenced_at.is_none()
                && export.pushed_count == export.next_chunks.len()
                && export.pushed_count
                    < MAX_PUSHED_CHUNKS
                        .saturating_sub(others.map(|other| other.next_chunks.len()).sum())
                && self.transaction.host.get_transit_time(export.pull.route.home)
                    < MAX_PUSH_TRANSIT_TIME;
            if !may_push {
                break;
            }
            let Some((chunk, export)) = self.build_chunk(hosting)?.zip(self.export.as_mut()) else {
                break;
            };
            export.next_chunks.push_back(Arc::new(chunk.clone()));
            // The chunk that ends the pre-copy may be small, and would overtake the others on the link.
            if export.remaining_chunk_count > 0 {
                export.pushed_count += 1;
                export.delays.record_send(self.transaction.runtime.uptime);
                let chunk_index = export.pull.chunk_index + export.pushed_count as u64;
                let pull = Pull { chunk_index, ..export.pull };
                self.transaction.outputs.push(Output::new_pull_reply(
                    pull.route.home,
                    &pull,
                    PullResult::Chunk(chunk),
                ));
            }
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
        let export = self.export.as_mut();
        let Some(export) = export.filter(|export| export.chunk.is_none()) else { return Ok(()) };
        export.fenced_at = Some(self.transaction.runtime.uptime);
        hosting.fence_epoch = Some(fence_epoch);
        entry.hosting = Some(hosting);
        self.transaction.record_rule(Rule::Fenced);
        self.send_chunk(hosting)
    }

    /// Returns the relay that may hold a release, unless a restart has lost the export.
    pub(super) fn get_fence_destination(&self) -> Option<RelayId> {
        self.export.as_ref()?.get_fence_destination()
    }

    /// A fence whose export a restart has lost counts as timed out.
    pub(super) fn is_fence_timed_out(&self) -> bool {
        let fenced_at = self.export.as_ref().and_then(|export| export.fenced_at);
        fenced_at
            .is_none_or(|fenced_at| self.transaction.runtime.uptime >= fenced_at + FENCE_TIMEOUT)
    }

    fn start_export(&mut self, hosting: Hosting, pull: Pull) -> Result {
        let destination = pull.route.home;
        // The account's own move displaces a standby one, unless that may have been committed.
        self.export.take_if(|export| {
            export.pull.route.standby && export.fenced_at.is_none() && !pull.route.standby
        });
        let current_destination = self.export.as_ref().map(|export| export.pull.route.home);
        let refusal = if pull.route.standby && !self.is_offered_to(destination) {
            Some(PullResult::NotOffered)
        } else {
            (pull.chunk_index > 0).then_some(PullResult::Restart)
        };
        if let Some(refusal) = refusal {
            self.transaction.outputs.push(Output::new_pull_reply(destination, &pull, refusal));
        } else if current_destination.is_some_and(|current| current != destination) {
            // The first of two concurrent moves proceeds; the register decides the other.
        } else if let Some(fence_epoch) = hosting.fence_epoch {
            // The destination starts again, so it will not use the release.
            self.abort_move(&hosting.route, fence_epoch);
        } else if self.cooldown_until.is_none()
            && (current_destination.is_some() || self.has_export_capacity())
        {
            self.transaction.with_account(hosting, |account| account.save_grace_progress())?;
            let version = self.transaction.host.get_protocol_version(destination);
            self.export = Some(Export::new(pull, self.transaction.runtime.uptime, version));
            self.send_chunk(hosting)?;
        }
        Ok(())
    }

    fn has_export_capacity(&self) -> bool {
        let (exports, chunk_bytes) =
            (&self.transfers.exports, self.transaction.config.chunk_bytes as u64);
        let chunks = exports.values().filter_map(|export| export.chunk.as_ref());
        let held_bytes: u64 = chunks.map(|chunk| chunk.estimated_bytes.min(chunk_bytes)).sum();
        exports.len() < MAX_EXPORTS && held_bytes / MAX_FULL_CHUNKS < chunk_bytes
    }

    /// Answers the export's newest request.
    fn send_chunk(&mut self, hosting: Hosting) -> Result {
        if let Some((chunk, export)) = self.build_chunk(hosting)?.zip(self.export.as_mut()) {
            export.chunk = Some(Arc::new(chunk.clone()));
            export.delays.record_send(self.transaction.runtime.uptime);
            let pull = export.pull;
            self.transaction.outputs.push(Output::new_pull_reply(
                pull.route.home,
                &pull,
                PullResult::Chunk(chunk),
            ));
        }
        Ok(())
    }

    /// Reads the export's next chunk. Damage, or a row that the destination must not get, ends the export.
    fn build_chunk(&mut self, hosting: Hosting) -> Result<Option<Chunk>> {
        let Some(mut export) = self.export.take() else { return Ok(None) };
        let (rows, header) = self.transaction.with_account(hosting, |account| {
            Ok((account.read_changed_rows(&mut export), account.header.clone()))
        })?;
        if export.protocol_version < 4 && header.get_attachment_usage().is_some() {
            self.record_export_failure(format!(
                "the account has attachments, so it can move only to a relay of protocol version 4, \
                 and {} has version 3",
                export.pull.route.home
            ));
            return Ok(None);
        }
        let mut rows = match rows {
            Ok(rows) => rows,
            Err(row) => return self.handle_export_error(hosting, row).map(|()| None),
        };
        if self.refuse_invalid_envelope(&export, &rows)
            || self.refuse_deleted_account(&export, &header)
        {
            return Ok(None);
        }
        self.export_failure = None;
        if export.protocol_version < 4 {
            rows.retain(|row| row.key[0] != RowKind::BlockChanges as u8);
            rows.iter_mut().for_each(Version3::convert_to_version_3);
        }
        let is_complete = export.record_chunk(&rows);
        if hosting.fence_epoch.is_none() {
            self.transaction.record_rule(Rule::ChunkPreCopied);
        }
        let destination = export.pull.route.home;
        let release = hosting.fence_epoch.filter(|_| is_complete).map(|fence_epoch| {
            let (account, rank) = (hosting.route.account, hosting.route.rank());
            let source = self.transaction.config.exporter.unwrap_or(self.transaction.config.relay);
            self.transaction.host.sign_release(Release {
                account,
                rank,
                fence_epoch,
                source,
                destination,
                digest: export.digest,
            })
        });
        let estimated_bytes = header.timeline_bytes
            + header.outbox_bytes
            + header.get_attachment_bytes()
            + header.flow_record_count * FLOW_ROW_BYTES;
        if export.pull.chunk_index == 0 {
            export.initial_bytes = estimated_bytes;
        }
        self.export = Some(export);
        Ok(Some(Chunk { rows, estimated_bytes, release }))
    }

    /// Returns whether `rows` have an invalid envelope and the destination has protocol version 3.
    /// That relay would expire it although a copy with a tag may have been appended. The destination
    /// repeats its copy, which succeeds once the message is resolved.
    fn refuse_invalid_envelope(&mut self, export: &Export, rows: &[Row]) -> bool {
        #[cfg(feature = "mutants")]
        if crate::Mutant::ExportInvalidEnvelope.is_enabled(&self.transaction) {
            return false;
        }
        if export.protocol_version >= 4 {
            return false;
        }
        let Some(key) = find_invalid_envelope(rows, self.transaction.host) else { return false };
        self.record_export_failure(format!(
            "unresolved message {key} has an invalid signature, so the account can move only to a \
             relay of protocol version 4, and {} has version 3",
            export.pull.route.home
        ));
        true
    }

    /// Returns whether a drain or takeover would reopen an account that an operator has deleted, because
    /// protocol version 3 has no such state. Only its user may do that.
    fn refuse_deleted_account(&mut self, export: &Export, header: &Header) -> bool {
        let route = &export.pull.route;
        let is_refused =
            export.protocol_version < 4 && route.standby && header.is_erased() && !header.is_closed;
        if is_refused {
            self.record_export_failure(format!(
                "the account is deleted, so it can move only to a relay of protocol version 4, and {} \
                 has version 3",
                route.home
            ));
        }
        is_refused
    }

    fn record_export_failure(&mut self, cause: String) {
        if self.transfers.export_failures.len() < MAX_EXPORT_FAILURES {
            self.export_failure =
                Some((cause, self.transaction.runtime.uptime + EXPORT_FAILURE_RETENTION));
        }
    }

    /// Fails unless `row` is a timeline entry that every device has acknowledged. That entry is
    /// trimmed early, and the destination's next request starts the copy again.
    fn handle_export_error(&mut self, hosting: Hosting, row: UnreadableRow) -> Result {
        let ReadError::Damaged(mut cause) = row.error else { return Err(row.error) };
        let account = self.account;
        if let Some(position) = row.position {
            if self.transaction.with_account(hosting, |copy| copy.trim_if_acknowledged(position))? {
                return self.transaction.report_damage(ReadError::Damaged(cause));
            }
            cause = format!(
                "unacknowledged timeline position {position}: {cause}. If that is permanent, run \
                 `vireo admin discard-entries {account} {position}`"
            );
        }
        let error = ReadError::Damaged(format!("{account} cannot move: {cause}"));
        self.record_export_failure(cause);
        Err(error)
    }
}

impl AccountTransaction<'_> {
    fn read_changed_rows(&mut self, export: &mut Export) -> Result<Vec<Row>, UnreadableRow> {
        let mut rows = Vec::new();
        let mut free_bytes = self.transaction.config.chunk_bytes;
        let mut add_row = |account: &mut Self, free_bytes: &mut usize, key: &[u8], value| {
            let row = account.export_row(key, value)?;
            let value_length = row.value.as_ref().map_or(0, |value| value.len());
            *free_bytes = free_bytes.saturating_sub(key.len() + value_length);
            rows.push(row);
            Ok::<_, ReadError>(())
        };
        // Changed rows follow the scan, so each is sent once, unless `dirty_keys` is large.
        if let Some(after) = export.cursor.take_if(|_| export.dirty_keys.len() < MAX_DIRTY_KEYS / 4)
        {
            for (_, table) in TRANSFERRED_TABLES {
                let limit = ScanLimit { row_count: usize::MAX, byte_count: free_bytes };
                let page = self.scan_table(table, &after, limit)?;
                export.cursor = page.cursor;
                for (key, value) in page.rows {
                    add_row(self, &mut free_bytes, &key, Some(value))?;
                    // Shared bodies can fill the chunk before the page ends.
                    if free_bytes == 0 && table == Table::Outbox {
                        export.cursor = Some(key);
                        break;
                    }
                }
                if export.cursor.is_some() {
                    break;
                }
            }
        }
        let mut dirty_keys = export.dirty_keys.iter().skip(export.sent_key_count).cloned();
        while free_bytes > 0
            && let Some(key) = dirty_keys.next()
        {
            let table =
                Table::from_repr(key[StorageId::BYTE_COUNT]).expect("the key is an account's row");
            let value = self.transaction.state.get(table.keyspace(), &key)?;
            add_row(self, &mut free_bytes, &key, value)?;
            export.sent_key_count += 1;
        }
        Ok(rows)
    }

    fn scan_table(
        &mut self,
        table: Table,
        after: &[u8],
        limit: ScanLimit,
    ) -> Result<Page<()>, UnreadableRow> {
        let prefix = self.storage.table_prefix::<()>(table);
        Ok(match (table, count_rows(&self.header, table)) {
            (Table::Timeline, _) => self.scan_timeline(after, limit)?,
            (Table::Attachments | Table::AttachmentChunks, _)
                if self.header.get_attachment_usage().is_none() =>
            {
                Page::new(Vec::new(), limit)
            }
            // The index may be incomplete, so its damage prevents no move.
            (Table::MessageIndex, _) => {
                ignore_damage(self.transaction.scan_prefix(&prefix, after, limit))?
                    .unwrap_or_else(|| Page::new(Vec::new(), limit))
            }
            (_, Some(row_count)) => {
                self.transaction.scan_counted_rows(&prefix, row_count, after, limit)?
            }
            (_, None) => self.transaction.scan_prefix(&prefix, after, limit)?,
        })
    }
}

/// Bounds the accounts that a partition fences at once. A distant drain needs this many.
const MAX_EXPORTS: usize = 4096;
/// Bounds the memory of a partition's exports, each of which keeps its last chunk.
const MAX_FULL_CHUNKS: u64 = 64;
/// By how many chunks a copy may exceed the account's initial size before chunks are pushed.
const LAG_CHUNKS: u64 = 4;
/// For all exports of a partition. Allows 80 MiB/s at a round trip of 100 ms.
const MAX_PUSHED_CHUNKS: usize = 15;
/// A link with a longer transit time is limited by its bandwidth.
const MAX_PUSH_TRANSIT_TIME: Duration = Duration::from_secs(3);
const MAX_DIRTY_KEYS: usize = 200_000;
/// Ends the pre-copy of an account that changes as fast as it is copied.
const MAX_CATCH_UP_CHUNKS: u32 = 64;
const FENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// Above the destination's longest interval between two requests.
const IDLE_TIMEOUT: Duration = Duration::from_secs(12);
const FLOW_ROW_BYTES: u64 = 100;
const MAX_EXPORT_FAILURES: usize = 4096;
/// For this long, a drain does not offer the account again.
const EXPORT_FAILURE_RETENTION: Duration = Duration::from_secs(300);
