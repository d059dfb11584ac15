//! Measures commit latency and throughput of one node and of three, in one process on one disk.
//!
//! Each commit inserts 8 rows of 1 KiB and deletes the previous 8, as an outbox does. The last line
//! is the rate at which a restarted follower catches up.

use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use vireo_replication::*;
use vireo_state::{Keyspace, State};
use vireo_storage::{Urgency, Writer};

type Result<T, E = Box<dyn std::error::Error>> = std::result::Result<T, E>;

const ROWS_PER_COMMIT: usize = 8;
const RUN_DURATION: Duration = Duration::from_secs(3);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    println!("nodes writers    rows/s       p50       p99");
    for node_count in [1, 3] {
        let directory = tempfile::tempdir()?;
        let mut replicas = start_replicas(directory.path(), node_count).await?;
        let term = replicas[0].wait_for_term().await?;
        for writer_count in [1, 16, 256] {
            let mut latencies = run_writers(&term, writer_count).await?;
            latencies.sort();
            let rate = latencies.len() * ROWS_PER_COMMIT / RUN_DURATION.as_secs() as usize;
            let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
            println!("{node_count:5} {writer_count:7} {rate:9} {p50:9.2?} {p99:9.2?}");
        }
        if node_count > 1 {
            replicas.remove(2).shut_down().await;
            let row_count = run_writers(&term, 16).await?.len() * ROWS_PER_COMMIT;
            let follower = open_replica(directory.path(), 2, node_count).await?;
            let start_time = Instant::now();
            follower.subscribe_status().wait_for(|status| status.is_ready).await?;
            let rate = row_count as f64 / start_time.elapsed().as_secs_f64();
            println!("     catch-up {rate:9.0}");
        }
    }
    Ok(())
}

async fn start_replicas(directory: &Path, node_count: usize) -> Result<Vec<Replica>> {
    let mut replicas = Vec::new();
    request_bootstrap(&directory.join("0"), Bootstrap::NewGroup)?;
    for index in 0..node_count {
        replicas.push(open_replica(directory, index, node_count).await?);
    }
    for replica in &replicas {
        replica.subscribe_status().wait_for(|status| status.is_ready).await?;
    }
    Ok(replicas)
}

async fn open_replica(directory: &Path, index: usize, node_count: usize) -> Result<Replica> {
    let peers = Vec::from_iter((1..=node_count).map(|index| format!("127.127.0.{index}:17000")));
    let config = ReplicationConfig {
        listen: peers[index].parse()?,
        address: peers[index].clone(),
        peers,
        members_file: directory.join(format!("{index}.members")),
        role: Role::Voter,
        election_timeout: None,
    };
    let options = ReplicaOptions {
        data_directory: directory.join(index.to_string()),
        store: Default::default(),
        replication: (node_count > 1).then_some(config),
        seed: [1; 32],
        member_keys: None,
        source_address: None,
        service_addresses: Vec::new(),
    };
    Ok(Replica::open(options).await?)
}

/// Returns the latency of each commit.
async fn run_writers(term: &Term, writer_count: usize) -> Result<Vec<Duration>> {
    let spawn_writer = |_| tokio::spawn(run_writer(term.commit_queue().create_writer()));
    let mut latencies = Vec::new();
    for task in Vec::from_iter((0..writer_count).map(spawn_writer)) {
        latencies.extend(task.await??);
    }
    Ok(latencies)
}

async fn run_writer(mut writer: Writer) -> Result<Vec<Duration>, vireo_storage::CommitError> {
    let value = Bytes::from_iter(rand::random_iter().take(1024));
    let (mut keys, mut latencies) = (Vec::<[u8; 16]>::new(), Vec::new());
    let end_time = Instant::now() + RUN_DURATION;
    while Instant::now() < end_time {
        keys.drain(..).for_each(|key| writer.delete(Keyspace::Queues, &key));
        keys.resize_with(ROWS_PER_COMMIT, rand::random);
        keys.iter().for_each(|key| writer.insert(Keyspace::Queues, key, value.clone()));
        let start_time = Instant::now();
        writer.commit(Urgency::Immediate).await?;
        latencies.push(start_time.elapsed());
    }
    Ok(latencies)
}
