//! Log segments: after sectors are zeroed, copied, damaged or truncated, a replay fails or returns a
//! prefix of the records.
#![no_main]

use std::fs;

use vireo_storage::Log;

const SECTOR_BYTES: usize = 512;
const SEGMENT_SECTORS: usize = 8;

libfuzzer_sys::fuzz_target!(|input: ([u8; 8], Vec<[u8; 4]>)| {
    let (lengths, changes) = input;
    let directory = tempfile::tempdir().unwrap();
    let open_log = |replayed: &mut Vec<Vec<u8>>| {
        Log::open(directory.path(), (SEGMENT_SECTORS * SECTOR_BYTES) as u64, 1, |_, payload| {
            replayed.push(payload.into());
            Ok(())
        })
    };
    let mut replayed = Vec::new();
    let mut log = open_log(&mut replayed).unwrap();
    let payloads: Vec<_> =
        (1..).zip(lengths).map(|(byte, length)| vec![byte; usize::from(length) * 8]).collect();
    for payload in &payloads {
        log.append(payload).unwrap();
    }
    drop(log);
    let mut paths: Vec<_> =
        fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    for [path_index, operation, target, argument] in
        changes.iter().map(|change| change.map(usize::from))
    {
        let path = &paths[path_index % paths.len()];
        let mut content = fs::read(path).unwrap();
        content.resize(2 * SEGMENT_SECTORS * SECTOR_BYTES, 0);
        let [start, source] = [target, argument].map(|index| index * SECTOR_BYTES % content.len());
        match operation % 4 {
            0 => content[start..start + SECTOR_BYTES].fill(0),
            1 => content.copy_within(source..source + SECTOR_BYTES, start),
            2 => content[start + argument] ^= 1,
            _ => content.truncate(start + argument),
        }
        fs::write(path, content).unwrap();
    }
    let is_complete = open_log(&mut replayed).is_ok() && replayed == payloads;
    assert!(is_complete || !changes.is_empty(), "an intact log was not replayed in full");
    assert!(payloads.starts_with(&replayed));
});
