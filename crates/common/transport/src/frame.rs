//! Frames: a big-endian `u32` length, then that many bytes holding one postcard value.

use std::io;
use std::marker::PhantomData;

use bytes::{Buf, BufMut, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_util::codec::{Decoder, Encoder};

/// A [`tokio_util::codec`] codec that decodes `Incoming` values and encodes `Outgoing` values.
#[derive(Debug)]
pub struct FrameCodec<Incoming, Outgoing = Incoming> {
    max_frame_length: usize,
    types: PhantomData<fn(Outgoing) -> Incoming>,
}

impl<Incoming, Outgoing> FrameCodec<Incoming, Outgoing> {
    /// Creates a codec that refuses frames over `max_frame_length` bytes in both directions.
    pub fn new(max_frame_length: usize) -> Self {
        Self { max_frame_length: max_frame_length.min(u32::MAX as usize), types: PhantomData }
    }

    fn check_length(&self, frame_length: usize) -> Result<(), FrameError> {
        let max_frame_length = self.max_frame_length;
        if frame_length > max_frame_length {
            return Err(FrameError::TooLong { frame_length, max_frame_length });
        }
        Ok(())
    }
}

impl<Incoming: DeserializeOwned, Outgoing> Decoder for FrameCodec<Incoming, Outgoing> {
    type Item = Incoming;
    type Error = FrameError;

    fn decode(&mut self, buffer: &mut BytesMut) -> Result<Option<Incoming>, FrameError> {
        let Some((header, rest)) = buffer.split_first_chunk() else { return Ok(None) };
        let frame_length = u32::from_be_bytes(*header) as usize;
        self.check_length(frame_length)?;
        // The buffer grows with the bytes received, not with the length that the peer declares.
        let Some(frame) = rest.get(..frame_length) else { return Ok(None) };
        let (value, trailing) = postcard::take_from_bytes(frame)?;
        if !trailing.is_empty() {
            return Err(FrameError::TrailingBytes { byte_count: trailing.len() });
        }
        buffer.advance(HEADER_LENGTH + frame_length);
        Ok(Some(value))
    }
}

impl<Incoming, Outgoing: Serialize> Encoder<Outgoing> for FrameCodec<Incoming, Outgoing> {
    type Error = FrameError;

    /// Appends one frame. On an error, `buffer` is unchanged.
    fn encode(&mut self, value: Outgoing, buffer: &mut BytesMut) -> Result<(), FrameError> {
        let start = buffer.len();
        buffer.put_u32(0);
        let result = postcard::to_io(&value, buffer.writer()).map(drop).map_err(FrameError::from);
        let frame_length = buffer.len() - start - HEADER_LENGTH;
        buffer[start..][..HEADER_LENGTH].copy_from_slice(&(frame_length as u32).to_be_bytes());
        result.and(self.check_length(frame_length)).inspect_err(|_| buffer.truncate(start))
    }
}

/// Why a frame could not be read or written. After a read error the connection must be closed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum FrameError {
    #[error("frame length {frame_length} exceeds the maximum of {max_frame_length} bytes")]
    TooLong { frame_length: usize, max_frame_length: usize },
    #[error("malformed frame: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("malformed frame: {byte_count} bytes follow the value")]
    TrailingBytes { byte_count: usize },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<FrameError> for io::Error {
    fn from(error: FrameError) -> Self {
        match error {
            FrameError::Io(error) => error,
            error => Self::new(io::ErrorKind::InvalidData, error),
        }
    }
}

const HEADER_LENGTH: usize = size_of::<u32>();
