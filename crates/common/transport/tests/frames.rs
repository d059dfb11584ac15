//! The frame codec on valid, truncated and malformed input.

use bytes::BytesMut;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tokio_util::codec::{Decoder, Encoder};
use vireo_transport::{FrameCodec, FrameError};

fn decode_frame(bytes: &[u8]) -> Result<Option<String>, FrameError> {
    FrameCodec::<String>::new(8).decode(&mut bytes.into())
}

#[test]
fn oversized_value_leaves_earlier_frames_intact() {
    let mut codec = FrameCodec::<String>::new(8);
    let mut buffer = BytesMut::new();
    codec.encode("1234567".into(), &mut buffer).unwrap();
    let error = codec.encode("12345678".into(), &mut buffer).unwrap_err();
    assert_eq!(error.to_string(), "frame length 9 exceeds the maximum of 8 bytes");
    assert_eq!(&buffer[..], b"\0\0\0\x08\x071234567");
}

#[test]
fn invalid_frames_are_refused() {
    assert!(matches!(decode_frame(b"\0\0\0\x09"), Err(FrameError::TooLong { .. })));
    assert!(matches!(decode_frame(b"\0\0\0\x02\x05a"), Err(FrameError::Malformed(_))));
    assert!(matches!(decode_frame(b"\0\0\0\x02\0a"), Err(FrameError::TrailingBytes { .. })));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn values_survive_any_segmentation(values: Vec<String>, chunk_length in 1..64usize) {
        let mut codec = FrameCodec::<String>::new(1024);
        let mut encoded = BytesMut::new();
        for value in &values {
            codec.encode(value.clone(), &mut encoded)?;
        }
        let (mut buffer, mut decoded) = (BytesMut::new(), Vec::new());
        for chunk in encoded.chunks(chunk_length) {
            buffer.extend_from_slice(chunk);
            while let Some(value) = codec.decode(&mut buffer)? {
                decoded.push(value);
            }
        }
        prop_assert_eq!(decoded, values);
    }

    #[test]
    fn arbitrary_bytes_decode_only_within_their_frame(
        length in 0..10u8,
        body in prop::collection::vec(prop_oneof![0..10u8, any::<u8>()], 0..12),
    ) {
        if let Ok(Some(value)) = decode_frame(&[&[0, 0, 0, length], &body[..]].concat()) {
            prop_assert!(body[..length.into()].ends_with(value.as_bytes()));
        }
    }
}
