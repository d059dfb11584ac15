//! A start without the directory: it continues the segment of the previous process, as if that had
//! only been paused. See `docs/restarts.md`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use vireo_mirror_rules::{Cipher, LocalLog, Source};
use vireo_protocol::RelayId;
use vireo_protocol::mirror::{
    LogPosition, MirrorOperation, MirrorRefusal, MirrorRegister, MirrorRequest, Segment,
    SegmentHandle, SegmentMirror,
};
use vireo_storage::{RestartRecord, StoreError};

use crate::client::MirrorError;
use crate::local::{LocalStore, StoreHandle, read_records};
use crate::notes::RegisterFile;
use crate::start::Writer;
use crate::survey::OpenMirror;
use crate::transfer::encrypt_frames;
use crate::{MirrorSource, RETRY_BACKOFF, SourceError, SourceNode, run_blocking};

/// The restart records of a writer. Its register is large and rarely changes, so it has its own.
pub(crate) struct WriterRecords {
    register: Mutex<RestartRecord<Option<MirrorRegister>>>,
    /// The writer's id, and the last record that it may have sent.
    tail: Mutex<RestartRecord<(u64, LogPosition)>>,
    pub register_file: RegisterFile,
}

impl WriterRecords {
    pub fn new(relay: RelayId, data_directory: &Path) -> Self {
        Self {
            register_file: RegisterFile::new(relay, data_directory),
            register: RestartRecord::new(format!("register-{relay}")).into(),
            tail: RestartRecord::new(format!("tail-{relay}")).into(),
        }
    }

    /// Records that the last segment of `register` is active.
    pub fn store_register(&self, register: MirrorRegister) {
        self.register.lock().store_value(&Some(register.clone()));
        self.register_file.set_register(Some(register));
    }

    /// Call it before the record at `head` is sent to a mirror.
    pub fn store_tail(&self, head: LocalLog) {
        self.tail.lock().store_value(&(head.writer_id, head.tail));
    }

    /// Returns the register and tail of the previous process, if `store` is as that has left it. Only
    /// the lease's record expires.
    fn take_previous_writer(&self, store: &LocalStore) -> Option<(MirrorRegister, LogPosition)> {
        let register = self.register.lock().take_value(Duration::MAX)??;
        let (writer_id, tail) = self.tail.lock().take_value(Duration::MAX)?;
        let is_current = register.segments.last()?.writer_id == writer_id
            && store.read_head()?.tail == tail
            && is_store_intact(store);
        is_current.then_some((register, tail))
    }
}

impl MirrorSource {
    /// Keeps any later process from continuing the segment. Call it before a proposal is sent, because
    /// that may take effect after a crash.
    pub(crate) async fn withdraw_register(&self) -> Result<(), StoreError> {
        let records = self.writer_records.clone();
        records.register.lock().store_value(&None);
        records.register_file.set_register(None);
        run_blocking(move || records.register_file.update_file().map(drop)).await
    }

    /// Returns the writer of the previous process, unless the directory answers first.
    pub(crate) async fn resume_writer(
        self: &Arc<Self>,
        store: &mut StoreHandle,
        node: &impl SourceNode,
    ) -> Result<Option<Writer>, SourceError> {
        let previous = self.writer_records.take_previous_writer(store);
        let records = self.writer_records.clone();
        let stored = run_blocking(move || records.register_file.read_register()).await;
        let stored = stored.filter(|_| is_store_intact(store));
        if (previous.is_none() && stored.is_none()) || node.prepare_start().is_err() {
            return Ok(None);
        }
        let read_directory = self.call_directory(MirrorOperation::Read);
        let mut read_directory = std::pin::pin!(read_directory);
        if let Some((register, tail)) = previous {
            let writer = tokio::select! {
                biased;
                result = &mut read_directory => return result.map(|_| None),
                writer = self.resume_segment(register, tail) => writer,
            };
            if writer.is_some() && node.resume_service() {
                tracing::warn!(
                    "the directory does not answer; continuing from the previous process"
                );
                return Ok(writer);
            }
        }
        let Some(stored) = stored else { return Ok(None) };
        let reopened = tokio::select! {
            biased;
            result = &mut read_directory => return result.map(|_| None),
            reopened = self.reopen_after_reboot(stored, node) => reopened,
        };
        let Some(reopened) = reopened else { return Ok(None) };
        self.resume_after_reboot(reopened, store, node).await
    }

    /// Waits until every mirror has the log up to `tail`. Returns `None` if one can never continue.
    async fn resume_segment(&self, register: MirrorRegister, tail: LogPosition) -> Option<Writer> {
        let rules = Source::resume_segment(&register, tail)?;
        let segment = register.segments.last()?;
        sleep(DIRECTORY_TIMEOUT).await;
        let mut failure_count = 0;
        let mirrors = loop {
            let mut attempts = Vec::new();
            for mirror in &segment.mirrors {
                attempts.push(self.resume_mirror(segment, mirror, tail));
            }
            match try_join_all(attempts).await {
                Ok(mirrors) => break mirrors,
                Err(
                    error @ (MirrorError::Lagging | MirrorError::Refused(MirrorRefusal::Sealed)),
                ) => {
                    tracing::warn!(%error, "a mirror cannot continue, so the start needs the directory");
                    return None;
                }
                Err(_) => sleep(RETRY_BACKOFF.compute_delay(failure_count)).await,
            }
            failure_count += 1;
        };
        Some(Writer { rules, register, mirrors })
    }

    pub(crate) async fn resume_mirror(
        &self,
        segment: &Segment,
        SegmentMirror { address, boot_id }: &SegmentMirror,
        tail: LogPosition,
    ) -> Result<OpenMirror, MirrorError> {
        let handle = SegmentHandle { id: segment.id, epoch: segment.epoch, boot_id: *boot_id };
        let mut connection = self.connect(address).await?;
        self.check_machine(&mut connection, address).await?;
        let summaries = connection.fetch_segments(MirrorRequest::ListSegments).await?;
        let summary = summaries.iter().find(|summary| summary.id == segment.id);
        let mirrored = summary.and_then(|summary| summary.tail).unwrap_or(segment.base);
        let (database, chain_key) = (self.options.database.clone(), self.chain_key.clone());
        let records = run_blocking(move || read_records(&database, &chain_key, mirrored, tail));
        let records = records.await.ok_or(MirrorError::Lagging)?;
        // There is at least one frame, which a sealed segment refuses.
        for blocks in encrypt_frames(&Cipher::derive(&self.options.key, segment.id), &records) {
            connection.append_blocks(handle, blocks).await?;
        }
        Ok(OpenMirror { address: address.clone(), handle, connection })
    }
}

fn is_store_intact(store: &LocalStore) -> bool {
    store.log.is_ok() && !store.has_unmirrored_commits() && !store.database.has_found_damage()
}

/// Above the duration of an election, so that a start outside an outage takes the usual path.
pub(crate) const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(2);
