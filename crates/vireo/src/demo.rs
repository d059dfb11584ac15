//! `vireo demo`: encrypted messages through a move, a lost disk and a crash, followed by a check of
//! the timeline.

use std::{
    fmt::Display,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use vireo_client::{Client, Draft, EntryKind, MessageKey, MessageStatus};
use vireo_cluster::{Cluster, ClusterSpec};

use crate::{error::CodedError, output::Output, signals::create_shutdown_token};

const MESSAGE_COUNT: usize = 400;
const SEND_INTERVAL: Duration = Duration::from_millis(10);
const OUTAGE_DURATION: Duration = Duration::from_millis(700);
const DEMO_TIMEOUT: Duration = Duration::from_secs(120);
const SENDER_HOME: usize = 0;
const FIRST_HOME: usize = 1;
const SECOND_HOME: usize = 2;

pub(crate) async fn run_command(output: Output) -> Result<()> {
    let shutdown = create_shutdown_token()?;
    let directory = tempfile::TempDir::with_prefix("vireo-demo-")?;
    let cluster =
        Cluster::create(&ClusterSpec::new(std::env::current_exe()?, directory.path(), 3))?;
    let demo = Demo {
        cluster,
        directory,
        output,
        start_time: Instant::now(),
        saved_count: watch::Sender::new(0),
    };
    match shutdown.run_until_cancelled(timeout(DEMO_TIMEOUT, demo.run())).await {
        Some(result) => result
            .context(CodedError::new("timeout", format!("the demo took over {DEMO_TIMEOUT:?}")))?,
        None => bail!(CodedError::new("interrupted", "the demo was interrupted")),
    }
}

struct Demo {
    /// Declared before `directory`, so that the nodes end before their files are deleted.
    cluster: Cluster,
    directory: tempfile::TempDir,
    output: Output,
    start_time: Instant,
    saved_count: watch::Sender<usize>,
}

impl Demo {
    async fn run(&self) -> Result<()> {
        self.cluster.start().await?;
        self.cluster.wait_until_mirrored().await?;
        self.report_step(
            "started",
            "3 directory nodes and 3 relays are running, one process each",
        )?;
        let alice = self.create_account("Alice", SENDER_HOME).await?;
        let bob = self.create_account("Bob", FIRST_HOME).await?;
        self.report_step(
            "sending",
            format_args!("Alice starts sending {MESSAGE_COUNT} encrypted messages to Bob"),
        )?;
        let (keys, ()) =
            tokio::try_join!(self.send_messages(&alice, &bob), self.move_and_crash(&bob))?;
        self.check_result(&alice, &bob, &keys).await
    }

    async fn create_account(&self, name: &str, relay_index: usize) -> Result<Client> {
        let client = Client::create(
            self.directory.path().join(name),
            &self.cluster.relays()[relay_index].url,
            None,
            &|_| {},
        )
        .await?;
        self.report_step(
            "registered",
            format_args!("{name} has an account on relay {relay_index}"),
        )?;
        Ok(client)
    }

    async fn send_messages(&self, alice: &Client, bob: &Client) -> Result<Vec<MessageKey>> {
        let mut keys = Vec::new();
        for index in 0..MESSAGE_COUNT {
            keys.push(alice.send(Draft::new(bob.account(), format_text(index))).await?.key);
            self.saved_count.send_replace(keys.len());
            sleep(SEND_INTERVAL).await;
        }
        Ok(keys)
    }

    async fn move_and_crash(&self, bob: &Client) -> Result<()> {
        self.wait_for_saved_count(MESSAGE_COUNT / 4).await?;
        bob.move_to(&self.cluster.relays()[SECOND_HOME].url, None, &|_| {}).await?;
        self.report_step(
            "moved",
            format_args!("Bob has moved to relay {SECOND_HOME}; his address is unchanged"),
        )?;
        self.wait_for_saved_count(MESSAGE_COUNT / 2).await?;
        self.crash_relay(SECOND_HOME, "Bob's new home", true).await?;
        self.wait_for_saved_count(MESSAGE_COUNT * 3 / 4).await?;
        self.crash_relay(SENDER_HOME, "Alice's home", false).await
    }

    async fn crash_relay(&self, relay_index: usize, role: &str, erases_disk: bool) -> Result<()> {
        let node = &self.cluster.relays()[relay_index].nodes[0];
        node.kill().await?;
        self.report_step(
            "killed",
            format_args!("Relay {relay_index}, {role}, is killed with SIGKILL"),
        )?;
        if erases_disk {
            std::fs::remove_dir_all(&node.data_directory)?;
            self.report_step(
                "erased",
                format_args!("Its disk is erased, with Bob's unread messages"),
            )?;
        }
        sleep(OUTAGE_DURATION).await;
        node.start()?;
        node.wait_until_ready(DEMO_TIMEOUT).await?;
        let cause = if erases_disk { "has restored itself from its mirror and " } else { "" };
        self.report_step("restarted", format_args!("Relay {relay_index} {cause}is running again"))
    }

    async fn check_result(&self, alice: &Client, bob: &Client, keys: &[MessageKey]) -> Result<()> {
        for &key in keys {
            let status = alice.wait_for_outcome(key).await?;
            ensure!(
                status == MessageStatus::Delivered,
                "message {key} has status {status:?}, expected Delivered"
            );
        }
        self.report_step(
            "delivered",
            format_args!("Alice's relay reports all {} messages as delivered", keys.len()),
        )?;

        let entry_count = bob.synchronize().await?.position;
        ensure!(
            entry_count == keys.len() as u64,
            "the timeline has {entry_count} entries, expected {}",
            keys.len()
        );
        let mut timeline = bob.stream_timeline(None);
        for (index, &key) in keys.iter().enumerate() {
            let expected = (alice.account(), alice.device(), key, format_text(index).into());
            let actual = timeline.next_entry().await?.kind;
            ensure!(
                matches!(&actual, EntryKind::Message { sender, device, key, content, .. }
                    if (*sender, *device, *key, content.clone()) == expected),
                "timeline position {} holds {actual:?}, expected the message {expected:?}",
                index + 1
            );
        }
        self.report_step(
            "verified",
            format_args!(
                "Bob has decrypted {entry_count} messages: none lost, none duplicated, all in order"
            ),
        )
    }

    async fn wait_for_saved_count(&self, minimum: usize) -> Result<()> {
        self.saved_count.subscribe().wait_for(|count| *count >= minimum).await?;
        Ok(())
    }

    fn report_step(&self, step: &str, detail: impl Display) -> Result<()> {
        let (elapsed_s, saved_count) =
            (self.start_time.elapsed().as_secs_f64(), *self.saved_count.borrow());
        let value = json!({ "step": step, "detail": detail.to_string(), "elapsed_s": elapsed_s, "saved_count": saved_count });
        self.output
            .print_result(&value, format_args!("{elapsed_s:5.1} s  {saved_count:3} sent  {detail}"))
    }
}

fn format_text(index: usize) -> String {
    format!("message {index}")
}
