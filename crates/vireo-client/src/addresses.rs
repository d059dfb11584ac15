//! The pinned addresses and the accepted contacts, and their exchange with other devices.

use std::collections::BTreeMap;
use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::directory::MAX_ADDRESS_COUNT;
use vireo_protocol::{
    AccountId, Address, AddressBinding, Device, DeviceId, FlowId, Timestamp, Verify, decode, encode,
};

use crate::copies::list_other_devices;
use crate::crypto::sealed_box::{open_box, seal_box};
use crate::payload::notice::{AddressNotice, MAX_NOTICE_IDS, Notice};
use crate::payload::{Extension, Payload};
use crate::peer::{Peer, Recipient};
use crate::profile::outbox::queue_notice;
use crate::profile::properties::Property;
use crate::profile::sql::{Encoded, Statements};
use crate::{EntryKind, MAX_CONTENT_BYTES, Result};

/// Where a binding has come from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Origin {
    Lookup,
    /// The other devices read it there too.
    Timeline,
}

/// Pins the verified `binding` unless its address is pinned, and returns the pinned account. If that is
/// another, it queues the notice for an [`EntryKind::AddressConflict`].
pub(crate) fn pin_binding(
    database: &Connection,
    own_account: AccountId,
    binding: &AddressBinding,
    origin: Origin,
) -> Result<AccountId> {
    let (address, claimant) = (binding.address(), binding.account());
    let Some(pinned) = find_pinned_account(database, address)? else {
        let values = (address.as_str(), claimant.0, Encoded(binding), origin == Origin::Timeline);
        database.execute_cached("INSERT INTO addresses VALUES (?, ?, ?, ?)", values)?;
        return Ok(claimant);
    };
    let sql = "INSERT OR IGNORE INTO address_conflicts VALUES (?, ?, 0)";
    if pinned != claimant && database.execute_cached(sql, (address.as_str(), claimant.0))? > 0 {
        let notice = AddressNotice::Conflict { address: address.clone(), pinned, claimant };
        queue_notice(database, own_account, Notice::Addresses(notice))?;
    }
    Ok(pinned)
}

/// What an envelope's [`AddressNotice`] has caused.
#[derive(Default)]
pub(crate) struct NoticeEffect {
    pub entry: Option<EntryKind>,
    pub has_queued_rows: bool,
}

/// Applies the notice in `payload`, if it has one for this device. `peer` is its authenticated sender.
pub(crate) fn read_address_notice(
    database: &Connection,
    own: Recipient,
    peer: Peer,
    payload: &Payload,
) -> Result<NoticeEffect> {
    let mut effect = NoticeEffect::default();
    let Some(sealed) = payload.decode_address_notice() else { return Ok(effect) };
    let flow = FlowId { sender: peer.account, device: peer.device, recipient: own.account };
    let plaintext = open_box(database, own.device, &encode_context(flow), &sealed)?;
    let Some(notice) = plaintext.and_then(|bytes| decode(&bytes).ok()) else { return Ok(effect) };
    let mut bindings = Vec::new();
    match notice {
        AddressNotice::Sender(binding) => {
            if binding.account() == peer.account && may_present_binding(database, &binding)? {
                bindings.push(*binding);
            }
        }
        _ if peer.account != own.account => {}
        AddressNotice::Pins(pins) => bindings = pins,
        AddressNotice::Conflict { address, pinned, claimant } => {
            effect.entry = Some(show_conflict(database, address, pinned, claimant)?);
        }
        AddressNotice::Accepted(accounts) => {
            for account in accounts.into_iter().take(MAX_NOTICE_IDS) {
                accept_contact(database, account, Origin::Timeline)?;
            }
        }
    }
    for binding in bindings.into_iter().take(MAX_ADDRESS_COUNT) {
        if find_pinned_account(database, binding.address())? != Some(binding.account())
            && let Ok(binding) = binding.verify(own.federation)
        {
            let pinned = pin_binding(database, own.account, &binding, Origin::Timeline)?;
            effect.has_queued_rows |= pinned != binding.account();
        }
    }
    Ok(effect)
}

/// Bounds the pins that strangers add. No row is deleted, so the highest row id is their number.
fn may_present_binding(database: &Connection, binding: &AddressBinding) -> Result<bool> {
    let rows =
        database.query_rows::<(u64,)>("SELECT coalesce(max(rowid), 0) FROM addresses", [])?;
    Ok(rows[0].0 < MAX_PRESENTED_PIN_COUNT
        || find_pinned_account(database, binding.address())?.is_some()
        || is_contact_accepted(database, binding.account())?)
}

/// Encrypts `notice` for `devices` of the recipient of `flow`.
pub(crate) fn seal_address_notice(
    flow: FlowId,
    devices: &[Device],
    notice: &AddressNotice,
) -> Extension {
    Extension::Addresses(seal_box(devices, &encode_context(flow), &encode(notice)))
}

fn encode_context(flow: FlowId) -> Vec<u8> {
    encode(&("vireo/address-notice/1", flow))
}

/// Each device may report a conflict, and the first report counts.
fn show_conflict(
    database: &Connection,
    address: Address,
    pinned: AccountId,
    claimant: AccountId,
) -> Result<EntryKind> {
    let sql = "INSERT INTO address_conflicts VALUES (?, ?, 1)
               ON CONFLICT DO UPDATE SET is_shown = 1 WHERE NOT is_shown";
    Ok(match database.execute_cached(sql, (address.as_str(), claimant.0))? {
        0 => EntryKind::Control,
        _ => EntryKind::AddressConflict { address, pinned, claimant },
    })
}

pub(crate) fn find_pinned_account(
    database: &Connection,
    address: &Address,
) -> Result<Option<AccountId>> {
    database.query_value("SELECT account FROM addresses WHERE address = ?", [address.as_str()])
}

pub(crate) fn find_binding(
    database: &Connection,
    account: AccountId,
) -> Result<Option<AddressBinding>> {
    let sql = "SELECT binding FROM addresses WHERE account = ? ORDER BY rowid DESC LIMIT 1";
    database.query_value(sql, [account.0])
}

pub(crate) fn find_address(database: &Connection, account: AccountId) -> Result<Option<Address>> {
    Ok(find_binding(database, account)?.map(|binding| binding.address().clone()))
}

pub(crate) fn load_addresses(database: &Connection) -> Result<BTreeMap<Address, AccountId>> {
    let rows: Vec<(String, _)> =
        database.query_rows("SELECT address, account FROM addresses", [])?;
    let parse_row = |(text, account): (String, _)| Some((text.parse().ok()?, AccountId(account)));
    Ok(rows.into_iter().filter_map(parse_row).collect())
}

pub(crate) fn accept_contact(
    database: &Connection,
    account: AccountId,
    origin: Origin,
) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO accepted_contacts VALUES (?, ?)";
    database.execute_cached(sql, (account.0, origin == Origin::Timeline)).map(drop)
}

/// Returns whether the user has accepted, named or written to `account`.
pub(crate) fn is_contact_accepted(database: &Connection, account: AccountId) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM accepted_contacts WHERE account = ?1)
               OR EXISTS (SELECT 1 FROM sent WHERE recipient = ?1)
               OR EXISTS (SELECT 1 FROM outbox_queued CROSS JOIN outbox USING (id)
                          WHERE recipient = ?1 AND job IS NULL AND parent_id IS NULL)
               OR EXISTS (SELECT 1 FROM contacts WHERE account = ?1)";
    Ok(database.prepare_cached(sql)?.query_row([account.0], |row| row.get(0))?)
}

/// Returns the notice with the own binding, if `content_length` leaves room for it.
pub(crate) fn create_sender_notice(
    database: &Connection,
    own_account: AccountId,
    content_length: usize,
) -> Result<Option<AddressNotice>> {
    if content_length + MAX_SENDER_NOTICE_BYTES > MAX_CONTENT_BYTES {
        return Ok(None);
    }
    Ok(find_binding(database, own_account)?.map(|binding| AddressNotice::Sender(Box::new(binding))))
}

/// Records that `recipient` gets the own address `now`. Returns false if it has got it recently.
pub(crate) fn record_address_recipient(
    database: &Connection,
    recipient: AccountId,
    now: Timestamp,
) -> Result<bool> {
    let sql = "INSERT INTO address_recipients VALUES (?1, ?2)
               ON CONFLICT DO UPDATE SET sent_at = ?2 WHERE abs(?2 - sent_at) >= ?3";
    let interval_ms = REPEAT_INTERVAL.as_millis() as u64;
    Ok(database.execute_cached(sql, (recipient.0, now.0, interval_ms))? > 0)
}

/// The other devices to which this one has sent every row that is marked as shared.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct InformedDevices(Vec<DeviceId>);

impl Property for InformedDevices {
    const NAME: &'static str = "address_devices";
}

/// Queues the pins and accepted contacts that any other device of the account may lack. Returns whether
/// there were any.
pub(crate) fn share_addresses(database: &Connection, own: Recipient) -> Result<bool> {
    let devices = InformedDevices(list_other_devices(database, own.account, own.device)?);
    let informed = InformedDevices::load(database)?.unwrap_or_default();
    if devices.0.iter().any(|device| !informed.0.contains(device)) {
        database.execute_batch(
            "UPDATE addresses SET is_shared = 0; UPDATE accepted_contacts SET is_shared = 0",
        )?;
    }
    if devices != informed {
        devices.store(database)?;
    }
    if devices.0.is_empty() {
        return Ok(false);
    }
    let sql = "UPDATE addresses SET is_shared = 1 WHERE NOT is_shared RETURNING binding";
    let bindings = database.query_rows(sql, [])?.into_iter().map(|(Encoded(binding),)| binding);
    let sql = "UPDATE accepted_contacts SET is_shared = 1 WHERE NOT is_shared RETURNING account";
    let accounts = database.query_rows(sql, [])?.into_iter().map(|(account,)| AccountId(account));
    let (bindings, accounts) = (Vec::from_iter(bindings), Vec::from_iter(accounts));
    let pins = bindings.chunks(MAX_ADDRESS_COUNT).map(|chunk| AddressNotice::Pins(chunk.to_vec()));
    let accepted =
        accounts.chunks(MAX_NOTICE_IDS).map(|chunk| AddressNotice::Accepted(chunk.to_vec()));
    for notice in pins.chain(accepted) {
        queue_notice(database, own.account, Notice::Addresses(notice))?;
    }
    Ok(!bindings.is_empty() || !accounts.is_empty())
}

/// Marks a profile from an exported key until the directory has told it the account's address.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnknownOwnAddress;

impl Property for UnknownOwnAddress {
    const NAME: &'static str = "unknown_own_address";
}

/// With a wrapped key for each of 32 devices.
const MAX_SENDER_NOTICE_BYTES: usize = 3072;
/// About 30 MB. Beyond it, only a lookup or an accepted contact adds a pin.
const MAX_PRESENTED_PIN_COUNT: u64 = 65_536;
/// The first message may have expired, or its reader may have run an earlier release.
const REPEAT_INTERVAL: Duration = Duration::from_hours(24);
