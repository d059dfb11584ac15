//! Answers the requests of one connection, in order.

use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::{FutureExt, SinkExt, StreamExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};
use tokio_util::codec::Framed;
use vireo_config::read_machine_tags;
use vireo_mirror_rules::MaskKey;
use vireo_protocol::RelayId;
use vireo_protocol::mirror::{
    Block, MAX_BLOCK_BYTES, MAX_MIRROR_FRAME_BYTES, MirrorRefusal, MirrorRequest, MirrorResponse,
    SegmentHandle,
};
use vireo_reliability::ProgressReporter;
use vireo_storage::MAX_OVERLAPPED_WRITES;
use vireo_transport::{Arrival, FrameCodec, MonitoredStream, ServerStream};

use crate::disk::SyncTicket;
use crate::service::Service;
use crate::transfer::Upload;

pub(crate) struct Connection<'a> {
    pub service: &'a Service,
    pub source: RelayId,
    pub frames: Framed<ServerStream, FrameCodec<MirrorRequest, MirrorResponse>>,
    pub upload: Option<Upload<'a>>,
    /// If the client is the exporter of `source`: the epoch to which its takeover raised the register.
    pub export_epoch: Option<u64>,
    admitted_handle: Option<SegmentHandle>,
    /// The answers that wait for the disk, in order.
    pending_answers: VecDeque<(SyncTicket, MirrorResponse)>,
}

pub(crate) async fn serve_connection(
    service: &Service,
    source: RelayId,
    mut stream: ServerStream,
) -> anyhow::Result<()> {
    // Moves the socket to this thread's runtime, so that the node's load does not delay it.
    let socket = stream.get_mut().0;
    let descriptor = socket.get_ref().as_fd().try_clone_to_owned()?;
    *socket = MonitoredStream::new(TcpStream::from_std(descriptor.into())?);
    let monitor = socket.monitor().clone();
    let frames = Framed::new(stream, FrameCodec::new(MAX_MIRROR_FRAME_BYTES));
    let mut connection = Connection {
        service,
        source,
        frames,
        upload: None,
        export_epoch: None,
        admitted_handle: None,
        pending_answers: VecDeque::new(),
    };
    let mut reporter = ProgressReporter::default();
    loop {
        let Connection { frames, pending_answers, .. } = &mut connection;
        let next_ticket = pending_answers.front().map(|(ticket, _)| ticket.wait_for_writes());
        let arrival = tokio::select! {
            biased;
            Some(_) = OptionFuture::from(next_ticket) => None,
            arrival = monitor.wait_for_arrival(frames.next()),
                if pending_answers.len() < MAX_OVERLAPPED_WRITES => Some(arrival),
        };
        let Some(arrival) = arrival else {
            connection.send_next_answer().await?;
            continue;
        };
        match arrival {
            Arrival::Complete(None) => return Ok(()),
            Arrival::Complete(Some(request)) => connection.answer_batch(request?).await?,
            Arrival::Partial if reporter.record_arrival(Instant::now()) => {
                connection.frames.send(MirrorResponse::Progress).await?;
            }
            Arrival::Partial => {}
        }
    }
}

impl Connection<'_> {
    /// Answers `request`, and any that were read ahead with it.
    async fn answer_batch(&mut self, request: MirrorRequest) -> anyhow::Result<()> {
        let mut next_request = Some(request);
        while let Some(request) = next_request.take() {
            let result = match request {
                MirrorRequest::Append { handle, sequence, blocks } if self.may_write() => self
                    .answer_appends(handle, sequence, blocks)
                    .await
                    .map(|request| next_request = request),
                request => match self.handle_request(request).await {
                    Ok(response) => self.send_durably(response).await,
                    Err(error) => Err(error),
                },
            };
            if let Err(error) = result {
                return self.send_refusal(error.downcast()?).await;
            }
        }
        Ok(())
    }

    /// Stores `blocks` together with the appends that have arrived behind them. Returns the request
    /// that has ended the batch, if any.
    async fn answer_appends(
        &mut self,
        handle: SegmentHandle,
        mut sequence: u64,
        mut blocks: Vec<Block>,
    ) -> anyhow::Result<Option<MirrorRequest>> {
        self.admit_handle(handle).await?;
        let (mut byte_count, mut append_count, mut next_request) =
            (sum_block_bytes(&blocks)?, 1, None);
        while byte_count < MAX_BATCH_BYTES
            && next_request.is_none()
            && let Some(request) = self.frames.next().now_or_never().flatten()
        {
            match request? {
                MirrorRequest::Append {
                    handle: next_handle,
                    sequence: next_sequence,
                    blocks: next_blocks,
                } if next_handle == handle => {
                    byte_count += sum_block_bytes(&next_blocks)?;
                    (sequence, append_count) = (next_sequence, append_count + 1);
                    blocks.extend(next_blocks);
                }
                request => next_request = Some(request),
            }
        }
        let service = self.service;
        service.check_quota(self.source, byte_count)?;
        let result = service.disk.borrow_mut().append_blocks(self.source, handle, &blocks);
        result.inspect_err(|_| service.disk_changed.notify_one())??;
        drop(blocks);
        if service.disk.borrow().has_unsynced_blocks() && service.has_other_writer(self.source) {
            // Lets the other sources add their appends to this sync.
            tokio::task::yield_now().await;
        }
        let answer = MirrorResponse::Synced { sequence, append_count };
        self.pending_answers.push_back((service.start_sync()?, answer));
        self.limit_urgent_transfer(byte_count).await?;
        Ok(next_request)
    }

    async fn handle_request(&mut self, request: MirrorRequest) -> anyhow::Result<MirrorResponse> {
        self.send_pending_answers().await?;
        self.authorize_request(&request)?;
        let (service, source) = (self.service, self.source);
        let list_segments = || {
            MirrorResponse::Segments(service.disk.borrow().rules.catalog().list_segments(source))
        };
        if let MirrorRequest::WritePart { handle, .. }
        | MirrorRequest::FinishPart { handle, .. }
        | MirrorRequest::Trim { handle, .. } = request
        {
            self.admit_handle(handle).await?;
        }
        match request {
            MirrorRequest::Append { .. } => unreachable!("answer_batch handles appends"),
            MirrorRequest::GetOffer => {
                return Ok(MirrorResponse::Offer(service.create_offer(source)));
            }
            MirrorRequest::GetMachineTags => {
                let tags = read_machine_tags(source, service.shared.options.key.to_id());
                return Ok(MirrorResponse::MachineTags(tags));
            }
            MirrorRequest::GetExportOffer { mask_key } => {
                let offer = self.sign_export_offer(MaskKey(mask_key))?;
                return Ok(MirrorResponse::ExportOffer(Box::new(offer)));
            }
            MirrorRequest::Export(relay) => self.start_export(relay).await?,
            MirrorRequest::StoreNote { handle, note } => {
                return service.store_note(source, handle, note);
            }
            MirrorRequest::ReadNote => return Ok(service.read_note(source)),
            MirrorRequest::Reopen(reopening) => return service.reopen_segment(source, reopening),
            MirrorRequest::ListSegments => return Ok(list_segments()),
            MirrorRequest::ListEpochs => {
                let epochs = service.disk.borrow().rules.catalog().list_epochs(source);
                return Ok(MirrorResponse::Epochs(epochs));
            }
            MirrorRequest::Seal { epoch } => {
                service.disk.borrow_mut().rules.seal_segments(source, epoch);
                service.save_seals()?;
                return Ok(list_segments());
            }
            MirrorRequest::WritePart { handle, blocks } => self.write_part(handle, blocks).await?,
            MirrorRequest::FinishPart { handle, label } => self.finish_part(handle, label).await?,
            MirrorRequest::Read(segment, range) => self.send_range(segment, range).await?,
            MirrorRequest::ReadPages { reads, is_urgent } => {
                return self.read_pages(reads, is_urgent).await;
            }
            MirrorRequest::Trim { handle, segment, through_index, part_ids } => {
                service.check_admission(source).await?;
                let rules = &mut service.disk.borrow_mut().rules;
                rules.trim_segment(source, handle, segment, through_index, part_ids)?;
                service.record_activity(source);
            }
            MirrorRequest::ReportDamage(segment) => {
                service.check_admission(source).await?;
                service.disk.borrow_mut().rules.mark_damaged((source, segment));
            }
        }
        Ok(MirrorResponse::Done)
    }

    /// Checks, once for each segment, that the source may open it.
    async fn admit_handle(&mut self, handle: SegmentHandle) -> Result<(), MirrorRefusal> {
        if self.admitted_handle != Some(handle) {
            self.service.check_epoch(self.source, handle).await?;
            self.service.acquire_slot(self.source)?;
            self.admitted_handle = Some(handle);
        }
        Ok(())
    }

    /// Accounts for commits or for pages that a request needs, and waits until the next may follow.
    pub async fn limit_urgent_transfer(&mut self, byte_count: u64) -> anyhow::Result<()> {
        let delay = self.service.bandwidth.borrow_mut().record_append(
            self.source,
            byte_count,
            Instant::now(),
        );
        self.report_throttling(delay).await
    }

    /// Accounts for a frame of a part or a read, and waits until the next may follow.
    pub async fn limit_bulk_transfer(&mut self, byte_count: u64) -> anyhow::Result<()> {
        let delay =
            self.service.bandwidth.borrow_mut().record_bulk_transfer(byte_count, Instant::now());
        self.report_throttling(delay).await
    }

    /// Waits for `delay`, and keeps the source from taking that for a failure.
    async fn report_throttling(&mut self, mut delay: Duration) -> anyhow::Result<()> {
        if !delay.is_zero() {
            self.send_pending_answers().await?;
        }
        while delay > THROTTLING_REPORT_INTERVAL {
            sleep(THROTTLING_REPORT_INTERVAL).await;
            self.frames.send(MirrorResponse::Progress).await?;
            delay -= THROTTLING_REPORT_INTERVAL;
        }
        if !delay.is_zero() {
            sleep(delay).await;
        }
        Ok(())
    }

    async fn send_durably(&mut self, response: MirrorResponse) -> anyhow::Result<()> {
        self.pending_answers.push_back((self.service.start_sync()?, response));
        self.send_pending_answers().await
    }

    async fn send_pending_answers(&mut self) -> anyhow::Result<()> {
        while !self.pending_answers.is_empty() {
            self.send_next_answer().await?;
        }
        Ok(())
    }

    async fn send_next_answer(&mut self) -> anyhow::Result<()> {
        let Some((ticket, response)) = self.pending_answers.pop_front() else { return Ok(()) };
        self.service.finish_sync(&ticket).await?;
        Ok(self.frames.send(response).await?)
    }

    /// Closing a socket with unread requests would reset it and could discard the refusal, so the
    /// source closes first.
    async fn send_refusal(&mut self, refusal: MirrorRefusal) -> anyhow::Result<()> {
        self.upload = None;
        self.send_durably(MirrorResponse::Refused(refusal.clone())).await?;
        let discard_requests = async { while let Some(Ok(_)) = self.frames.next().await {} };
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, discard_requests).await;
        Err(refusal.into())
    }
}

/// Returns the approximate stored size of `blocks`, unless one is too long.
pub(crate) fn sum_block_bytes(blocks: &[Block]) -> Result<u64, MirrorRefusal> {
    let sizes = blocks.iter().map(Block::get_max_encoded_length);
    if let Some(size) = sizes.clone().find(|&size| size > MAX_BLOCK_BYTES + 1024) {
        return Err(MirrorRefusal::Invalid(format!("a block has {size} bytes")));
    }
    Ok(sizes.sum::<usize>() as u64)
}

/// A sync covers this much and one more frame of each connection.
const MAX_BATCH_BYTES: u64 = 4 << 20;
/// A source suspects its mirror after four times this silence.
const THROTTLING_REPORT_INTERVAL: Duration = Duration::from_millis(100);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
