//! Notices bytes that have arrived but complete no frame yet.
//!
//! It works below TLS, because one TLS record takes 4 s at 32 kbit/s.

use std::fmt;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::{LINK_MONITOR, LossWatch};

/// The result of a read that also ends when a part of a frame arrives.
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival<T> {
    /// The result of the read.
    Complete(T),
    /// Bytes have arrived, and the read needs more.
    Partial,
}

/// Observes the reads of one [`MonitoredStream`] from above the layers that wrap it.
#[derive(Clone, Debug, Default)]
pub struct ArrivalMonitor {
    has_new_bytes: Arc<AtomicBool>,
}

impl ArrivalMonitor {
    /// Waits for `read`, which must be cancel safe, or for a partial arrival. Cancel safe.
    pub async fn wait_for_arrival<T>(&self, read: impl Future<Output = T>) -> Arrival<T> {
        let mut read = pin!(read);
        std::future::poll_fn(|context| self.classify_poll(read.as_mut().poll(context))).await
    }

    /// Converts the result of polling a read from the stream.
    pub fn classify_poll<T>(&self, poll: Poll<T>) -> Poll<Arrival<T>> {
        let has_new_bytes = self.has_new_bytes.load(Relaxed);
        self.has_new_bytes.store(false, Relaxed);
        match poll {
            Poll::Pending if has_new_bytes => Poll::Ready(Arrival::Partial),
            poll => poll.map(Arrival::Complete),
        }
    }
}

/// A socket whose reads an [`ArrivalMonitor`] observes.
pub struct MonitoredStream<S> {
    stream: S,
    monitor: ArrivalMonitor,
    replacer: Option<Replacer<S>>,
    loss_watch: Option<LossWatch>,
}

type Replacer<S> = Box<dyn FnMut(&S) -> Option<S> + Send + Sync>;

impl<S: fmt::Debug> fmt::Debug for MonitoredStream<S> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.stream.fmt(formatter)
    }
}

impl<S> MonitoredStream<S> {
    /// Wraps `stream`.
    pub fn new(stream: S) -> Self {
        Self { stream, monitor: ArrivalMonitor::default(), replacer: None, loss_watch: None }
    }

    /// Returns the stream's monitor.
    pub fn monitor(&self) -> &ArrivalMonitor {
        &self.monitor
    }

    /// Returns the wrapped stream.
    pub fn get_ref(&self) -> &S {
        &self.stream
    }

    /// Calls `replacer` before each read and write. It may return another handle of the same socket.
    #[cfg(unix)]
    pub(crate) fn set_replacer(
        &mut self,
        replacer: impl FnMut(&S) -> Option<S> + Send + Sync + 'static,
    ) {
        self.replacer = Some(Box::new(replacer));
    }

    fn prepare_stream(&mut self, context: &Context<'_>) -> &mut S {
        if let Some(stream) = self.replacer.as_mut().and_then(|replacer| replacer(&self.stream)) {
            self.stream = stream;
            // The old handle may have held the waker of the other direction.
            context.waker().wake_by_ref();
        }
        &mut self.stream
    }
}

impl MonitoredStream<TcpStream> {
    /// Makes the retransmissions of this node-to-node connection evidence of congestion.
    pub(crate) fn watch_retransmissions(&mut self) {
        self.loss_watch = LINK_MONITOR.watch_socket(&self.stream);
    }

    /// Returns the watch of a node-to-node connection, for the next owner of its socket.
    pub fn into_loss_watch(self) -> Option<LossWatch> {
        self.loss_watch
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MonitoredStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        let result = Pin::new(self.prepare_stream(context)).poll_read(context, buffer);
        if buffer.filled().len() > previous_length {
            self.monitor.has_new_bytes.store(true, Relaxed);
        }
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MonitoredStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.prepare_stream(context)).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.prepare_stream(context)).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, StreamExt};
    use tokio::io::AsyncWriteExt;
    use tokio_util::codec::FramedRead;

    use super::*;
    use crate::FrameCodec;

    #[tokio::test]
    async fn each_part_of_a_frame_is_one_arrival() {
        let (mut writer, reader) = tokio::io::duplex(64);
        let mut frames = FramedRead::new(MonitoredStream::new(reader), FrameCodec::<u8>::new(1));
        let monitor = frames.get_ref().monitor().clone();
        for (bytes, expected) in [
            (&[0, 0, 0][..], Some(Arrival::Partial)),
            (&[], None),
            (&[1, 7], Some(Arrival::Complete(7))),
            (&[], None),
        ] {
            writer.write_all(bytes).await.unwrap();
            let read = async { frames.next().await.unwrap().unwrap() };
            assert_eq!(monitor.wait_for_arrival(read).now_or_never(), expected);
        }
    }
}
