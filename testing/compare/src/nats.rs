//! Two NATS servers: JetStream streams on the second source those of the first over a leaf link.
//!
//! Accounts share streams, connections and consumers, and there is no TLS and no signature.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_nats::jetstream::consumer::{AckPolicy, pull};
use async_nats::{Client, ConnectOptions, HeaderMap, jetstream};
use bytes::{Buf, Bytes};
use futures_util::StreamExt;
use serde_json::{Value, json};
use tokio::process::Child;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use vireo_cluster::PortReservation;

use crate::build_pinned_command;
use crate::traffic::{ACCOUNT_COUNT, MESSAGE_ID_BYTES, System, Traffic};

#[derive(Clone, Copy, Debug)]
pub struct NatsOptions {
    /// Whether `sync_interval` is `always`.
    pub is_durable: bool,
    pub stream_count: usize,
    /// The maximum length of an atomic batch; 1 publishes messages singly, pipelined.
    pub batch_length: usize,
}

pub struct Nats {
    /// For each stream, its connection and the queue of its batch publisher.
    publishers: Vec<(Client, mpsc::Sender<Publication>)>,
    options: NatsOptions,
    tasks: JoinSet<Result<()>>,
    servers: Vec<Child>,
}

type Publication = (String, Bytes, oneshot::Sender<()>);

impl Nats {
    pub async fn start(
        binary: &Path,
        directory: &Path,
        core_lists: &[String; 2],
        options: NatsOptions,
        traffic: &Arc<Traffic>,
    ) -> Result<Self> {
        let ports =
            [PortReservation::bind(0)?, PortReservation::bind(0)?, PortReservation::bind(0)?];
        let [first_address, second_address, leaf_address] =
            ports.each_ref().map(|port| port.address().to_string());
        let mut nats =
            Self { publishers: Vec::new(), options, tasks: JoinSet::new(), servers: Vec::new() };
        for (domain, address, leaf, core_list) in [
            (
                "a",
                &first_address,
                json!({"listen": leaf_address, "compression": "off"}),
                &core_lists[0],
            ),
            (
                "b",
                &second_address,
                json!({"remotes": [{"url": format!("nats://{leaf_address}"), "compression": "off"}]}),
                &core_lists[1],
            ),
        ] {
            let sync_interval = if options.is_durable { "always" } else { "2m" };
            let store = json!({"store_dir": directory.join(domain), "domain": domain, "sync_interval": sync_interval});
            let config_path = directory.join(domain).with_extension("conf");
            std::fs::write(
                &config_path,
                format!(
                    "{:#}",
                    json!({"server_name": domain, "listen": address, "jetstream": store, "leafnodes": leaf})
                ),
            )?;
            let mut command = build_pinned_command(core_list, binary);
            command.arg("--config").arg(config_path);
            nats.servers.push(command.env("GOGC", "400").stderr(Stdio::null()).spawn()?);
            connect_to_server(address).await?;
        }
        // The leaf link, and below the source consumers, start asynchronously.
        tokio::time::sleep(Duration::from_secs(1)).await;
        for index in 0..options.stream_count {
            let (first, second) = (
                connect_to_server(&first_address).await?,
                connect_to_server(&second_address).await?,
            );
            let name = format!("S{index}");
            let outbox = json!({"name": name, "subjects": [format!("{index}.*")], "allow_atomic": options.batch_length > 1});
            let mailbox = json!({"name": name, "sources": [{"name": name, "external": {"api": "$JS.a.API"}}]});
            for (client, config) in [(&first, outbox), (&second, mailbox)] {
                send_request(
                    client,
                    format!("$JS.API.STREAM.CREATE.{name}"),
                    HeaderMap::new(),
                    config.to_string().into(),
                )
                .await?;
            }
            let (sender, receiver) = mpsc::channel(ACCOUNT_COUNT);
            nats.tasks.spawn(publish_batches(first.clone(), receiver, options.batch_length));
            nats.tasks.spawn(consume_stream(second, name, traffic.clone()));
            nats.publishers.push((first, sender));
        }
        Ok(nats)
    }
}

impl System for Nats {
    async fn send_message(&self, sender: usize, recipient: usize, payload: Bytes) -> Result<()> {
        // Order matters only for each sender, and senders, unlike recipients, are equally busy.
        let stream_index = sender % self.options.stream_count;
        let (client, batch_queue) = &self.publishers[stream_index];
        let subject = format!("{stream_index}.{recipient}");
        if self.options.batch_length == 1 {
            return send_request(client, subject, build_headers(&payload), payload).await;
        }
        let (sender, receiver) = oneshot::channel();
        batch_queue.send((subject, payload, sender)).await?;
        receiver.await.context("the batch was not stored")
    }

    fn list_pids(&self) -> Vec<u32> {
        self.servers.iter().filter_map(Child::id).collect()
    }
}

async fn connect_to_server(address: &str) -> Result<Client> {
    let client = ConnectOptions::new()
        .retry_on_initial_connect()
        .request_timeout(None)
        .connect(address)
        .await?;
    tokio::time::timeout(Duration::from_secs(10), client.flush())
        .await
        .context("nats-server did not start")??;
    Ok(client)
}

async fn send_request(
    client: &Client,
    subject: String,
    headers: HeaderMap,
    payload: Bytes,
) -> Result<()> {
    let response: Value = serde_json::from_slice(
        &client.request_with_headers(subject, headers, payload).await?.payload,
    )?;
    ensure!(response["error"].is_null(), "JetStream refused a request: {response}");
    Ok(())
}

/// Publishes whatever has accumulated during the previous batch as one atomic batch.
async fn publish_batches(
    client: Client,
    mut queue: mpsc::Receiver<Publication>,
    batch_length: usize,
) -> Result<()> {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, batch_length).await > 0 {
        let batch_id = rand::random::<u64>().to_string();
        for (sequence, (subject, payload, _)) in (1..).zip(&batch) {
            let mut headers = build_headers(payload);
            headers.insert("Nats-Batch-Id", batch_id.as_str());
            headers.insert("Nats-Batch-Sequence", sequence.to_string());
            if sequence < batch.len() {
                client.publish_with_headers(subject.clone(), headers, payload.clone()).await?;
            } else {
                headers.insert("Nats-Batch-Commit", "1");
                send_request(&client, subject.clone(), headers, payload.clone()).await?;
            }
        }
        for (_, _, sender) in batch.drain(..) {
            let _ = sender.send(());
        }
    }
    Ok(())
}

async fn consume_stream(client: Client, stream_name: String, traffic: Arc<Traffic>) -> Result<()> {
    let config = pull::Config {
        ack_policy: AckPolicy::None,
        memory_storage: true,
        ..pull::Config::default()
    };
    let consumer = jetstream::new(client).create_consumer_on_stream(config, stream_name).await?;
    let mut messages = consumer.stream().max_messages_per_batch(4096).messages().await?;
    while let Some(message) = messages.next().await.transpose()? {
        let (_, recipient) =
            message.subject.split_once('.').context("the subject has no recipient")?;
        traffic.receive_payload(recipient.parse()?, &message.payload);
    }
    Ok(())
}

/// Sets the id by which JetStream deduplicates.
fn build_headers(mut payload: &[u8]) -> HeaderMap {
    let mut headers = HeaderMap::new();
    headers.insert(
        "Nats-Msg-Id",
        format!("{:x}", payload.get_u128() >> (8 * (16 - MESSAGE_ID_BYTES))),
    );
    headers
}
