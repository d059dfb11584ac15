//! Commands that a holder of the member key sends to the running directory.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use humantime::format_rfc3339_seconds;
use serde_json::json;
use vireo_config::{read_key_file, write_federation_file};
use vireo_directory::{DirectoryConfig, build_dial_policy, read_member_key};
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_protocol::directory::{
    Admission, AuditEntry, ReadAuditLog, ReadDomain, ReadRepair, ReplaceMemberKey, SetDomain,
};
use vireo_protocol::mirror::{MirrorAddress, MirrorKind};
use vireo_protocol::{Domain, FederationInfo, FleetRecord, RelayId, Signed, Verify};
use vireo_replication::NotReady;
use vireo_transport::DialPolicy;

use crate::error::CodedError;
use crate::operator::dependents::{describe_needed_mirror, list_dependent_relays};
use crate::output::Output;

pub(crate) struct Administrator {
    pub client: DirectoryClient,
    pub output: Output,
    /// The address of the configured node.
    pub address: String,
    pub dial_policy: DialPolicy,
}

impl Administrator {
    pub fn new(config_path: &Path, output: Output) -> Result<Self> {
        let config = DirectoryConfig::load(config_path)?;
        let key = read_member_key(&config)?;
        let federation = FederationInfo {
            id: read_key_file(&config.key_file)?.to_id(),
            delivery_window_ms: config.delivery_window_ms(),
            directory_addresses: vec![config.address.clone()],
        };
        let client = DirectoryClient::new(federation, ClientOptions { key, ..Default::default() });
        Ok(Self {
            client,
            output,
            dial_policy: build_dial_policy(&config),
            address: config.address,
        })
    }

    pub async fn print_status(&self) -> Result<()> {
        // Without a quorum no node catches up after its start, and the call times out.
        let status = self.client.get_status().await.or_else(|error| {
            self.client.get_last_status().filter(|status| status.leader.is_none()).ok_or(error)
        })?;
        self.output.print_note(format_args!(
            "{}, term {}",
            self.client.get_federation().id,
            status.term
        ));
        for member in status.members {
            let role = if member.is_voter { "voter" } else { "read_replica" };
            let is_leader = status.leader.as_ref() == Some(&member.address);
            self.output.print_result(
                &json!({ "address": member.address, "role": role, "leader": is_leader }),
                format_args!("{:<12}  {}", if is_leader { "leader" } else { role }, member.address),
            )?;
        }
        ensure!(status.leader.is_some(), CodedError::new("no_quorum", NotReady::NoQuorum));
        let detail = "the directory was restored from older data; see `vireo directory repair`";
        let repair = self.client.execute_request(ReadRepair).await?;
        ensure!(repair.is_none(), CodedError::new("repairing", detail));
        self.check_witnesses().await
    }

    pub async fn print_relays(&self) -> Result<()> {
        let records = self.client.list_relays().await?;
        if records.is_empty() {
            self.output.print_note("No relay has been admitted; see `vireo directory admit`.");
        }
        for record in records {
            let urls = record
                .descriptor
                .map(|descriptor| descriptor.record.client_urls)
                .unwrap_or_default();
            let admission = match record.admission {
                Admission::Admitted if record.is_closing => "closing".to_owned(),
                admission => format!("{admission:?}").to_lowercase(),
            };
            self.output.print_result(
                &json!({
                    "relay": record.relay,
                    "admission": record.admission,
                    "closing": record.is_closing,
                    "urls": urls,
                }),
                format_args!(
                    "{}  {admission:<14}  {}",
                    record.relay,
                    urls.join(" ").escape_debug()
                ),
            )?;
        }
        Ok(())
    }

    pub async fn print_audit_log(&self) -> Result<()> {
        // A node of release ae6e30d refuses an unknown request only inside a checked one.
        let (client, mut after) = (self.client.clone().with_witness(Arc::default()), 0);
        loop {
            let entries = client.execute_request(ReadAuditLog { after }).await?;
            let Some(last) = entries.last() else { return Ok(()) };
            after = last.sequence;
            for AuditEntry { sequence, time, origin, action, subject } in entries {
                let time_text = format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time.0));
                self.output.print_result(
                    &json!({
                        "sequence": sequence,
                        "time": time_text.to_string(),
                        "origin": origin,
                        "action": action,
                        "subject": subject,
                    }),
                    format_args!(
                        "{time_text}  {:<15}  {action} {}",
                        origin.as_deref().unwrap_or("directory"),
                        subject.escape_debug()
                    ),
                )?;
            }
        }
    }

    pub async fn admit_relay(&self, relay: RelayId, domain: Option<Domain>) -> Result<()> {
        self.client.set_admission(relay, true).await?;
        let (mut value, mut text) =
            (json!({ "relay": relay, "admission": "admitted" }), String::new());
        if let Some(domain) = domain {
            (value["domain"], text) = (json!(domain), format!(", with the domain {domain}"));
            self.client.execute_request(SetDomain(relay, domain)).await?;
        }
        self.output.print_result(&value, format_args!("{relay} is admitted{text}."))
    }

    pub async fn revoke_relay(&self, relay: RelayId) -> Result<()> {
        self.client.set_admission(relay, false).await?;
        let value = json!({ "relay": relay, "admission": "revoked" });
        self.output.print_result(&value, format_args!("{relay} is revoked."))
    }

    /// Gives each admitted relay without a domain the one that `choose_domain` returns.
    pub async fn assign_domains(&self, choose_domain: impl Fn(RelayId) -> Domain) -> Result<()> {
        let assign_domain = async |relay| {
            if self.client.execute_request(ReadDomain(relay)).await?.is_none() {
                self.client.execute_request(SetDomain(relay, choose_domain(relay))).await?;
            }
            anyhow::Ok(())
        };
        let records = self.client.list_relays().await?.into_iter();
        let admitted = records.filter(|record| record.admission == Admission::Admitted);
        try_join_all(admitted.map(|record| assign_domain(record.relay))).await.map(drop)
    }

    /// Skips the known relays, because a record can list any relay, also a revoked or closed one.
    pub async fn admit_fleet(&self, path: &Path, domain: Option<Domain>) -> Result<()> {
        let record: Signed<FleetRecord> = vireo_config::load_toml(path)?;
        let record = record.verify(self.client.get_federation().id).with_context(|| {
            format!("{} was edited, or is for another federation", path.display())
        })?;
        let known = self.client.list_relays().await?;
        for &cell in &record.cells {
            if known.iter().all(|known| known.relay != cell) {
                self.admit_relay(cell, domain.clone()).await?;
            }
        }
        self.output.print_note(format_args!(
            "The directory knows all {} cells of {}.",
            record.cells.len(),
            record.url
        ));
        Ok(())
    }

    pub async fn remove_node(&self, address: String) -> Result<()> {
        let members = self.client.get_status().await?.members;
        ensure!(
            members.iter().any(|member| member.address == address),
            CodedError::new(
                "not_found",
                format!("{address:?} is not a node of the directory; see `vireo directory status`")
            )
        );
        // A register can name the node by an earlier address.
        let others = Vec::from_iter(
            members.iter().map(|member| &member.address).filter(|other| **other != address),
        );
        let is_mirror = |mirror: &MirrorAddress| {
            mirror.kind == MirrorKind::Directory && !others.contains(&&mirror.address)
        };
        let dependents = list_dependent_relays(&self.client, is_mirror, None, &[], false).await?;
        let exception = describe_needed_mirror(&dependents);
        self.client.remove_member(address.clone()).await?;
        let skipped_addresses = self.replace_member_key(Some(address.clone())).await.context(
            "the node is removed, but its key is still valid; run `vireo directory replace-key`",
        )?;
        self.output.print_result(
            &json!({
                "removed": address,
                "mirrored_relays": dependents,
                "nodes_without_key": skipped_addresses,
            }),
            format_args!("Removed {address}. Stop its process and delete its files{exception}."),
        )
    }

    pub async fn replace_key(&self) -> Result<()> {
        self.output.print_result(
            &json!({ "nodes_without_key": self.replace_member_key(None).await? }),
            "The nodes have a new member key.",
        )
    }

    async fn replace_member_key(&self, removed_address: Option<String>) -> Result<Vec<String>> {
        let addresses = self.client.execute_request(ReplaceMemberKey { removed_address }).await?;
        for address in &addresses {
            self.output.print_note(format_args!(
                "{address} did not get the new member key, and cannot take part without it. Copy \
                 directory.toml.members.key to it from another node, and restart it."
            ));
        }
        Ok(addresses)
    }

    pub async fn export_federation(&self, path: &Path) -> Result<()> {
        let members = self.client.get_status().await?.members;
        let directory_addresses = members.into_iter().map(|member| member.address).collect();
        write_federation_file(
            path,
            &FederationInfo { directory_addresses, ..self.client.get_federation() },
        )?;
        self.output.print_result(
            &json!({ "federation_file": path.to_string_lossy() }),
            format_args!("Wrote {}.", path.display()),
        )
    }
}
