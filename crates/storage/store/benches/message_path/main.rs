//! Measures the store alone under a relay's row accesses, with open-loop load.
//!
//! One exchange is the storage work for one sent and one received message.

mod traffic;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use procfs::process::Process;
use traffic::Traffic;
use vireo_storage::{Store, StoreConfig, Urgency, Writer};

const COMMIT_INTERVAL: Duration = Duration::from_millis(1);

/// The allocator of the `vireo` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// Offered exchanges per second.
    #[arg(long, default_value_t = 48_000)]
    rate: u64,
    #[arg(long, default_value_t = 60)]
    duration_s: u32,
    #[arg(long, default_value_t = 500_000)]
    account_count: usize,
    #[arg(long, default_value_t = 8)]
    writer_count: u8,
    #[arg(long, default_value_t = 1024)]
    memory_mib: u64,
    /// The temporary data directory is created here.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    parent_directory: PathBuf,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.parent_directory)?;
    let config = StoreConfig { memory_mib: Some(arguments.memory_mib) };
    let store = Store::open(directory.path(), &config)?;
    let latencies_us = &Arc::new(Mutex::new(Histogram::new(2)?));
    let start_time = Instant::now();
    let exchange_count = std::thread::scope(|scope| {
        let spawn_writer = |index| {
            let traffic = Traffic::new(index, arguments.writer_count, arguments.account_count);
            let writer = store.commit_queue().create_writer();
            scope.spawn(move || run_writer(arguments, traffic, writer, latencies_us))
        };
        let threads: Vec<_> = (0..arguments.writer_count).map(spawn_writer).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a writer panicked"))
            .sum::<Result<u64>>()
    })?;
    print_report(&store, exchange_count as f64, start_time.elapsed(), &latencies_us.lock())
}

/// Returns the number of exchanges. A commit's latency counts from its scheduled time.
fn run_writer(
    arguments: &Arguments,
    mut traffic: Traffic,
    mut writer: Writer,
    latencies_us: &Arc<Mutex<Histogram<u64>>>,
) -> Result<u64> {
    let rate = arguments.rate as f64 / f64::from(arguments.writer_count);
    let start_time = Instant::now();
    let mut exchange_count = 0;
    for offset in (1..=arguments.duration_s * 1000).map(|number| COMMIT_INTERVAL * number) {
        std::thread::sleep(offset.saturating_sub(start_time.elapsed()));
        while (exchange_count as f64) < rate * offset.as_secs_f64() {
            traffic.run_exchange(&mut writer)?;
            exchange_count += 1;
        }
        let latencies_us = latencies_us.clone();
        writer.commit_with(Urgency::Immediate, move |_| {
            *latencies_us.lock() += (start_time.elapsed() - offset).as_micros() as u64;
        });
        if writer.is_congested() {
            writer.commit(Urgency::Immediate).wait()?;
        }
    }
    writer.commit(Urgency::Immediate).wait()?;
    Ok(exchange_count)
}

fn print_report(
    store: &Store,
    exchange_count: f64,
    duration: Duration,
    latencies_us: &Histogram<u64>,
) -> Result<()> {
    let process = Process::myself()?;
    let print_cpu_time = |name: &str, stat: &procfs::process::Stat| {
        let seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        print!(" {name}={:.1}", seconds * 1e6 / exchange_count);
    };
    print!("cpu_us_per_exchange:");
    print_cpu_time("total", &process.stat()?);
    for task in process.tasks()?.skip(1) {
        let stat = task?.stat()?;
        print_cpu_time(&stat.comm, &stat);
    }
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|q| latencies_us.value_at_quantile(q) as f64 / 1000.0);
    println!("\ncommit_latency_ms: p50={p50:.1} p99={p99:.1} p99.9={p999:.1} max={max:.1}");
    let statistics = store.database().collect_statistics();
    println!(
        "exchanges_per_s={:.0} written_bytes_per_exchange={:.0} logged_bytes_per_exchange={:.0} \
         disk_mib={} peak_resident_mib={} stall_ms={}",
        exchange_count / duration.as_secs_f64(),
        process.io()?.wchar as f64 / exchange_count,
        statistics.commit_bytes as f64 / exchange_count,
        statistics.disk_bytes >> 20,
        process.status()?.vmhwm.unwrap_or(0) >> 10,
        statistics.stall_duration.as_millis(),
    );
    Ok(())
}
