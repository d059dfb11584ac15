//! Measures commit latency and throughput of one node and of three, in one process on one disk.
//!
//! Each commit inserts 8 rows of 1 KiB and deletes the previous 8, as an outbox does.

use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use vireo_replication::*;
use vireo_state::{Keyspace, State};
use vireo_storage::{Urgency, Writer};

const ROWS_PER_COMMIT: usize = 8;
const RUN_DURATION: Duration = Duration::from_secs(3);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("nodes writers    rows/s       p50       p99");
    for node_count in [1, 3] {
        let directory = tempfile::tempdir()?;
        let replicas = start_replicas(directory.path(), node_count).await?;
        let term = replicas[0].wait_for_term().await?;
        for writer_count in [1, 16, 256] {
            let spawn_writer = |_| tokio::spawn(run_writer(term.commit_queue().create_writer()));
            let mut latencies = Vec::new();
            for task in Vec::from_iter((0..writer_count).map(spawn_writer)) {
                latencies.extend(task.await??);
            }
            latencies.sort();
            let rate = latencies.len() * ROWS_PER_COMMIT / RUN_DURATION.as_secs() as usize;
            let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
            println!("{node_count:5} {writer_count:7} {rate:9} {p50:9.2?} {p99:9.2?}");
        }
    }
    Ok(())
}

async fn start_replicas(
    directory: &Path,
    node_count: usize,
) -> Result<Vec<Replica>, Box<dyn std::error::Error>> {
    let peers = Vec::from_iter((1..=node_count).map(|index| format!("127.127.0.{index}:17000")));
    let mut replicas = Vec::new();
    request_bootstrap(&directory.join(&peers[0]), Bootstrap::NewGroup)?;
    for address in &peers {
        let config = ReplicationConfig {
            listen: address.parse()?,
            address: address.clone(),
            peers: peers.clone(),
            role: Role::Voter,
            election_timeout: None,
        };
        let replica = Replica::open(ReplicaOptions {
            data_directory: directory.join(address),
            store: Default::default(),
            replication: (node_count > 1).then_some(config),
            seed: [1; 32],
            source_address: None,
            service_addresses: Vec::new(),
        })
        .await?;
        replica.subscribe_status().wait_for(|status| status.is_ready).await?;
        replicas.push(replica);
    }
    Ok(replicas)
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
