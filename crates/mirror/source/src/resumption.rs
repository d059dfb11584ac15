//! A start without the directory: it continues the segment of the previous process, as if that had
//! only been paused. See `docs/restarts.md`.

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
use vireo_storage::RestartRecord;

use crate::client::MirrorError;
use crate::local::{LocalStore, read_records};
use crate::start::Writer;
use crate::survey::OpenMirror;
use crate::transfer::encrypt_frames;
use crate::{MirrorSource, RETRY_BACKOFF, SourceError, SourceNode, run_blocking};

/// The restart records of a writer. Its register is large and rarely changes, so it has its own.
pub(crate) struct WriterRecords {
    register: Mutex<RestartRecord<Option<MirrorRegister>>>,
    /// The writer's id, and the last record that it may have sent.
    tail: Mutex<RestartRecord<(u64, LogPosition)>>,
}

impl WriterRecords {
    pub fn new(relay: RelayId) -> Self {
        Self {
            register: RestartRecord::new(format!("register-{relay}")).into(),
            tail: RestartRecord::new(format!("tail-{relay}")).into(),
        }
    }

    /// Records that the last segment of `register` is active. Pass `None` before a proposal is sent,
    /// because that may take effect after a crash.
    pub fn store_register(&self, register: Option<MirrorRegister>) {
        self.register.lock().store_value(&register);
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
            && store.log.is_ok()
            && store.read_head()?.tail == tail
            && !store.has_unmirrored_commits()
            && !store.database.has_found_damage();
        is_current.then_some((register, tail))
    }
}

impl MirrorSource {
    /// Returns the writer of the previous process, unless the directory answers first.
    pub(crate) async fn resume_writer(
        &self,
        store: &LocalStore,
        node: &impl SourceNode,
    ) -> Result<Option<Writer>, SourceError> {
        let previous = self.writer_records.take_previous_writer(store);
        let Some((register, tail)) = previous.filter(|_| node.prepare_start().is_ok()) else {
            return Ok(None);
        };
        let writer = tokio::select! {
            biased;
            result = self.call_directory(MirrorOperation::Read) => result.map(|_| None)?,
            writer = self.resume_segment(register, tail) => writer,
        };
        Ok(writer.filter(|_| node.resume_service()).inspect(|_| {
            tracing::warn!("the directory does not answer; continuing from the previous process");
        }))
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

    async fn resume_mirror(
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

/// Above the duration of an election, so that a start outside an outage takes the usual path.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(2);
