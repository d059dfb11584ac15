//! Backups of the directory, and the progress of its repair after a restore.

use std::path::Path;

use anyhow::{Context, Result};
use serde_json::json;
use vireo_protocol::directory::{Consistency, ReadRepair, RepairStage, RepairStatus, SkipReports};

use super::administration::Administrator;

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
            return self.print_no_repair();
        };
        let content = match report.stage {
            RepairStage::Snapshots => "relay snapshots (stage 1 of 2)",
            RepairStage::Routes => "routes (stage 2 of 2)",
        };
        let mut text = format!(
            "The directory has lost decisions, and collects {content}. Missing relays: {}",
            missing_relays.len()
        );
        for &relay in &missing_relays {
            let record = self.client.read_relay(relay, Consistency::Stale).await?;
            let urls = record.and_then(|record| Some(record.descriptor?.client_urls.join(" ")));
            text += &format!("\n{relay}  {}", urls.unwrap_or_default().escape_debug());
        }
        self.output.print_result(
            &json!({ "stage": report.stage, "missing_relays": missing_relays }),
            text,
        )?;
        self.output.print_note(
            "Each running relay reports by itself. Ask the others' operators to start them, or \
             continue without them with `--skip-missing --yes`; see docs/directory-repair.md.",
        );
        Ok(())
    }

    pub async fn skip_missing_relays(&self) -> Result<()> {
        let Some(RepairStatus { report, missing_relays }) =
            self.client.execute_request(ReadRepair).await?
        else {
            return self.print_no_repair();
        };
        self.client.execute_request(SkipReports(report)).await?;
        self.output.print_result(
            &json!({ "stage": report.stage, "skipped_relays": missing_relays }),
            format_args!("The repair continues. Skipped relays: {}", missing_relays.len()),
        )
    }

    fn print_no_repair(&self) -> Result<()> {
        self.output.print_result(
            &json!({ "stage": null, "missing_relays": [] }),
            "No repair is in progress.",
        )
    }
}
