//! One transaction of the outbox: finish, queue, seal and load rows.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use rusqlite::Connection;
use vireo_protocol::{AccountId, ApiError, Device, Envelope, KeyQuery, MessageKey};

use super::future_keys::lower_future_last_key;
use super::key_fetch::{FetchedKeys, KeyFetch};
use crate::crypto::payload::Purpose;
use crate::crypto::ratchets::Peer;
use crate::crypto::sealer::{Sealer, Sender};
use crate::profile::device_lists::{
    has_recent_refresh_failure, load_device_list, record_refresh_failure,
    remove_reinstated_devices, store_device_list,
};
use crate::profile::outbox::{self as table, RowId, SubmitResult};
use crate::profile::sql::Encoded;
use crate::{Draft, Result};

pub(super) struct Input {
    pub results: Vec<(RowId, SubmitResult)>,
    pub drafts: Vec<Draft>,
    /// Rows that another process may have finished.
    pub polled_rows: Vec<RowId>,
    /// `None` while disconnected.
    pub sender: Option<Sender>,
    /// This process has submitted every sealed row up to this key.
    pub submitted_through: MessageKey,
    /// The total [`compute_cost`] of the rows to seal, and of those to load.
    pub budget: usize,
}

#[derive(Default)]
pub(super) struct Output {
    /// One for each draft.
    pub row_ids: Vec<Result<RowId, ApiError>>,
    pub finished: Vec<(RowId, SubmitResult)>,
    /// In key order, each with its incarnation.
    pub sealed: Vec<(RowId, Envelope, u64)>,
    pub fetches: Vec<KeyFetch>,
    pub is_budget_exhausted: bool,
}

/// What this process knows about its recipients' keys.
#[derive(Default)]
pub(super) struct KeyState {
    pub fetching: HashSet<AccountId>,
    /// Fetched and not yet used.
    pub fetched: HashMap<AccountId, FetchedKeys>,
    /// Holds the device lists refreshed within `DEVICE_LIST_LIFETIME`.
    refreshed_at: HashMap<AccountId, Instant>,
}

pub(super) fn run_transaction(
    database: &Connection,
    input: Input,
    keys: &mut KeyState,
) -> Result<Output> {
    let Input { results, drafts, mut polled_rows, sender, mut submitted_through, budget } = input;
    for (id, result) in &results {
        table::store_result(database, *id, result)?;
    }
    let mut output = Output { finished: results, ..Output::default() };
    for draft in &drafts {
        let row_id = table::insert_draft(database, draft)?;
        polled_rows.extend(row_id.as_ref().ok().filter(|_| draft.idempotency_key.is_some()));
        output.row_ids.push(row_id);
    }
    for id in polled_rows {
        output.finished.extend(table::load_result(database, id)?.map(|result| (id, result)));
    }
    let Some(sender) = sender else { return Ok(output) };
    if lower_future_last_key(database, sender.now)? {
        output.fetches = seal_queued_rows(database, &sender, keys, budget)?;
    }
    let mut cost = 0;
    while cost < budget
        && let Some((id, Encoded(envelope), incarnation)) =
            table::load_sealed_row(database, submitted_through)?
    {
        submitted_through = envelope.message.key;
        cost += compute_cost(&envelope.message.ciphertext);
        output.sealed.push((id, envelope, incarnation));
    }
    output.is_budget_exhausted = cost >= budget;
    Ok(output)
}

/// Returns the memory that a message counts for, which bounds both bytes and messages.
pub(super) fn compute_cost(bytes: &[u8]) -> usize {
    bytes.len() + MESSAGE_OVERHEAD_BYTES
}

fn seal_queued_rows(
    database: &Connection,
    sender: &Sender,
    keys: &mut KeyState,
    mut budget: usize,
) -> Result<Vec<KeyFetch>> {
    let mut recipients = table::list_queued_recipients(database)?;
    keys.fetched.retain(|recipient, _| recipients.binary_search(recipient).is_ok());
    recipients.retain(|recipient| !keys.fetching.contains(recipient));
    let mut fetches = Vec::new();
    if recipients.is_empty() {
        return Ok(fetches);
    }
    keys.refreshed_at.retain(|_, time| time.elapsed() < DEVICE_LIST_LIFETIME);
    // A random start keeps one long queue from using every budget.
    let first_index = rand::random_range(0..recipients.len());
    recipients.rotate_left(first_index);
    let mut sealer = Sealer::new(database, sender)?;
    for recipient in recipients {
        if budget == 0 {
            break;
        }
        fetches.extend(seal_for_recipient(database, &mut sealer, keys, recipient, &mut budget)?);
    }
    sealer.store_changes()?;
    Ok(fetches)
}

/// Seals rows in order, until they or the budget end or a fetch is needed.
fn seal_for_recipient(
    database: &Connection,
    sealer: &mut Sealer<'_>,
    keys: &mut KeyState,
    account: AccountId,
    budget: &mut usize,
) -> Result<Option<KeyFetch>> {
    let fetched = keys.fetched.remove(&account);
    match &fetched {
        Some(FetchedKeys { devices: Some(list), .. }) => {
            store_device_list(database, list)?;
            keys.refreshed_at.insert(account, Instant::now());
        }
        Some(FetchedKeys { is_absent: false, .. }) => record_refresh_failure(database, account)?,
        _ => {}
    }
    let fetched = fetched.unwrap_or_default();
    let is_current =
        keys.refreshed_at.contains_key(&account) || has_recent_refresh_failure(database, account)?;
    let devices: Vec<Device> = match load_device_list(database, account)? {
        // The home saves the message and reports it as expired, with the reason.
        _ if fetched.is_absent => Vec::new(),
        Some(mut list) if is_current => {
            remove_reinstated_devices(database, &mut list.record)?;
            list.iter_active().copied().collect()
        }
        list => {
            let query = KeyQuery { account, claim_devices: Vec::new() };
            return Ok(Some(KeyFetch { query, is_optional: list.is_some() }));
        }
    };
    for device in sealer.select_sessions(account, &devices)? {
        if fetched.claimed_devices.contains(&device.id) {
            sealer.start_session(account, device, &fetched.prekeys)?;
        }
    }
    // A claimed device without prekeys is still being linked, and reads with inherited keys.
    let mut unreachable = sealer.select_sessions(account, &devices)?;
    unreachable.retain(|device| fetched.claimed_devices.contains(&device.id));
    let devices: Vec<Device> =
        devices.into_iter().filter(|device| !unreachable.contains(device)).collect();

    let mut last_id = 0;
    while *budget > 0
        && let Some((id, content)) = table::load_queued_row(database, account, last_id)?
    {
        let missing = sealer.select_sessions(account, &devices)?;
        if !missing.is_empty() {
            return create_claim(sealer, account, &missing).map(Some);
        }
        sealer.encrypt_row(id, account, &devices, Purpose::Message, &content);
        *budget = budget.saturating_sub(compute_cost(&content));
        last_id = id;
    }
    Ok(None)
}

fn create_claim(sealer: &Sealer<'_>, account: AccountId, devices: &[Device]) -> Result<KeyFetch> {
    let claim_devices: Vec<_> = devices.iter().map(|device| device.id).collect();
    let mut is_optional = true;
    for &device in &claim_devices {
        is_optional &= sealer.load_fallback_key(Peer { account, device })?.is_some();
    }
    Ok(KeyFetch { query: KeyQuery { account, claim_devices }, is_optional })
}

/// A recipient's device list is fetched again before the first message after this time.
const DEVICE_LIST_LIFETIME: Duration = Duration::from_secs(60);
const MESSAGE_OVERHEAD_BYTES: usize = 2048;
