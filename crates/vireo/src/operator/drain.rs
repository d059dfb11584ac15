//! `vireo admin drain`.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use vireo_core::{AccountState, AccountSummary};
use vireo_protocol::RelayId;
use vireo_protocol::directory::Consistency;
use vireo_relay::drain::{DEFAULT_ACCOUNTS_PER_SECOND, DrainProgress, DrainRequest, DrainState};

use super::accounts::visit_account_pages;
use super::decommission::create_directory_client;
use super::dependents::{join_relay_ids, list_dependent_relays};
use super::doctor::{Finding, Severity};
use super::node::Node;
use crate::error::CodedError;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Wait until every account has left; if some cannot, list them and fail
    #[arg(long)]
    wait: bool,
    #[arg(
        long,
        value_name = "N",
        help = format!("Maximum number of accounts per second [default: {DEFAULT_ACCOUNTS_PER_SECOND}]")
    )]
    rate: Option<NonZeroU32>,
    /// Move each account whose user prefers no relay to this one; can be repeated [default: drain.successors]
    #[arg(long, value_name = "RELAY", conflicts_with_all = ["status", "list", "cancel"])]
    to: Vec<RelayId>,
    /// Show the progress without starting a drain
    #[arg(long, conflicts_with_all = ["wait", "rate", "cancel", "list"])]
    status: bool,
    /// List the remaining accounts with their standby destinations, without starting a drain
    #[arg(long, conflicts_with_all = ["wait", "rate", "cancel"])]
    list: bool,
    /// Stop moving accounts. The relay admits none until the federation's operator reopens it
    #[arg(long, conflicts_with_all = ["wait", "rate"])]
    cancel: bool,
}

pub(super) async fn run_command(node: &Node, options: Options) -> Result<()> {
    let mut progress: Option<DrainProgress> = match options {
        Options { list: true, .. } => return print_remaining_accounts(node).await,
        Options { status: true, .. } => node.get("/drain", &()).await?,
        Options { cancel: true, .. } => node.post("/drain/cancel", &()).await?,
        _ => {
            check_successors(node, &options.to).await?;
            let request =
                DrainRequest { accounts_per_second: options.rate, successors: options.to };
            node.post("/drain", &request).await?
        }
    };
    if options.wait {
        progress = wait_for_drain(node, progress).await?;
    }
    let Some(progress) = progress else {
        if options.wait {
            bail!(CodedError::new("drain_cancelled", "the drain was cancelled"));
        }
        let text = "The relay is not draining. After a drain it admits no account until the federation's \
                    operator reopens it with `vireo directory admit`.";
        return node.output.print_result(&json!({ "state": "idle" }), text);
    };
    if options.wait && progress.state == DrainState::Stalled {
        print_remaining_accounts(node).await?;
        bail!(CodedError::new("drain_stalled", describe_progress(progress)));
    }
    if progress.state == DrainState::Complete {
        return print_completion(node, progress, options.wait).await;
    }
    node.output.print_result(&progress, describe_progress(progress))
}

/// A drain cannot be undone, and would send the accounts to other relays instead.
async fn check_successors(node: &Node, successors: &[RelayId]) -> Result<()> {
    for &successor in successors {
        let (client, relay) = create_directory_client(&node.config)?;
        let record = client.read_relay(successor, Consistency::Linearizable).await?;
        if successor == relay
            || record.is_none_or(|record| record.descriptor.is_none() || record.is_closing)
        {
            let detail = format!(
                "--to {successor} is not another running relay of this federation, or is closing; \
                 nothing was changed"
            );
            bail!(CodedError::new("usage", detail));
        }
    }
    Ok(())
}

/// Returns a finding if the relay is draining, or has drained.
pub(super) async fn check_drain(node: &Node) -> Option<Finding> {
    let progress = node.get::<Option<DrainProgress>>("/drain", &()).await.ok()??;
    let finding = Finding::new("drain", describe_progress(progress));
    Some(match progress.state {
        DrainState::Running => finding,
        DrainState::Stalled => {
            let detail =
                format!("the drain has stalled with {} accounts", progress.remaining_count);
            let fix =
                "`vireo admin drain --list` shows them. Their users can run `vireo account move`.";
            Finding::new("drain", detail).with_fix(Severity::Warning, fix)
        }
        DrainState::Complete => {
            let next_step = describe_next_step(&list_dependents(node, false).await);
            finding.with_fix(Severity::Warning, next_step)
        }
    })
}

async fn print_completion(node: &Node, progress: DrainProgress, should_wait: bool) -> Result<()> {
    let dependents = list_dependents(node, should_wait).await;
    let mut value = json!(progress);
    value["mirrored_relays"] = json!(dependents.as_ref().ok());
    let next_step = describe_next_step(&dependents);
    node.output.print_result(&value, format_args!("{} {next_step}", describe_progress(progress)))
}

async fn list_dependents(node: &Node, should_wait: bool) -> Result<Vec<RelayId>> {
    let (client, relay) = create_directory_client(&node.config)?;
    list_dependent_relays(&client, |mirror| mirror.key == relay, Some(relay), &[], should_wait)
        .await
}

/// Suggests a decommission only if no other relay depends on this one's mirror.
fn describe_next_step(dependents: &Result<Vec<RelayId>>) -> String {
    match dependents {
        Ok(relays) if relays.is_empty() => "The relay can be stopped and decommissioned.".into(),
        Ok(relays) => format!(
            "Keep the relay running: it is still a mirror or the exporter of {}, and may hold the only copy. \
             `vireo admin drain --status` shows when that has ended.",
            join_relay_ids(relays, " and ")
        ),
        Err(error) => format!(
            "Keep the relay running until `vireo admin drain --status` can tell whether other \
             relays need its mirror: {error:#}"
        ),
    }
}

async fn wait_for_drain(
    node: &Node,
    mut progress: Option<DrainProgress>,
) -> Result<Option<DrainProgress>> {
    let bar = if node.output.is_json() { ProgressBar::hidden() } else { ProgressBar::no_length() };
    bar.set_style(ProgressStyle::with_template("{bar:20} {msg}")?);
    while let Some(current) = progress.filter(|progress| progress.state == DrainState::Running) {
        bar.set_length(current.moved_count + current.remaining_count);
        bar.set_position(current.moved_count);
        bar.set_message(describe_progress(current));
        tokio::time::sleep(POLL_INTERVAL).await;
        progress = node.get("/drain", &()).await?;
    }
    bar.finish_and_clear();
    Ok(progress)
}

fn describe_progress(progress: DrainProgress) -> String {
    let DrainProgress {
        state,
        moved_count,
        remaining_count,
        is_count_incomplete,
        accounts_per_second,
        estimated_seconds,
    } = progress;
    let note = if is_count_incomplete {
        " (stored data is damaged, so both counts omit accounts)"
    } else {
        ""
    };
    let counts = format!("{moved_count} moved, {remaining_count} remaining{note}");
    match (state, estimated_seconds) {
        (DrainState::Complete, _) => format!("Drain complete: {counts}."),
        (DrainState::Stalled, _) => format!(
            "Drain stalled: {counts}. The relay keeps serving those accounts and offering them to other relays; \
             their users can run `vireo account move`. `vireo admin drain --list` shows them."
        ),
        (DrainState::Running, None) => format!("Draining: {counts}."),
        (DrainState::Running, Some(seconds)) => {
            let estimate = humantime::format_duration(Duration::from_secs(seconds));
            format!("Draining: {counts}, {accounts_per_second:.0}/s, about {estimate} left.")
        }
    }
}

async fn print_remaining_accounts(node: &Node) -> Result<()> {
    visit_account_pages(node, |page| {
        for summary in page {
            let allowed = summary.merge_standby_destinations();
            let AccountSummary { account, state, damage, .. } = summary;
            let reason = match state {
                AccountState::Departed => continue,
                AccountState::Active if allowed.is_none() => "no_standby_route",
                AccountState::Active => "not_accepted",
                AccountState::Damaged => "damaged",
                AccountState::Arriving => "arriving",
                AccountState::Exporting | AccountState::Fenced | AccountState::Claimed => "leaving",
            };
            let any_relay = allowed.as_ref().is_some_and(|allowed| allowed.any_relay);
            let homes = allowed.iter().flat_map(|allowed| &allowed.preferred_homes);
            let mut destinations: Vec<_> = homes.map(ToString::to_string).collect();
            let mut row =
                json!({ "account": account, "reason": reason, "destinations": destinations });
            if any_relay {
                row["any_relay"] = json!(true);
                destinations.push("(any relay)".to_owned());
            }
            if let Some(damage) = &damage {
                row["damage"] = json!(damage);
            }
            let detail = damage.unwrap_or_else(|| destinations.join(" "));
            node.output.print_result(&row, format_args!("{account}  {reason}  {detail}"))?;
        }
        Ok(())
    })
    .await
}

const POLL_INTERVAL: Duration = Duration::from_millis(250);
