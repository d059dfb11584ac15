//! `vireo admin doctor`: checks that run in the command's process, so the node may be stopped.

use std::fmt::Display;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanBytes;
use reqwest::tls::TlsInfo;
use serde::Serialize;
use vireo_config::{read_federation_file, read_key_file};
use vireo_directory_client::{
    ClientOptions, ClockReading, DirectoryClient, DirectoryError, MAX_VOTER_CLOCK_OFFSET,
};
use vireo_protocol::directory::{Admission, RelayRecord};
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{RelayId, RelayInfo, Timestamp};
use vireo_relay::RelayConfig;
use vireo_relay::admin::{FlowQuery, NodeStatus, PeerReport, PeersReport};
use vireo_relay::api::{CertificateValidity, TlsConfig};
use vireo_replication::{Role, Status};
use vireo_transport::build_device_client_config;

use super::drain::check_drain;
use super::mirror::{check_host, check_mirrors};
use super::node::Node;
use super::table::format_milliseconds;
use crate::error::CodedError;

/// Prints every finding, and fails if one of them is an error.
pub(super) async fn run_checks(node: &Node) -> Result<()> {
    let (mut findings, remote_findings) =
        tokio::join!(check_node(node, FlowQuery::default()), check_environment(node));
    findings.extend(remote_findings?);
    for finding in &findings {
        let Finding { check, severity, detail, fix } = finding;
        node.output
            .print_result(finding, format_finding(*severity, check, detail, fix.as_deref()))?;
    }
    let error_count = findings.iter().filter(|finding| finding.severity == Severity::Error).count();
    let detail = format!("{error_count} of {} checks failed", findings.len());
    ensure!(error_count == 0, CodedError::new("checks_failed", detail));
    Ok(())
}

pub(crate) fn format_finding(
    severity: Severity,
    check: &str,
    detail: &str,
    fix: Option<&str>,
) -> String {
    let severity = format!("{severity:?}").to_uppercase();
    let fix = fix.map(|fix| format!("\n{:22}Fix: {fix}", "")).unwrap_or_default();
    format!("{severity:8}{check:14}{detail}{fix}")
}

/// Runs the checks that contact other machines, and can therefore take seconds.
pub(super) async fn check_environment(node: &Node) -> Result<Vec<Finding>> {
    let config = &node.config;
    let key = read_key_file(&config.key_file)?;
    let relay = key.to_id();
    let options =
        ClientOptions { key, source_address: config.peers.source_address, timeout: CHECK_TIMEOUT };
    let directory = DirectoryClient::new(read_federation_file(&config.federation_file)?, options);
    let (directory_findings, tls_finding, drain_finding) = tokio::join!(
        check_directory(&directory, relay),
        check_tls(config, relay),
        check_drain(node)
    );
    let directory_findings = directory_findings.unwrap_or_else(|error| {
        let fix = match directory.get_last_status() {
            Some(_) => "A node of the directory answers. Tell the federation's operator.",
            None => {
                "Allow outgoing connections to the addresses in the federation file, or get a \
                 current file from the federation's operator."
            }
        };
        vec![Finding::new("directory", error).with_fix(Severity::Error, fix)]
    });
    let mut findings = vec![check_key_file(config)?];
    findings.extend(drain_finding.into_iter().chain(directory_findings).chain([tls_finding]));
    Ok(findings)
}

#[derive(Clone, Serialize)]
pub(super) struct Finding {
    check: &'static str,
    pub severity: Severity,
    detail: String,
    fix: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Severity {
    Ok,
    Warning,
    Error,
}

impl Severity {
    pub(crate) fn from_conditions(is_warning: bool, is_error: bool) -> Self {
        match (is_warning, is_error) {
            (_, true) => Self::Error,
            (true, false) => Self::Warning,
            (false, false) => Self::Ok,
        }
    }
}

impl Finding {
    pub(super) fn new(check: &'static str, detail: impl Display) -> Self {
        Self { check, severity: Severity::Ok, detail: format!("{detail:#}"), fix: None }
    }

    pub(super) fn with_fix(self, severity: Severity, fix: impl Display) -> Self {
        Self { severity, fix: (severity != Severity::Ok).then(|| fix.to_string()), ..self }
    }
}

fn check_key_file(config: &RelayConfig) -> Result<Finding> {
    let mode = config.key_file.metadata()?.permissions().mode() & 0o777;
    let path = config.key_file.display();
    let severity = Severity::from_conditions(false, mode & 0o077 != 0);
    Ok(Finding::new("key", format_args!("{path} has mode {mode:o}")).with_fix(
        severity,
        format_args!("Other users can access the key. Run `chmod 600 {path}`."),
    ))
}

/// Runs the checks that only ask the node. `query` bounds the scan of its queue.
pub(super) async fn check_node(node: &Node, query: FlowQuery) -> Vec<Finding> {
    let status = match node.get_status().await {
        Ok(status) => status,
        Err(error) => {
            let fix =
                "Start it with `vireo relay run`. If it exits, its last line names the cause.";
            return vec![Finding::new("process", error).with_fix(Severity::Error, fix)];
        }
    };
    let group =
        node.get::<Status>("/replication", &()).await.ok().filter(|group| group.is_replicated);
    let is_following = group.as_ref().is_some_and(|group| group.check_readiness().is_ok());
    let process = match &status.unavailable_reason {
        None => Finding::new("process", format_args!("version {} is serving", status.version)),
        Some(reason) if status.is_leader => Finding::new("process", reason)
            .with_fix(Severity::Error, "Resolve the other findings, or read the log."),
        Some(_) if is_following => Finding::new(
            "process",
            format_args!("version {} is following the leader", status.version),
        ),
        Some(reason) => Finding::new("process", reason)
            .with_fix(Severity::Warning, "None, if another node of this relay is serving."),
    };
    let mut findings =
        vec![process, check_disk(&status), check_connections(&status), check_network(&status)];
    findings.push(match group {
        Some(group) => check_voters(&group),
        None => check_mirrors(status.mirror.as_ref(), &node.config.mirror),
    });
    findings.extend([check_host(&status.mirror_host), check_lease(&status)]);
    // A query of the queue waits for pending writes, which a full disk blocks.
    if status.unavailable_reason.is_none() && status.has_disk_space {
        findings.push(check_peers(node, query).await.unwrap_or_else(|error| {
            Finding::new("peers", error).with_fix(Severity::Warning, "Run `vireo admin peers`.")
        }));
    }
    findings
}

fn check_voters(group: &Status) -> Finding {
    if let Err(error) = group.check_readiness() {
        let fix = "Run `vireo admin replication status` on each node, and stop none of them.";
        return Finding::new("replication", error).with_fix(Severity::Error, fix);
    }
    if !group.unresponsive_members.is_empty() {
        let addresses = group.unresponsive_members.join(", ");
        let fix = "Start or reconnect them before you stop any other node.";
        return Finding::new(
            "replication",
            format_args!("followers that do not answer: {addresses}"),
        )
        .with_fix(Severity::Warning, fix);
    }
    let count = group.members.iter().filter(|member| member.role == Role::Voter).count();
    let fix = "Start two more nodes with empty data directories. A group has no mirror, so the disk of a single voter is its only copy.";
    Finding::new("replication", format_args!("voters: {count}"))
        .with_fix(Severity::from_conditions(count == 1, false), fix)
}

fn check_lease(status: &NodeStatus) -> Finding {
    let remaining = format_milliseconds(Some(status.lease_remaining_seconds * 1000));
    let Some(error) = &status.lease_error else {
        return Finding::new("lease", format_args!("it ends in {remaining}, unless it is renewed"));
    };
    let detail =
        format!("the directory does not renew the lease, which ends in {remaining}: {error}");
    let fix = "Resolve the findings on the directory. Without a lease, the relay serves nothing.";
    Finding::new("lease", detail).with_fix(Severity::Warning, fix)
}

fn check_disk(status: &NodeStatus) -> Finding {
    if status.is_damaged {
        let fix = "Replace the disk. On a replicated relay, erase this node's data directory \
                   except mirror/, once all other voters are ready; \
                   otherwise run `vireo admin drain` first, and see docs/recovery.md for \
                   the accounts that cannot move.";
        return Finding::new("disk", "stored data has failed a checksum")
            .with_fix(Severity::Error, fix);
    }
    let (used, free) = (status.storage_bytes, status.available_bytes);
    let severity =
        Severity::from_conditions(free < LOW_DISK_BYTES.max(used / 4), !status.has_disk_space);
    let fix = "Free space or enlarge the file system. Messages are refused before it is full.";
    Finding::new("disk", format_args!("{} used, {} free", HumanBytes(used), HumanBytes(free)))
        .with_fix(severity, fix)
}

fn check_connections(status: &NodeStatus) -> Finding {
    let (count, limit) = (status.connection_count, status.connection_limit);
    let severity = Severity::from_conditions(count > limit * 4 / 5, count >= limit);
    let fix = "Raise the open-file limit (LimitNOFILE in systemd) or api.max_connections.";
    Finding::new("connections", format_args!("{count} of {limit} are open")).with_fix(severity, fix)
}

fn check_network(status: &NodeStatus) -> Finding {
    if !status.is_link_congested {
        return Finding::new("network", "the link is not congested");
    }
    let fix = "Check the link's limits on bandwidth and packet rate, and other traffic on it. \
               Meanwhile devices retry later, and copies to mirrors are slowed.";
    Finding::new("network", "the link loses packets to most addresses")
        .with_fix(Severity::Warning, fix)
}

async fn check_peers(node: &Node, query: FlowQuery) -> Result<Finding> {
    let PeersReport { mut peers, .. } = node.get("/peers", &query).await?;
    let link_finding = check_links(&peers);
    peers.retain(|report| {
        let is_failing = report.link.last_error.is_some() || report.link.is_paused;
        report.oldest_age_ms.is_some_and(|age_ms| is_failing || age_ms > STALLED_AGE_MS)
    });
    let Some(first) = peers.first() else {
        return Ok(link_finding.unwrap_or_else(|| Finding::new("peers", "no queue is stalled")));
    };
    let cause = first.link.last_error.as_ref().unwrap_or(&first.state);
    let detail = format!("stalled queues: {}; the link of the largest: {cause}", peers.len());
    Ok(Finding::new("peers", detail).with_fix(Severity::Warning, PEERS_FIX))
}

/// An isolated relay can have no queue: a first message waits on its device for the recipient's keys.
fn check_links(peers: &[PeerReport]) -> Option<Finding> {
    let cause = peers.iter().find_map(|report| report.link.last_error.as_ref())?;
    let finding = Finding::new("peers", format_args!("no peer is connected: {cause}"))
        .with_fix(Severity::Warning, PEERS_FIX);
    peers.iter().all(|report| report.state != "connected").then_some(finding)
}

async fn check_directory(
    directory: &DirectoryClient,
    relay: RelayId,
) -> Result<Vec<Finding>, DirectoryError> {
    let status = directory.get_status().await?;
    let voters = status.members.into_iter().filter(|member| member.is_voter);
    let addresses = Vec::from_iter(voters.map(|member| member.address));
    let mut readings = directory.read_node_clocks(&addresses).await;
    readings.sort_by_cached_key(ClockReading::estimate_time);
    // Of two middle values, either may be the directory's time.
    let middle =
        &readings[readings.len().saturating_sub(1) / 2..readings.len().min(readings.len() / 2 + 1)];
    let now = Timestamp::now();
    let times = middle.iter().map(ClockReading::estimate_time);
    let median = times.min_by_key(|time| time.0.abs_diff(now.0)).unwrap_or(status.time);
    let clock = check_clock(now, median);
    let Some(leader) = status.leader else {
        let fix = "Tell the federation's operator. Delivery on cached routes continues meanwhile.";
        return Ok(vec![
            Finding::new("directory", "it has no leader").with_fix(Severity::Error, fix),
            clock,
        ]);
    };
    let mut findings =
        vec![Finding::new("directory", format_args!("its leader is {leader}")), clock];
    findings.extend(readings.iter().filter_map(|reading| check_voter_clock(reading, median)));
    let record = directory.list_relays().await?.into_iter().find(|record| record.relay == relay);
    findings.push(check_admission(relay, record.as_ref()));
    if record.is_some_and(|record| record.descriptor.is_some()) {
        for probe in directory.probe_relay().await? {
            let address = probe.address;
            let fix = "Check the host's DNS record, and open or forward the port to the listener.";
            findings.push(match probe.error {
                None => {
                    Finding::new("reachability", format_args!("the directory reaches {address}"))
                }
                Some(error) => Finding::new(
                    "reachability",
                    format_args!("the directory cannot reach {address}: {error}"),
                )
                .with_fix(Severity::Error, fix),
            });
        }
    }
    Ok(findings)
}

fn check_admission(relay: RelayId, record: Option<&RelayRecord>) -> Finding {
    let admit = format!("Ask the federation's operator to run `vireo directory admit {relay}`");
    let (detail, severity, fix) = match record.map(|record| (record.admission, record.is_closing)) {
        Some((Admission::Admitted, false)) => {
            return Finding::new("admission", "the relay is admitted");
        }
        Some((Admission::Admitted, true)) => (
            "a drain has closed the relay to new accounts",
            Severity::Warning,
            format!("{admit}, if you have cancelled the drain."),
        ),
        Some((Admission::Decommissioned, _)) => (
            "the relay is decommissioned",
            Severity::Error,
            "That is permanent. `vireo relay reset` starts an empty relay with a new key."
                .to_owned(),
        ),
        Some((Admission::Revoked, _)) | None => {
            ("the relay is not admitted", Severity::Error, format!("{admit}."))
        }
    };
    Finding::new("admission", detail).with_fix(severity, fix)
}

fn check_clock(local_time: Timestamp, directory_time: Timestamp) -> Finding {
    let skew = Duration::from_millis(local_time.0.abs_diff(directory_time.0));
    let severity = Severity::from_conditions(skew > MAX_CLOCK_SKEW / 30, skew > MAX_CLOCK_SKEW);
    let fix = "Enable time synchronization, for example with `timedatectl set-ntp true`.";
    Finding::new("clock", format_args!("it is {skew:?} from the directory's"))
        .with_fix(severity, fix)
}

fn check_voter_clock(reading: &ClockReading, median: Timestamp) -> Option<Finding> {
    let offset = Duration::from_secs(reading.estimate_time().0.abs_diff(median.0) / 1000);
    let detail = format!("the clock of {} is {offset:?} from the voters' median", reading.address);
    let fix = "Tell the federation's operator. A wrong clock on most voters suspends all submits.";
    (offset > MAX_VOTER_CLOCK_OFFSET)
        .then(|| Finding::new("directory", detail).with_fix(Severity::Warning, fix))
}

async fn check_tls(config: &RelayConfig, relay: RelayId) -> Finding {
    let (url, listen) = (&config.api.url, config.api.listen);
    let error = match probe_client_api(url, relay).await {
        Ok(Some(validity)) if validity.renewal_deadline < Timestamp::now() => {
            let remaining = validity.expires_at.duration_since(Timestamp::now());
            let remaining = format_milliseconds(Some(remaining.as_millis() as u64));
            return Finding::new(
                "tls",
                format_args!("the certificate of {url} expires in {remaining}"),
            )
            .with_fix(Severity::Warning, "Renew it. The log has the errors of an ACME renewal.");
        }
        Ok(_) => {
            return Finding::new(
                "tls",
                format_args!("{url} has a certificate that devices accept"),
            );
        }
        Err(error) => error,
    };
    let advice = match &config.api.tls {
        TlsConfig::SelfSigned => "no proxy terminates TLS on the way",
        TlsConfig::Proxy => "the reverse proxy has a valid certificate",
        TlsConfig::Files(_) => "certificate_file is unexpired, names the host and has its chain",
        TlsConfig::Acme(_) => "port 443 is open to the ACME authority, whose errors are in the log",
    };
    let fix =
        format!("Check that the relay runs, that {url} leads to {listen}, and that {advice}.");
    Finding::new("tls", error).with_fix(Severity::Error, fix)
}

/// Connects as a device does, and returns the validity of the certificate if `url` has TLS.
async fn probe_client_api(url: &str, relay: RelayId) -> Result<Option<CertificateValidity>> {
    let client = reqwest::Client::builder()
        .tls_backend_preconfigured(build_device_client_config(Some(relay.0)))
        .tls_info(true)
        .no_proxy()
        .timeout(CHECK_TIMEOUT)
        .build()?;
    let response = client.get(format!("{url}/v1/info")).send().await?;
    let certificate = response.extensions().get().and_then(TlsInfo::peer_certificate);
    let validity = certificate.map(CertificateValidity::parse).transpose()?;
    // A node that does not serve has still completed the handshake.
    if response.status() != reqwest::StatusCode::SERVICE_UNAVAILABLE {
        let actual = response.error_for_status()?.json::<RelayInfo>().await?.descriptor.relay;
        ensure!(actual == relay, "{url} leads to {actual}; expected {relay}");
    }
    Ok(validity)
}

const CHECK_TIMEOUT: Duration = Duration::from_secs(8);
const LOW_DISK_BYTES: u64 = 2 << 30;
const PEERS_FIX: &str =
    "`vireo admin peers` lists each cause; `vireo admin retry` retries after a repair.";
const STALLED_AGE_MS: u64 = 60_000;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_without_a_quorum_is_an_error() {
        let finding =
            check_voters(&Status { is_replicated: true, is_ready: true, ..Status::default() });
        assert_eq!(finding.severity, Severity::Error);
        assert!(finding.detail.starts_with("no quorum"), "{}", finding.detail);
    }

    #[test]
    fn clock_skew_is_rated_in_both_directions() {
        for (skew_ms, expected) in
            [(900, Severity::Ok), (20_000, Severity::Warning), (301_000, Severity::Error)]
        {
            assert_eq!(check_clock(Timestamp(skew_ms), Timestamp(0)).severity, expected);
            assert_eq!(check_clock(Timestamp(0), Timestamp(skew_ms)).severity, expected);
        }
    }
}
