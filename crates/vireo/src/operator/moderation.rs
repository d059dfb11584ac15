//! Commands against abuse, and the deletion of an account.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use vireo_core::{AccountState, AccountSummary};
use vireo_protocol::directory::ReadFleet;
use vireo_protocol::{AccountId, RelayId, Timestamp};
use vireo_relay::moderation::{
    Decision, DecisionRequest, ReportQuery, Rule, SenderLimits, SenderOrder, SenderQuery,
    SenderSummary, StoredReport,
};

use super::account_argument::AccountArgument;
use super::node::Node;
use super::table::{format_optional, format_time, print_table};
use crate::error::CodedError;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the busiest senders of the last hour, or the most reported ones
    Senders {
        /// The count to sort by
        #[arg(long, value_enum, default_value_t = SortKey::Sent)]
        sort: SortKey,
        /// Maximum number of senders
        #[arg(long, default_value_t = 20)]
        limit: usize,
    },
    /// List users' reports, the newest first
    Reports {
        /// List only those about this account
        account: Option<AccountArgument>,
        /// Maximum number of reports
        #[arg(long, default_value_t = 100)]
        limit: usize,
    },
    /// Refuse an account's new messages; it can still read and move
    Suspend {
        /// The account's id or address
        account: AccountArgument,
        /// A note for `restrictions`
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        reason: String,
        /// Also expire its queued messages that have not been transmitted
        #[arg(long)]
        cancel_queued: bool,
    },
    /// End a suspension
    Unsuspend {
        /// The account's id or address
        account: AccountArgument,
    },
    /// Expire the messages from and to an account, or all accounts of a relay
    Block {
        /// The account's id or address, or the relay's id
        #[arg(value_parser = parse_block)]
        id: BlockTarget,
        /// Also block the other current cells of the relay's fleet
        #[arg(long)]
        fleet: bool,
        /// A note for `restrictions`
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        reason: String,
    },
    /// End a block
    Unblock {
        /// The account's id or address, or the relay's id
        #[arg(value_parser = parse_block)]
        id: BlockTarget,
        /// Also unblock the other current cells of the relay's fleet
        #[arg(long)]
        fleet: bool,
    },
    /// Give an account lower or higher limits than the relay's
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Limit {
        /// The account's id or address
        account: AccountArgument,
        /// Its messages to other accounts
        #[arg(long, value_name = "N", group = "change")]
        messages_per_hour: Option<u32>,
        /// Those to an account that the device has not written to in the delivery window
        #[arg(long, value_name = "N", group = "change")]
        new_recipients_per_hour: Option<u32>,
        /// Remove its own limits
        #[arg(long, group = "change", conflicts_with_all = ["messages_per_hour", "new_recipients_per_hour"])]
        reset: bool,
        /// A note for `restrictions`
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        reason: String,
    },
    /// List the suspensions, blocks and limits
    Restrictions,
    /// Erase an account's messages and settings from this relay and its mirrors
    Delete {
        /// The account's id or address
        account: AccountArgument,
        /// Confirm that its unread messages are lost
        #[arg(long)]
        yes: bool,
        /// Show the progress of an erasure without starting one
        #[arg(long, conflicts_with = "yes")]
        status: bool,
    },
}

#[derive(Clone)]
pub(crate) enum BlockTarget {
    Account(AccountArgument),
    Relay(RelayId),
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum SortKey {
    /// The messages that a hosted account has submitted
    Sent,
    /// The new recipients among them
    Recipients,
    /// The messages from any account to hosted ones
    Received,
    /// The accounts that have reported it
    Reports,
}

pub(super) async fn run_command(node: &Node, command: Command) -> Result<()> {
    match command {
        Command::Senders { sort, limit } => print_senders(node, sort, limit).await,
        Command::Reports { account, limit } => {
            let sender = AccountArgument::resolve_optional_id(account, node).await?;
            print_reports(node, ReportQuery { sender, limit }).await
        }
        Command::Suspend { account, reason, cancel_queued } => {
            let account = account.resolve_id(node).await?;
            add_rule(node, Rule::Suspend { account, cancels_queue: cancel_queued }, reason).await
        }
        Command::Unsuspend { account } => {
            let account = account.resolve_id(node).await?;
            remove_rule(node, Rule::Suspend { account, cancels_queue: false }).await
        }
        Command::Block { id, fleet, reason } => {
            for rule in expand_block(node, id, fleet).await? {
                add_rule(node, rule, reason.clone()).await?;
            }
            Ok(())
        }
        Command::Unblock { id, fleet } => {
            for rule in expand_block(node, id, fleet).await? {
                remove_rule(node, rule).await?;
            }
            Ok(())
        }
        Command::Limit { account, messages_per_hour, new_recipients_per_hour, reset, reason } => {
            let limits = SenderLimits { messages_per_hour, new_recipients_per_hour };
            let rule = Rule::Limit { account: account.resolve_id(node).await?, limits };
            if reset { remove_rule(node, rule).await } else { add_rule(node, rule, reason).await }
        }
        Command::Restrictions => print_decisions(node).await,
        Command::Delete { account, yes, status } => {
            let account = account.resolve_id(node).await?;
            if status {
                return print_erasure(node, node.get(&format!("/accounts/{account}"), &()).await?);
            }
            let detail = format!(
                "this permanently erases the unread messages of {account}; repeat it with --yes"
            );
            ensure!(yes, CodedError::new("usage", detail));
            delete_account(node, account).await
        }
    }
}

fn parse_block(text: &str) -> Result<BlockTarget> {
    Ok(match text.trim().to_lowercase().starts_with("relay") && !text.contains('@') {
        true => BlockTarget::Relay(text.parse()?),
        false => BlockTarget::Account(text.parse()?),
    })
}

/// A record can list any relay, so only those that have joined the same fleet count as its cells.
async fn expand_block(node: &Node, target: BlockTarget, includes_fleet: bool) -> Result<Vec<Rule>> {
    let relay = match target {
        BlockTarget::Relay(relay) if includes_fleet => relay,
        BlockTarget::Relay(relay) => return Ok(vec![Rule::BlockRelay(relay)]),
        BlockTarget::Account(account) if !includes_fleet => {
            return Ok(vec![Rule::BlockAccount(account.resolve_id(node).await?)]);
        }
        BlockTarget::Account(_) => {
            bail!(CodedError::new("usage", "--fleet needs the id of a relay"))
        }
    };
    let (directory, _) = super::decommission::create_directory_client(&node.config)?;
    // A directory of release ae6e30d refuses an unknown request only inside a checked one.
    let directory = directory.with_witness(Default::default());
    let Some(record) = directory.execute_request(ReadFleet(relay)).await? else {
        bail!(CodedError::new(
            "not_found",
            format!("{relay} is not a cell of a fleet; nothing was changed")
        ));
    };
    let reads = record.cells.iter().map(|&cell| directory.execute_request(ReadFleet(cell)));
    let cells = record.cells.iter().zip(futures_util::future::try_join_all(reads).await?);
    let members =
        cells.filter(|(_, own)| own.as_ref().is_some_and(|own| own.fleet == record.fleet));
    Ok(members.map(|(&cell, _)| Rule::BlockRelay(cell)).collect())
}

async fn add_rule(node: &Node, rule: Rule, reason: String) -> Result<()> {
    let decision: Decision = node.post("/restrictions", &DecisionRequest { rule, reason }).await?;
    if let Rule::Suspend { account, .. } | Rule::Limit { account, .. } = rule {
        let summary = node.get::<AccountSummary>(&format!("/accounts/{account}"), &()).await;
        if !summary.is_ok_and(|summary| summary.state != AccountState::Departed) {
            node.output.print_note(
                "This relay does not host the account, so this applies only if it moves here. \
                 `vireo admin block` stops its messages to this relay.",
            );
        }
    }
    let (id, effect) = describe_rule(rule);
    node.output.print_result(&decision, format_args!("{id} is {effect}."))
}

async fn remove_rule(node: &Node, rule: Rule) -> Result<()> {
    let removed: Option<Decision> = node.post("/restrictions/remove", &rule).await?;
    let text = match removed.as_ref().map(|decision| describe_rule(decision.rule)) {
        Some((id, effect)) => format!("{id} is no longer {effect}."),
        None => format!("Nothing has changed: {} had no such restriction.", describe_rule(rule).0),
    };
    node.output.print_result(&json!({ "removed": removed }), text)
}

/// Returns the id and the effect.
fn describe_rule(rule: Rule) -> (String, String) {
    match rule {
        Rule::Suspend { account, cancels_queue: false } => {
            (account.to_string(), "suspended".into())
        }
        Rule::Suspend { account, .. } => {
            (account.to_string(), "suspended, with its queue cancelled".into())
        }
        Rule::BlockAccount(account) => (account.to_string(), "blocked".into()),
        Rule::BlockRelay(relay) => (relay.to_string(), "blocked".into()),
        Rule::Limit { account, limits } => {
            let counts = [
                limits.messages_per_hour.map(|count| format!("{count} messages")),
                limits.new_recipients_per_hour.map(|count| format!("{count} new recipients")),
            ];
            let counts = Vec::from_iter(counts.into_iter().flatten()).join(" and ");
            (account.to_string(), format!("limited to {counts} an hour"))
        }
    }
}

async fn print_decisions(node: &Node) -> Result<()> {
    let decisions: Vec<Decision> = node.get("/restrictions", &()).await?;
    let header = ["ID", "RESTRICTION", "SINCE", "REASON"];
    print_table(node.output, &decisions, "Nothing is restricted.", &header, |decision| {
        let (id, effect) = describe_rule(decision.rule);
        vec![id, effect, format_time(decision.created_at), decision.reason.clone()]
    })
}

async fn print_senders(node: &Node, sort: SortKey, limit: usize) -> Result<()> {
    let sort = match sort {
        SortKey::Sent => SenderOrder::Sent,
        SortKey::Recipients => SenderOrder::Recipients,
        SortKey::Received => SenderOrder::Received,
        SortKey::Reports => SenderOrder::Reports,
    };
    let senders: Vec<SenderSummary> = node.get("/senders", &SenderQuery { sort, limit }).await?;
    let header = ["ACCOUNT", "SENT", "NEW RECIPIENTS", "RECEIVED", "REPORTS", "HOME"];
    print_table(node.output, &senders, "That count is 0 for every sender.", &header, |sender| {
        vec![
            sender.account.to_string(),
            sender.sent_count.to_string(),
            sender.new_recipient_count.to_string(),
            sender.received_count.to_string(),
            sender.report_count.to_string(),
            format_optional(sender.home),
        ]
    })
}

async fn print_reports(node: &Node, query: ReportQuery) -> Result<()> {
    let reports: Vec<StoredReport> = node.get("/reports", &query).await?;
    let header = ["TIME", "SENDER", "REPORTER", "REASON"];
    print_table(node.output, &reports, "There is no report.", &header, |report| {
        let ids = [report.sender, report.reporter].map(|id| id.to_string());
        [&[format_time(report.created_at)][..], &ids, std::slice::from_ref(&report.reason)].concat()
    })
}

async fn delete_account(node: &Node, account: AccountId) -> Result<()> {
    let summary: Option<AccountSummary> =
        node.post(&format!("/accounts/{account}/delete"), &()).await?;
    let Some(mut summary) = summary.filter(|summary| summary.state != AccountState::Departed)
    else {
        let removed_by = Timestamp::now() + PURGE_DELAY;
        let value =
            json!({ "account": account, "state": "erased", "removed_from_disks_by": removed_by });
        let text = format!(
            "{account} has another home. Its archives here are erased, and leave the files of the \
             store and its mirrors by {}.",
            format_time(removed_by)
        );
        return node.output.print_result(&value, text);
    };
    // Most accounts take one step.
    for _ in 0..MAX_POLL_COUNT {
        if summary.is_erasing {
            tokio::time::sleep(POLL_INTERVAL).await;
            summary = node.get(&format!("/accounts/{account}"), &()).await?;
        }
    }
    print_erasure(node, summary)
}

fn print_erasure(node: &Node, summary: AccountSummary) -> Result<()> {
    let AccountSummary { account, timeline_bytes, pending_message_count, .. } = summary;
    let removed_by =
        summary.erased_at.filter(|_| !summary.is_erasing).map(|time| time + PURGE_DELAY);
    let (state, text) = match (summary.erased_at, removed_by) {
        _ if summary.state == AccountState::Departed => {
            ("departed", format!("{account} has moved to another relay."))
        }
        (None, _) => ("not_erased", format!("{account} is not erased.")),
        (_, None) => (
            "erasing",
            format!(
                "{account} is being erased, with {} left. `vireo admin delete {account} --status` \
                 shows the progress.",
                indicatif::HumanBytes(timeline_bytes)
            ),
        ),
        (_, Some(time)) if pending_message_count > 0 => (
            "awaiting_verdicts",
            format!(
                "{account} is erased, except for {pending_message_count} transmitted messages that \
                 await their recipients' verdicts. The rest leaves the files of the store and its \
                 mirrors by {}.",
                format_time(time)
            ),
        ),
        (_, Some(time)) => (
            "erased",
            format!(
                "{account} is erased: neither the store nor a restore from its mirrors has its \
                 content. That leaves their files by {}.",
                format_time(time)
            ),
        ),
    };
    let value = json!({
        "account": account,
        "state": state,
        "pending_message_count": pending_message_count,
        "removed_from_disks_by": removed_by,
    });
    node.output.print_result(&value, text)
}

/// The bound of `docs/storage.md` on how long deleted rows stay in files.
const PURGE_DELAY: Duration = Duration::from_hours(7 * 24);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_COUNT: usize = 10;
