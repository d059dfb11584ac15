//! Measures how fast a store with many blob files is read for a mirror, a backup or a Raft snapshot,
//! with a cold page cache, and how fast that stream is installed.
//!
//! Usage: `copy_rate FILE_COUNT BODIES_PER_FILE`. The stores are created in `TMPDIR`.

use std::fs::File;
use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{Advice, fadvise};
use vireo_state::prefixes::AccountTable;
use vireo_state::{Key, Keyspace};
use vireo_storage::{Database, StoreConfig, append_put};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNT_COUNT: u64 = 100_000;
const BODY_BYTES: usize = 900;

fn main() -> anyhow::Result<()> {
    let parse_argument = |index| std::env::args().nth(index)?.parse::<u64>().ok();
    let (file_count, body_count) =
        parse_argument(1).zip(parse_argument(2)).context("expected FILE_COUNT BODIES_PER_FILE")?;
    let directory = tempfile::tempdir()?;
    let open_database =
        |name| Database::open(&directory.path().join(name), &StoreConfig::default());
    let (source, mut random) = (open_database("source")?, SmallRng::seed_from_u64(1));
    for index in 1..=file_count {
        let mut batch = Vec::new();
        for position in index * body_count..(index + 1) * body_count {
            let storage_id = 1 << 55 | random.random_range(0..ACCOUNT_COUNT);
            let key = Key::<()>::for_account(storage_id.to_be_bytes(), AccountTable::Timeline);
            let key = key.join(&position.to_be_bytes());
            append_put(&mut batch, Keyspace::Timelines, &key, &[7; BODY_BYTES]);
        }
        source.apply(index, &batch.into(), Bytes::new())?;
        source.write_checkpoint()?;
    }
    for entry in walkdir::WalkDir::new(directory.path()).into_iter().flatten() {
        // A compaction may have removed the file.
        if let Ok(file) = File::open(entry.path()) {
            fadvise(&file, 0, None, Advice::DontNeed)?;
        }
    }

    let (start_time, mut stream_bytes) = (Instant::now(), 0);
    for batch in source.read_checkpoint(&[]) {
        stream_bytes += batch?.len();
    }
    let compute_rate = |time: Instant| stream_bytes as f64 / 1e6 / time.elapsed().as_secs_f64();
    println!("cold read: {:.0} MB/s", compute_rate(start_time));
    let (destination, start_time) = (open_database("destination")?, Instant::now());
    std::thread::scope(|scope| {
        let (sender, receiver) = std::sync::mpsc::sync_channel(4);
        let mut batches = source.read_checkpoint(&[]);
        scope.spawn(move || batches.all(|batch| sender.send(batch).is_ok()));
        destination.install_batches(1, receiver.into_iter())
    })?;
    let peak_kib = procfs::process::Process::myself()?.status()?.vmhwm.unwrap_or(0);
    println!("install: {:.0} MB/s, peak memory {} MiB", compute_rate(start_time), peak_kib >> 10);
    Ok(())
}
