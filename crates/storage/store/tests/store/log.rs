//! The write-ahead log under torn writes, damage and segment reuse.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use tempfile::TempDir;
use vireo_storage::{Log, StoreError};

const SECTOR_BYTES: usize = 512;
const BLOCK_BYTES: usize = 4096;
const SEGMENT_BYTES: u64 = 6 * BLOCK_BYTES as u64;
/// Each record of `create_payload` fills this many sectors.
const RECORD_SECTORS: usize = 3;

fn create_payload(index: u64) -> Bytes {
    vec![index as u8; 1200].into()
}

fn open_log(directory: &Path, first_index: u64) -> Result<(Log, Vec<Bytes>), StoreError> {
    let mut payloads = Vec::new();
    let log = Log::open(directory, SEGMENT_BYTES, first_index, |_, payload| {
        payloads.push(payload);
        Ok(())
    })?;
    Ok((log, payloads))
}

/// Returns the directory of a log with records `1..=record_count`, and its segments in order.
fn create_log(record_count: u64) -> (TempDir, Vec<PathBuf>) {
    let directory = TempDir::new().unwrap();
    let (mut log, _) = open_log(directory.path(), 1).unwrap();
    for index in 1..=record_count {
        assert_eq!(log.append(&create_payload(index)).unwrap().index, index);
    }
    let mut paths: Vec<_> = fs::read_dir(&directory).unwrap().map(|e| e.unwrap().path()).collect();
    paths.sort();
    (directory, paths)
}

fn assert_damaged(directory: &TempDir) {
    let error = open_log(directory.path(), 1).map(|(_, payloads)| payloads.len()).unwrap_err();
    assert!(matches!(error, StoreError::Damaged { .. }), "{error}");
}

#[test]
fn last_record_is_dropped_if_any_of_its_sectors_is_unwritten() {
    for missing_mask in 1..1 << RECORD_SECTORS {
        let (directory, segments) = create_log(2);
        let mut content = fs::read(&segments[0]).unwrap();
        for index in (0..RECORD_SECTORS).filter(|index| missing_mask >> index & 1 == 1) {
            content[BLOCK_BYTES + index * SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
        }
        fs::write(&segments[0], content).unwrap();

        let (mut log, payloads) = open_log(directory.path(), 1).unwrap();
        assert_eq!(payloads, [create_payload(1)]);
        assert_eq!(log.append(b"short").unwrap().index, 2);
        assert_eq!(open_log(directory.path(), 1).unwrap().1, [create_payload(1), "short".into()]);
    }
}

#[test]
fn flipped_bit_in_any_byte_is_reported_even_in_the_last_record() {
    let (directory, segments) = create_log(2);
    let mut content = fs::read(&segments[0]).unwrap();
    content.truncate(2 * BLOCK_BYTES);
    let is_in_record = |offset: &usize| offset % BLOCK_BYTES < RECORD_SECTORS * SECTOR_BYTES;
    for offset in (0..content.len()).filter(is_in_record) {
        let mut damaged_content = content.clone();
        damaged_content[offset] ^= 1 << (offset % 8);
        fs::remove_file(&segments[0]).unwrap();
        fs::write(&segments[0], damaged_content).unwrap();
        assert_damaged(&directory);
    }
}

#[test]
fn zeroed_sector_before_a_later_record_is_reported() {
    let (directory, segments) = create_log(2);
    let mut content = fs::read(&segments[0]).unwrap();
    content[SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
    fs::write(&segments[0], content).unwrap();
    assert_damaged(&directory);
}

#[test]
fn appends_after_reopening_at_any_sector_keep_the_earlier_records() {
    let directory = TempDir::new().unwrap();
    let mut expected = Vec::new();
    for index in 1..=20 {
        let (mut log, payloads) = open_log(directory.path(), 1).unwrap();
        assert_eq!(payloads, expected);
        for payload in [vec![index; 100], vec![index; 600]] {
            let location = log.append(&payload).unwrap();
            assert_eq!(log.reader().read_record(location).unwrap(), payload);
            expected.push(Bytes::from(payload));
        }
    }
}

#[test]
fn missing_segment_is_reported() {
    for segment_index in 0..2 {
        let (directory, segments) = create_log(15);
        fs::remove_file(&segments[segment_index]).unwrap();
        assert_damaged(&directory);
    }
}

#[test]
fn purged_segments_are_reused_and_their_records_do_not_return() {
    let directory = TempDir::new().unwrap();
    let (mut log, _) = open_log(directory.path(), 1).unwrap();
    let mut locations = Vec::new();
    for index in 1..=62 {
        locations.push(log.append(&create_payload(index)).unwrap());
        log.purge_through(index.saturating_sub(3)).unwrap();
    }
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
    assert_eq!(log.reader().read_record(locations[59]), Ok(create_payload(60)));
    assert!(log.reader().read_record(locations[0]).is_err());

    let (log, payloads) = open_log(directory.path(), 60).unwrap();
    assert_eq!(payloads, [60, 61, 62].map(create_payload));
    assert_eq!(log.next_index(), 63);
}

#[test]
fn appends_and_reopening_never_write_to_a_block_of_a_confirmed_record() {
    let (directory, segments) = create_log(1);
    let file = fs::File::options().write(true).open(&segments[0]).unwrap();
    file.set_modified(UNIX_EPOCH).unwrap();
    let (mut log, _) = open_log(directory.path(), 1).unwrap();
    assert_eq!(file.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);

    for payload_length in [0, 481, BLOCK_BYTES, 1200] {
        // A rewrite of the confirmed bytes would replace the marker.
        let last_offset = fs::read(&segments[0]).unwrap().iter().rposition(|&byte| byte != 0);
        let marker = vec![0xaa; (last_offset.unwrap() + 1).next_multiple_of(BLOCK_BYTES)];
        file.write_all_at(&marker, 0).unwrap();
        let payload = vec![1; payload_length];
        let location = log.append(&payload).unwrap();
        assert!(fs::read(&segments[0]).unwrap().starts_with(&marker));
        assert_eq!(log.reader().read_record(location).unwrap(), payload);
    }
}

#[test]
fn log_of_format_1_is_replayed_and_continued_in_a_new_segment() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("segment-00000000000000000007");
    let segment = include_bytes!("format-1-segment.bin");
    fs::write(&path, segment).unwrap();
    let (mut log, mut expected) = open_log(directory.path(), 7).unwrap();
    assert_eq!(log.append(b"new").unwrap().index, 8);
    expected.push("new".into());
    assert_eq!(open_log(directory.path(), 7).unwrap().1, expected);
    assert_eq!(fs::read(path).unwrap(), segment);
}
