//! The process that moves the outboxes of one Redis process to the recipients' streams.

use std::path::PathBuf;

use anyhow::Result;
use futures_util::future::try_join_all;

use super::connection::{Connector, START_ID, build_stream_key};
use crate::traffic::get_recipient;

#[derive(clap::Args)]
pub struct ForwarderOptions {
    #[arg(long)]
    certificate: Option<PathBuf>,
    outbox_count: usize,
    source_port: u16,
    destination_ports: Vec<u16>,
}

/// Runs until a connection fails.
pub fn run_forwarder(options: &ForwarderOptions) -> Result<()> {
    let connector = Connector::new(options.certificate.as_deref())?;
    let outboxes =
        (0..options.outbox_count).map(|index| forward_outbox(options, &connector, index));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(try_join_all(outboxes)).map(drop)
}

/// A batch is durable on the second server before the next is read, which keeps each sender's order.
async fn forward_outbox(
    options: &ForwarderOptions,
    connector: &Connector,
    outbox_index: usize,
) -> Result<()> {
    let mut source = connector.connect(options.source_port).await?;
    let mut destinations =
        try_join_all(options.destination_ports.iter().map(|&port| connector.connect(port))).await?;
    let (key, mut last_id) = (build_stream_key(outbox_index), START_ID.to_vec());
    let mut untrimmed_count = 0;
    loop {
        let queue_append = |payload: &[u8]| {
            let recipient = get_recipient(payload);
            destinations[recipient % options.destination_ports.len()]
                .queue_append(recipient, payload);
            untrimmed_count += 1;
        };
        source.read_stream(outbox_index, &mut last_id, queue_append).await?;
        try_join_all(
            destinations.iter_mut().map(|connection| connection.execute_commands(|_, _| {})),
        )
        .await?;
        if untrimmed_count >= MESSAGES_PER_TRIM {
            source.queue_command(&[b"XTRIM", &key, b"MINID", b"~", &last_id]);
            untrimmed_count = 0;
        }
    }
}

const MESSAGES_PER_TRIM: usize = 1024;
