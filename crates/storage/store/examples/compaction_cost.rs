//! Measures the checkpoints and compactions of message key records on a scaled tree.
//!
//! Usage: `compaction_cost STORED_COUNT ADDED_COUNT KEYS_PER_CHECKPOINT`. The store is created in
//! `TMPDIR`. A large relay stores 14 billion keys and adds 31,000 in each checkpoint.

use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use procfs::process::Process;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use vireo_state::prefixes::AccountTable;
use vireo_state::{Key, Keyspace};
use vireo_storage::{Database, StoreConfig, append_put};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEYS_PER_ACCOUNT: u64 = 600;
/// A faster source would enlarge each merge, and so lower the cost.
const KEYS_PER_SECOND: u64 = 50_000;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<u64> =
        std::env::args().skip(1).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let &[stored_count, added_count, checkpoint_key_count] =
        arguments.first_chunk().context("expected STORED_COUNT ADDED_COUNT KEYS_PER_CHECKPOINT")?;
    let directory = tempfile::tempdir()?;
    let database = Database::open(directory.path(), &StoreConfig { memory_mib: Some(1024) })?;
    let (account_count, mut random) = (stored_count / KEYS_PER_ACCOUNT, SmallRng::seed_from_u64(1));
    let batches = (0..account_count).map(|account| {
        let mut batch = Vec::new();
        for index in 0..KEYS_PER_ACCOUNT {
            append_key(&mut batch, account, index * 1_000_003, &mut random);
        }
        Ok(batch.into())
    });
    database.install_batches(1, batches)?;

    let (initial_usage, start_time) = (read_usage()?, Instant::now());
    for number in 1..=added_count / checkpoint_key_count {
        let time_ms = number * checkpoint_key_count * 1000 / KEYS_PER_SECOND;
        std::thread::sleep(Duration::from_millis(time_ms).saturating_sub(start_time.elapsed()));
        let mut batch = Vec::new();
        for _ in 0..checkpoint_key_count {
            let account = random.random_range(0..account_count);
            append_key(&mut batch, account, KEYS_PER_ACCOUNT * 1_000_003 + time_ms, &mut random);
        }
        database.apply(1 + number, &batch.into(), Bytes::new())?;
        database.write_checkpoint()?;
    }
    let usage = read_usage()?;
    let [byte_count, seconds] = [0, 1].map(|i| (usage[i] - initial_usage[i]) / added_count as f64);
    println!(
        "compaction per key: {byte_count:.0} bytes, {:.1} CPU-µs; {:.0} keys/s; tables: {} MB",
        seconds * 1e6,
        added_count as f64 / start_time.elapsed().as_secs_f64(),
        database.collect_statistics().disk_bytes / 1_000_000
    );
    Ok(())
}

fn append_key(batch: &mut Vec<u8>, account: u64, time_ms: u64, random: &mut SmallRng) {
    let key = Key::<()>::for_account((1 << 55 | account).to_be_bytes(), AccountTable::KeyRecords);
    let key = key.join(&time_ms.to_be_bytes()[2..]).join(&random.random::<[u8; 10]>());
    append_put(batch, Keyspace::MessageKeys, &key, &random.random::<[u8; 14]>());
}

/// Returns the written bytes and the CPU seconds of the compaction threads.
fn read_usage() -> anyhow::Result<[f64; 2]> {
    let mut usage = [0.0; 2];
    for task in Process::myself()?.tasks()? {
        let (task, tick_rate) = (task?, procfs::ticks_per_second() as f64);
        let stat = task.stat()?;
        if stat.comm.starts_with("compact") {
            usage[0] += task.io()?.wchar as f64;
            usage[1] += (stat.utime + stat.stime) as f64 / tick_rate;
        }
    }
    Ok(usage)
}
