//! Reports that an account's only device has forgotten envelopes, because its profile was restored.
//!
//! Every saved key of the account is its own, so the home's highest key exceeds the profile's only after a
//! restore. With other devices, its copies reveal a restore, and its timeline the gap.

use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::MessageKey;

use super::copy_check::{ProfileStart, check_copies};
use super::key_state::KeyState;
use crate::context::Context;
use crate::payload::notice::Notice;
use crate::peer::Recipient;
use crate::profile::outbox::queue_notice;
use crate::profile::properties::{Property, record_restore};
use crate::{Error, Result};

/// The home's highest key at the last report.
#[derive(Serialize, Deserialize)]
struct ReportedKey(MessageKey);

impl Property for ReportedKey {
    const NAME: &'static str = "reported_highest_key";
}

/// Must end before the process seals a row, whose key would hide the gap.
pub(super) async fn check_for_gap(
    context: &Context,
    keys: &Arc<Mutex<KeyState>>,
    start: ProfileStart,
    is_only_device: bool,
) {
    let own = context.to_recipient();
    let attempt = || async {
        if !is_only_device {
            return check_copies(context, start).await;
        }
        let key = context.check_highest_key().await?;
        if context.profile.read(move |database| is_unknown_key(database, key)).await? {
            let keys = keys.clone();
            context.profile.write(move |database| report_gap(database, own, key, &keys)).await?;
        }
        keys.lock().restore_checks.is_gap_checked = true;
        Ok(())
    };
    let should_retry = |error: &Error| matches!(error, Error::Profile(_));
    if let Err(error) = context.federation.options().retry_request(attempt, should_retry).await {
        tracing::debug!(%error, "cannot compare the profile's last key with the home's");
    }
}

fn is_unknown_key(database: &Connection, key: MessageKey) -> Result<bool> {
    let reported_key = ReportedKey::load(database)?.map(|reported| reported.0);
    Ok(key > MessageKey::load(database)?.unwrap_or_default() && Some(key) != reported_key)
}

fn report_gap(
    database: &Connection,
    own: Recipient,
    key: MessageKey,
    keys: &Mutex<KeyState>,
) -> Result<()> {
    // Another process may have reported it.
    if !is_unknown_key(database, key)? {
        return Ok(());
    }
    ReportedKey(key).store(database)?;
    record_restore(database)?;
    keys.lock().restore_checks.mark_restored_messages(database, &[])?;
    queue_notice(database, own.account, Notice::CopiesOmitted { devices: vec![own.device], key })
}
