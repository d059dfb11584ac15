//! The commands for relays whose operator has vanished.

use anyhow::Result;
use futures_util::future::try_join_all;
use serde_json::json;
use vireo_protocol::RelayId;
use vireo_protocol::directory::Admission;
use vireo_protocol::takeover::{
    DeclareLoss, Loss, ReadTakeover, StartTakeover, Takeover, TakeoverPhase,
};

use super::administration::Administrator;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(crate) struct LossOptions {
    /// The relay's disk: export from its mirrors although they have restarted
    #[arg(long)]
    disk: bool,
    /// The mirror at this host:port: export without it
    #[arg(long, value_name = "ADDRESS")]
    mirror: Option<String>,
    /// The relay and all its mirrors: decommission it, which deletes its data on any mirror
    #[arg(long)]
    with_mirrors: bool,
}

impl Administrator {
    pub async fn start_takeover(&self, relay: RelayId, exporter: Option<RelayId>) -> Result<()> {
        self.print_takeover(self.client.execute_request(StartTakeover { relay, exporter }).await?)?;
        self.output.print_note("`vireo directory takeovers` shows the progress.");
        Ok(())
    }

    pub async fn print_takeovers(&self) -> Result<()> {
        let mut records = self.client.list_relays().await?;
        records.retain(|record| record.admission != Admission::Decommissioned);
        let mut takeovers = Vec::new();
        for chunk in records.chunks(MAX_CONCURRENT_READ_COUNT) {
            let reads =
                chunk.iter().map(|record| self.client.execute_request(ReadTakeover(record.relay)));
            takeovers.extend(try_join_all(reads).await?);
        }
        takeovers.retain(|takeover| {
            takeover.phase != TakeoverPhase::Inactive || takeover.silence_ms > 0
        });
        if takeovers.is_empty() {
            self.output.print_note("No mirrored relay is silent or taken over.");
        }
        takeovers.into_iter().try_for_each(|takeover| self.print_takeover(takeover))
    }

    pub async fn declare_loss(&self, relay: RelayId, options: LossOptions) -> Result<()> {
        let (loss, name, text) = match options {
            LossOptions { with_mirrors: true, .. } => (
                Loss::RelayAndMirrors,
                "relay_and_mirrors",
                format!(
                    "{relay} is decommissioned. Its users can run `vireo account recover` now."
                ),
            ),
            LossOptions { mirror: Some(address), .. } => {
                let text = format!("The export of {relay} continues without {address}.");
                (Loss::Mirror(address), "mirror", text)
            }
            _ => (
                Loss::Disk,
                "disk",
                format!("The export of {relay} now uses restarted mirrors too."),
            ),
        };
        self.client.execute_request(DeclareLoss { relay, loss }).await?;
        self.output.print_result(&json!({ "relay": relay, "lost": name }), text)
    }

    fn print_takeover(&self, takeover: Takeover) -> Result<()> {
        let Takeover { relay, phase, exporter, remaining_count, wait_reason, .. } = takeover;
        let silent_seconds = takeover.silence_ms / 1000;
        let mut fields = vec![
            relay.to_string(),
            match phase {
                TakeoverPhase::Inactive => format!("silent for {silent_seconds} s"),
                _ => format!("{phase:?}").to_lowercase(),
            },
        ];
        fields.extend(exporter.map(|exporter| format!("exporter {exporter}")));
        fields.extend(remaining_count.map(|count| format!("{count} accounts remain")));
        fields.extend(wait_reason.clone());
        self.output.print_result(
            &json!({
                "relay": relay,
                "phase": phase,
                "silent_seconds": silent_seconds,
                "exporter": exporter,
                "remaining_count": remaining_count,
                "wait_reason": wait_reason,
            }),
            fields.join("  "),
        )
    }
}

const MAX_CONCURRENT_READ_COUNT: usize = 64;
