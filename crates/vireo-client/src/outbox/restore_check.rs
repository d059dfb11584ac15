//! Keeps a restored outbox from sending a delivered message to a device that was added since,
//! and from reporting it as expired.
//!
//! The home's last key of a flow exceeds the profile's only if the profile is a restored backup.

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rusqlite::Connection;
use vireo_protocol::{
    AccountId, Cursor, Device, Envelope, ErrorCode, FlowId, Message, MessageKey, Timestamp,
};

use super::causal_order::MAX_KEY_LEAD;
use crate::context::Context;
use crate::crypto::sealer::load_flow_key;
use crate::profile::addressees::Addressees;
use crate::profile::device_lists::load_device_list;
use crate::profile::history::load_cursor;
use crate::profile::outbox::{ALL_ADDRESSEES, QueuedRow, RowId, load_queued_row};
use crate::profile::properties::Property;
use crate::profile::sql::Statements;
use crate::{Error, Result};

/// The checks of one process: at most one for each recipient of the rows that it has inherited.
#[derive(Default)]
pub(super) struct RestoreChecks {
    /// The last outbox row when the profile was opened.
    start: Option<RowId>,
    /// `None` until the home has answered.
    results: HashMap<AccountId, Option<CheckResult>>,
    unstarted: Vec<RestoreCheck>,
    /// Whether the home has answered the gap check, which detects a restore for all recipients.
    pub is_gap_checked: bool,
}

#[derive(Clone, Copy)]
pub(super) struct RestoreCheck {
    pub recipient: AccountId,
    pub flow_key: MessageKey,
}

/// A check, and whether the profile has been restored.
pub(super) type CheckResult = (RestoreCheck, bool);

impl RestoreChecks {
    /// Must precede the first row that this process queues.
    pub fn initialize(&mut self, database: &Connection) -> Result<()> {
        if self.start.is_none() {
            let sql = "SELECT id FROM outbox_queued ORDER BY id DESC LIMIT 1";
            let last_id = database.query_rows(sql, [])?.pop().map_or(0, |(id,)| id);
            self.start = Some(last_id);
        }
        Ok(())
    }

    /// Returns the first message for all devices of `recipient` that this process has inherited.
    pub fn find_inherited_message(
        &self,
        database: &Connection,
        recipient: AccountId,
    ) -> Result<Option<QueuedRow>> {
        let Some(last_id @ 1..) = self.start else { return Ok(None) };
        let sql = "SELECT id FROM outbox_queued CROSS JOIN outbox USING (id)
                   WHERE recipient = ? AND id <= ? AND job IS NULL
                   AND nullif(addressee_key, ?) IS NULL ORDER BY id LIMIT 1";
        let parameters = (recipient.0, last_id, ALL_ADDRESSEES.0);
        let row = database.query_rows::<(RowId,)>(sql, parameters)?.pop();
        row.map_or(Ok(None), |(id,)| load_queued_row(database, recipient, id - 1))
    }

    /// Marks the queued messages that the profile may have sent before its restore: the inherited
    /// ones, and those with an idempotency key.
    ///
    /// Only the recipients that start with `prefix` are concerned.
    pub fn mark_restored_messages(&mut self, database: &Connection, prefix: &[u8]) -> Result<()> {
        self.initialize(database)?;
        let sql = "UPDATE outbox_queued SET addressee_key = ? WHERE addressee_key IS NULL
                   AND (SELECT job IS NULL AND (id <= ? OR idempotency_key IS NOT NULL)
                   FROM outbox WHERE outbox.id = outbox_queued.id)
                   AND substr(recipient, 1, length(?3)) = ?3";
        database.execute_cached(sql, (ALL_ADDRESSEES.0, self.start, prefix)).map(drop)
    }

    /// Marks the inherited messages if they may have been sent before, and restricts them to the earlier
    /// addressees if `devices` has others. Returns `false` if all rows of `recipient` must wait for a check.
    pub fn restrict_messages(
        &mut self,
        database: &Connection,
        recipient: AccountId,
        devices: &[Device],
    ) -> Result<bool> {
        let Some(last_id) = self.start else { return Ok(true) };
        let flow_key = load_flow_key(database, recipient)?;
        let known = Addressees::load(database, recipient)?.list_devices(flow_key, &[]);
        let has_new_device = devices.iter().any(|device| !known.contains(&device.id))
            && load_device_list(database, recipient)?.is_some_and(|list| list.version != 1);
        match self.results.get(&recipient) {
            // Another process may have advanced the flow during the check.
            Some(Some((check, true))) if check.flow_key == flow_key => {
                let sql =
                    "UPDATE outbox_queued SET addressee_key = ? WHERE recipient = ? AND id <= ?
                           AND nullif(addressee_key, ?) IS NULL
                           AND (SELECT job FROM outbox WHERE outbox.id = outbox_queued.id) IS NULL";
                let key = if has_new_device { flow_key } else { ALL_ADDRESSEES };
                database.execute_cached(sql, (key.0, recipient.0, last_id, ALL_ADDRESSEES.0))?;
                Ok(true)
            }
            Some(result) => Ok(result.is_some()),
            None if self.is_gap_checked && !has_new_device => Ok(true),
            None => {
                self.results.insert(recipient, None);
                self.unstarted.push(RestoreCheck { recipient, flow_key });
                Ok(false)
            }
        }
    }

    pub fn take_unstarted(&mut self) -> Vec<RestoreCheck> {
        std::mem::take(&mut self.unstarted)
    }

    pub fn store_result(&mut self, result: CheckResult) {
        self.results.insert(result.0.recipient, Some(result));
    }
}

impl RestoreCheck {
    pub async fn run(self, context: &Context) -> CheckResult {
        let _permit = context.key_queries.acquire((0, 0)).await;
        let options = context.federation.options();
        let should_retry =
            |error: &Error| error.is_retryable() || error.is_refusal(ErrorCode::DataDamaged);
        let result = options.retry_request(|| self.is_restored(context), should_retry).await;
        (self, result.unwrap_or(false))
    }

    async fn is_restored(self, context: &Context) -> Result<bool> {
        let login = context.session.wait_for_login().await?;
        let now = context.session.wait_for_relay_time().await?;
        // The home forgets older keys. Its cursor for this device then reveals most restores.
        let oldest_time = now - context.federation.info().delivery_window();
        let incarnation = login.route.incarnation;
        let acknowledged = Cursor { incarnation, position: login.acknowledged_position };
        if (Timestamp(1)..oldest_time).contains(&self.flow_key.timestamp())
            && login.acknowledged_position > 0
            && (context.profile.read(load_cursor).await? < acknowledged
                || context.review.is_replaying.load(Ordering::SeqCst))
        {
            return Ok(true);
        }
        let (sender, device) = (context.account, context.device_key.to_id());
        let message = Message {
            flow: FlowId { sender, device, recipient: self.recipient },
            key: MessageKey::generate_after(self.flow_key, oldest_time),
            ciphertext: vec![0].into(),
        };
        let mut envelopes =
            Envelope::sign_batch(&[message], context.federation.id(), &context.device_key);
        context.session.has_flow_reached(envelopes.remove(0), incarnation).await
    }
}

/// Moves later keys ahead of the clock, exponentially, after the home has refused `key` as out of order.
pub(super) fn skip_refused_keys(
    database: &Connection,
    key: MessageKey,
    now: Timestamp,
) -> Result<()> {
    let lead = (key.timestamp().duration_since(now) * 4).clamp(MIN_KEY_LEAD, MAX_KEY_LEAD);
    let last_key = MessageKey::load(database)?.unwrap_or_default();
    last_key.max(MessageKey::new(now + lead, [0; 10])).store(database)
}

/// Exceeds a slow round trip, so that the lead grows from one refusal to the next.
const MIN_KEY_LEAD: Duration = Duration::from_secs(4);
