//! `vireo send`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::{self, BoxStream, StreamExt};
use tokio::sync::mpsc;
use vireo_client::{Attachment, Client, ConversationId, Draft, Error, GroupStatus, Outgoing};

use super::Invocation;
use super::attachment::upload_files;
use super::contact::Contacts;
use super::content::{read_file, read_stdin_lines};
use super::invocation::convert_error;
use super::status::StatusLine;
use crate::error::ReportedError;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("content"))]
#[command(group = clap::ArgGroup::new("input").args(["text", "file", "lines", "attach"]).required(true).multiple(true))]
#[command(
    override_usage = "vireo send [OPTIONS] <ACCOUNT> <TEXT|--file <FILE>|--lines|--attach <FILE>>"
)]
pub(crate) struct Arguments {
    /// Account id, address, contact name or group id of the recipient
    account: String,
    /// Text of the message
    #[arg(group = "content")]
    text: Option<String>,
    /// Send the content of this file (at most 244 KiB, or 16 KiB to a group)
    #[arg(long, group = "content")]
    file: Option<PathBuf>,
    /// Send each line of stdin as a message; the timeout applies to each
    #[arg(long, group = "content")]
    lines: bool,
    /// Attach this file (at most 1 GiB); may be repeated. Repeating the command resumes its upload
    #[arg(long, value_name = "FILE", conflicts_with_all = ["lines", "ephemeral"])]
    attach: Vec<PathBuf>,
    /// A further recipient; may be repeated
    #[arg(long, value_name = "ACCOUNT")]
    also_to: Vec<String>,
    /// Idempotency key: repeating the command with it sends nothing twice
    #[arg(long)]
    key: Option<String>,
    /// Delete the message on every device of both accounts after this time, such as 30s or 7d
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    lifetime: Option<Duration>,
    /// Wake no device of the recipient, and do not count as unread
    #[arg(long)]
    silent: bool,
    /// Reach only the devices that are connected now, and store nothing (at most 4 KiB)
    #[arg(long, conflicts_with_all = ["key", "lifetime", "silent", "wait"])]
    ephemeral: bool,
    /// Wait until the message is delivered or expired, not only saved
    #[arg(long)]
    wait: bool,
}

pub(super) async fn send_messages(arguments: Arguments, invocation: &Invocation) -> Result<()> {
    let client = invocation.open_client().await?;
    let names = [std::slice::from_ref(&arguments.account), &arguments.also_to].concat();
    let contacts = Contacts::load_for(invocation, client, &names).await?;
    let recipients =
        names.iter().map(|name| contacts.resolve_recipient(name)).collect::<Result<Vec<_>>>()?;
    // The timeline may have an invitation that another device has accepted. The outbox reads it in any case
    // before it sends, and also works offline.
    if recipients.iter().any(|recipient| matches!(recipient, ConversationId::Group(_))) {
        let is_current = async |recipient: &ConversationId| match *recipient {
            ConversationId::Group(group) if !arguments.ephemeral => {
                client.get_group(group).await.is_ok_and(|group| group.status == GroupStatus::Member)
            }
            ConversationId::Group(_) => false,
            ConversationId::Account(_) => true,
        };
        if join_all(recipients.iter().map(is_current)).await.contains(&false) {
            invocation.wait_for("the home", client.synchronize()).await?;
        }
    }
    let contents = match (&arguments.text, &arguments.file) {
        (Some(text), _) => stream::iter([Ok(text.clone().into())]).boxed(),
        (_, Some(path)) => stream::iter([read_file(path)]).boxed(),
        _ if arguments.lines => read_stdin_lines(),
        _ => stream::iter([Ok(Bytes::new())]).boxed(),
    };
    if arguments.ephemeral {
        return send_ephemerals(invocation, client, &recipients, contents).await;
    }
    let template = Draft {
        lifetime: arguments.lifetime,
        is_silent: arguments.silent,
        attachments: upload_files(invocation, client, &arguments.attach, &arguments.key).await?,
        ..Draft::new(client.account(), Bytes::new())
    };
    let (sender, mut receiver) = mpsc::channel(MAX_UNREPORTED_MESSAGES);
    // An input error is returned after the results of the messages before it.
    let enqueue = async {
        Ok(enqueue_contents(
            invocation,
            client,
            &arguments,
            &template,
            &recipients,
            contents,
            sender,
        )
        .await)
    };
    let report = async {
        let mut outcome: Result<()> = Ok(());
        while let Some((recipient, outgoing)) = receiver.recv().await {
            match report_result(
                invocation,
                client,
                recipient,
                outgoing,
                &template.attachments,
                arguments.wait,
            )
            .await
            {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Refused(_))) => {
                    invocation.output.print_error(&convert_error(error));
                    outcome = Err(ReportedError.into());
                }
                result => result?,
            }
        }
        outcome
    };
    tokio::try_join!(enqueue, report)?.0
}

async fn send_ephemerals(
    invocation: &Invocation,
    client: &Client,
    recipients: &[ConversationId],
    mut contents: BoxStream<'static, Result<Bytes>>,
) -> Result<()> {
    while let Some(content) = contents.next().await.transpose()? {
        for &recipient in recipients {
            invocation
                .wait_for("the home", client.send_ephemeral(recipient, content.clone()))
                .await?;
            let value = serde_json::json!({ "recipient": recipient, "status": "forwarded" });
            invocation.output.print_result(&value, "forwarded")?;
        }
    }
    Ok(())
}

async fn enqueue_contents(
    invocation: &Invocation,
    client: &Client,
    arguments: &Arguments,
    template: &Draft,
    recipients: &[ConversationId],
    contents: BoxStream<'static, Result<Bytes>>,
    sender: mpsc::Sender<(ConversationId, Outgoing)>,
) -> Result<()> {
    let mut batches = contents.enumerate().ready_chunks(MAX_BATCH_LINES);
    while let Some(batch) = batches.next().await {
        let mut drafts = Vec::new();
        let input_result: Result<()> = batch.into_iter().try_for_each(|(line_index, content)| {
            let content = content?;
            drafts.extend(recipients.iter().map(|&recipient| Draft {
                recipient: recipient.to_address(),
                content: content.clone(),
                idempotency_key: match &arguments.key {
                    Some(key) if arguments.lines || recipients.len() > 1 => {
                        Some(format!("{key}/{recipient}/{line_index}"))
                    }
                    key => key.clone(),
                },
                ..template.clone()
            }));
            Ok(())
        });
        let messages = invocation.wait_for_profile(client.enqueue(drafts)).await?;
        for (recipient, outgoing) in recipients.iter().cycle().zip(messages) {
            sender.send((*recipient, outgoing)).await?;
        }
        input_result?;
    }
    Ok(())
}

async fn report_result(
    invocation: &Invocation,
    client: &Client,
    recipient: ConversationId,
    outgoing: Outgoing,
    attachments: &[Attachment],
    wait: bool,
) -> Result<()> {
    let goal = "the recipient's keys and the home's answer (the message stays in the outbox, and a later command sends it)";
    let saved = invocation.wait_for(goal, outgoing.wait_until_saved()).await?;
    let mut outcome = Ok(saved.status);
    if wait && !saved.status.is_resolved() {
        let goal = "the outcome (the message is saved; check it later with `vireo status`)";
        outcome = invocation.wait_for(goal, client.wait_for_outcome(saved.key)).await;
    }
    let status = *outcome.as_ref().unwrap_or(&saved.status);
    StatusLine::new(saved.key, Some(recipient), status)
        .with_id(saved.id)
        .with_attachments(attachments)
        .print_status(invocation)?;
    outcome.map(drop)
}

const MAX_BATCH_LINES: usize = 1024;
const MAX_UNREPORTED_MESSAGES: usize = 8192;
