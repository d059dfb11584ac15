//! One transaction of the outbox: finish, queue, seal and load rows.

use rusqlite::Connection;
use vireo_protocol::{
    ApiError, CommittedRoute, DeviceList, Envelope, ErrorCode, MessageKey, Signed, SubmitMany,
    Timestamp,
};

use super::group_sealing::restrict_restored_messages;

use super::budget::{Budget, compute_copy_cost, compute_cost};
use super::future_keys::lower_future_last_key;
use super::group_sealing::derive_message_status;
use super::incarnation::record_login_route;
use super::key_state::KeyState;
use super::results::Results;
use super::sealing::seal_queued_rows;
use crate::context::outcomes::Outcome;
use crate::crypto::sealer::Sender;
use crate::draft::Saved;
use crate::forgotten_keys::WasOnlyDevice;
use crate::groups::Groups;
use crate::key_fetch::KeyFetch;
use crate::message_id::HeaderId;
use crate::omitted_copies::report_omitted_copies;
use crate::peer::Recipient;
use crate::profile::device_lists::store_device_list;
use crate::profile::dropped_outcomes::{record_dropped_outcome, take_derived_outcomes};
use crate::profile::groups::GroupSummary;
use crate::profile::outbox::{self as table, RowId, SubmitResult};
use crate::profile::parent_rows::{
    finish_parent_row, has_unfinished_parent_rows, list_answered_parent_rows,
};
use crate::profile::sent::Anchor;
use crate::profile::sql::Encoded;
use crate::profile::uploads::{delete_answered_uploads, load_upload};
use crate::repair::Repairs;
use crate::{Draft, Error, GroupId, Result};

pub(super) struct Input {
    pub own: Recipient,
    /// The time on the home's clock; `None` before the first login.
    pub now: Option<Timestamp>,
    /// The account's verified device list, after a login.
    pub own_devices: Option<Signed<DeviceList>>,
    pub results: Vec<(RowId, MessageKey, SubmitResult)>,
    pub outcomes: Vec<(MessageKey, Outcome)>,
    pub drafts: Vec<Draft>,
    /// Rows that another process may have finished.
    pub polled_rows: Vec<RowId>,
    /// `None` while disconnected or checking for a restore.
    pub sender: Option<Sender>,
    /// The verified route of the login of `sender`.
    pub route: Option<CommittedRoute>,
    /// What the login implies about the home's timeline.
    pub anchor: Anchor,
    /// This process has submitted every sealed row up to this key.
    pub submitted_through: MessageKey,
    pub budget: Budget,
}

#[derive(Default)]
pub(super) struct Output {
    /// One for each draft.
    pub row_ids: Vec<Result<RowId>>,
    pub header_ids: Vec<Option<HeaderId>>,
    pub finished: Vec<(RowId, Result<Saved>)>,
    /// In key order.
    pub sealed: Vec<Sealed>,
    pub fetches: Vec<KeyFetch>,
    pub is_budget_exhausted: bool,
    /// Whether a queued row needs only a further transaction.
    pub has_sealable_rows: bool,
    /// Whether a message to a group stays queued until the history has reached the timeline's end.
    pub is_waiting_for_inbox: bool,
    pub has_parent_rows: bool,
    /// The rows that the sealing has given a result, unless it was rolled back.
    pub refused_rows: Vec<RowId>,
    /// Whether the transaction has removed plaintext that the application had deleted.
    pub has_erased: bool,
    /// Set if another process has logged in after a recovery that this one does not know.
    pub newer_route: Option<CommittedRoute>,
}

/// What the outbox submits.
pub(super) enum Sealed {
    Envelope {
        id: RowId,
        envelope: Envelope,
        incarnation: u64,
    },
    /// `ids` has the row of each copy.
    Upload {
        ids: Vec<RowId>,
        upload: Box<SubmitMany>,
    },
}

pub(super) fn run_transaction(
    database: &Connection,
    mut input: Input,
    keys: &mut KeyState,
) -> Result<Output> {
    let mut output = Output::default();
    keys.restore_checks.initialize(database)?;
    if let Some(route) = input.route {
        output.newer_route = record_login_route(database, route)?;
        input.sender.take_if(|_| output.newer_route.is_some());
    }
    report_omitted_copies(database, input.own)?;
    if let Some(list) = &input.own_devices {
        store_device_list(database, list)?;
        report_omitted_copies(database, input.own)?;
    }
    if keys.restore_checks.is_gap_checked {
        WasOnlyDevice::delete_after_addition(database, input.own.account)?;
    }
    if input.results.iter().any(|(.., result)| result.is_err()) {
        keys.doubtful_through = None;
    }
    if let Some(now) = input.now {
        store_results(database, &mut input, now, keys, &mut output)?;
        Repairs { database, own: input.own, now }.review_changed_recipients()?;
        Groups { database, own: input.own, now }.announce_device_list()?;
    }
    let first_id = HeaderId::generate();
    for draft in &input.drafts {
        let group = GroupId::from_address(draft.recipient);
        let ids = match group.map(|group| GroupSummary::load_for_sending(database, group)) {
            Some(Err(error)) => Err(error),
            _ => table::insert_draft_with_id(database, draft, first_id.generate_neighbor())?
                .map_err(Error::from),
        };
        output.header_ids.push(ids.as_ref().ok().map(|ids| ids.1));
        let row_id = ids.map(|ids| ids.0);
        input.polled_rows.extend(row_id.as_ref().ok().filter(|_| draft.idempotency_key.is_some()));
        output.row_ids.push(row_id);
    }
    for &id in &input.polled_rows {
        output.finished.extend(table::load_result(database, id)?.map(|result| (id, result)));
    }
    if let Some(sender) = input.sender.take() {
        seal_and_load_rows(database, &sender, &mut input, keys, &mut output)?;
    }
    if let Some(now) = input.now
        && has_unfinished_parent_rows(database)?
    {
        for (id, key) in list_answered_parent_rows(database, &keys.unreachable)? {
            output.has_sealable_rows |= derive_message_status(database, input.own, key)?;
            output
                .finished
                .push((id, finish_parent_row(database, id, key, now)?.map_err(Into::into)));
        }
        output.has_parent_rows = has_unfinished_parent_rows(database)?;
    }
    Ok(output)
}

fn seal_and_load_rows(
    database: &Connection,
    sender: &Sender,
    input: &mut Input,
    keys: &mut KeyState,
    output: &mut Output,
) -> Result<()> {
    // The rows of other processes count against the budget before more are sealed.
    load_sealed_rows(database, input, output)?;
    restrict_restored_messages(database, keys)?;
    if lower_future_last_key(database, sender.now)? {
        seal_queued_rows(database, sender, input.anchor, keys, &input.budget, output)?;
        for id in std::mem::take(&mut output.refused_rows) {
            output.finished.extend(table::load_result(database, id)?.map(|result| (id, result)));
        }
        load_sealed_rows(database, input, output)?;
    }
    Ok(())
}

fn store_results(
    database: &Connection,
    input: &mut Input,
    now: Timestamp,
    keys: &mut KeyState,
    output: &mut Output,
) -> Result<()> {
    let mut results = Results::new(database, input.own, now);
    for (id, key, result) in input.results.drain(..) {
        results.store_answer(id, key, result)?;
    }
    for (key, outcome) in input.outcomes.drain(..) {
        match outcome {
            Outcome::Known(status) => results.store_outcome(key, status)?,
            Outcome::Dropped { timeline_end } => {
                record_dropped_outcome(database, key, timeline_end)?
            }
        }
    }
    for (key, status) in take_derived_outcomes(database)? {
        results.store_outcome(key, status)?;
    }
    // Waiting for the home to refuse these rows would let later ones overtake them.
    while let Some(sender) = &input.sender
        && let Some((id, Encoded(envelope), incarnation)) =
            table::load_sealed_row(database, MessageKey::MIN)?
        && incarnation < sender.incarnation
    {
        let error = ApiError::new(ErrorCode::StaleIncarnation, "the account has been recovered");
        results.store_answer(id, envelope.message.key, Err(error))?;
    }
    if let Some(sender) = &input.sender {
        for (id, key, reason) in
            keys.expiry_check.list_expired_rows(database, sender.incarnation)?
        {
            results.finish_expired_row(id, key, reason)?;
        }
    }
    results.store_changes(output)?;
    delete_answered_uploads(database)
}

fn load_sealed_rows(database: &Connection, input: &mut Input, output: &mut Output) -> Result<()> {
    while let Some((id, Encoded(envelope), incarnation)) =
        table::load_sealed_row(database, input.submitted_through)?
    {
        if input.budget.get_free_bytes() == 0 {
            output.is_budget_exhausted = true;
            break;
        }
        if !envelope.message.ciphertext.is_empty() {
            add_envelope(id, envelope, incarnation, input, output);
            continue;
        }
        let (upload, rows) = load_upload(database, envelope.message.key)?;
        if rows.len() == upload.copies.len() {
            for copy in &upload.copies {
                input.budget.add_cost(copy.recipient, compute_copy_cost(&upload, copy));
            }
            input.submitted_through = upload.get_key(rows.len() - 1);
            let ids = rows.into_iter().map(|(id, _)| id).collect();
            output.sealed.push(Sealed::Upload { ids, upload: Box::new(upload) });
            continue;
        }
        // The home might now save a copy that has been reported as refused.
        let mut envelopes = upload.to_submits().into_iter().map(|submit| submit.envelope);
        for (id, key) in rows {
            let envelope = envelopes.find(|envelope| envelope.message.key == key);
            let envelope = envelope
                .ok_or_else(|| Error::Profile(format!("the upload of key {key} lacks it")))?;
            add_envelope(id, envelope, incarnation, input, output);
        }
    }
    Ok(())
}

fn add_envelope(
    id: RowId,
    envelope: Envelope,
    incarnation: u64,
    input: &mut Input,
    output: &mut Output,
) {
    let message = &envelope.message;
    input.submitted_through = message.key;
    input.budget.add_cost(message.flow.recipient, compute_cost(&message.ciphertext));
    input.budget.copy_count += usize::from(message.is_sent_copy());
    output.sealed.push(Sealed::Envelope { id, envelope, incarnation });
}
