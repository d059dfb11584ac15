//! Attachments between two relays: their rates, the client's memory, and the delay that they cause to messages.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngCore;
use serde_json::Value;
use tokio::process::Command;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;
use vireo_client::{Client, Draft, EntryKind};
use vireo_cluster::{Cluster, ClusterSpec};

/// Starts a federation of its own, with the default rate limits.
pub async fn measure_operations(binary: &Path, directory: &Path) -> Result<()> {
    let mut spec = ClusterSpec::new(binary, directory.join("federation"), 2);
    for relay in &mut spec.relays {
        relay.config_overrides = toml::toml! { rate_limits.enabled = true };
    }
    let cluster = &Cluster::create(&spec)?;
    cluster.start().await?;
    cluster.wait_until_mirrored().await?;
    let create_client = async |name: &str, index: usize| {
        Client::open_or_create(directory.join(name), &cluster.relays()[index].url, None).await
    };
    let (alice, bob) = (create_client("alice", 0).await?, create_client("bob", 1).await?);
    let (carol, dave) = (create_client("carol", 0).await?, create_client("dave", 1).await?);
    let bench = Bench { binary, directory, pairs: [(&alice, &bob), (&carol, &dave)] };
    bench.measure_delays("no transfer", sleep(Duration::from_secs(3))).await?;
    for (length, count) in [(10_000, 20), (5_000_000, 10), (1 << 30, 1)] {
        bench.measure_library(length, count).await?;
        bench.measure_commands(length, count).await?;
    }
    bench.measure_move(&cluster.relays()[1].url).await?;
    cluster.stop().await
}

struct Bench<'a> {
    binary: &'a Path,
    directory: &'a Path,
    /// The two ends of the transfers, and two other users of their relays.
    pairs: [(&'a Client, &'a Client); 2],
}

impl Bench<'_> {
    async fn measure_library(&self, length: u64, count: usize) -> Result<()> {
        let ((alice, bob), output) = (self.pairs[0], self.directory.join("output"));
        let (mut upload_times, mut download_times) = (Vec::new(), Vec::new());
        for _ in 0..count {
            let input = self.create_file(length)?;
            let upload = measure_time(&mut upload_times, alice.upload_attachment(&input));
            let attachment = self.measure_large_delays(length, "upload", upload).await??;
            let download =
                measure_time(&mut download_times, bob.download_attachment(&attachment, &output));
            self.measure_large_delays(length, "download", download).await??;
            compare_and_remove(&input, &output)?;
            alice.delete_attachment(attachment.id()).await?;
        }
        print_rate("library: upload", length, upload_times, "");
        print_rate("library: download", length, download_times, "");
        Ok(())
    }

    async fn measure_commands(&self, length: u64, count: usize) -> Result<()> {
        let ((alice, bob), output) = (self.pairs[0], self.directory.join("output"));
        let (mut times, mut peak_bytes) = ([Vec::new(), Vec::new()], [0; 2]);
        for _ in 0..count {
            let (input, recipient) = (self.create_file(length)?, bob.account().to_string());
            let send = ["send", &recipient, "text", "--attach", input.to_str().context("path")?];
            let sent =
                measure_time(&mut times[0], self.run_command("alice", &send, &mut peak_bytes[0]))
                    .await?;
            alice
                .wait_for_outcome(sent["message_key"].as_str().context("no key")?.parse()?)
                .await?;
            let id = sent["attachments"][0]["id"].as_str().context("no id")?;
            let download =
                ["attachment", "download", id, "--output", output.to_str().context("path")?];
            measure_time(&mut times[1], self.run_command("bob", &download, &mut peak_bytes[1]))
                .await?;
            compare_and_remove(&input, &output)?;
            alice.delete_attachment(id.parse()?).await?;
        }
        for ((name, times), peak_bytes) in
            ["CLI: send", "CLI: download"].into_iter().zip(times).zip(peak_bytes)
        {
            print_rate(name, length, times, &format!(", peak RSS {} MiB", peak_bytes >> 20));
        }
        Ok(())
    }

    /// The owner's longest delay bounds the fence.
    async fn measure_move(&self, url: &str) -> Result<()> {
        let ((alice, bob), output) = (self.pairs[0], self.directory.join("output"));
        alice.upload_attachment(self.create_file(1 << 29)?).await?;
        let (input, mut times) = (self.create_file(1 << 29)?, Vec::new());
        let move_account = async {
            while alice.list_attachments().await?.len() < 2 {
                sleep(Duration::from_millis(10)).await;
            }
            measure_time(&mut times, alice.move_to(url, None, &drop)).await
        };
        let both = async { tokio::try_join!(alice.upload_attachment(&input), move_account) };
        let (attachment, _) = self.measure_delays("upload and move", both).await??;
        print_rate("library: move, during an upload, with attachments", 1 << 29, times, "");
        bob.download_attachment(&attachment, &output).await?;
        compare_and_remove(&input, &output)
    }

    async fn measure_large_delays<T>(
        &self,
        length: u64,
        name: &str,
        transfer: impl Future<Output = T>,
    ) -> Result<T> {
        if length < 1 << 30 {
            Ok(transfer.await)
        } else {
            self.measure_delays(name, transfer).await
        }
    }

    /// Prints the time from `send` to the decrypted text, for messages in both directions during `operation`.
    async fn measure_delays<T>(&self, name: &str, operation: impl Future<Output = T>) -> Result<T> {
        let stop = CancellationToken::new();
        let tasks = self.pairs.map(|(first, second)| {
            tokio::spawn(exchange_texts([first.clone(), second.clone()], stop.clone()))
        });
        let output = operation.await;
        stop.cancel();
        for (task, users) in tasks.into_iter().zip(["the same devices", "other users"]) {
            let mut delays = task.await??;
            delays.sort();
            let [median, tail] = [50, 99].map(|percent| delays[delays.len() * percent / 100]);
            let (count, worst) = (delays.len(), delays[delays.len() - 1]);
            println!(
                "| text of {users}, {name} | {count} | | {median:.1?} | {tail:.1?} | worst {worst:.1?} |"
            );
        }
        Ok(output)
    }

    /// Returns the command's first line, and raises `peak_bytes` to its peak resident memory.
    async fn run_command(
        &self,
        profile_name: &str,
        arguments: &[&str],
        peak_bytes: &mut u64,
    ) -> Result<Value> {
        let mut command = Command::new(self.binary);
        command
            .args(["--json", "--profile"])
            .arg(self.directory.join(profile_name))
            .args(arguments);
        let child = command.stdout(Stdio::piped()).spawn()?;
        let status_path = format!("/proc/{}/status", child.id().context("no process id")?);
        let sample_memory = async {
            loop {
                let status = std::fs::read_to_string(&status_path).unwrap_or_default();
                let kibibytes = status
                    .split("VmHWM:")
                    .nth(1)
                    .and_then(|rest| rest.split_whitespace().next()?.parse().ok());
                *peak_bytes = (*peak_bytes).max(kibibytes.unwrap_or(0_u64) << 10);
                sleep(Duration::from_millis(2)).await;
            }
        };
        let output = tokio::select! {
            output = child.wait_with_output() => output?,
            () = sample_memory => unreachable!(),
        };
        ensure!(output.status.success(), "{output:?}");
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    fn create_file(&self, length: u64) -> Result<PathBuf> {
        let path = self.directory.join("input");
        let (mut file, mut block) = (File::create(&path)?, vec![0; 1 << 20]);
        for offset in (0..length).step_by(block.len()) {
            let block = &mut block[..(length - offset).min(1 << 20) as usize];
            rand::rng().fill_bytes(block);
            file.write_all(block)?;
        }
        file.sync_all()?;
        Ok(path)
    }
}

/// Sends 50 texts a second, alternately from each of `clients`, and does not wait for one before the next.
async fn exchange_texts(clients: [Client; 2], stop: CancellationToken) -> Result<Vec<Duration>> {
    for client in &clients {
        client.synchronize().await?;
    }
    let (mut ticks, mut tasks) = (interval(Duration::from_millis(20)), tokio::task::JoinSet::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
    while let Some(started_at) = stop.run_until_cancelled(ticks.tick()).await {
        let index = tasks.len() % 2;
        let (sender, recipient) = (clients[1 - index].clone(), clients[index].clone());
        let after = Some(recipient.get_history_cursor().await?);
        tasks.spawn(async move {
            let (text, mut timeline) = (format!("{started_at:?}"), recipient.stream_timeline(after));
            let receive = async {
                while !matches!(timeline.next_entry().await?.kind, EntryKind::Message { content, .. } if content == text) {}
                Ok(started_at.elapsed())
            };
            tokio::try_join!(sender.send(Draft::new(recipient.account(), text.clone())), receive).map(|(_, delay)| delay)
        });
    }
    Ok(tasks.join_all().await.into_iter().collect::<Result<_, _>>()?)
}

async fn measure_time<T>(times: &mut Vec<Duration>, operation: impl Future<Output = T>) -> T {
    let started_at = Instant::now();
    let output = operation.await;
    times.push(started_at.elapsed());
    output
}

fn print_rate(name: &str, length: u64, mut times: Vec<Duration>, note: &str) {
    times.sort();
    let (count, median, worst) = (times.len(), times[times.len() / 2], times[times.len() - 1]);
    let rate = length as f64 / median.as_secs_f64() / 1e6;
    println!(
        "| {name} {length} B | {count} | 1 | {median:.1?} | {worst:.1?} | {rate:.0} MB{note} |"
    );
}

fn compare_and_remove(expected_path: &Path, path: &Path) -> Result<()> {
    let mut files = [File::open(expected_path)?, File::open(path)?];
    loop {
        let mut blocks = [Vec::new(), Vec::new()];
        for (file, block) in files.iter_mut().zip(&mut blocks) {
            file.take(1 << 20).read_to_end(block)?;
        }
        ensure!(blocks[0] == blocks[1], "{path:?} differs from {expected_path:?}");
        if blocks[0].is_empty() {
            return Ok(std::fs::remove_file(path)?);
        }
    }
}
