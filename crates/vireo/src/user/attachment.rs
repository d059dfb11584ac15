//! `vireo attachment`, and the attachments of other commands.

use std::path::{Path, PathBuf};

use anyhow::Result;
use indicatif::HumanBytes;
use serde_json::{Value, json};
use vireo_client::{
    ApiError, Attachment, AttachmentId, Client, Error, MAX_MESSAGE_ATTACHMENTS, StoredAttachment,
    TransferOptions,
};
use vireo_protocol::attachment::check_attachment_length;

use super::timeline::format_time;
use super::{Invocation, Subcommands};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Download and decrypt an attachment; repeating the command resumes
    Download {
        /// Id printed by `vireo timeline` or `vireo conversation`
        id: AttachmentId,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Replace the file if it has other content
        #[arg(long)]
        overwrite: bool,
        /// If your relay runs a release without attachments, download from the sender's, which then sees your address
        #[arg(long)]
        allow_direct: bool,
    },
    /// List what your relay stores for this account
    List,
    /// Delete one of those; its recipients can no longer download it
    Delete {
        /// Id printed by `vireo attachment list`
        id: AttachmentId,
    },
    /// Keep a copy of a received attachment at your relay, in case the sender's is lost
    Retain {
        /// Id printed by `vireo timeline` or `vireo conversation`
        id: AttachmentId,
    },
    /// Upload a sent attachment again, after it has expired or was lost
    Restore {
        /// Id printed by `vireo timeline` or `vireo conversation`
        id: AttachmentId,
        /// The file that was sent
        #[arg(long)]
        file: PathBuf,
    },
}

pub(super) async fn run_command(
    subcommands: Subcommands<Command>,
    invocation: &Invocation,
) -> Result<()> {
    let (client, mut options) = (invocation.open_client().await?, TransferOptions::default());
    let (value, text) = match subcommands.command {
        Command::Download { id, output, overwrite, allow_direct } => {
            if output == Path::new("-") {
                let detail = "--output must be a file, because it is verified at its end; for a file named \"-\", pass ./-";
                return Err(Error::InvalidArgument(detail.to_owned()).into());
            }
            (options.overwrite, options.allow_direct) = (overwrite, allow_direct);
            let attachment = find_attachment(invocation, client, id).await?;
            let download = client.download_attachment_with(&attachment, &output, &options);
            invocation
                .wait_for_transfer(
                    "the download (repeat the command to resume it)",
                    &options,
                    download,
                )
                .await?;
            let mut value = convert_to_json(&attachment);
            value["output"] = output.to_string_lossy().into();
            (value, format!("Saved {} as {output:?}.", HumanBytes(attachment.length())))
        }
        Command::List => {
            let attachments = invocation.wait_for("the home", client.list_attachments()).await?;
            let lines = attachments.iter().map(format_stored);
            return invocation.output.print_results(lines.map(|(value, text)| (Some(value), text)));
        }
        Command::Delete { id } => {
            invocation.wait_for("the home", client.delete_attachment(id)).await?;
            (
                json!({ "id": id, "deleted": true }),
                format!("Your relay does not store {id} any more."),
            )
        }
        Command::Retain { id } => {
            let attachment = find_attachment(invocation, client, id).await?;
            let copy = client.retain_attachment(&attachment, &options);
            format_stored(
                &invocation
                    .wait_for_transfer("the copy (repeat the command to resume it)", &options, copy)
                    .await?,
            )
        }
        Command::Restore { id, file } => {
            options.restored_attachment = Some(find_attachment(invocation, client, id).await?);
            let attachment = upload_file(invocation, client, &file, &options).await?;
            let text = format!("{id} is available until {}.", format_time(attachment.expires_at()));
            (convert_to_json(&attachment), text)
        }
    };
    invocation.output.print_result(&value, text)
}

/// Refuses a missing or oversized file before it uploads any.
pub(super) async fn upload_files(
    invocation: &Invocation,
    client: &Client,
    paths: &[PathBuf],
    idempotency_key: &Option<String>,
) -> Result<Vec<Attachment>> {
    ApiError::check_limit("attachment count", paths.len(), MAX_MESSAGE_ATTACHMENTS)
        .map_err(Error::from)?;
    for path in paths {
        let metadata = path
            .metadata()
            .map_err(|error| Error::File(format!("cannot read {path:?}: {error}")))?;
        check_attachment_length(metadata.len()).map_err(|error| {
            Error::Refused(ApiError { detail: format!("{path:?}: {error}"), ..error })
        })?;
    }
    let mut attachments = Vec::new();
    for path in paths {
        let mut options = TransferOptions::default();
        options.idempotency_key.clone_from(idempotency_key);
        attachments.push(upload_file(invocation, client, path, &options).await?);
    }
    Ok(attachments)
}

/// Deletes every attachment that the account's home stores.
pub(super) async fn delete_attachments(client: &Client) -> Result<(), Error> {
    let attachments = match client.list_attachments().await {
        Err(Error::Unsupported(_)) => Vec::new(),
        result => result?,
    };
    let deletions = attachments.iter().map(|attachment| client.delete_attachment(attachment.id));
    futures_util::future::try_join_all(deletions).await.map(drop)
}

pub(super) fn add_attachments_field(value: &mut Value, attachments: &[Attachment]) {
    value["attachments"] = attachments.iter().map(convert_to_json).collect();
}

/// Returns one line for each attachment, with a prefix that no line of a message's text has.
pub(super) fn describe_attachments(attachments: &[Attachment]) -> String {
    let describe = |attachment: &Attachment| {
        let (id, name, length) =
            (attachment.id(), attachment.name(), HumanBytes(attachment.length()));
        format!("\n    + attachment {id}  {length}  {name}")
    };
    attachments.iter().map(describe).collect()
}

pub(super) fn convert_to_json(attachment: &Attachment) -> Value {
    json!({ "id": attachment.id(), "name": attachment.name(), "length": attachment.length() })
}

async fn upload_file(
    invocation: &Invocation,
    client: &Client,
    path: &Path,
    options: &TransferOptions,
) -> Result<Attachment> {
    let upload = client.upload_attachment_with(path, options);
    invocation
        .wait_for_transfer("the upload (repeat the command to resume it)", options, upload)
        .await
}

/// Reads the timeline if no stored message has the attachment.
async fn find_attachment(
    invocation: &Invocation,
    client: &Client,
    id: AttachmentId,
) -> Result<Attachment> {
    match client.get_attachment(id).await {
        Err(Error::UnknownAttachment(_)) => {
            invocation.wait_for("the home", client.synchronize()).await?
        }
        result => return Ok(result?),
    };
    Ok(client.get_attachment(id).await?)
}

fn format_stored(attachment: &StoredAttachment) -> (Value, String) {
    let (StoredAttachment { id, length, expires_at, .. }, is_complete) =
        (attachment, attachment.is_complete());
    let value = json!({ "id": id, "length": length, "expires_at_ms": expires_at, "is_complete": is_complete });
    let state = if is_complete { "" } else { "  (unfinished)" };
    (value, format!("{id}  {}  until {}{state}", HumanBytes(*length), format_time(*expires_at)))
}
