//! The command line: one process for each call.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tokio::process::Command;
use vireo_client::MAX_CONTENT_BYTES;
use vireo_cluster::Cluster;

use crate::{SAMPLE_COUNT, measure_calls};

pub async fn measure_operations(cluster: &Cluster, binary: &Path, directory: &Path) -> Result<()> {
    let get_url = |index: usize| cluster.relays()[index % 2].url.as_str();
    let input_path = directory.with_extension("input");
    File::create(&input_path)?;
    let run = async |index: usize, arguments: &[&str]| -> Result<Vec<Value>> {
        let mut command = Command::new(binary);
        command
            .args(["--json", "--profile"])
            .arg(directory.join(index.to_string()))
            .args(arguments);
        let output = command.stdin(File::open(&input_path)?).output().await?;
        ensure!(output.status.success(), "{output:?}");
        Ok(serde_json::Deserializer::from_slice(&output.stdout)
            .into_iter()
            .collect::<Result<_, _>>()?)
    };
    let create = async |index| run(index, &["account", "create", "--relay", get_url(index)]).await;
    let accounts = measure_calls("CLI: register", SAMPLE_COUNT, 1, create).await?;
    measure_calls("CLI: connect", SAMPLE_COUNT, 1, async |index| {
        run(index, &["account", "show"]).await
    })
    .await?;
    for (recipient_index, size, byte_count, count) in
        [(1, "100 B", 100, 10_000), (3, "largest", MAX_CONTENT_BYTES, 200)]
    {
        let recipient = accounts[recipient_index][0]["account"].as_str().context("no account")?;
        let text = "x".repeat(byte_count);
        std::fs::write(&input_path, format!("{text}\n").repeat(count))?;
        let send_lines = async |_| run(0, &["send", recipient, "--lines", "--wait"]).await;
        let sent = measure_calls(&format!("CLI: deliver {count} lines × {size}"), 1, 1, send_lines)
            .await?
            .remove(0);
        let read = async |_| run(recipient_index, &["timeline"]).await;
        let entries =
            measure_calls(&format!("CLI: read {count} × {size}"), 1, 1, read).await?.remove(0);
        let is_expected = |(entry, sent): (&Value, &Value)| {
            entry["message_key"] == sent["message_key"] && entry["text"] == text
        };
        ensure!(entries.len() == count && entries.iter().zip(&sent).all(is_expected));
        let get_status = async |index: usize| {
            run(0, &["status", sent[index]["message_key"].as_str().context("no key")?]).await
        };
        measure_calls("CLI: status", SAMPLE_COUNT, 1, get_status).await?;
        std::fs::write(&input_path, &text)?;
        let send = async |_| run(0, &["send", recipient, "--lines"]).await;
        measure_calls(&format!("CLI: submit {size}"), SAMPLE_COUNT, 1, send).await?;
    }
    let move_account = async |index| {
        run(SAMPLE_COUNT - 1 - index, &["account", "move", "--to", get_url(index)]).await
    };
    measure_calls("CLI: move", SAMPLE_COUNT / 2, 1, move_account).await.map(drop)
}
