//! Measures how fast rows are installed and read, as in a backup, and how fast their files are copied,
//! as in a Raft snapshot.
//!
//! Usage: `install_rate ROW_COUNT VALUE_BYTES [unsorted]`. The rows of a log are unsorted. The store
//! is created in `TMPDIR`.

use std::time::Instant;

use anyhow::Context;
use vireo_state::Keyspace;
use vireo_storage::{Database, StoreConfig, append_put};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<()> {
    let parse_argument = |index| std::env::args().nth(index)?.parse::<usize>().ok();
    let (row_count, value_bytes) =
        parse_argument(1).zip(parse_argument(2)).context("expected ROW_COUNT VALUE_BYTES")?;
    let is_unsorted = std::env::args().nth(3).is_some_and(|order| order == "unsorted");
    let keyspace = if value_bytes < 200 { Keyspace::MessageKeys } else { Keyspace::Timelines };
    let (value, mut rows, mut stream_bytes) = (vec![7; value_bytes], 0..row_count as u64, 0);
    let batches = std::iter::from_fn(|| {
        let mut batch = Vec::with_capacity(1 << 20);
        for row in rows.by_ref().take(1 + (1 << 20) / (value_bytes + 32)) {
            let account =
                if is_unsorted { row.wrapping_mul(0x9e37_79b9) % 100_003 } else { row / 1000 };
            let key = [account, row * 999, row.wrapping_mul(u64::MAX / 7)].map(u64::to_be_bytes);
            append_put(&mut batch, keyspace, key.as_flattened(), &value);
        }
        stream_bytes += batch.len();
        (!batch.is_empty()).then(|| Ok(batch.into()))
    });
    let directory = tempfile::tempdir()?;
    let database = Database::open(directory.path(), &StoreConfig::default())?;
    let start_time = Instant::now();
    database.install_batches(1, batches)?;
    let compute_rate = |time: Instant| stream_bytes as f64 / 1e6 / time.elapsed().as_secs_f64();
    let peak_kib = procfs::process::Process::myself()?.status()?.vmhwm.unwrap_or(0);
    println!("install: {:.0} MB/s, peak memory {} MiB", compute_rate(start_time), peak_kib >> 10);
    let start_time = Instant::now();
    database.read_checkpoint(&[]).try_for_each(|batch| batch.map(drop))?;
    println!("read: {:.0} MB/s", compute_rate(start_time));
    let replica_directory = tempfile::tempdir()?;
    let replica = Database::open(replica_directory.path(), &StoreConfig::default())?;
    let (start_time, source) = (Instant::now(), database.open_image()?);
    let mut incoming = replica.receive_image(source.image.clone(), source.max_written_index)?;
    source.read_chunks(|chunk| incoming.write_chunk(&chunk))?;
    replica.install_incoming_image(incoming, source.metadata.clone())?;
    println!("copy of the files: {:.0} MB/s of the stream", compute_rate(start_time));
    let disk_bytes = database.collect_statistics().disk_bytes;
    println!("stream: {} MB, tables: {} MB", stream_bytes / 1_000_000, disk_bytes / 1_000_000);
    Ok(())
}
