//! Copies of a checkpoint's files, and reads while their pages are missing.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use vireo_state::{Keyspace, ReadError, ScanLimit, State};
use vireo_storage::{
    CommitLog, Database, Image, ImageFile, ImageOrigin, NonBlockingWriter, PAGE_BYTES, PageRange,
    PartialFiles, Store, StoreError, Urgency, append_put,
};

use crate::support::{CONFIG, Rows, create_store, read_all_rows, read_files};

#[test]
fn store_with_missing_pages_reads_writes_and_compacts_like_a_complete_one() {
    let (copy, mut rows, mut random) = create_copy(1);
    let (directory, store) = copy.install_required_pages(MERGED_LOG_BYTES);
    rows.insert((Keyspace::Records, "padding".into()), PADDING[..].into());
    let files = store.database().get_partial_files().unwrap();
    let (missing_bytes, is_done) = (files.get_missing_bytes(), AtomicBool::new(false));
    assert!(missing_bytes > files.get_total_bytes() / 4, "{missing_bytes}");
    // No thread serves requests yet, so nothing that follows may need a page.
    write_random_rows(&store, &mut rows, &mut random, 60);
    assert_eq!(files.get_missing_bytes(), missing_bytes);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                copy.write_pages(&files, files.take_requests(8, Duration::from_millis(10)))
                    .unwrap();
            }
        });
        let reader = store.database().reader();
        let results = Vec::from_iter((0..2000).map(|_| {
            let (keyspace, start) = create_key(&mut random);
            let scanned = reader.scan(keyspace, &start, &[0xff], ScanLimit::from_row_count(3));
            (reader.get(keyspace, &start), scanned, (keyspace, start))
        }));
        let all_rows = read_all_rows(store.database());
        is_done.store(true, Ordering::Relaxed);
        assert!(all_rows.unwrap() == rows);
        for (value, scanned, key) in results {
            assert_eq!(value.unwrap().as_ref(), rows.get(&key));
            let expected = rows.range(&key..).take(3).filter(|(other, _)| other.0 == key.0);
            let expected = expected.map(|((_, key), value)| (key.clone(), value.clone()));
            assert!(scanned.unwrap() == Vec::from_iter(expected), "{key:?}");
        }
    });
    assert!(!store.database().has_found_damage());

    copy.write_pages(&files, files.list_all_pages()).unwrap();
    files.finish().unwrap();
    assert!(store.database().get_partial_files().is_none());
    drop(store);
    let store = Store::open(directory.path(), &CONFIG).unwrap();
    assert!(read_all_rows(store.database()).unwrap() == rows);
}

#[test]
fn commits_that_wait_for_a_merge_of_missing_pages_continue_once_those_arrive() {
    let (copy, mut rows, mut random) = create_copy(6);
    let (_directory, store) = copy.install_required_pages(0);
    let files = store.database().get_partial_files().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| write_random_rows(&store, &mut rows, &mut random, 300));
        // On a slow machine the pages arrive earlier, which is valid too.
        let mut last_index = 0;
        while store.database().applied_index() > last_index {
            last_index = store.database().applied_index();
            std::thread::sleep(Duration::from_millis(500));
        }
        copy.write_pages(&files, files.list_all_pages()).unwrap();
    });
    assert!(read_all_rows(store.database()).unwrap() == rows);
    assert!(!store.database().has_found_damage());
}

#[test]
fn non_blocking_read_of_a_missing_page_requests_a_load() {
    let (copy, rows, _) = create_copy(2);
    let (_directory, store) = copy.install_required_pages(0);
    let mut writer = NonBlockingWriter::new(store.commit_queue().create_writer());
    let (key, expected) = (rows.iter())
        .find(|((keyspace, key), _)| {
            writer.set_savepoint();
            writer.get(*keyspace, key) == Err(ReadError::NotCached)
        })
        .unwrap();
    let files = store.database().get_partial_files().unwrap();
    copy.write_pages(&files, files.list_all_pages()).unwrap();
    let load = writer.take_loads().pop().unwrap();
    writer.finish_load(load.run());
    assert_eq!(writer.get(key.0, &key.1).unwrap().as_ref(), Some(expected));
}

#[test]
fn unfinished_restore_is_damage_to_a_caller_that_cannot_continue_it() {
    let (copy, ..) = create_copy(3);
    let (directory, store) = copy.install_required_pages(0);
    let files = store.database().get_partial_files().unwrap();
    copy.write_pages(&files, files.list_all_pages()).unwrap();
    drop(store);
    let error = Store::open(directory.path(), &CONFIG).err().unwrap();
    assert!(matches!(error, StoreError::Damaged { .. }), "{error}");
    Database::move_damaged_files(directory.path()).unwrap();
    assert!(read_files(directory.path()).keys().all(|path| !path.ends_with("tables-1")));
}

#[test]
fn unfinished_restore_continues_with_its_commits_and_without_its_complete_files() {
    let (copy, mut rows, mut random) = create_copy(8);
    let (directory, store) = copy.install_required_pages(0);
    write_random_rows(&store, &mut rows, &mut random, 2);
    let files = store.database().get_partial_files().unwrap();
    let mut ranges = files.list_all_pages();
    let later_ranges = ranges.split_off(ranges.len() / 2);
    copy.write_pages(&files, ranges).unwrap();
    files.save_progress().unwrap();
    let missing_bytes = files.get_missing_bytes();
    drop(store);

    let database = Database::open_restorable(directory.path(), &CONFIG).unwrap();
    let _log = CommitLog::open(&database).unwrap();
    let files = database.get_partial_files().unwrap();
    assert!((1..=missing_bytes).contains(&files.get_missing_bytes()), "{missing_bytes}");
    for (file_index, file) in files.iterate_files().enumerate() {
        let Some(id) = file.map(ImageFile::compute_content_id) else { continue };
        let has_id =
            |range: &&PageRange| copy.image.files[range.file_index].compute_content_id() == id;
        let range = later_ranges.iter().find(has_id).unwrap();
        files.write_pages(file_index, 0, &copy.contents[range.file_index]).unwrap();
    }
    files.finish().unwrap();
    assert!(read_all_rows(&database).unwrap() == rows);
}

#[test]
fn finish_waits_for_the_last_pages() {
    let (copy, ..) = create_copy(7);
    let (_directory, store) = copy.install_required_pages(0);
    let files = store.database().get_partial_files().unwrap();
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| files.finish());
        std::thread::sleep(Duration::from_millis(100));
        assert!(!files.is_finished());
        copy.write_pages(&files, files.list_all_pages()).unwrap();
        thread.join().unwrap().unwrap();
    });
    assert!(files.is_finished());
}

#[test]
fn untrusted_image_gives_the_same_rows_and_no_change_of_it_causes_a_panic() {
    let (mut copy, mut rows, mut random) = create_copy(4);
    let mut batch = Vec::new();
    let ((keyspace, key), value) = rows.iter_mut().next().unwrap();
    *value = "later".into();
    append_put(&mut batch, *keyspace, key, value);
    let install = |copy: &ImageCopy| {
        let directory = TempDir::new().unwrap();
        let database = Database::open(directory.path(), &CONFIG).unwrap();
        let write_pages = |files: &_, ranges| copy.write_pages(files, ranges);
        let (index, batches) = (copy.image.index + 1, [Ok(batch.clone().into())].into_iter());
        database.install_image(&copy.image, ImageOrigin::Untrusted, write_pages, index, batches)?;
        Ok(read_all_rows(&database).unwrap())
    };
    assert!(install(&copy).unwrap() == rows);
    for _ in 0..8 {
        for content in &mut copy.contents {
            let index = random.random_range(0..content.len().min(100));
            content[index] = random.random();
        }
        let result: Result<_, StoreError> = install(&copy);
        assert!(
            matches!(result, Ok(_) | Err(StoreError::InvalidSnapshot(_))),
            "{:?}",
            result.err()
        );
    }
}

#[test]
fn read_of_a_changed_file_reports_damage() {
    let (directory, store) = create_store();
    write_random_rows(&store, &mut Rows::new(), &mut StdRng::seed_from_u64(5), 1);
    store.database().write_checkpoint().unwrap();
    let image = store.database().open_image().unwrap();
    for (path, content) in read_files(directory.path()) {
        if let Some(mut content) = content.filter(|_| path.parent().unwrap().ends_with("blobs")) {
            content[50] ^= 1;
            fs::write(directory.path().join(path), content).unwrap();
        }
    }
    let read_file = |index| image.read_file(index, PAGE_BYTES, |_| Ok::<_, StoreError>(()));
    let error = (0..image.image.files.len()).try_for_each(read_file).unwrap_err();
    assert!(matches!(error, StoreError::Damaged { .. }), "{error}");
    assert!(store.database().has_found_damage());
}

/// An image with the whole pages of each file.
struct ImageCopy {
    image: Image,
    contents: Vec<Vec<u8>>,
}

impl ImageCopy {
    /// Installs the image, and `log_bytes` of batches that write the row `padding`.
    fn install_required_pages(&self, log_bytes: usize) -> (TempDir, Store) {
        let directory = TempDir::new().unwrap();
        let database = Database::open(directory.path(), &CONFIG).unwrap();
        let write_pages = |files: &_, ranges| self.write_pages(files, ranges);
        let mut batch = Vec::new();
        append_put(&mut batch, Keyspace::Records, b"padding", &PADDING);
        let batches = std::iter::repeat_n(Ok(Bytes::from(batch)), log_bytes / PADDING.len());
        let (image, origin) = (&self.image, ImageOrigin::OwnOnDemand);
        database.install_image(image, origin, write_pages, image.index, batches).unwrap();
        let log = CommitLog::open(&database).unwrap();
        (directory, Store::from_log(database, log).unwrap())
    }

    fn write_pages(&self, files: &PartialFiles, ranges: Vec<PageRange>) -> Result<(), StoreError> {
        ranges.into_iter().try_for_each(|PageRange { file_index, pages }| {
            let bytes = pages.start as usize * PAGE_BYTES..pages.end as usize * PAGE_BYTES;
            files.write_pages(file_index, pages.start, &self.contents[file_index][bytes])
        })
    }
}

/// Returns the copy of a store with several levels, its rows, and the generator that has made them.
fn create_copy(seed: u64) -> (ImageCopy, Rows, StdRng) {
    let ((_directory, store), mut rows, mut random) =
        (create_store(), Rows::new(), StdRng::seed_from_u64(seed));
    write_random_rows(&store, &mut rows, &mut random, 40);
    store.database().write_checkpoint().unwrap();
    let image = store.database().open_image().unwrap();
    let read_file = |index| {
        let mut content = Vec::new();
        let append_chunk = |chunk: &[u8]| {
            content.extend_from_slice(chunk);
            Ok::<_, StoreError>(())
        };
        image.read_file(index, PAGE_BYTES, append_chunk).unwrap();
        content.resize(content.len().next_multiple_of(PAGE_BYTES), 0);
        content
    };
    let contents = (0..image.image.files.len()).map(read_file).collect();
    (ImageCopy { image: image.image.clone(), contents }, rows, random)
}

fn write_random_rows(store: &Store, rows: &mut Rows, random: &mut StdRng, commit_count: usize) {
    let mut writer = store.commit_queue().create_writer();
    for _ in 0..commit_count {
        for _ in 0..500 {
            let (keyspace, key) = create_key(random);
            if random.random_bool(0.1) {
                writer.delete(keyspace, &key);
                rows.remove(&(keyspace, key));
            } else {
                let value = Bytes::from(vec![random.random(); random.random_range(0..500)]);
                writer.put(keyspace, &key, value.clone());
                rows.insert((keyspace, key), value);
            }
        }
        writer.commit(Urgency::Immediate).wait().unwrap();
    }
}

fn create_key(random: &mut StdRng) -> (Keyspace, Bytes) {
    let keyspace = Keyspace::ALL[random.random_range(0..Keyspace::ALL.len())];
    (keyspace, format!("key-{}", random.random_range(0..10_000)).into())
}

/// More than level 0 holds without a merge, so that its merges get their pages before the store opens.
const MERGED_LOG_BYTES: usize = 12_000_000;
static PADDING: [u8; 1000] = [0; 1000];
