//! The commands for relays whose operator has vanished.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use futures_util::future::{join_all, try_join_all};
use serde_json::json;
use vireo_protocol::directory::{Admission, Consistency, ReadRepair};
use vireo_protocol::mirror::{MirrorAddress, MirrorKind};
use vireo_protocol::takeover::{
    DeclareLoss, Loss, ReadTakeover, StartTakeover, Takeover, TakeoverPhase,
};
use vireo_protocol::{MIRROR_PROTOCOLS, RelayId, SecretKey};
use vireo_transport::{DialError, Dialer, Identity};

use super::administration::Administrator;
use crate::error::CodedError;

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
            takeover.phase != TakeoverPhase::Inactive
                || takeover.silence_ms > 0
                || takeover.wait_reason.is_some()
        });
        if takeovers.is_empty() {
            self.output.print_note("No mirrored relay is silent or taken over.");
        }
        takeovers.into_iter().try_for_each(|takeover| self.print_takeover(takeover))
    }

    pub async fn declare_loss(
        &self,
        relay: RelayId,
        options: LossOptions,
        discard_accounts: bool,
    ) -> Result<()> {
        if options.with_mirrors && !discard_accounts {
            self.check_no_mirrored_accounts(relay).await?;
        }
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

    /// Fails if `relay` has accounts, and a mirror that is running and not declared lost.
    async fn check_no_mirrored_accounts(&self, relay: RelayId) -> Result<()> {
        if self.client.execute_request(ReadRepair).await?.is_some() {
            let detail = format!(
                "{relay} may have accounts, which the directory cannot count during its repair. Start \
                 that relay, or run `vireo directory take-over`. Only if its data is permanently lost \
                 or not needed, repeat this command with --discard-accounts"
            );
            bail!(CodedError::new("accounts_remaining", detail));
        }
        let register = self.client.read_mirror_register(relay, Consistency::Linearizable).await?;
        let takeover = self.client.execute_request(ReadTakeover(relay)).await?;
        let segments = register.into_iter().flat_map(|(_, register)| register.segments);
        // An earlier mirror lacks the last commits, so no restore or export can use it alone.
        let last_mirrors = segments.map(|segment| segment.mirrors).rfind(|list| !list.is_empty());
        let mut mirrors =
            Vec::from_iter(last_mirrors.into_iter().flatten().map(|mirror| mirror.address));
        mirrors.retain(|mirror| !takeover.lost_mirrors.contains(mirror));
        let probes = try_join_all(mirrors.iter().map(|mirror| self.may_be_running(mirror))).await?;
        let Some((mirror, _)) = mirrors.iter().zip(probes).find(|&(_, is_running)| is_running)
        else {
            return Ok(());
        };
        let account_count = self.client.count_relay_accounts(relay).await?;
        if account_count == 0 {
            return Ok(());
        }
        let alternative = match mirror.kind {
            _ if takeover.phase.is_taken_over() => {
                "Wait until `vireo directory takeovers` shows that the takeover is complete"
            }
            MirrorKind::Directory => "A start of the relay with its key restores them from there",
            _ => "Start the relay, or move the accounts with `vireo directory take-over`",
        };
        let detail = format!(
            "{relay} is still the home of {account_count} account(s), and {mirror} is not lost; \
             it would delete their unread and unsent messages. {alternative}. Only if that copy \
             is unusable or not needed, repeat this command with --discard-accounts"
        );
        bail!(CodedError::new("accounts_remaining", detail))
    }

    /// Tries a TLS handshake at the registered address and at a relay's only published one. An
    /// address that the directory may not dial counts as running.
    async fn may_be_running(&self, mirror: &MirrorAddress) -> Result<bool> {
        let descriptor = self.client.get_descriptor(mirror.key).await?;
        let published = descriptor.iter().map(|descriptor| &descriptor.peer_addresses);
        let addresses = published.filter(|addresses| addresses.len() == 1).flatten();
        let identity = Identity::from_seed(&SecretKey::generate().to_seed());
        let dialer = Dialer::new(identity, self.dial_policy);
        let attempts = BTreeSet::from_iter(addresses.chain([&mirror.address]))
            .into_iter()
            .map(|address| dialer.dial_protocols(address, &mirror.key.0, &MIRROR_PROTOCOLS.0));
        let results = join_all(attempts).await;
        Ok(results
            .iter()
            .any(|result| matches!(result, Ok(_) | Err(DialError::PrivateAddress { .. }))))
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
