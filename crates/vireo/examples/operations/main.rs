//! Times every operation through every interface, on a federation that it starts:
//! `operations VIREO_BINARY [socket] [http] [library] [cli] [addresses] [groups] [attachments] [many-devices]`.

mod addresses;
mod attachments;
mod cli;
mod groups;
mod http;
mod library;
mod socket;

use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::RngCore;
use vireo_cluster::{Cluster, ClusterSpec};
use vireo_transport::raise_open_file_limit;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (binary, names) = arguments.split_first().context("expected the path of `vireo`")?;
    let is_selected =
        |name: &str| names.is_empty() || names.iter().any(|selected| selected == name);
    raise_open_file_limit()?;
    let directory = tempfile::tempdir()?;
    let binary = std::path::absolute(binary)?;
    let cluster = Cluster::create(&ClusterSpec::new(&binary, directory.path(), 2))?;
    cluster.start().await?;
    println!(
        "| Operation | Count | Concurrency | p50 | p99 | Per second |\n|---|--:|--:|--:|--:|--:|"
    );
    if is_selected("socket") {
        socket::measure_operations(&cluster).await?;
    }
    if is_selected("http") {
        http::measure_operations(&cluster).await?;
    }
    if is_selected("library") {
        library::measure_operations(&cluster, &directory.path().join("library")).await?;
    }
    if is_selected("cli") {
        cli::measure_operations(&cluster, &binary, &directory.path().join("cli")).await?;
    }
    if is_selected("addresses") {
        addresses::measure_operations(&cluster, &binary, &directory.path().join("addresses"))
            .await?;
    }
    if is_selected("groups") {
        groups::measure_operations(&binary, &directory.path().join("groups")).await?;
    }
    if is_selected("attachments") {
        attachments::measure_operations(&binary, &directory.path().join("attachments")).await?;
    }
    if is_selected("many-devices") {
        socket::measure_many_devices(&cluster).await?;
    }
    cluster.stop().await
}

/// Runs `operation` for each index below `count`, prints a table row and returns the results in order.
async fn measure_calls<T>(
    name: &str,
    count: usize,
    concurrency: usize,
    operation: impl AsyncFn(usize) -> Result<T>,
) -> Result<Vec<T>> {
    let started_at = Instant::now();
    let time_call = async |index| {
        let started_at = Instant::now();
        operation(index).await.map(|value| (index, value, started_at.elapsed()))
    };
    let calls = stream::iter(0..count).map(time_call).buffer_unordered(concurrency);
    let mut results: Vec<_> = calls.try_collect().await.with_context(|| name.to_owned())?;
    let rate = count as f64 / started_at.elapsed().as_secs_f64();
    results.sort_by_key(|(_, _, latency)| *latency);
    let [median, tail] = [50, 99].map(|percent| results[count * percent / 100].2);
    println!("| {name} | {count} | {concurrency} | {median:.1?} | {tail:.1?} | {rate:.0} |");
    results.sort_by_key(|(index, ..)| *index);
    Ok(results.into_iter().map(|(_, value, _)| value).collect())
}

/// Returns a name and distinct contents, for messages of 100 bytes and of `max_bytes`.
fn generate_contents(max_bytes: usize) -> [(&'static str, Vec<bytes::Bytes>); 2] {
    [("100 B", 100, 10_000), ("largest", max_bytes, 200)].map(|(name, byte_count, count)| {
        let mut bytes = vec![0; byte_count * count];
        rand::rng().fill_bytes(&mut bytes);
        (name, bytes.chunks(byte_count).map(bytes::Bytes::copy_from_slice).collect())
    })
}

/// Calls of an operation that is timed one at a time.
const SAMPLE_COUNT: usize = 100;
