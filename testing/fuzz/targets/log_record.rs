//! Log sectors: arbitrary bytes never panic, and a damaged record is never returned as other data.
#![no_main]

// The decoder is private to its crate and depends on nothing else in it.
#[path = "../../../crates/storage/store/src/log/record.rs"]
mod record;

libfuzzer_sys::fuzz_target!(|input: (u64, Vec<(u16, u8)>, &[u8])| {
    let (index, changes, payload) = input;
    // An index has 60 bits.
    let index = index >> 4;
    let _ = record::decode_record(&mut &*payload, index);
    let _ = record::scan_tail(&mut &*payload);

    let mut sectors = Vec::new();
    record::encode_record(index, payload.len() % 8, [payload, &[]], &mut sectors);
    let length = sectors.len();
    assert_eq!(
        length.next_multiple_of(record::BLOCK_BYTES) as u64,
        record::get_encoded_length(payload.len())
    );
    assert_eq!(record::decode_record(&mut &*sectors, index).unwrap().unwrap().0, payload);

    changes.into_iter().for_each(|(offset, mask)| sectors[usize::from(offset) % length] ^= mask);
    if let Ok(Some(decoded)) = record::decode_record(&mut &*sectors, index) {
        assert_eq!(decoded.0, payload);
    }
});
