//! Commands and findings about a relay's mirrors.

use anyhow::Result;
use indicatif::HumanBytes;
use serde_json::json;
use vireo_mirror_host::HostStatus;
use vireo_mirror_source::{MirrorConfig, MirrorHealth, SourceState, SourceStatus};
use vireo_protocol::mirror::{MirrorAddress, MirrorKind};

use super::doctor::{Finding, Severity};
use super::node::Node;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Let a start continue without the mirrors that it is waiting for
    DeclareLost {
        /// Confirm that commits which only those mirrors hold are lost
        #[arg(long, required = true)]
        yes: bool,
    },
}

pub(super) async fn run_command(
    node: &Node,
    Command::DeclareLost { yes: _ }: Command,
) -> Result<()> {
    for mirror in node.post::<Vec<MirrorAddress>>("/mirror/declare-lost", &()).await? {
        let text = format!("The relay no longer waits for {mirror}.");
        node.output.print_result(&json!({ "lost": mirror }), text)?;
    }
    Ok(())
}

/// Describes the relay's own mirrors in one line.
pub(super) fn describe_mirrors(status: &SourceStatus) -> String {
    let describe_mirror = |mirror: &MirrorHealth| {
        let (used, free) = (HumanBytes(mirror.stored_bytes), HumanBytes(mirror.available_bytes));
        let usage = format!("{:.1} ms away, {used} used, {free} free", mirror.round_trip_ms);
        format!("{} ({})", mirror.address, mirror.error.as_ref().unwrap_or(&usage))
    };
    let mirrors = Vec::from_iter(status.mirrors.iter().map(describe_mirror)).join(" and ");
    let summary = match status.state {
        SourceState::Starting => "starting".to_owned(),
        SourceState::Stopped => "none".to_owned(),
        SourceState::Restoring => "restoring".to_owned(),
        SourceState::PartlyRestored => format!("serving during a restore; commits go to {mirrors}"),
        SourceState::Unmirrored => "none yet".to_owned(),
        SourceState::Copying => format!("copying older data to {mirrors}"),
        SourceState::Protected => format!("protected by {mirrors}"),
        SourceState::Degraded => format!("degraded: {mirrors}"),
        SourceState::Stalled => format!("commits wait for {mirrors}"),
    };
    let image_mirror = status
        .image_mirror
        .as_ref()
        .map(|mirror| format!("images go to {}", describe_mirror(mirror)));
    (image_mirror.iter())
        .chain(&status.wait_reason)
        .chain(&status.describe_restore())
        .fold(summary, |summary, reason| format!("{summary}; {reason}"))
}

/// Describes in one line what the node stores for other relays.
pub(super) fn describe_host(status: &HostStatus) -> String {
    let (used, quota) = (HumanBytes(status.stored_bytes), HumanBytes(status.quota_bytes));
    let usage = format!("{} mirrored here, {used} of {quota}", status.relay_count);
    status.error.clone().unwrap_or(usage)
}

pub(super) fn check_mirrors(status: Option<&SourceStatus>, config: &MirrorConfig) -> Finding {
    let Some(status) = status else {
        return Finding::new("mirror", "mirror.enabled is false, so this disk is the only copy")
            .with_fix(Severity::Warning, "Remove that key, or replicate the relay.");
    };
    let has_mirror = |condition: fn(&MirrorHealth) -> bool| status.mirrors.iter().any(condition);
    let standalone_count = status
        .mirrors
        .iter()
        .filter(|mirror| mirror.address.kind == MirrorKind::Standalone)
        .count();
    let (severity, fix) = match status.state {
        _ if has_mirror(|mirror| mirror.is_full) => (
            Severity::Error,
            "New messages wait, because the mirror is at its quota. Ask its operator to raise \
             mirror_host.max_disk_mib or to free disk space, or run `vireo mirror init`.",
        ),
        _ if status.restore_error.is_some() => (
            Severity::Error,
            "Bring back the mirror that the restore reads. If another has a complete copy, restart the relay.",
        ),
        SourceState::Starting | SourceState::Stalled => (Severity::Error, CONNECTION_FIX),
        SourceState::Unmirrored | SourceState::Degraded => (Severity::Warning, CONNECTION_FIX),
        _ if has_mirror(|mirror| mirror.get_quota_fraction() > QUOTA_WARNING_FRACTION) => (
            Severity::Warning,
            "The mirror is nearly full, and without room new messages wait. Ask its operator to \
             raise mirror_host.max_disk_mib, or set up another with `vireo mirror init`.",
        ),
        SourceState::Protected
            if status.image_mirror.iter().any(|mirror| mirror.error.is_some()) =>
        {
            (
                Severity::Warning,
                "Without its image mirror, the relay needs longer to recover from a lost disk. It chooses \
             another after a minute.",
            )
        }
        SourceState::Restoring | SourceState::PartlyRestored | SourceState::Copying => {
            (Severity::Warning, "Wait for the transfer.")
        }
        SourceState::Protected if standalone_count < config.standalone.len().min(config.count) => (
            Severity::Warning,
            "A mirror in mirror.standalone is not in use. Check that it runs, has room, and has the \
             configured id and address.",
        ),
        _ if has_mirror(|mirror| mirror.is_on_same_machine) => (
            Severity::Warning,
            "The mirror runs on this machine, so one disk may hold both copies. The relay has found \
             none elsewhere; set one up on another machine with `vireo mirror init`.",
        ),
        _ if has_mirror(|mirror| mirror.address.kind == MirrorKind::Directory) => (
            Severity::Warning,
            "An outage of the directory stops this relay from saving. It changes to another relay \
             once one has room; `vireo mirror init` sets up a mirror of your own.",
        ),
        SourceState::Protected if status.mirrors.len() < status.configured_count => (
            Severity::Warning,
            "The relay has found fewer than mirror.count mirrors. Set up another with `vireo mirror \
             init`.",
        ),
        SourceState::Protected | SourceState::Stopped => (Severity::Ok, ""),
    };
    Finding::new("mirror", describe_mirrors(status)).with_fix(severity, fix)
}

pub(super) fn check_host(status: &HostStatus) -> Finding {
    let is_nearly_full =
        status.stored_bytes as f64 > status.quota_bytes as f64 * QUOTA_WARNING_FRACTION;
    let severity = Severity::from_conditions(is_nearly_full || status.error.is_some(), false);
    let fix = "Free disk space, raise mirror_host.max_disk_mib, or read the log. Meanwhile those \
               relays change to other mirrors.";
    Finding::new("mirror_host", describe_host(status)).with_fix(severity, fix)
}

const QUOTA_WARNING_FRACTION: f64 = 0.75;
const CONNECTION_FIX: &str = "Check that the directory and the mirror run and are reachable, and that \
                              the mirror has room. `vireo mirror init` sets up another; see docs/mirrors.md.";

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;

    use super::*;

    #[test]
    fn advice_names_an_unused_standalone_mirror_and_a_full_one() {
        let id = RelayId([1; 32]);
        let config = json!({ "standalone": [{ "id": id, "address": "mirror.example:1" }] });
        let config = serde_json::from_value(config).unwrap();
        for (state, kind, is_full, expected) in [
            (SourceState::Protected, MirrorKind::Standalone, false, "null"),
            (SourceState::Protected, MirrorKind::Relay, false, "mirror.standalone"),
            (SourceState::Stalled, MirrorKind::Standalone, true, "at its quota"),
        ] {
            let mirror = json!({
                "kind": kind, "key": id, "address": "", "is_complete": true, "is_full": is_full,
                "round_trip_ms": 1, "stored_bytes": 1, "available_bytes": 1u64 << 40,
            });
            let mirrors = vec![serde_json::from_value(mirror).unwrap()];
            let status = SourceStatus { state, mirrors, ..Default::default() };
            let fix = json!(check_mirrors(Some(&status), &config))["fix"].to_string();
            assert!(fix.contains(expected), "{fix}");
        }
    }
}
