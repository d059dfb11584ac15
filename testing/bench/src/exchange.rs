//! Ordered messages between the shards and the coordinator of one run.
//!
//! Each participant has one TCP connection to a router in the coordinator's process. The messages
//! are records and barriers; every participant runs its own fixed sequence of phases. There is no
//! authentication, so the router listens on loopback unless the command line gives an address.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};
use tokio_util::task::AbortOnDropHandle;

use crate::time::{Clock, Time};

const MAX_FRAME_BYTES: usize = 1 << 30;
/// Participants advance in lockstep, so a queue holds a few messages from each source.
const QUEUE_CAPACITY: usize = 16;
/// A shard on another machine may start this long before or after the coordinator.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(300);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(200);
/// The clock offset is taken from the fastest of this many round trips.
const CLOCK_SAMPLE_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
enum Frame {
    Hello {
        index: usize,
        shard_count: usize,
    },
    ClockRequest,
    ClockResponse(Time),
    /// `peer` is the destination on the way to the router, and the source on the way from it.
    Message {
        peer: usize,
        body: Bytes,
    },
}

/// One participant's connection. Shards have the indices `0..shard_count`, and the coordinator
/// has the index `shard_count`.
pub struct Exchange {
    /// The router's clock, as estimated by this participant.
    pub clock: Clock,
    shard_count: usize,
    writer: FrameWriter,
    inboxes: Vec<mpsc::Receiver<Bytes>>,
    clock_responses: mpsc::Receiver<Time>,
    _reader_task: AbortOnDropHandle<Result<()>>,
}

impl Exchange {
    /// Connects to the router at `address` as participant `index`.
    pub async fn connect(address: &str, index: usize, shard_count: usize) -> Result<Self> {
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        let stream = loop {
            match TcpStream::connect(address).await {
                Err(error)
                    if error.kind() == std::io::ErrorKind::ConnectionRefused
                        && Instant::now() < deadline =>
                {
                    tokio::time::sleep(CONNECT_RETRY_DELAY).await;
                }
                result => {
                    break result.with_context(|| {
                        format!("cannot connect to the coordinator at {address}")
                    })?;
                }
            }
        };
        let (reader, mut writer) = split_stream(stream)?;
        writer.write_frame(&Frame::Hello { index, shard_count }).await?;
        let (senders, inboxes): (Vec<_>, _) =
            (0..=shard_count).map(|_| mpsc::channel(QUEUE_CAPACITY)).unzip();
        let (clock_sender, clock_responses) = mpsc::channel(1);
        let reader_task = tokio::spawn(dispatch_frames(reader, senders, clock_sender));
        let mut exchange = Self {
            clock: Clock::new(Instant::now(), 0),
            shard_count,
            writer,
            inboxes,
            clock_responses,
            _reader_task: AbortOnDropHandle::new(reader_task),
        };
        exchange.synchronize_clock().await?;
        Ok(exchange)
    }

    /// Sets [`Self::clock`] to a new estimate, which removes the drift between two machines' clocks.
    pub async fn synchronize_clock(&mut self) -> Result<()> {
        let mut min_round_trip = Duration::MAX;
        for _ in 0..CLOCK_SAMPLE_COUNT {
            let sent_at = Instant::now();
            self.writer.write_frame(&Frame::ClockRequest).await?;
            let time = self
                .clock_responses
                .recv()
                .await
                .context("the coordinator closed the connection")?;
            let round_trip = sent_at.elapsed();
            if round_trip < min_round_trip {
                min_round_trip = round_trip;
                self.clock = Clock::new(sent_at + round_trip / 2, time);
            }
        }
        Ok(())
    }

    /// Shard: sends `value` to the coordinator's [`Self::gather_values`] and returns the value of
    /// its next [`Self::broadcast_value`].
    pub async fn call_coordinator<R: DeserializeOwned>(
        &mut self,
        value: &impl Serialize,
    ) -> Result<R> {
        self.send_value(self.shard_count, value).await?;
        receive_value(&mut self.inboxes[self.shard_count], self.shard_count).await
    }

    /// Shard: sends its last value to the coordinator and waits for the end of the run.
    pub async fn finish_run(mut self, value: &impl Serialize) -> Result<()> {
        self.send_value(self.shard_count, value).await?;
        self.inboxes[self.shard_count].recv().await;
        Ok(())
    }

    /// Shard: sends `values[i]` to shard `i` and returns the value from each shard.
    pub async fn exchange_values<T: Serialize + DeserializeOwned>(
        &mut self,
        values: Vec<T>,
    ) -> Result<Vec<T>> {
        for (destination, value) in values.into_iter().enumerate() {
            self.send_value(destination, &value).await?;
        }
        self.gather_values().await
    }

    /// Sends `value` to every shard.
    pub async fn broadcast_value(&mut self, value: &impl Serialize) -> Result<()> {
        for destination in 0..self.shard_count {
            self.send_value(destination, value).await?;
        }
        Ok(())
    }

    /// Returns the next value from every shard.
    pub async fn gather_values<T: DeserializeOwned>(&mut self) -> Result<Vec<T>> {
        Ok(self.gather_timed_values().await?.0)
    }

    /// Returns the next value from every shard, and how long each took to arrive.
    pub async fn gather_timed_values<T: DeserializeOwned>(
        &mut self,
    ) -> Result<(Vec<T>, Vec<Duration>)> {
        let started_at = Instant::now();
        let inboxes = self.inboxes[..self.shard_count].iter_mut().enumerate();
        let receipts = inboxes.map(|(source, inbox)| async move {
            anyhow::Ok((receive_value::<T>(inbox, source).await?, started_at.elapsed()))
        });
        Ok(try_join_all(receipts).await?.into_iter().unzip())
    }

    async fn send_value(&mut self, peer: usize, value: &impl Serialize) -> Result<()> {
        self.writer
            .write_frame(&Frame::Message { peer, body: postcard::to_stdvec(value)?.into() })
            .await
    }
}

async fn receive_value<T: DeserializeOwned>(
    inbox: &mut mpsc::Receiver<Bytes>,
    source: usize,
) -> Result<T> {
    let body = inbox
        .recv()
        .await
        .context("a shard or the coordinator exited before the end of the run")?;
    postcard::from_bytes(&body)
        .with_context(|| format!("malformed message from participant {source}"))
}

/// Starts the router on `address` and returns the bound address and the task. When one
/// participant disconnects, the task closes all connections, so that no participant waits forever.
pub async fn start_router(
    address: &str,
    shard_count: usize,
) -> Result<(SocketAddr, AbortOnDropHandle<Result<()>>)> {
    let listener =
        TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    let bound_address = listener.local_addr()?;
    Ok((bound_address, AbortOnDropHandle::new(tokio::spawn(route_messages(listener, shard_count)))))
}

async fn route_messages(listener: TcpListener, expected_shard_count: usize) -> Result<()> {
    let clock = Clock::new(Instant::now(), 0);
    let (senders, mut receivers): (Vec<_>, Vec<_>) = (0..=expected_shard_count)
        .map(|_| mpsc::channel::<Frame>(QUEUE_CAPACITY))
        .map(|(sender, receiver)| (sender, Some(receiver)))
        .unzip();
    let mut tasks = JoinSet::<Result<()>>::new();
    let mut handshakes = JoinSet::new();
    let deadline = tokio::time::Instant::now() + CONNECT_TIMEOUT;
    loop {
        let missing_indices =
            Vec::from_iter((0..expected_shard_count).filter(|&index| receivers[index].is_some()));
        let (hello, mut reader, mut writer) = tokio::select! {
            accepted = listener.accept() => {
                let (mut reader, writer) = split_stream(accepted?.0)?;
                handshakes.spawn(async move { (reader.read_frame().await, reader, writer) });
                continue;
            }
            Some(handshake) = handshakes.join_next() => handshake?,
            Some(result) = tasks.join_next() => return result?,
            () = tokio::time::sleep_until(deadline), if !missing_indices.is_empty() => {
                bail!("shards {missing_indices:?} did not connect within {CONNECT_TIMEOUT:?}")
            }
        };
        // A connection without a `Hello`, such as a port check, is no participant.
        let Ok(Frame::Hello { index, shard_count }) = hello else { continue };
        ensure!(
            shard_count == expected_shard_count,
            "shard {index} has --shard-count {shard_count}, expected {expected_shard_count}"
        );
        let receiver = receivers.get_mut(index).and_then(Option::take);
        let mut receiver = receiver
            .with_context(|| format!("--shard-index {index} is repeated or out of range"))?;
        tasks.spawn(async move {
            while let Some(frame) = receiver.recv().await {
                writer.write_frame(&frame).await?;
            }
            Ok(())
        });
        let senders = senders.clone();
        tasks.spawn(async move {
            loop {
                let (destination, frame) = match reader
                    .read_frame()
                    .await
                    .with_context(|| format!("shard {index} exited"))?
                {
                    Frame::Message { peer, body } => (peer, Frame::Message { peer: index, body }),
                    _ => (index, Frame::ClockResponse(clock.now())),
                };
                senders
                    .get(destination)
                    .context("message to an unknown participant")?
                    .send(frame)
                    .await?;
            }
        });
    }
}

/// Passes each frame from the router to the inbox of its source, or to `clock_responses`.
async fn dispatch_frames(
    mut reader: FrameReader,
    inboxes: Vec<mpsc::Sender<Bytes>>,
    clock_responses: mpsc::Sender<Time>,
) -> Result<()> {
    loop {
        match reader.read_frame().await? {
            Frame::Message { peer, body } => {
                inboxes.get(peer).context("message from an unknown participant")?.send(body).await?
            }
            Frame::ClockResponse(time) => clock_responses.send(time).await?,
            Frame::Hello { .. } | Frame::ClockRequest => bail!("the router sent a request"),
        }
    }
}

struct FrameReader(FramedRead<OwnedReadHalf, LengthDelimitedCodec>);

impl FrameReader {
    async fn read_frame(&mut self) -> Result<Frame> {
        Ok(postcard::from_bytes(&self.0.next().await.context("connection closed")??)?)
    }
}

struct FrameWriter(FramedWrite<OwnedWriteHalf, LengthDelimitedCodec>);

impl FrameWriter {
    async fn write_frame(&mut self, frame: &Frame) -> Result<()> {
        Ok(self.0.send(Bytes::from(postcard::to_stdvec(frame)?)).await?)
    }
}

fn split_stream(stream: TcpStream) -> Result<(FrameReader, FrameWriter)> {
    // Keepalive ends the connection of a machine that has vanished.
    let keepalive =
        TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    let (reader, writer) = stream.into_split();
    let codec = *LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES);
    Ok((FrameReader(codec.new_read(reader)), FrameWriter(codec.new_write(writer))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn routes_values_and_reports_disconnected_shard() {
        let (address, _router) = start_router("127.0.0.1:0", 2).await.unwrap();
        let address = address.to_string();
        let mut first = Exchange::connect(&address, 0, 2).await.unwrap();
        let mut second = Exchange::connect(&address, 1, 2).await.unwrap();
        let received =
            tokio::try_join!(first.exchange_values(vec![1, 2]), second.exchange_values(vec![3, 4]));
        assert_eq!(received.unwrap(), (vec![1, 3], vec![2, 4]));
        drop(second);
        let error = first.gather_values::<u8>().await.unwrap_err();
        assert!(error.to_string().contains("exited"), "{error}");
    }

    #[tokio::test]
    async fn ignores_a_connection_without_hello() {
        let (address, _router) = start_router("127.0.0.1:0", 1).await.unwrap();
        drop(TcpStream::connect(address).await.unwrap());
        let mut shard = Exchange::connect(&address.to_string(), 0, 1).await.unwrap();
        assert_eq!(shard.exchange_values(vec![7]).await.unwrap(), [7]);
    }

    #[tokio::test(start_paused = true)]
    async fn names_the_shards_that_never_connect_despite_a_silent_connection() {
        let (address, router) = start_router("127.0.0.1:0", 2).await.unwrap();
        let _silent = std::net::TcpStream::connect(address).unwrap();
        let error = router.await.unwrap().unwrap_err();
        assert_eq!(error.to_string(), "shards [0, 1] did not connect within 300s");
    }

    #[tokio::test]
    async fn synchronization_removes_clock_drift() {
        const DRIFT: Time = 86_400 * crate::time::SECOND;
        let (address, _router) = start_router("127.0.0.1:0", 1).await.unwrap();
        let mut shard = Exchange::connect(&address.to_string(), 0, 1).await.unwrap();
        shard.clock = shard.clock.with_origin(DRIFT);
        shard.synchronize_clock().await.unwrap();
        assert!(shard.clock.now().abs() < DRIFT / 100, "{:?}", shard.clock);
    }

    #[tokio::test]
    async fn refuses_mismatched_shard_count() {
        let (address, router) = start_router("127.0.0.1:0", 2).await.unwrap();
        assert!(Exchange::connect(&address.to_string(), 0, 3).await.is_err());
        let error = router.await.unwrap().unwrap_err();
        assert_eq!(error.to_string(), "shard 0 has --shard-count 3, expected 2");
    }
}
