//! Lets the last messages of a TLS handshake share a packet with the first data of their side.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// While [`WriteHold`] is set, keeps the written bytes until a read has to wait for the other side.
/// Bytes that remain when it is cleared join the next write.
pub struct HeldWrites<S> {
    stream: S,
    hold: WriteHold,
    /// At most `MAX_HELD_BYTES` and one write.
    held_bytes: BytesMut,
}

/// Whether a connection holds its writes. It starts cleared.
#[derive(Clone, Default)]
pub struct WriteHold(Arc<AtomicBool>);

impl WriteHold {
    /// Starts or ends the holding of writes.
    pub fn set_held(&self, is_held: bool) {
        self.0.store(is_held, Relaxed);
    }

    fn is_held(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl<S: AsyncWrite + Unpin> HeldWrites<S> {
    /// Wraps `stream`.
    pub fn new(stream: S, hold: WriteHold) -> Self {
        Self { stream, hold, held_bytes: BytesMut::new() }
    }

    /// Returns the wrapped stream.
    pub fn get_ref(&self) -> &S {
        &self.stream
    }

    /// Returns the stream, and the bytes that must precede all others on it.
    pub fn into_parts(self) -> (S, BytesMut) {
        (self.stream, self.held_bytes)
    }

    fn poll_release(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.held_bytes.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.held_bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.held_bytes.advance(length),
            }
        }
        self.held_bytes = BytesMut::new();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for HeldWrites<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if result.is_pending() && self.hold.is_held() {
            ready!(self.poll_release(context))?;
        }
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for HeldWrites<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.held_bytes.len() > MAX_HELD_BYTES {
            ready!(self.poll_release(context))?;
        }
        if self.held_bytes.is_empty() && !self.hold.is_held() {
            return Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        }
        slices.iter().for_each(|slice| self.held_bytes.extend_from_slice(slice));
        Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.hold.is_held() {
            ready!(self.poll_release(context))?;
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_release(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// The initial congestion window.
const MAX_HELD_BYTES: usize = 14 << 10;

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    use super::*;

    fn create_pair() -> (HeldWrites<DuplexStream>, WriteHold, DuplexStream) {
        let ((server, client), hold) = (duplex(4 * MAX_HELD_BYTES), WriteHold::default());
        hold.set_held(true);
        (HeldWrites::new(server, hold.clone()), hold, client)
    }

    async fn write_and_flush(server: &mut HeldWrites<DuplexStream>, bytes: &[u8]) {
        server.write_all(bytes).await.unwrap();
        server.flush().await.unwrap();
    }

    fn read_available(client: &mut DuplexStream) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(4 * MAX_HELD_BYTES);
        client.read_buf(&mut bytes).now_or_never();
        bytes
    }

    #[tokio::test]
    async fn held_bytes_leave_only_before_a_wait_or_with_the_next_unheld_write() {
        let (mut server, hold, mut client) = create_pair();
        write_and_flush(&mut server, b"flight").await;
        client.write_u8(1).await.unwrap();
        server.read_u8().await.unwrap();
        assert_eq!(read_available(&mut client), b"");
        assert!(server.read_u8().now_or_never().is_none());
        assert_eq!(read_available(&mut client), b"flight");

        write_and_flush(&mut server, b"tickets ").await;
        hold.set_held(false);
        write_and_flush(&mut server, b"response").await;
        assert_eq!(read_available(&mut client), b"tickets response");

        hold.set_held(true);
        write_and_flush(&mut server, b"101").await;
        assert_eq!(server.into_parts().1, &b"101"[..]);
        assert_eq!(read_available(&mut client), b"");
    }

    #[tokio::test]
    async fn held_bytes_are_bounded() {
        let (mut server, _, mut client) = create_pair();
        write_and_flush(&mut server, &[0; MAX_HELD_BYTES + 1]).await;
        write_and_flush(&mut server, b"next").await;
        assert_eq!(read_available(&mut client).len(), MAX_HELD_BYTES + 1);
    }
}
