//! Bulk transfers: checkpoint parts to a mirror, and authenticated reads from it.

use std::pin::pin;

use tokio::sync::mpsc;
use tokio::time::Instant;
use vireo_mirror_rules::{
    ChainKey, Cipher, Coverage, IntegrityError, LogRange, PackId, PartLabel, Record, RecordDecoder,
    Refresh, SegmentCopy,
};
use vireo_protocol::mirror::{
    Block, FRAME_BLOCK_BYTES, LogPosition, MirrorAddress, MirrorRefusal, MirrorRegister,
    MirrorRequest, MirrorResponse, ReadRange, SegmentHandle, SegmentId, SegmentSummary,
};
use vireo_storage::{Database, FORMAT_VERSION};

use crate::client::{Connection, MirrorError};
use crate::{MirrorSource, run_blocking};

/// One request of a restore or a check.
#[derive(Clone, Copy)]
pub(crate) struct PlannedRead {
    pub mirror_index: usize,
    pub segment: SegmentId,
    pub range: ReadRange,
    /// An upper bound on its size.
    pub byte_count: u64,
    /// The end of a part's hash chain.
    part_tail: Option<LogPosition>,
    /// The id and the page count of a pack. Its read yields no record, and only authenticates it.
    pub pack: Option<(PackId, u64)>,
}

/// A [`PlannedRead`] in progress.
pub(crate) struct RecordReader<'a> {
    connection: &'a mut Connection,
    read: PlannedRead,
    cipher: Cipher,
    decoder: RecordDecoder,
    page_count: u64,
    last_index: u64,
    last_position: Option<LogPosition>,
}

/// Returns the reads of the log after `index`, if `coverage` has all of it.
pub(crate) fn plan_log_reads(coverage: &Coverage, index: u64) -> Option<Vec<PlannedRead>> {
    let convert_range = |LogRange { copy, first_index, last_index }| PlannedRead {
        mirror_index: copy.mirror_index,
        segment: copy.segment,
        range: ReadRange::Log { first_index, last_index },
        byte_count: copy.log_bytes,
        part_tail: None,
        pack: None,
    };
    Some(coverage.get_log_after(index)?.into_iter().map(convert_range).collect())
}

/// Returns the reads of the whole state, if `coverage` is complete.
pub(crate) fn plan_full_reads(coverage: &Coverage) -> Option<Vec<PlannedRead>> {
    let has_image = coverage.find_image().is_some();
    let parts = coverage.parts.iter().filter(|(_, part)| part.label.pack.is_some() == has_image);
    let parts = parts.map(|(copy, part)| PlannedRead {
        mirror_index: copy.mirror_index,
        segment: copy.segment,
        range: ReadRange::Part(part.id),
        byte_count: part.byte_count,
        part_tail: Some(part.label.tail),
        pack: part.label.pack.as_ref().map(|label| (label.id, label.page_count)),
    });
    let log = plan_log_reads(coverage, coverage.checkpoint_index)?;
    coverage.is_complete.then(|| parts.chain(log).collect())
}

/// Returns the blocks of `records` in at least one frame.
pub(crate) fn encrypt_frames(cipher: &Cipher, records: &[Record]) -> Vec<Vec<Block>> {
    let (mut frames, mut frame, mut frame_bytes) = (Vec::new(), Vec::new(), 0);
    for block in records.iter().flat_map(|record| cipher.encrypt_record(record)) {
        if frame_bytes >= FRAME_BLOCK_BYTES {
            frames.push(std::mem::take(&mut frame));
            frame_bytes = 0;
        }
        frame_bytes += block.get_max_encoded_length();
        frame.push(block);
    }
    frames.push(frame);
    frames
}

impl MirrorSource {
    pub(crate) fn convert_summaries(
        &self,
        register: &MirrorRegister,
        mirror_index: usize,
        summaries: &[SegmentSummary],
    ) -> Vec<SegmentCopy> {
        SegmentCopy::from_summaries(register, mirror_index, summaries, |segment, part| {
            self.get_read_cipher(segment).decrypt_value(&part.label)
        })
    }

    /// Sends the rows of the last checkpoint from `start_key` on as one part. Returns the key at
    /// which the next part starts, or `None` after the last row. With `refresh`, it may omit rows.
    pub(crate) async fn upload_part(
        &self,
        connection: &mut Connection,
        handle: SegmentHandle,
        start_key: Vec<u8>,
        refresh: Option<Refresh>,
    ) -> Result<Option<Vec<u8>>, MirrorError> {
        let (database, chain_key) = (self.options.database.clone(), self.chain_key.clone());
        let cipher = Cipher::derive(&self.options.key, handle.id);
        self.send_part(connection, move |send_request| {
            encode_part(&database, &chain_key, &cipher, handle, start_key, refresh, send_request)
        })
        .await
    }

    /// Runs `encode` on another thread, and sends the requests that it passes to its argument.
    pub(crate) async fn send_part<T: Send + 'static>(
        &self,
        connection: &mut Connection,
        encode: impl FnOnce(&dyn Fn(MirrorRequest) -> Result<(), MirrorError>) -> Result<T, MirrorError>
        + Send
        + 'static,
    ) -> Result<T, MirrorError> {
        let (request_sender, mut requests) = mpsc::channel(2);
        let encode = pin!(run_blocking(move || encode(&|request| request_sender
            .blocking_send(request)
            .map_err(|_| MirrorError::Silent))));
        let (window, mut unanswered) = mpsc::channel::<Option<Instant>>(UPLOAD_WINDOW_FRAME_COUNT);
        let Connection { requests: writer, responses, is_image_mirror, frame_delay, .. } =
            connection;
        let send = async move {
            while let Some(request) = requests.recv().await {
                let Ok(slot) = window.reserve().await else { break };
                let mut is_full_frame = false;
                if let MirrorRequest::WritePart { blocks, .. } = &request {
                    let byte_count: usize = blocks.iter().map(|block| block.ciphertext.len()).sum();
                    self.update_status(|status| {
                        status.checkpoint_bytes += byte_count as u64;
                        status.image_mirror_bytes +=
                            if *is_image_mirror { byte_count as u64 } else { 0 };
                    });
                    self.pace_bulk_transfer(byte_count).await;
                    is_full_frame = byte_count >= FRAME_BLOCK_BYTES;
                }
                slot.send(is_full_frame.then(Instant::now));
                writer.send(request).await?;
            }
            Ok(())
        };
        let receive = async {
            while let Some(sent_at) = unanswered.recv().await {
                responses.receive().await?;
                if let Some(sent_at) = sent_at {
                    let delay = frame_delay.record_latency(Instant::now(), sent_at.elapsed());
                    self.bulk_rate.lock().record_frame_delay(delay);
                }
            }
            Ok(())
        };
        Ok(tokio::try_join!(encode, send, receive)?.0)
    }

    /// Reads what a restore would read from `mirror`, whose own checksums cannot expose it.
    pub(crate) async fn read_back(
        &self,
        connection: &mut Connection,
        mirror: &MirrorAddress,
        reads: Vec<PlannedRead>,
    ) -> Result<(), MirrorError> {
        for read in reads {
            let read_all = async {
                let mut reader = self.start_read(connection, read).await?;
                while reader.receive_records().await?.is_some() {}
                Ok(())
            };
            if let Err(error) = read_all.await {
                return Err(self.report_damage(mirror, read.segment, error).await);
            }
        }
        Ok(())
    }

    /// If the `error` of a read of listed data shows damage, logs that, and tells `mirror` to mark
    /// `segment`. Returns the error, for which [`MirrorError::is_damage`] then holds.
    pub(crate) async fn report_damage(
        &self,
        mirror: &MirrorAddress,
        segment: SegmentId,
        error: MirrorError,
    ) -> MirrorError {
        let error = match error {
            MirrorError::Refused(MirrorRefusal::NotFound) => IntegrityError::Missing(0).into(),
            error => error,
        };
        if error.is_damage() {
            tracing::error!("{mirror} has failed a check: {error}");
            self.update_status(|status| status.damage_count += 1);
            if let Ok(mut connection) = self.connect(mirror).await {
                // Without the mark, the next check finds the damage again.
                let _ = connection.call(MirrorRequest::ReportDamage(segment)).await;
            }
        }
        error
    }

    pub(crate) async fn start_read<'a>(
        &self,
        connection: &'a mut Connection,
        read: PlannedRead,
    ) -> Result<RecordReader<'a>, MirrorError> {
        let (first_index, last_index) = match read.range {
            ReadRange::Log { first_index, last_index } => (first_index, last_index),
            ReadRange::Part(_) => (1, read.part_tail.map_or(0, |tail| tail.index)),
        };
        connection.requests.send(MirrorRequest::Read(read.segment, read.range)).await?;
        let cipher = self.get_read_cipher(read.segment);
        let decoder = RecordDecoder::new(cipher.clone(), first_index);
        Ok(RecordReader {
            connection,
            read,
            cipher,
            decoder,
            page_count: 0,
            last_index,
            last_position: None,
        })
    }
}

impl RecordReader<'_> {
    /// Returns the next authentic records, or `None` once exactly the planned ones have arrived.
    pub async fn receive_records(&mut self) -> Result<Option<Vec<Record>>, MirrorError> {
        let mut records = Vec::new();
        let response = self.connection.responses.receive().await?;
        let is_done = response == MirrorResponse::Done;
        match response {
            MirrorResponse::Done => {}
            MirrorResponse::Blocks(blocks) => {
                for block in blocks {
                    match self.read.pack {
                        Some((id, _)) => {
                            self.cipher.decrypt_page(
                                id,
                                self.page_count,
                                &block,
                                &mut Vec::new(),
                            )?;
                            self.page_count += 1;
                        }
                        None => records.extend(self.decoder.add_block(block)?),
                    }
                }
            }
            _ => return Err(MirrorError::UnexpectedResponse),
        }
        self.last_position = records.last().map(Record::position).or(self.last_position);
        let received_index = self.decoder.next_index() - 1;
        let is_other_part =
            self.read.part_tail.zip(self.last_position).is_some_and(|(tail, last)| tail != last)
                || self.read.pack.is_some_and(|(_, page_count)| page_count != self.page_count);
        if received_index > self.last_index
            || (is_done && (received_index < self.last_index || is_other_part))
        {
            return Err(IntegrityError::Missing(self.decoder.next_index()).into());
        }
        Ok((!is_done).then_some(records))
    }
}

/// Reads and encrypts one part, and passes its requests to `send_request`. Blocks.
fn encode_part(
    database: &Database,
    chain_key: &ChainKey,
    cipher: &Cipher,
    handle: SegmentHandle,
    start_key: Vec<u8>,
    refresh: Option<Refresh>,
    send_request: impl Fn(MirrorRequest) -> Result<(), MirrorError>,
) -> Result<Option<Vec<u8>>, MirrorError> {
    let store_bytes = database.collect_statistics().disk_bytes;
    let part_bytes = (store_bytes / PART_COUNT).clamp(MIN_PART_BYTES, MAX_PART_BYTES);
    let open_range = || {
        let mut batches = database.read_checkpoint(&start_key);
        batches.limit_bytes(part_bytes);
        batches
    };
    let mut batches = open_range();
    let index = batches.position().index;
    let log_index = match refresh {
        Some(refresh) => refresh.choose_log_index(index, &open_range().sample_rows()?),
        None => None,
    };
    if let Some(log_index) = log_index {
        batches.omit_rows_after(log_index);
    }
    let mut tail = LogPosition { index: 0, hash: rand::random() };
    let mut pacer = database.create_pacer();
    for batch in &mut batches {
        pacer.pause_if_due(|| refresh.map_or(1.0, |refresh| refresh.lag));
        let record = chain_key.create_record(tail, batch?);
        tail = record.position();
        for blocks in encrypt_frames(cipher, &[record]) {
            send_request(MirrorRequest::WritePart { handle, blocks })?;
        }
    }
    let end_key = batches.find_end_key()?;
    let label = PartLabel {
        format_version: FORMAT_VERSION,
        index,
        start_key,
        end_key,
        tail,
        store_bytes,
        log_index,
        pack: None,
    };
    send_request(MirrorRequest::FinishPart { handle, label: cipher.encrypt_value(&label) })?;
    Ok(label.end_key)
}

/// A mirror holds about two parts more than a whole checkpoint while they are replaced.
const PART_COUNT: u64 = 16;
const MIN_PART_BYTES: u64 = 2 << 20;
const MAX_PART_BYTES: u64 = 1 << 30;
/// Unanswered frames wait in socket buffers, not in either process.
const UPLOAD_WINDOW_FRAME_COUNT: usize = 16;
