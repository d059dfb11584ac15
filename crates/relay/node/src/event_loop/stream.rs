//! A non-blocking socket, with or without TLS.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd, RawFd};

use bytes::{Buf, BufMut, BytesMut};
use vireo_transport::LossWatch;

pub(super) const READ_BUFFER_BYTES: usize = 64 << 10;

/// What the events of an edge-triggered poll have shown of a socket's input.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Readiness {
    #[default]
    Empty,
    Readable,
    /// No further event will come, so reading continues until it fails.
    Closing,
    Unregistered,
}

impl Readiness {
    pub fn record_event(&mut self, event: &mio::event::Event) {
        if event.is_read_closed() || event.is_error() {
            *self = Self::Closing;
        } else if event.is_readable() && *self == Self::Empty {
            *self = Self::Readable;
        }
    }
}

/// The readiness of a task's socket, and the buffer that all tasks of its loop share.
pub(crate) struct SocketReader<'a> {
    pub(super) readiness: &'a mut Readiness,
    pub(super) buffer: &'a mut [u8],
}

impl SocketReader<'_> {
    /// Returns whether [`Stream::read`] may have a result. No event reports it again.
    pub fn is_readable(&self) -> bool {
        *self.readiness != Readiness::Empty
    }

    fn read_from(&mut self, mut socket: &TcpStream) -> io::Result<&[u8]> {
        let length = match *self.readiness {
            Readiness::Empty => return Ok(&[]),
            Readiness::Unregistered => return Err(io::Error::other("the socket is not polled")),
            Readiness::Readable | Readiness::Closing => match socket.read(self.buffer) {
                Ok(0) => return Err(create_closed_error()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                result => result?,
            },
        };
        // A short read has emptied the socket, which saves the read that would block.
        if length == 0 || (length < self.buffer.len() && *self.readiness == Readiness::Readable) {
            *self.readiness = Readiness::Empty;
        }
        Ok(&self.buffer[..length])
    }
}

pub(crate) struct Stream {
    socket: TcpStream,
    /// None for a plain connection.
    tls: Option<Tls>,
    /// Bytes for the socket, which precede the records that `tls` has queued.
    unsent: BytesMut,
    /// Bytes for the socket that wait for the first [`Self::queue_bytes`], and precede those.
    pub held_bytes: BytesMut,
    /// Present on a link to a peer.
    pub loss_watch: Option<LossWatch>,
}

struct Tls {
    connection: rustls::Connection,
    is_closed: bool,
}

impl Stream {
    /// Takes over a connection from Tokio, whose `socket` must not be used again. Appends the
    /// plaintext that `tls` has already decrypted to `received`.
    pub fn new(
        socket: impl AsFd,
        tls: Option<rustls::Connection>,
        received: &mut BytesMut,
    ) -> io::Result<Self> {
        let tls = match tls {
            Some(mut connection) => {
                // The callers write again only after a complete flush.
                connection.set_buffer_limit(None);
                let is_closed = take_plaintext(&mut connection, received)?;
                Some(Tls { connection, is_closed })
            }
            None => None,
        };
        let socket = socket.as_fd().try_clone_to_owned()?.into();
        let (unsent, held_bytes) = Default::default();
        Ok(Self { socket, tls, unsent, held_bytes, loss_watch: None })
    }

    pub fn get_socket(&self) -> RawFd {
        self.socket.as_raw_fd()
    }

    /// Makes at most one system call, and appends the plaintext to `received`. Returns whether any
    /// byte has arrived, even of an incomplete TLS record. The end of the stream is an error.
    pub fn read(
        &mut self,
        reader: &mut SocketReader<'_>,
        received: &mut BytesMut,
    ) -> io::Result<bool> {
        if let Some(Tls { is_closed: true, .. }) = self.tls {
            return Err(create_closed_error());
        }
        let mut bytes = reader.read_from(&self.socket)?;
        let has_arrival = !bytes.is_empty();
        match &mut self.tls {
            None => received.extend_from_slice(bytes),
            Some(Tls { connection, is_closed }) => {
                received.reserve(bytes.len());
                while !bytes.is_empty() && !*is_closed {
                    connection.read_tls(&mut bytes)?;
                    *is_closed = take_plaintext(connection, received)?;
                }
                if *is_closed {
                    *reader.readiness = Readiness::Closing;
                }
            }
        }
        Ok(has_arrival)
    }

    /// Queues `bytes` for [`Self::flush`].
    pub fn queue_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        if !self.held_bytes.is_empty() {
            self.unsent = std::mem::take(&mut self.held_bytes);
        }
        let Some(Tls { connection, .. }) = &mut self.tls else {
            self.unsent.extend_from_slice(bytes);
            return Ok(());
        };
        connection.writer().write_all(bytes)?;
        while !self.unsent.is_empty() && connection.wants_write() {
            connection.write_tls(&mut (&mut self.unsent).writer())?;
        }
        Ok(())
    }

    /// Queues the end of the TLS stream.
    pub fn queue_close(&mut self) {
        if let Some(Tls { connection, .. }) = &mut self.tls {
            connection.send_close_notify();
        }
    }

    /// Writes until nothing is queued or the socket is full, and returns the number of bytes. A
    /// full socket causes an event once it has room.
    pub fn flush(&mut self) -> io::Result<usize> {
        let mut byte_count = 0;
        while self.has_unsent_bytes() {
            let result = match &mut self.tls {
                Some(Tls { connection, .. }) if self.unsent.is_empty() => {
                    connection.write_tls(&mut SocketWriter(&self.socket))
                }
                _ => self.socket.write(&self.unsent).inspect(|&length| {
                    self.unsent.advance(length);
                    if self.unsent.is_empty() {
                        self.unsent = BytesMut::new();
                    }
                }),
            };
            match result {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => byte_count += result?,
            }
        }
        Ok(byte_count)
    }

    pub fn has_unsent_bytes(&self) -> bool {
        !self.unsent.is_empty()
            || (self.held_bytes.is_empty()
                && self.tls.as_ref().is_some_and(|tls| tls.connection.wants_write()))
    }

    /// See [`vireo_transport::flush_acknowledgement`].
    pub fn flush_acknowledgement(&self) {
        vireo_transport::flush_acknowledgement(&self.socket);
    }

    pub fn shut_down_output(&self) -> io::Result<()> {
        self.socket.shutdown(Shutdown::Write)
    }
}

/// Passes a single record to `send`, which skips the kernel's file layer, unlike `writev`.
struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match slices {
            [bytes] => self.0.write(bytes),
            _ => self.0.write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Decrypts the complete records. Returns whether the other side has ended the stream.
fn take_plaintext(
    connection: &mut rustls::Connection,
    received: &mut BytesMut,
) -> io::Result<bool> {
    let state = connection
        .process_new_packets()
        .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    let (mut reader, mut byte_count) = (connection.reader(), state.plaintext_bytes_to_read());
    while byte_count > 0 {
        let chunk = reader.fill_buf()?;
        let length = chunk.len();
        received.extend_from_slice(chunk);
        reader.consume(length);
        byte_count -= length;
    }
    Ok(state.peer_has_closed())
}

fn create_closed_error() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the other side has closed the connection")
}
