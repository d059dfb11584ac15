//! What one scenario did and observed. Times are measured from its start, when the scenario issues
//! a command or receives an event.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vireo_client::{
    AccountId, Cursor, DeviceId, Entry, EntryKind, MessageKey, RepairFailure, SentStatus,
};

use crate::envelopes::StoredEnvelope;
use crate::groups::{GroupHistory, GroupState};
use crate::revisions::RevisedMessage;

#[derive(Clone, Default)]
pub struct History {
    pub accounts: Vec<AccountRecord>,
    pub devices: Vec<DeviceRecord>,
    pub runs: Vec<Run>,
    pub messages: Vec<MessageRecord>,
    pub revised_messages: Vec<RevisedMessage>,
    pub groups: GroupHistory,
    /// The message for each key that a sending account has reported.
    pub message_indexes: BTreeMap<MessageKey, usize>,
    /// Crashes, and errors that no injected fault explains.
    pub unexpected_errors: Vec<String>,
}

#[derive(Clone)]
pub struct AccountRecord {
    pub id: AccountId,
    pub incarnation: u64,
    /// When a device first called `recover_at`.
    pub first_recovery_at: Option<Duration>,
    /// In timeline order.
    pub envelopes: Vec<StoredEnvelope>,
    /// Whether an archive admits only devices whose profile was never completed.
    pub has_unreadable_archive: bool,
}

impl AccountRecord {
    pub fn add_envelopes(&mut self, envelopes: Vec<StoredEnvelope>) {
        self.envelopes.extend(envelopes);
        self.envelopes.sort_by_key(|envelope| envelope.cursor);
        self.envelopes.dedup_by_key(|envelope| envelope.cursor);
    }
}

#[derive(Clone, Default)]
pub struct DeviceRecord {
    pub account_index: usize,
    pub is_linked: bool,
    pub created_at: Duration,
    /// Set once the profile is complete.
    pub id: Option<DeviceId>,
    /// The incarnation of its cursor at that time.
    pub first_incarnation: u64,
    pub ready_at: Option<Duration>,
    pub revocation_requested_at: Option<Duration>,
    /// When `revoke_device` first returned for it.
    pub revoked_at: Option<Duration>,
    /// For each restore, the period from its backup to it.
    pub lost_periods: Vec<std::ops::Range<Duration>>,
    /// The results of `synchronize`.
    pub acknowledgements: Vec<(Duration, Cursor)>,
    /// `None` unless the device is active at the end.
    pub final_state: Option<FinalState>,
}

#[derive(Clone)]
pub struct FinalState {
    pub entries: Vec<Entry>,
    pub sent: Vec<(usize, SentStatus)>,
    /// The index and the version of each revised message in its conversations.
    pub revised: Vec<(usize, usize)>,
    /// The revised messages of which its files contain plaintext.
    pub plaintexts: BTreeSet<usize>,
    pub groups: GroupState,
}

/// One process of a device.
#[derive(Clone)]
pub struct Run {
    pub device_index: usize,
    pub started_at: Duration,
    /// The number of the device's restores before this run.
    pub restore_count: usize,
    /// The timeline that the application saw, from its start.
    pub entries: Vec<(Duration, Entry)>,
}

#[derive(Clone)]
pub struct MessageRecord {
    pub device_index: usize,
    pub recipient_index: usize,
    pub phase: Phase,
    pub issued_at: Duration,
    /// When `enqueue` returned.
    pub accepted_at: Option<Duration>,
    /// When `wait_until_saved` returned a key.
    pub saved_at: Option<Duration>,
    /// Whether `wait_until_saved` returned an error.
    pub is_refused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Faults,
    /// The first messages after the faults, which may still need a repair.
    Repair,
    /// The messages after those.
    Steady,
}

/// Returns the plaintext of a message. Its length identifies it, so that its ciphertext does too.
pub fn build_content(message_index: usize, is_large: bool) -> Vec<u8> {
    assert!(message_index < MAX_MESSAGES - 1, "message_index {message_index} exceeds the limit");
    let length = message_index + MAX_MESSAGES * if is_large { 64 } else { 1 };
    format!("message {message_index};").into_bytes().into_iter().cycle().take(length).collect()
}

/// Returns the index of the message with exactly this plaintext.
pub fn parse_content(content: &[u8]) -> Option<usize> {
    let message_index = convert_length_to_index(content.len());
    (message_index < MAX_MESSAGES - 1
        && content == build_content(message_index, content.len() >= 2 * MAX_MESSAGES))
    .then_some(message_index)
}

pub fn convert_length_to_index(content_length: usize) -> usize {
    content_length % MAX_MESSAGES
}

/// Returns the recipient and the key, if `kind` reports a message from `account` as failed.
pub fn get_failed_key(kind: &EntryKind, account: AccountId) -> Option<(AccountId, MessageKey)> {
    match *kind {
        EntryKind::Expired { recipient, key, .. }
        | EntryKind::Unknown { recipient, key }
        | EntryKind::SendFailed { recipient, key, .. } => Some((recipient, key)),
        // This is the reader's entry, also for a message to the own account.
        EntryKind::RepairFailed { reason: RepairFailure::AlreadyRead, .. } => None,
        EntryKind::RepairFailed { sender, recipient, key, .. } if sender == account => {
            Some((recipient, key))
        }
        _ => None,
    }
}

/// The last index stands for all revised messages and those to groups.
pub const MAX_MESSAGES: usize = 256;
