//! Binary frames: decoding and verification never panic, and a decoded value survives a round trip.
#![no_main]

use std::fmt::Debug;

use serde::{Serialize, de::DeserializeOwned};
use tokio_util::codec::Decoder;
use vireo_protocol::*;
use vireo_relay::create_link_codec;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_round_trip::<RelayFrame>(bytes);
    check_round_trip::<directory::Request>(bytes);
    check_round_trip::<directory::Response>(bytes);
    check_round_trip::<mirror::MirrorRequest>(bytes);
    check_round_trip::<mirror::MirrorResponse>(bytes);
    match check_round_trip::<LinkFrame>(bytes) {
        Some(LinkFrame::Message(message)) => drop(verify_value(message)),
        Some(LinkFrame::Receipt(receipt)) => drop(verify_value(receipt)),
        Some(LinkFrame::KeyResponse(_, Ok(bundle))) => drop(verify_value(bundle.prekeys)),
        _ => {}
    }
    match check_round_trip::<ClientFrame>(bytes).map(|frame| frame.request) {
        Some(Request::Account(request)) => drop(verify_value(request)),
        Some(Request::Place { placement, .. }) => drop(verify_value(placement)),
        _ => {}
    }
    let mut codec = create_link_codec();
    let mut buffer = bytes.into();
    while let Ok(Some(_)) = codec.decode(&mut buffer) {}
    assert!(buffer.capacity() <= 2 * limits::MAX_FRAME_BYTES);
});

fn check_round_trip<T: Serialize + DeserializeOwned + Debug>(bytes: &[u8]) -> Option<T> {
    let value = decode::<T>(bytes).ok()?;
    let encoded = encode(&value);
    assert_eq!(encode(&decode::<T>(&encoded).unwrap()), encoded, "{value:?}");
    Some(value)
}

fn verify_value<T: Verify>(value: T) -> Option<Verified<T>> {
    value.verify(SecretKey::from_seed([1; 32]).to_id()).ok()
}
