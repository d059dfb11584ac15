//! Backups of the directory, and the progress of its repair after a restore.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use vireo_directory::MISSING_WITNESSES_DETAIL;
use vireo_protocol::RelayId;
use vireo_protocol::directory::{
    ConfirmHistory, ConfirmRelays, Consistency, ListMissingWitnesses, ReadRepair, RepairStage,
    RepairStatus,
};

use super::administration::Administrator;
use crate::error::CodedError;

impl Administrator {
    pub async fn write_backup(&self, output_directory: &Path) -> Result<()> {
        let path = std::path::absolute(output_directory)?;
        let path = path.to_str().with_context(|| format!("the path {path:?} is not UTF-8"))?;
        self.client.write_backup(&self.address, path.to_owned()).await?;
        self.output.print_result(
            &json!({ "output_directory": path }),
            format_args!(
                "The node {} wrote {path}. It does not contain the federation's key.",
                self.address
            ),
        )
    }

    pub async fn print_repair(&self) -> Result<()> {
        let Some(RepairStatus { report, missing_relays }) =
            self.client.execute_request(ReadRepair).await?
        else {
            return self.print_missing_witnesses().await;
        };
        let content = match report.stage {
            RepairStage::Snapshots => "relay snapshots (stage 1 of 2)",
            RepairStage::Routes => "routes (stage 2 of 2)",
        };
        let text = format!(
            "The directory has lost decisions, and collects {content}. {}",
            self.describe_missing_relays(&missing_relays).await?
        );
        self.output.print_result(
            &json!({ "stage": report.stage, "missing_relays": missing_relays }),
            text,
        )?;
        self.output.print_note(match missing_relays.is_empty() {
            true => {
                "The backup may lack relays, so the repair waits for one that has kept its disk. If \
                 there is none and the backup lists all, continue with `--confirm-relays --yes`."
            }
            false => {
                "Each running relay reports by itself. Have the others started, or run `vireo directory \
                 take-over` or `declare-lost` for them; see docs/directory-repair.md."
            }
        });
        Ok(())
    }

    pub async fn confirm_relays(&self) -> Result<()> {
        if let Some(RepairStatus { report, .. }) = self.client.execute_request(ReadRepair).await? {
            self.client.execute_request(ConfirmRelays(report)).await?;
        } else {
            self.check_witnesses().await?;
        }
        self.print_repair().await
    }

    pub async fn confirm_history(&self) -> Result<()> {
        self.client.execute_request(ConfirmHistory).await?;
        self.print_repair().await
    }

    /// Fails while the directory waits for relays after a start of all its nodes.
    pub async fn check_witnesses(&self) -> Result<()> {
        let relays = self.client.execute_request(ListMissingWitnesses).await?;
        ensure!(relays.is_empty(), CodedError::new("awaiting_relays", MISSING_WITNESSES_DETAIL));
        Ok(())
    }

    async fn print_missing_witnesses(&self) -> Result<()> {
        let relays = self.client.execute_request(ListMissingWitnesses).await?;
        if relays.is_empty() {
            return self.print_no_repair();
        }
        self.output.print_result(
            &json!({ "stage": "receipts", "missing_relays": relays }),
            format_args!(
                "All nodes have restarted, and wait for a majority of the relays. {}",
                self.describe_missing_relays(&relays).await?
            ),
        )?;
        self.output.print_note(
            "Start those relays. Or, if no node's disk is an old copy, continue with \
             `--confirm-current --yes`; otherwise see docs/directory-repair.md.",
        );
        Ok(())
    }

    async fn describe_missing_relays(&self, relays: &[RelayId]) -> Result<String> {
        let mut text = format!("Missing relays: {}", relays.len());
        for &relay in relays {
            let record = self.client.read_relay(relay, Consistency::Stale).await?;
            let urls = record.and_then(|record| Some(record.descriptor?.client_urls.join(" ")));
            text += &format!("\n{relay}  {}", urls.unwrap_or_default().escape_debug());
        }
        Ok(text)
    }

    fn print_no_repair(&self) -> Result<()> {
        self.output.print_result(
            &json!({ "stage": null, "missing_relays": [] }),
            "No repair is in progress.",
        )
    }
}
