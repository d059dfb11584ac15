//! Detects the restore of a device beside others, by the copies that its profile has forgotten.
//!
//! The home knows the last key of their flow for the delivery window. Older ones are only in the timeline.

use rusqlite::Connection;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{AccountId, Cursor, ErrorCode, Event, MessageKey, encode};

use super::restore_check::RestoreCheck;
use crate::context::Context;
use crate::crypto::sealer::load_flow_key;
use crate::forgotten_keys::{UsedKey, WasOnlyDevice};
use crate::omitted_copies::AddedAt;
use crate::pages::PageReader;
use crate::pages::positions::Item;
use crate::profile::properties::{CompleteKeys, Property, record_restore};
use crate::profile::scan_cursor::load_scan_start;
use crate::{Error, Result};

/// The profile before this process has read anything from its home.
#[derive(Clone, Copy)]
pub(crate) struct ProfileStart {
    cursor: Cursor,
    /// Such a device sends no copies. The second one reports the home's highest key instead.
    is_only_device: bool,
}

impl ProfileStart {
    pub fn initialize(database: &Connection, account: AccountId) -> Result<Self> {
        let is_only_device = WasOnlyDevice::initialize(database, account)?;
        Ok(Self { cursor: load_scan_start(database)?, is_only_device })
    }
}

/// Records a restore if the home has a copy of a sent message that the profile has forgotten.
pub(super) async fn check_copies(context: &Context, start: ProfileStart) -> Result<()> {
    let recipient = context.account;
    let load_key = move |database: &_| load_flow_key(database, recipient);
    let flow_key = context.profile.read(load_key).await?;
    // Another process may have advanced the flow during the check.
    if (RestoreCheck { recipient, flow_key }).run(context).await.1
        && context.profile.read(load_key).await? == flow_key
    {
        context.profile.write(record_restore).await?;
    } else if may_have_old_copy(context, start, flow_key).await? {
        context.profile.write(|database| CompleteKeys(None).store(database)).await?;
    }
    if start.is_only_device {
        context.profile.write(WasOnlyDevice::delete).await?;
    }
    Ok(())
}

/// Searches the unread entries that the flow's last key does not cover. Returns `true` if it cannot read them all.
async fn may_have_old_copy(
    context: &Context,
    ProfileStart { mut cursor, is_only_device: mut is_report_due }: ProfileStart,
    flow_key: MessageKey,
) -> Result<bool> {
    let (own, now) = (context.to_recipient(), context.session.wait_for_relay_time().await?);
    let added_at = context.profile.read(AddedAt::load).await?.map(|added_at| added_at.0);
    let oldest_time = now - context.federation.info().delivery_window();
    if !is_report_due && added_at.max(Some(flow_key.timestamp())) >= Some(oldest_time) {
        return Ok(false);
    }
    let (mut pages, mut byte_count) = (PageReader::new(context), 0);
    loop {
        let items = match pages.read_page(&mut cursor).await {
            Err(Error::RelayMisbehaved(_)) => return Ok(true),
            Err(error) if error.is_refusal(ErrorCode::DataDamaged) => return Ok(true),
            result => result?,
        };
        let Some(items) = items else { return Ok(false) };
        for item in items {
            let Item::Entry(entry, _) = &item else { return Ok(true) };
            if !is_report_due && entry.appended_at > oldest_time + MAX_CLOCK_SKEW {
                return Ok(false);
            }
            byte_count += encode(entry).len();
            if byte_count > MAX_SEARCHED_BYTES {
                return Ok(true);
            }
            let Event::Message(envelope) = &entry.event else { continue };
            let Some(key) = UsedKey::from_message(own, &envelope.message) else { continue };
            if context.profile.read(move |database| key.is_forgotten(database, own.account)).await?
            {
                return Ok(true);
            }
            is_report_due &= matches!(key, UsedKey::Sent(_));
        }
    }
}

/// The first message of a process waits for them.
const MAX_SEARCHED_BYTES: usize = 256 << 10;
