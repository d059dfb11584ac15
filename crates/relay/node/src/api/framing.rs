//! WebSocket messages (RFC 6455) over tungstenite's frame headers.
//!
//! tungstenite's own stream keeps its read and write buffers at their largest size for the life of
//! a connection. Here an idle connection has no buffer. See `journal/device-connections.md`.

use std::cell::Cell;
use std::io::Cursor;

use bytes::{Buf, BytesMut};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{ApiError, ErrorCode, RelayFrame};

thread_local! {
    /// The last buffer that a connection has emptied, which is still in the CPU's cache.
    static SPARE_BUFFER: Cell<Option<BytesMut>> = const { Cell::new(None) };
}

/// A complete message from a client.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Message {
    Binary(BytesMut),
    Ping(BytesMut),
    Pong,
    Close,
}

/// The bytes received from a client that are not yet a complete message.
#[derive(Default)]
pub(crate) struct MessageReader {
    received: BytesMut,
    /// The payload so far of a fragmented message.
    fragments: Option<BytesMut>,
}

impl MessageReader {
    /// Returns the buffer to which the connection appends the bytes that it receives. Call
    /// [`Self::take_message`] or [`Self::release_buffer`] afterwards.
    pub(crate) fn get_buffer(&mut self) -> &mut BytesMut {
        if self.received.capacity() == 0 {
            self.received = SPARE_BUFFER.take().unwrap_or_default();
        }
        &mut self.received
    }

    pub(crate) fn count_buffered_bytes(&self) -> usize {
        self.received.len() + self.fragments.as_ref().map_or(0, BytesMut::len)
    }

    /// Returns the next complete message. After an error, the connection must be closed.
    pub(crate) fn take_message(&mut self) -> Result<Option<Message>, ApiError> {
        while let Some((header, payload)) = self.take_frame()? {
            match (header.opcode, &mut self.fragments) {
                (OpCode::Control(_), _)
                    if !header.is_final || payload.len() > MAX_CONTROL_BYTES =>
                {
                    return Err(create_error("a control frame is fragmented or over 125 bytes"));
                }
                (OpCode::Control(Control::Ping), _) => return Ok(Some(Message::Ping(payload))),
                (OpCode::Control(Control::Pong), _) => return Ok(Some(Message::Pong)),
                (OpCode::Control(Control::Close), _) => return Ok(Some(Message::Close)),
                (OpCode::Data(Data::Binary), None) => self.fragments = Some(payload),
                (OpCode::Data(Data::Continue), Some(fragments)) => fragments.unsplit(payload),
                (opcode, _) => {
                    return Err(create_error(format!("expected a binary message, got {opcode}")));
                }
            }
            if header.is_final {
                return Ok(self.fragments.take().map(Message::Binary));
            }
        }
        self.release_buffer();
        Ok(None)
    }

    /// Leaves the buffer to the thread's next read, if it is empty.
    pub(crate) fn release_buffer(&mut self) {
        if self.received.is_empty() {
            let mut buffer = std::mem::take(&mut self.received);
            // Regains the capacity of the frames that have been split off and dropped.
            _ = buffer.try_reclaim(buffer.capacity() + 1);
            if (1..=MAX_SPARE_BUFFER_BYTES).contains(&buffer.capacity()) {
                SPARE_BUFFER.set(Some(buffer));
            }
        }
    }

    fn take_frame(&mut self) -> Result<Option<(FrameHeader, BytesMut)>, ApiError> {
        let mut cursor = Cursor::new(&self.received);
        let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(create_error)? else {
            return Ok(None);
        };
        let header_length = cursor.position() as usize;
        let length = usize::try_from(length).unwrap_or(usize::MAX);
        let fragments_length = self.fragments.as_ref().map_or(0, BytesMut::len);
        let message_length = length.saturating_add(fragments_length);
        ApiError::check_limit("WebSocket message length", message_length, MAX_FRAME_BYTES)?;
        let mask = header.mask.filter(|_| !(header.rsv1 || header.rsv2 || header.rsv3));
        let mask = mask.ok_or_else(|| create_error("it is unmasked or has a reserved bit set"))?;
        if self.received.len() < header_length + length {
            return Ok(None);
        }
        self.received.advance(header_length);
        let mut payload = self.received.split_to(length);
        if length > 2 * READ_BYTES {
            // Otherwise the start of the next frame would keep this one's memory allocated.
            self.received = self.received[..].into();
        }
        let (words, remainder) = payload.as_chunks_mut();
        for word in words {
            *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
        }
        remainder.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
        Ok(Some((header, payload)))
    }
}

/// Appends one unfragmented server message to `output`.
pub(crate) fn append_message(output: &mut Vec<u8>, opcode: OpCode, payload: &[u8]) {
    append_header(output, opcode, payload.len());
    output.extend_from_slice(payload);
}

/// Encodes `frame` into `output` as one message.
pub(crate) fn append_frame(output: &mut Vec<u8>, frame: &RelayFrame) {
    const INVARIANT: &str = "a frame has sequences of known length only";
    let length = postcard::serialize_with_flavor(frame, postcard::ser_flavors::Size::default());
    append_header(output, OpCode::Data(Data::Binary), length.expect(INVARIANT));
    postcard::to_io(frame, output).expect(INVARIANT);
}

fn append_header(output: &mut Vec<u8>, opcode: OpCode, payload_length: usize) {
    let (header, length) =
        (FrameHeader { opcode, ..FrameHeader::default() }, payload_length as u64);
    let spare_bytes = if output.is_empty() { SPARE_OUTPUT_BYTES } else { 0 };
    output.reserve(header.len(length) + payload_length + spare_bytes);
    header.format(length, output).expect("writing to a vector cannot fail");
}

fn create_error(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidRequest, format!("invalid WebSocket frame: {cause}"))
}

/// The plaintext of one full TLS record.
const READ_BYTES: usize = 16 * 1024;
/// Room for a receipt and a few responses, so that a write usually takes one allocation.
const SPARE_OUTPUT_BYTES: usize = 192;
/// An incomplete frame of any length may occupy this much.
const MAX_SPARE_BUFFER_BYTES: usize = 4096;
const MAX_CONTROL_BYTES: usize = 125;

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use tungstenite::protocol::frame::Frame;
    use tungstenite::protocol::{Role, WebSocket};

    use super::*;

    /// Encodes `payload` as a tungstenite client does, with a ping after the first of 2 fragments.
    fn encode_fragments(payload: &[u8], split_index: usize) -> Vec<u8> {
        let (first, second) = payload.split_at(split_index.min(payload.len()));
        let mut client = WebSocket::from_raw_socket(Cursor::new(Vec::new()), Role::Client, None);
        for frame in [
            Frame::message(first.to_vec(), OpCode::Data(Data::Binary), false),
            Frame::ping(vec![7]),
            Frame::message(second.to_vec(), OpCode::Data(Data::Continue), true),
        ] {
            client.send(tungstenite::Message::Frame(frame)).unwrap();
        }
        client.get_ref().get_ref().clone()
    }

    fn decode_messages(bytes: &[u8], chunk_length: usize) -> Result<Vec<Message>, ApiError> {
        let (mut reader, mut messages) = (MessageReader::default(), Vec::new());
        for chunk in bytes.chunks(chunk_length) {
            reader.get_buffer().extend_from_slice(chunk);
            while let Some(message) = reader.take_message()? {
                messages.push(message);
            }
        }
        Ok(messages)
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn fragments_are_reassembled(
            payload in vec(any::<u8>(), 0..600), split_index in 0..600usize, chunk_length in 1..700usize,
        ) {
            let expected = vec![Message::Ping([7][..].into()), Message::Binary(payload[..].into())];
            let bytes = encode_fragments(&payload, split_index);
            prop_assert_eq!(decode_messages(&bytes, chunk_length), Ok(expected));
        }

        #[test]
        fn damaged_input_decodes_independently_of_read_sizes(index in 0..30usize, byte: u8) {
            let mut bytes = encode_fragments(&[1; 200], 3);
            bytes[index] = byte;
            prop_assert_eq!(decode_messages(&bytes, 1), decode_messages(&bytes, bytes.len()));
        }
    }

    #[test]
    fn length_limit_covers_all_fragments() {
        let bytes = encode_fragments(&vec![0; MAX_FRAME_BYTES], 1000);
        assert_eq!(decode_messages(&bytes, READ_BYTES).unwrap().len(), 2);
        let bytes = encode_fragments(&vec![0; MAX_FRAME_BYTES + 1], 1000);
        assert_eq!(decode_messages(&bytes[..2000], 100).unwrap_err().code, ErrorCode::TooLarge);
    }
}
