use futures_util::FutureExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use vireo_mirror_rules::{BlockLayout, ChainKey, PartLabel};
use vireo_protocol::mirror::{BlockHeader, LogPosition, StoredPart};

use super::*;

const SOURCE: RelayId = RelayId([9; 32]);

/// A change needs a new format version, and a migration.
#[test]
fn stored_bytes_are_unchanged() {
    let key = SecretKey::from_seed([1; 32]);
    let handle = SegmentHandle { id: SegmentId(2), epoch: 3, boot_id: 4 };
    let (cipher, mut rules) = (Cipher::derive(&key, handle.id), Mirror::new(4, Catalog::default()));
    let record = ChainKey::derive(&key).create_record(LogPosition::default(), "commit".into());
    let block = cipher.encrypt_record(&record).next().unwrap();
    let label = PartLabel {
        format_version: 2,
        index: 5,
        start_key: vec![6],
        end_key: Some(vec![7]),
        tail: record.position(),
        store_bytes: 8,
        log_index: None,
        pack: None,
    };
    rules.append_block(SOURCE, handle, block.header, 9).unwrap();
    let id = rules.allocate_file(SOURCE, handle).unwrap();
    let part = StoredPart { id, byte_count: 10, label: cipher.encrypt_value(&label) };
    rules.add_part(SOURCE, handle, part).unwrap();
    rules.trim_segment(SOURCE, handle, handle.id, 11, vec![12]).unwrap();
    let changes: Vec<_> =
        rules.take_changes().into_iter().map(|(key, change, _)| (key, change)).collect();
    let mut bytes = encode(&(rules.catalog(), changes, Change::MarkDamaged, Change::Delete));
    encode_block(&block, &mut bytes);
    assert_eq!(xxhash_rust::xxh3::xxh3_64(&bytes), 9_037_246_885_852_639_353);

    let layout = BlockLayout { is_aligned: false, is_direct: true };
    let change =
        Change::AppendWithLayout { header: create_block(2, 0).header, byte_count: 9, layout };
    assert_eq!(encode(&change), [7, 2, 0, 1, 1, 2, 9, 0, 1]);
}

#[test]
fn synced_blocks_outlast_a_reboot_which_seals_their_segment() {
    let (directory, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
    let mut disk = Disk::open(directory.path(), &key).unwrap();
    let handle = SegmentHandle { id: SegmentId(1), epoch: 1, boot_id: disk.rules.boot_id() };
    let (mut position, mut blocks) = (LogPosition::default(), Vec::new());
    for _ in 0..3 {
        let record = ChainKey::derive(&key).create_record(position, "commit".into());
        position = record.position();
        blocks.extend(Cipher::derive(&key, handle.id).encrypt_record(&record));
    }
    disk.append_blocks(SOURCE, handle, &blocks[..1]).unwrap().unwrap();
    disk.prepare_catalog().unwrap().save().unwrap();
    disk.append_blocks(SOURCE, handle, &blocks[..2]).unwrap().unwrap();
    disk.sync().unwrap();
    disk.append_blocks(SOURCE, handle, &blocks[2..]).unwrap().unwrap();
    drop(disk);
    vireo_storage::remove_restart_records(&key.to_id::<RelayId>().to_string()).unwrap();

    let error = Disk::open(directory.path(), &SecretKey::generate()).err().unwrap();
    assert!(error.to_string().contains("another key_file"), "{error}");
    let mut disk = Disk::open(directory.path(), &key).unwrap();
    let (_, extent) = disk.rules.catalog().iterate_files().next().unwrap();
    let mut reader = disk.open_reader(extent).unwrap();
    assert_eq!(reader.read_blocks().unwrap(), blocks[..2]);
    assert_eq!(disk.append_blocks(SOURCE, handle, &blocks), Ok(Err(MirrorRefusal::Sealed)));
}

#[test]
fn restart_resumes_a_segment_unless_it_was_sealed_or_closed() {
    let append_after_restart = |change: fn(&mut Mirror)| {
        let (directory, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
        let mut disk = Disk::open(directory.path(), &key).unwrap();
        let handle = SegmentHandle { id: SegmentId(1), epoch: 1, boot_id: disk.rules.boot_id() };
        disk.append_blocks(SOURCE, handle, &[]).unwrap().unwrap();
        change(&mut disk.rules);
        disk.sync().unwrap();
        drop(disk);
        Disk::open(directory.path(), &key).unwrap().append_blocks(SOURCE, handle, &[]).unwrap()
    };
    assert_eq!(append_after_restart(|_| {}), Ok(()));
    let expected = Err(MirrorRefusal::Sealed);
    assert_eq!(append_after_restart(|rules| rules.seal_segments(SOURCE, 1)), expected);
    assert_eq!(append_after_restart(|rules| rules.close_segments(SOURCE)), expected);
}

#[test]
fn any_sequence_of_small_and_large_appends_outlasts_restarts() {
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (directory, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
        let mut disk = Disk::open(directory.path(), &key).unwrap();
        let mut blocks = Vec::new();
        for _ in 0..random.random_range(1..30) {
            // A source repeats blocks after it has reconnected.
            let start = blocks.len().saturating_sub(random.random_range(0..2));
            for _ in 0..random.random_range(0..4) {
                // The second range leaves each length of padding from 0 to 4.
                let lengths = [0..3000, 20_450..20_470, 0..250_000];
                let lengths = lengths[random.random_range(0..3)].clone();
                blocks.push(create_block(blocks.len() as u64 + 1, random.random_range(lengths)));
            }
            append_durably(&mut disk, &blocks[start..]);
            match random.random_range(0..12) {
                0 => disk.update_journal().unwrap(),
                1 => assert!(read_blocks(&mut disk) == blocks, "seed {seed}"),
                2 => {
                    let update = disk.prepare_catalog().unwrap().save().unwrap();
                    disk.purge_journal(&update).unwrap();
                }
                _ => {}
            }
        }
        let catalog = disk.rules.catalog().clone();
        for _ in 0..2 {
            drop(disk);
            disk = Disk::open(directory.path(), &key).unwrap();
            assert_eq!(*disk.rules.catalog(), catalog, "seed {seed}");
            assert!(read_blocks(&mut disk) == blocks, "seed {seed}");
            disk.update_journal().unwrap();
        }
    }
}

#[test]
fn large_append_takes_one_sync_and_is_dropped_if_any_page_is_missing() {
    for page_index in 0..5 {
        let (directory, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
        let mut disk = Disk::open(directory.path(), &key).unwrap();
        let blocks = [1, 2, 3].map(|index| create_block(index, 20_000));
        append_durably(&mut disk, &blocks[..1]);
        let (journal_bytes, _) = (disk.journal_bytes, disk.take_sync_count());
        append_durably(&mut disk, &blocks[1..2]);
        assert_eq!((disk.journal_bytes, disk.take_sync_count()), (journal_bytes, 1));
        append_durably(&mut disk, &blocks[2..]);
        drop(disk);

        let path = get_file_path(directory.path(), 1);
        let mut content = std::fs::read(&path).unwrap();
        content.as_chunks_mut::<{ BlockLayout::PAGE_BYTES }>().0[10 + page_index].fill(0);
        std::fs::write(path, content).unwrap();
        assert_eq!(read_blocks(&mut Disk::open(directory.path(), &key).unwrap()), blocks[..2]);
    }
}

/// A source that has dialed again repeats blocks whose write may still be in flight.
#[test]
fn ticket_of_a_repeated_block_waits_for_the_overlapped_write_of_that_block() {
    let (directory, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
    let mut disk = Disk::open(directory.path(), &key).unwrap();
    let handle = SegmentHandle { id: SegmentId(1), epoch: 1, boot_id: disk.rules.boot_id() };
    let blocks = [(1, 20_000), (2, 5000), (3, 100)].map(|(index, size)| create_block(index, size));
    append_durably(&mut disk, &blocks[..1]);
    let writes = disk.direct.writes.clone();
    while writes.get_slow_latency().is_none() {
        let write = || {
            std::thread::sleep(std::time::Duration::from_millis(3));
            Ok(())
        };
        writes.run_write(write).unwrap();
    }
    // No later write finishes before this one.
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    let write = move || receiver.iter().try_for_each(Ok);
    writes.spawn_write(directory.path(), Some(write), |result| result).unwrap();

    let tickets = [&blocks[1..2], &blocks[2..], &blocks[1..], &[]].map(|blocks| {
        disk.append_blocks(SOURCE, handle, blocks).unwrap().unwrap();
        disk.start_sync().unwrap()
    });
    let results = tickets.each_ref().map(|ticket| ticket.wait_for_writes().now_or_never());
    let unfinished_count = writes.count_unfinished();
    drop(sender);
    assert_eq!((results, unfinished_count), ([const { None }; 4], Ok(3)));
    assert_eq!(tickets.each_ref().map(|ticket| ticket.write_count), [2, 3, 3, 3]);
    drop(disk);
    assert_eq!(tickets[3].wait_for_writes().now_or_never(), Some(Ok(())));
    assert_eq!(read_blocks(&mut Disk::open(directory.path(), &key).unwrap()), blocks);
}

fn create_block(index: u64, length: usize) -> Block {
    let hash = u128::from(index);
    let header = BlockHeader { index, number: 0, is_last: true, previous_hash: hash - 1, hash };
    Block { header, ciphertext: vec![index as u8; length].into() }
}

fn append_durably(disk: &mut Disk, blocks: &[Block]) {
    let handle = SegmentHandle { id: SegmentId(1), epoch: 1, boot_id: disk.rules.boot_id() };
    disk.append_blocks(SOURCE, handle, blocks).unwrap().unwrap();
    disk.sync().unwrap();
}

fn read_blocks(disk: &mut Disk) -> Vec<Block> {
    let mut blocks = Vec::new();
    for (_, extent) in disk.rules.catalog().iterate_files().collect::<Vec<_>>() {
        let mut reader = disk.open_reader(extent).unwrap();
        let frames = std::iter::repeat_with(|| reader.read_blocks().unwrap());
        blocks.extend(frames.take_while(|frame| !frame.is_empty()).flatten());
    }
    blocks
}

#[test]
fn abandoned_part_is_removed_as_soon_as_a_write_needs_its_space() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = Disk::open(directory.path(), &SecretKey::generate()).unwrap();
    let path = get_file_path(directory.path(), 7);
    std::fs::write(&path, [0; 1000]).unwrap();
    disk.abandon_file(FileExtent { file: 7, byte_count: 1000 });
    // The maintenance has started its own removal, which may take long.
    assert_eq!(disk.list_unlisted_files().files, [7]);
    for (max_bytes, remains) in [(1000, true), (999, false)] {
        disk.limit_unlisted_bytes(max_bytes);
        assert_eq!(path.exists(), remains, "max_bytes {max_bytes}");
        assert_eq!(disk.list_unlisted_files().files.len(), usize::from(remains));
    }
}
