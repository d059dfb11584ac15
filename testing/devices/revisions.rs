//! The messages that a scenario edits, deletes or lets disappear. They are sent besides the others, whose
//! checks they therefore do not weaken.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_client::{AccountId, Client, Draft, Error, MessageId, Result, Scope};

use crate::history::MAX_MESSAGES;

#[derive(Clone)]
pub struct RevisedMessage {
    pub account_index: usize,
    pub recipient_index: usize,
    pub has_lifetime: bool,
    /// Whether it was sent after the faults.
    pub is_steady: bool,
    /// Set once `enqueue` has returned.
    pub id: Option<MessageId>,
    /// The number of edits that were issued.
    pub last_version: usize,
    pub is_deletion_issued: bool,
    /// Each device whose deletion for everyone has returned, and when it was issued.
    pub deletions: Vec<(usize, Duration)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Revision {
    Send { recipient: AccountId, has_lifetime: bool },
    Edit { id: MessageId, version: usize },
    Delete { id: MessageId, issued_at: Duration },
}

/// Returns the message's id, or `None` if a deletion has cancelled the edit.
pub async fn run_revision(
    client: &Client,
    index: usize,
    revision: Revision,
) -> Result<Option<MessageId>> {
    match revision {
        Revision::Send { recipient, has_lifetime } => {
            let lifetime = has_lifetime.then_some(LIFETIME);
            let draft = Draft { lifetime, ..Draft::new(recipient, build_version(index, 0)) };
            Ok(client.enqueue(vec![draft]).await?[0].get_message_id())
        }
        Revision::Edit { id, version } => {
            match client.edit_message(id, build_version(index, version)).await {
                Err(Error::Cancelled) => Ok(None),
                result => result.map(|_| Some(id)),
            }
        }
        Revision::Delete { id, .. } => {
            client.delete_message(id, Scope::Everyone).await.map(|()| Some(id))
        }
    }
}

/// Its length is that of no other message.
fn build_version(index: usize, version: usize) -> Vec<u8> {
    format!("{MARKER}{index:03}.{version:03};").bytes().cycle().take(2 * MAX_MESSAGES - 1).collect()
}

/// Returns the index and the version of the revised message with exactly this plaintext.
pub fn parse_version(content: &[u8]) -> Option<(usize, usize)> {
    let (index, version) = parse_numbers(str::from_utf8(content).ok()?.strip_prefix(MARKER)?)?;
    (content == build_version(index, version)).then_some((index, version))
}

/// Lists the revised messages of which `bytes` contains any plaintext.
pub fn find_plaintexts(bytes: &[u8]) -> BTreeSet<usize> {
    String::from_utf8_lossy(bytes)
        .split(MARKER)
        .skip(1)
        .filter_map(|rest| Some(parse_numbers(rest)?.0))
        .collect()
}

fn parse_numbers(text: &str) -> Option<(usize, usize)> {
    let (index, version) = text.get(..8)?.strip_suffix(';')?.split_once('.')?;
    Some((index.parse().ok()?, version.parse().ok()?))
}

const MARKER: &str = "revised#";
const LIFETIME: Duration = Duration::from_millis(1500);
