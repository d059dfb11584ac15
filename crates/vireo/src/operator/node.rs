//! The node that an admin command addresses, and the commands that concern it as a whole.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use indicatif::HumanBytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use vireo_relay::admin::{AdminClient, BackupRequest, ClientError, NodeStatus};
use vireo_relay::{RelayConfig, ReloadReport};

use super::mirror::{describe_host, describe_mirrors};
use super::table::{format_milliseconds, format_table};
use crate::error::CodedError;
use crate::output::Output;

pub(super) struct Node {
    pub config: RelayConfig,
    pub output: Output,
}

impl Node {
    pub(super) fn load(config_path: &Path, output: Output) -> Result<Self> {
        Ok(Self { config: RelayConfig::load(config_path)?, output })
    }

    pub(super) async fn get<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl Serialize,
    ) -> Result<T> {
        apply_timeout(self.create_client()?.get(path, query)).await
    }

    pub(super) async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        apply_timeout(self.create_client()?.post(path, body)).await
    }

    pub(super) async fn get_status(&self) -> Result<NodeStatus> {
        self.get("/status", &()).await
    }

    pub(super) async fn print_status(&self) -> Result<()> {
        let status = self.get_status().await?;
        let (used, free) = (HumanBytes(status.storage_bytes), HumanBytes(status.available_bytes));
        let state = status.unavailable_reason.as_deref().unwrap_or(match status.has_disk_space {
            true => "serving",
            false => "refusing new messages, because the disk is nearly full",
        });
        let format_count =
            |count: Option<u64>| count.map_or("unknown".into(), |count| count.to_string());
        let rows = [
            ("Relay", status.relay.to_string()),
            ("URL", status.url.clone()),
            ("State", state.to_owned()),
            ("Version", status.version.clone()),
            ("Uptime", format_milliseconds(Some(status.uptime_seconds * 1000))),
            ("Lease", format_milliseconds(Some(status.lease_remaining_seconds * 1000))),
            ("Accounts", format_count(status.account_count)),
            ("Queued messages", format_count(status.pending_message_count)),
            ("Connections", format!("{} of {}", status.connection_count, status.connection_limit)),
            ("Storage", format!("{used} used, {free} free")),
            ("Mirror", status.mirror.as_ref().map_or("none".into(), describe_mirrors)),
            ("Other relays", describe_host(&status.mirror_host)),
        ];
        let table = format_table(rows.map(|(name, value)| vec![name.to_owned(), value]));
        self.output.print_result(&status, table)
    }

    pub(super) async fn print_dashboard_url(&self) -> Result<()> {
        // The link of a stopped node would not work after its next start either.
        self.get_status().await?;
        let url = self.create_client()?.get_dashboard_url();
        self.output.print_result(&json!({ "url": url }), &url)
    }

    pub(super) async fn reload_config(&self) -> Result<()> {
        let report: ReloadReport = self.post("/reload", &()).await?;
        let mut text = match report.applied_keys.join(", ") {
            keys if keys.is_empty() => "Reloaded; no key that applies at once has changed.".into(),
            keys => format!("Applied {keys}."),
        };
        if !report.restart_keys.is_empty() {
            text += &format!(" A restart is needed for {}.", report.restart_keys.join(", "));
        }
        self.output.print_result(&report, text)
    }

    pub(super) async fn write_backup(&self, output_directory: &Path) -> Result<()> {
        let request = BackupRequest { output_directory: std::path::absolute(output_directory)? };
        // No timeout applies, because the duration grows with the data.
        self.create_client()?.post::<()>("/backup", &request).await.map_err(convert_error)?;
        let (directory, key_file) =
            (request.output_directory.display(), self.config.key_file.display());
        let text = format!("Wrote {directory}. It does not contain the key {key_file}.");
        self.output.print_result(&request, text)
    }

    fn create_client(&self) -> Result<AdminClient, CodedError> {
        AdminClient::new(&self.config.data_directory).map_err(convert_error)
    }
}

async fn apply_timeout<T>(call: impl Future<Output = Result<T, ClientError>>) -> Result<T> {
    let result = tokio::time::timeout(CALL_TIMEOUT, call).await.map_err(|_| {
        CodedError::new("timeout", format!("the relay did not answer within {CALL_TIMEOUT:?}"))
    })?;
    Ok(result.map_err(convert_error)?)
}

fn convert_error(error: ClientError) -> CodedError {
    match error {
        ClientError::Unreachable(_) => CodedError::new("not_running", error),
        ClientError::Refused(error) => CodedError::new(error.code.name(), error),
    }
}

const CALL_TIMEOUT: Duration = Duration::from_secs(30);
