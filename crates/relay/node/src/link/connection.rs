//! One connection to a peer: its reader, its writer and the credits that it grants.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::BytesMut;
use futures_util::StreamExt;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::codec::{Encoder, FramedRead};
use tokio_util::sync::CancellationToken;
use vireo_core::Input;
use vireo_protocol::{PROTOCOL_VERSION, PeerMessage, PullReply, PullResult};
use vireo_transport::{FrameCodec, FrameError};

use super::frame::{LinkFrame, create_link_codec};
use super::peer::Peer;
use super::read_limit::ReadLimits;
use crate::Leader;
use crate::partition::Completion;

/// A connection whose two sides have exchanged `Hello`.
pub(super) struct Channel {
    reader: FrameReader,
    writer: Box<dyn AsyncWrite + Send + Unpin>,
}

impl Channel {
    pub async fn negotiate(
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
    ) -> anyhow::Result<Self> {
        let (reader, writer) = tokio::io::split(stream);
        let mut channel = Self {
            reader: FramedRead::new(Box::new(reader), create_link_codec()),
            writer: Box::new(writer),
        };
        let mut hello = BytesMut::new();
        create_link_codec()
            .encode(LinkFrame::Hello { protocol_versions: vec![PROTOCOL_VERSION] }, &mut hello)?;
        channel.writer.write_all(&hello).await?;
        channel.writer.flush().await?;
        let frame = tokio::time::timeout(HELLO_TIMEOUT, channel.reader.next())
            .await
            .context("no Hello frame")?;
        let LinkFrame::Hello { protocol_versions } =
            frame.context("the peer's node is not serving")??
        else {
            bail!("the first frame is not Hello");
        };
        let listed_versions = &protocol_versions[..protocol_versions.len().min(16)];
        ensure!(
            protocol_versions.contains(&PROTOCOL_VERSION),
            "no common protocol version: the peer has {listed_versions:?}, this relay has [{PROTOCOL_VERSION}]"
        );
        Ok(channel)
    }
}

type FrameReader = FramedRead<Box<dyn AsyncRead + Send + Unpin>, FrameCodec<LinkFrame>>;

/// Returns the next frame. An idle link does not keep the buffer that its longest frame needed.
async fn read_frame(reader: &mut FrameReader) -> Option<Result<LinkFrame, FrameError>> {
    std::future::poll_fn(|context| {
        let frame = reader.poll_next_unpin(context);
        if frame.is_pending() && reader.read_buffer().is_empty() {
            *reader.read_buffer_mut() = BytesMut::with_capacity(IDLE_READ_BUFFER_BYTES);
        }
        frame
    })
    .await
}

/// The shared state of a running connection.
pub(crate) struct Connection {
    pub opened_at: Instant,
    /// Whether the relay with the lower id dialed it. It wins when both sides dial at once.
    pub is_preferred: bool,
    pub closing: CancellationToken,
    /// The weighted size of the peer's recent deliveries, which decays exponentially.
    pub recent_bytes: AtomicU64,
    /// The peer's share of the receive budget.
    pub window_bytes: AtomicU64,
    is_credit_requested: AtomicBool,
    completed_bytes: AtomicU64,
    /// The highest `completed_bytes + window_bytes` that the peer has been told.
    granted_bytes: AtomicU64,
    read_limits: Arc<ReadLimits>,
    output_queued: Notify,
}

/// A received frame's share of the receive budget, which dropping returns.
pub(crate) struct Permit {
    connection: Arc<Connection>,
    credit_bytes: u64,
    memory_bytes: u64,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.connection.read_limits.release_memory(self.memory_bytes);
        if self.credit_bytes > 0 {
            self.connection.completed_bytes.fetch_add(self.credit_bytes, Relaxed);
            self.connection.wake_writer();
        }
    }
}

impl Connection {
    pub fn new(is_preferred: bool, read_limits: Arc<ReadLimits>, window_bytes: u64) -> Self {
        Self {
            opened_at: Instant::now(),
            is_preferred,
            closing: CancellationToken::new(),
            recent_bytes: AtomicU64::new(0),
            window_bytes: AtomicU64::new(window_bytes),
            is_credit_requested: AtomicBool::new(true),
            completed_bytes: AtomicU64::new(0),
            granted_bytes: AtomicU64::new(0),
            read_limits,
            output_queued: Notify::new(),
        }
    }

    pub fn wake_writer(&self) {
        self.output_queued.notify_one();
    }

    /// Runs until the connection fails, or returns `Ok` once either side has closed it.
    pub(super) async fn run(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        peer: &Arc<Peer>,
        mut channel: Channel,
    ) -> anyhow::Result<()> {
        let read_frames = async {
            let mut guard = self.read_limits.lock().await;
            let frames_per_second = leader.relay.config.peers.max_frames_per_second;
            loop {
                guard.admit_frame(frames_per_second, || self.get_read_limit()).await;
                let Some(frame) = read_frame(&mut channel.reader).await else { return Ok(()) };
                self.handle_frame(leader, peer, frame?)?;
            }
        };
        tokio::select! {
            result = read_frames => result,
            result = self.write_frames(leader, peer, channel.writer) => result,
            () = self.closing.cancelled() => Ok(()),
        }
    }

    async fn write_frames(
        &self,
        leader: &Leader,
        peer: &Peer,
        mut writer: impl AsyncWrite + Unpin,
    ) -> anyhow::Result<()> {
        let mut reported_credit = (0, 0);
        let mut receipt_due_at = Instant::now();
        loop {
            let (mut buffer, bulk_frame, has_credit_again) = {
                let mut state = peer.state.lock();
                if self.closing.is_cancelled() {
                    return Ok(());
                }
                (
                    std::mem::take(&mut state.buffer),
                    state.bulk_frames.pop_front(),
                    state.take_credit_signal(),
                )
            };
            if has_credit_again {
                leader.broadcast_input(&Input::CreditAvailable(peer.id));
            }
            let credit @ (completed_bytes, window_bytes) =
                (self.completed_bytes.load(Relaxed), self.window_bytes.load(Relaxed));
            if self.is_credit_requested.swap(false, Relaxed)
                | (std::mem::replace(&mut reported_credit, credit) != credit)
            {
                self.granted_bytes.fetch_max(completed_bytes + window_bytes, Relaxed);
                create_link_codec()
                    .encode(LinkFrame::Credit { completed_bytes, window_bytes }, &mut buffer)?;
            }
            buffer.unsplit(bulk_frame.unwrap_or_default());
            if buffer.is_empty() {
                self.output_queued.notified().await;
                continue;
            }
            if receipt_due_at <= Instant::now()
                && let Some(receipt) = leader.relay.lease.get_receipt()
            {
                receipt_due_at = Instant::now() + RECEIPT_INTERVAL;
                create_link_codec().encode(LinkFrame::Receipt(receipt), &mut buffer)?;
            }
            leader.relay.metrics.peer_sent_bytes.inc_by(buffer.len() as u64);
            writer.write_all(&buffer).await?;
            writer.flush().await?;
        }
    }

    fn handle_frame(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        peer: &Arc<Peer>,
        frame: LinkFrame,
    ) -> anyhow::Result<()> {
        let mut state = peer.state.lock();
        state.awaiting_since = None;
        match frame {
            LinkFrame::Hello { .. } => bail!("a second Hello frame"),
            LinkFrame::Receipt(_) if peer.id == leader.relay.id => {}
            LinkFrame::Receipt(receipt) if receipt.relay == peer.id => {
                state.receipt = Some(receipt)
            }
            LinkFrame::Receipt(receipt) => ensure!(
                leader.relay.lease.check_receipt(receipt),
                "the peer's receipt shows a rollback"
            ),
            LinkFrame::Credit { .. } if self.closing.is_cancelled() => {}
            LinkFrame::Credit { completed_bytes, window_bytes } => {
                state.credit.update_grant(completed_bytes, window_bytes);
                if state.take_credit_signal() {
                    leader.broadcast_input(&Input::CreditAvailable(peer.id));
                }
            }
            LinkFrame::Ping => {
                self.is_credit_requested.store(true, Relaxed);
                self.wake_writer();
            }
            LinkFrame::Message(PeerMessage::OfferMove(_))
                if !leader.relay.admits_offer_from(peer.id) => {}
            LinkFrame::Message(message) => {
                drop(state);
                let credit_bytes = message.get_credit_bytes();
                let weight = if message.is_backlog() { 1 } else { LIVE_DEMAND_WEIGHT };
                self.recent_bytes.fetch_add(weight * credit_bytes as u64, Relaxed);
                let permit = self.acquire_permit(credit_bytes, get_chunk_bytes(&message));
                leader
                    .send_input(Input::Peer { peer: peer.id, message }, Completion::Permit(permit));
            }
            LinkFrame::KeyRequest(request_id, query) => {
                drop(state);
                let permit = self.acquire_permit(0, size_of_val(&query.claim_devices[..]));
                leader.answer_key_request(peer.id, request_id, query, permit);
            }
            LinkFrame::KeyResponse(request_id, result) => {
                // The requester may have timed out.
                if let Some(sender) = state.key_requests.remove(&request_id) {
                    let _ = sender.send(result);
                }
            }
        }
        Ok(())
    }

    /// Small deliveries occupy more memory than credit, hence the factor.
    fn get_read_limit(&self) -> u64 {
        2 * self.granted_bytes.load(Relaxed).saturating_sub(self.completed_bytes.load(Relaxed))
            + READ_AHEAD_BYTES
    }

    fn acquire_permit(self: &Arc<Self>, credit_bytes: usize, other_bytes: usize) -> Permit {
        let memory_bytes = (credit_bytes + other_bytes).max(size_of::<Input>()) as u64;
        self.read_limits.reserve_memory(memory_bytes);

        Permit { connection: self.clone(), credit_bytes: credit_bytes as u64, memory_bytes }
    }
}

/// Returns the memory that the rows of a move chunk occupy; 0 for any other message.
pub(crate) fn get_chunk_bytes(message: &PeerMessage) -> usize {
    let PeerMessage::PullReply(PullReply { result: PullResult::Chunk(chunk), .. }) = message else {
        return 0;
    };
    let data_bytes: usize = chunk
        .rows
        .iter()
        .map(|row| row.key.len() + row.value.as_ref().map_or(0, |value| value.len()))
        .sum();
    data_bytes + size_of_val(&chunk.rows[..])
}

/// Backlog fills any window, so without a weight a peer with much live traffic would get the same
/// window as every other peer with a backlog.
const LIVE_DEMAND_WEIGHT: u64 = 64;
/// Leaves room for replies, which need no credit.
const READ_AHEAD_BYTES: u64 = 256 << 10;
const IDLE_READ_BUFFER_BYTES: usize = 4 << 10;
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// A receipt accompanies other frames at most this often.
const RECEIPT_INTERVAL: Duration = Duration::from_secs(1);
