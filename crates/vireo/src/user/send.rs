//! `vireo send` and `vireo status`.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio_util::codec::{AnyDelimiterCodec, AnyDelimiterCodecError, FramedRead};
use vireo_client::{
    AccountId, Client, Draft, Error, ExpiryReason, MAX_CONTENT_BYTES, MessageKey, MessageStatus,
    Outgoing,
};

use super::Invocation;
use super::contact::Contacts;
use super::invocation::convert_error;
use crate::error::CodedError;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("content").required(true))]
#[command(override_usage = "vireo send [OPTIONS] <ACCOUNT> <TEXT|--file <FILE>|--lines>")]
pub(crate) struct Arguments {
    /// Account id or contact name of the recipient
    account: String,
    /// Text of the message
    #[arg(group = "content")]
    text: Option<String>,
    /// Send the content of this file (at most 244 KiB)
    #[arg(long, group = "content")]
    file: Option<PathBuf>,
    /// Send each line of stdin as a message; the timeout applies to each
    #[arg(long, group = "content")]
    lines: bool,
    /// A further recipient; may be repeated
    #[arg(long, value_name = "ACCOUNT")]
    also_to: Vec<String>,
    /// Idempotency key: repeating the command with it sends nothing twice
    #[arg(long)]
    key: Option<String>,
    /// Wait until the message is delivered or expired, not only saved
    #[arg(long)]
    wait: bool,
}

#[derive(clap::Args)]
pub(crate) struct StatusArguments {
    /// Key printed by `vireo send`
    message_key: MessageKey,
}

pub(super) async fn send_messages(arguments: Arguments, invocation: &Invocation) -> Result<()> {
    let client = invocation.open_client().await?;
    let contacts = Contacts::load(client).await?;
    let names = std::iter::once(&arguments.account).chain(&arguments.also_to);
    let recipients =
        names.map(|name| contacts.resolve_account(name)).collect::<Result<Vec<_>>>()?;
    let contents = match (&arguments.text, &arguments.file) {
        (Some(text), _) => stream::iter([Ok(text.clone().into())]).boxed(),
        (_, Some(path)) => stream::iter([read_file(path)]).boxed(),
        _ => read_stdin_lines(),
    };
    let (sender, mut receiver) = mpsc::channel(MAX_UNREPORTED_MESSAGES);
    // An input error is returned after the results of the messages before it.
    let enqueue =
        async { Ok(enqueue_contents(client, &arguments, &recipients, contents, sender).await) };
    let report = async {
        let mut last_refusal = None;
        while let Some((recipient, outgoing)) = receiver.recv().await {
            match report_result(invocation, client, recipient, outgoing, arguments.wait).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Refused(_))) => {
                    if let Some(earlier) = last_refusal.replace(error) {
                        invocation.output.print_error(&convert_error(earlier));
                    }
                }
                result => result?,
            }
        }
        last_refusal.map_or(Ok(()), Err)
    };
    tokio::try_join!(enqueue, report)?.0
}

pub(super) async fn show_status(arguments: StatusArguments, invocation: &Invocation) -> Result<()> {
    let key = arguments.message_key;
    let status =
        invocation.wait_for("the home", invocation.open_client().await?.get_status(key)).await?;
    StatusLine::new(key, None, status).print_status(invocation)
}

/// Yields each line without its LF or CRLF.
pub(super) fn read_stdin_lines() -> BoxStream<'static, Result<Bytes>> {
    let codec = AnyDelimiterCodec::new_with_max_length(vec![b'\n'], Vec::new(), MAX_CONTENT_BYTES);
    let lines = FramedRead::with_capacity(tokio::io::stdin(), codec, STDIN_BUFFER_BYTES);
    let lines = lines.map(|line| match line {
        Ok(line) => Ok(line.slice_ref(line.strip_suffix(b"\r").unwrap_or(&line))),
        Err(AnyDelimiterCodecError::Io(error)) => Err(error).context("cannot read stdin"),
        Err(AnyDelimiterCodecError::MaxChunkLengthExceeded) => {
            Err(create_length_error("a line of stdin"))
        }
    });
    lines.boxed()
}

pub(super) fn describe_expiry(reason: ExpiryReason) -> &'static str {
    match reason {
        ExpiryReason::Deadline => "the delivery window ended",
        ExpiryReason::AccountNotFound => "the recipient's account does not exist",
        ExpiryReason::SenderBlocked => "the recipient has blocked this account",
        ExpiryReason::AccountClosed => "the recipient's account is closed",
    }
}

async fn enqueue_contents(
    client: &Client,
    arguments: &Arguments,
    recipients: &[AccountId],
    contents: BoxStream<'static, Result<Bytes>>,
    sender: mpsc::Sender<(AccountId, Outgoing)>,
) -> Result<()> {
    let mut batches = contents.enumerate().ready_chunks(MAX_BATCH_LINES);
    while let Some(batch) = batches.next().await {
        let mut drafts = Vec::new();
        let input_result: Result<()> = batch.into_iter().try_for_each(|(line_index, content)| {
            let content = content?;
            drafts.extend(recipients.iter().map(|&recipient| Draft {
                recipient,
                content: content.clone(),
                idempotency_key: match &arguments.key {
                    Some(key) if arguments.lines || recipients.len() > 1 => {
                        Some(format!("{key}/{recipient}/{line_index}"))
                    }
                    key => key.clone(),
                },
            }));
            Ok(())
        });
        for (recipient, outgoing) in recipients.iter().cycle().zip(client.enqueue(drafts).await?) {
            sender.send((*recipient, outgoing)).await?;
        }
        input_result?;
    }
    Ok(())
}

async fn report_result(
    invocation: &Invocation,
    client: &Client,
    recipient: AccountId,
    outgoing: Outgoing,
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
    StatusLine::new(saved.key, Some(recipient), status).print_status(invocation)?;
    outcome.map(drop)
}

#[derive(Serialize)]
pub(super) struct StatusLine {
    message_key: MessageKey,
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<ExpiryReason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    recipient: Option<AccountId>,
}

impl StatusLine {
    pub fn new(
        message_key: MessageKey,
        recipient: Option<AccountId>,
        status: MessageStatus,
    ) -> Self {
        let (status, reason) = match status {
            MessageStatus::Pending => ("pending", None),
            MessageStatus::Overdue => ("overdue", None),
            MessageStatus::Delivered => ("delivered", None),
            MessageStatus::Expired(reason) => ("expired", Some(reason)),
            MessageStatus::Unknown => ("unknown", None),
        };
        Self { message_key, status, reason, recipient }
    }

    fn print_status(&self, invocation: &Invocation) -> Result<()> {
        let cause =
            self.reason.map(|reason| format!(": {}", describe_expiry(reason))).unwrap_or_default();
        invocation
            .output
            .print_result(self, format_args!("{}  {}{cause}", self.message_key, self.status))
    }
}

fn read_file(path: &Path) -> Result<Bytes> {
    let mut content = Vec::new();
    std::fs::File::open(path)
        .and_then(|file| file.take(MAX_CONTENT_BYTES as u64 + 1).read_to_end(&mut content))
        .with_context(|| format!("cannot read {path:?}"))?;
    if content.len() > MAX_CONTENT_BYTES {
        return Err(create_length_error(&format!("{path:?}")));
    }
    Ok(content.into())
}

fn create_length_error(source: &str) -> anyhow::Error {
    let detail = format!(
        "{source} is longer than a message's maximum of {MAX_CONTENT_BYTES} bytes; split it"
    );
    CodedError::new("too_large", detail).into()
}

const MAX_BATCH_LINES: usize = 1024;
const MAX_UNREPORTED_MESSAGES: usize = 8192;
const STDIN_BUFFER_BYTES: usize = 256 * 1024;
