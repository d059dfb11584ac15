//! The encrypted client, with its profile on disk.

use std::path::Path;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tokio::sync::Mutex;
use vireo_client::{Client, Draft, EntryKind, MAX_CONTENT_BYTES, MessageStatus, Timeline};
use vireo_cluster::Cluster;

use crate::{SAMPLE_COUNT, generate_contents, measure_calls};

pub async fn measure_operations(cluster: &Cluster, directory: &Path) -> Result<()> {
    let get_url = |index: usize| &cluster.relays()[index % 2].url;
    let get_path = |index: usize| directory.join(index.to_string());
    let create = async |index| {
        Ok(Client::open_or_create(get_path(index), get_url(index), None).await?.account())
    };
    let accounts = measure_calls("library: register", SAMPLE_COUNT, 1, create).await?;
    let connect = async |index| Ok(Client::open(get_path(index)).await?.get_account().await?);
    measure_calls("library: open and connect", SAMPLE_COUNT, 1, connect).await?;
    let sender = Client::open(get_path(0)).await?;
    let mut recipient_indexes = (1..).step_by(2);
    for (size, contents) in generate_contents(MAX_CONTENT_BYTES) {
        for (concurrency, recipient_index) in [1, 4096].into_iter().zip(&mut recipient_indexes) {
            let count = contents.len().min(concurrency * MAX_SEQUENTIAL_COUNT);
            let contents = &contents[..count];
            let send = async |index: usize| {
                Ok(sender
                    .send(Draft::new(accounts[recipient_index], contents[index].clone()))
                    .await?
                    .key)
            };
            let keys = measure_calls(&format!("library: submit {size}"), count, concurrency, &send)
                .await?;
            ensure!(sender.wait_for_outcome(keys[count - 1]).await? == MessageStatus::Delivered);
            let get_status = async |index: usize| Ok(sender.get_status(keys[index]).await?);
            measure_calls("library: status", SAMPLE_COUNT, 1, get_status).await?;
            let read = async |_| {
                let mut timeline =
                    Client::open(get_path(recipient_index)).await?.stream_timeline(None);
                check_messages(&mut timeline, contents).await.map(|()| Mutex::new(timeline))
            };
            let timeline =
                measure_calls(&format!("library: open and read {count} × {size}"), 1, 1, read)
                    .await?
                    .remove(0);
            let exchange = async |index: usize| {
                send(index).await?;
                check_messages(&mut *timeline.lock().await, &contents[index..=index]).await
            };
            measure_calls(
                &format!("library: send to decrypted, {size}"),
                SAMPLE_COUNT,
                1,
                exchange,
            )
            .await?;
        }
    }
    let bot = Client::open(get_path(1)).await?;
    let read_page = async |_| Ok(bot.read_conversation(sender.account(), None, 50).await?);
    measure_calls("library: read a conversation page", SAMPLE_COUNT, 1, read_page).await?;
    let entries = bot.read_history(None).await?;
    let reply = async |index: usize| {
        bot.enqueue(vec![Draft::new(sender.account(), "reply").with_key(index.to_string())])
            .await?;
        Ok(bot.delete_history(entries[index].cursor).await?)
    };
    measure_calls("library: reply and delete the entry", entries.len(), 1, reply).await?;
    let move_account = async |index| {
        let client = Client::open(get_path(SAMPLE_COUNT - 1 - index)).await?;
        Ok(client.move_to(get_url(index), None, &drop).await?)
    };
    measure_calls("library: open and move", SAMPLE_COUNT / 2, 1, move_account).await.map(drop)
}

async fn check_messages(timeline: &mut Timeline, contents: &[Bytes]) -> Result<()> {
    for expected in contents {
        ensure!(
            matches!(timeline.next_entry().await?.kind, EntryKind::Message { content, .. } if content == expected)
        );
    }
    Ok(())
}

const MAX_SEQUENTIAL_COUNT: usize = 1000;
