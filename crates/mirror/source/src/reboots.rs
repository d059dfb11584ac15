//! Continues a segment without the directory, after a reboot of the relay or of a mirror.
//! See `docs/restarts.md`.

use std::sync::Arc;

use tokio::time::sleep;
use vireo_mirror_rules::{Adoption, Source};
use vireo_protocol::Digest;
use vireo_protocol::mirror::{
    LogPosition, MirrorRegister, MirrorRequest, MirrorResponse, Reopening, Segment, SegmentHandle,
    SegmentMirror,
};
use vireo_protocol::node_query::SnapshotReport;
use vireo_storage::read_uptime_ms;

use crate::client::{Connection, MirrorError};
use crate::link::Link;
use crate::local::StoreHandle;
use crate::notes::{Note, OUTAGE_INTERVAL};
use crate::pipeline::Pipeline;
use crate::restore::{RestoreError, Restorer};
use crate::resumption::DIRECTORY_TIMEOUT;
use crate::start::Writer;
use crate::{MirrorSource, SourceError, SourceNode};

/// A segment that the previous process had left unsealed, and that only this one can write now.
pub(crate) struct ReopenedSegment {
    /// Its last segment has the new handles.
    register: MirrorRegister,
    note: Note,
    /// How far this machine's uptime is at most ahead of the clock of the note's mirror.
    clock_offset_ms: i64,
    /// The longest log of any mirror.
    mirrored: LogPosition,
    /// The highest index of which any mirror has a block.
    last_index: u64,
}

impl MirrorSource {
    /// Waits until the mirrors have reopened the last segment of `register` for this process.
    /// Returns `None` if they never can. `file_id` is that of the register's file. Cancel safe.
    pub(crate) async fn reopen_after_reboot(
        &self,
        (mut register, file_id): (MirrorRegister, Digest),
        node: &impl SourceNode,
    ) -> Option<ReopenedSegment> {
        let (epoch, segment) = (register.epoch, register.segments.last_mut()?);
        let (mut previous, descriptors) = (None, node.list_stored_descriptors());
        let is_cut_off = |report: &SnapshotReport| !report.reaches_directory;
        let (note, clock_offset_ms) = loop {
            let current = self.find_note(segment, file_id).await;
            let is_unchanged = current.as_ref().map(|(note, _)| note) == previous.as_ref();
            match current {
                Some(current)
                    if is_unchanged
                        && self.confirm_segment(descriptors.clone(), epoch, is_cut_off).await =>
                {
                    break current;
                }
                current => previous = current.map(|(note, _)| note),
            }
            sleep(if is_unchanged { OUTAGE_INTERVAL } else { DIRECTORY_TIMEOUT }).await;
        };
        let (mut mirrored, mut last_index) = (segment.base, 0);
        for SegmentMirror { address, boot_id } in &mut segment.mirrors {
            *boot_id = rand::random();
            let handle = SegmentHandle { id: segment.id, epoch: segment.epoch, boot_id: *boot_id };
            let reopen = async || {
                let mut connection = self.connect(address).await?;
                let index = connection.reopen_segment(Reopening::NewWriter(handle)).await?;
                Ok((index, connection.fetch_segments(MirrorRequest::ListSegments).await?))
            };
            let (index, summaries) = loop {
                match reopen().await {
                    Ok(answer) => break answer,
                    Err(MirrorError::Refused(_)) => return None,
                    Err(_) => sleep(OUTAGE_INTERVAL).await,
                }
            };
            let tail = summaries.iter().find(|summary| summary.id == handle.id)?.tail;
            mirrored = tail.filter(|tail| tail.index > mirrored.index).unwrap_or(mirrored);
            last_index = last_index.max(index);
        }
        Some(ReopenedSegment { register, note, clock_offset_ms, mirrored, last_index })
    }

    /// Gives the store and each mirror the longest log of them all, and continues the note's lease.
    pub(crate) async fn resume_after_reboot(
        self: &Arc<Self>,
        reopened: ReopenedSegment,
        store: &mut StoreHandle,
        node: &impl SourceNode,
    ) -> Result<Option<Writer>, SourceError> {
        let ReopenedSegment { register, note, clock_offset_ms, mirrored, last_index } = reopened;
        let (Some(local), Some(segment)) = (store.read_head(), register.segments.last()) else {
            return Ok(None);
        };
        let tail = if mirrored.index > local.tail.index { mirrored } else { local.tail };
        // A mirror would take another record with the index of an incomplete one for a duplicate.
        if last_index > tail.index
            || tail.index < note.confirmed_index
            || (local.writer_id != segment.writer_id && local.tail != segment.base)
        {
            return Ok(None);
        }
        if tail != local.tail {
            let adoption = Adoption { base: tail, mirrored, writer_id: segment.writer_id };
            let mut restorer = Restorer::new(self);
            match restorer
                .restore_store(store, &register, Some(local.tail), adoption, &[], false)
                .await
            {
                Ok(()) => {}
                Err(RestoreError::Fatal(error)) => return Err(error),
                Err(_) => return Ok(None),
            }
        }
        let mut mirrors = Vec::new();
        for mirror in &segment.mirrors {
            let Ok(mirror) = self.resume_mirror(segment, mirror, tail).await else {
                return Ok(None);
            };
            mirrors.push(mirror);
        }
        let rules = Source::resume_segment(&register, tail)
            .filter(|_| node.resume_exported_lease(&note.lease, clock_offset_ms));
        Ok(rules.map(|rules| {
            tracing::warn!(
                "the directory does not answer; continuing with the lease that a mirror has kept"
            );
            Writer { rules, register, mirrors }
        }))
    }

    /// Waits until the rebooted mirror of `link` has reopened its segment, unless that is sealed. If
    /// the directory answers, a switch ends this task first.
    pub(crate) async fn reopen_link(&self, pipeline: &Pipeline, link: &Link) -> Option<()> {
        let tail = pipeline.update_rules(|rules| rules.get_tail());
        let mut sequence = link.state.lock().synced_sequence;
        let synced = loop {
            let (records, last_sequence) = pipeline.list_records(sequence)?;
            match records.first() {
                Some(record) => break record.previous_position(),
                None if last_sequence == sequence => break tail,
                None => sequence = last_sequence,
            }
        };
        loop {
            sleep(OUTAGE_INTERVAL).await;
            let register = self.writer_records.register_file.get_register()?;
            let descriptors = self.options.descriptors.list_descriptors();
            // A witness that reaches the directory knows each decision that preceded the mirror's reboot.
            let is_informed =
                |report: &SnapshotReport| !report.reaches_directory || report.snapshot.is_some();
            if !self.confirm_segment(descriptors, register.epoch, is_informed).await {
                continue;
            }
            let synced_index =
                if synced == register.segments.last()?.base { 0 } else { synced.index };
            let Ok(mut connection) = self.connect(&link.address).await else { continue };
            match connection
                .reopen_segment(Reopening::SameWriter { handle: link.handle, synced_index })
                .await
            {
                Ok(_) => return Some(()),
                Err(MirrorError::Refused(_)) => return None,
                // A mirror of release ae6e30d closes the connection.
                Err(_) => sleep(DIRECTORY_TIMEOUT).await,
            }
        }
    }

    /// Returns the first note that the writer of the file `file_id` has left with a mirror that has
    /// run since, and the offset of that mirror's clock.
    async fn find_note(&self, segment: &Segment, file_id: Digest) -> Option<(Note, i64)> {
        for mirror in &segment.mirrors {
            let Ok(mut connection) = self.connect(&mirror.address).await else { continue };
            let uptime_ms = read_uptime_ms();
            if let Ok(answer) = connection.exchange_note(MirrorRequest::ReadNote).await
                && let Some(ciphertext) = answer.note
                && let Some(note) = self.derive_note_cipher().decrypt_value::<Note>(&ciphertext)
                && (note.file_id, note.mirror_boot_id) == (file_id, answer.boot_id)
            {
                return Some((note, uptime_ms.wrapping_sub(answer.uptime_ms).cast_signed()));
            }
        }
        None
    }
}

impl Connection {
    async fn reopen_segment(&mut self, reopening: Reopening) -> Result<u64, MirrorError> {
        match self.call(MirrorRequest::Reopen(reopening)).await? {
            MirrorResponse::Reopened { last_index } => Ok(last_index),
            _ => Err(MirrorError::UnexpectedResponse),
        }
    }
}
