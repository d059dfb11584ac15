//! Reads of the applied state, which any node serves.

use vireo_protocol::directory::{AccountCountPage, Admission, ChangePage, RelayRecord};
use vireo_protocol::limits::MAX_LOOKUP_ACCOUNTS;
use vireo_protocol::mirror::MirrorRegister;
use vireo_protocol::{AccountId, CommittedRoute, RelayId};
use vireo_state::{RowSource, ScanLimit};

use crate::RequestError;
use crate::rows::{
    CHANGE_SEQUENCE, CHANGES, MIRROR_REGISTERS, REGISTERS, RELAYS, build_change_key,
};

/// Returns the route of each account, in order.
pub fn read_routes(
    source: &mut impl RowSource,
    accounts: &[AccountId],
) -> Result<Vec<Option<CommittedRoute>>, RequestError> {
    RequestError::check_limit("account count", accounts.len(), MAX_LOOKUP_ACCOUNTS)?;
    let mut routes = Vec::with_capacity(accounts.len());
    for account in accounts {
        routes.push(REGISTERS.join(&account.0).read(source)?.map(|register| register.route));
    }
    Ok(routes)
}

/// Counts the accounts of `home` in one page of the registers above `after`, with those that it
/// has claimed, because a stored claim cannot be aborted.
pub fn count_accounts(
    source: &mut impl RowSource,
    home: RelayId,
    after: Option<AccountId>,
) -> Result<AccountCountPage, RequestError> {
    let after = after.map_or(REGISTERS, |account| REGISTERS.join(&account.0));
    let page = REGISTERS.scan(source, &after, REGISTER_PAGE_LIMIT)?;
    let has_more = page.cursor.is_some();
    let rows = page.decode_rows()?;
    Ok(AccountCountPage {
        account_count: rows.iter().filter(|(_, register)| register.names_relay(home)).count()
            as u64,
        cursor: rows.last().filter(|_| has_more).map(|(_, register)| register.route.account),
    })
}

/// Returns the record of `relay`, unless it has never been admitted.
pub fn read_relay(
    source: &mut impl RowSource,
    relay: RelayId,
) -> Result<Option<RelayRecord>, RequestError> {
    Ok(RELAYS.join(&relay.0).read(source)?.map(|row| row.into_record(source)).transpose()?)
}

/// Returns the admission and the mirror register of `relay`, unless it has never been admitted.
/// That of a decommissioned relay is final and empty, so that its mirrors delete its data.
pub fn read_mirror_register(
    source: &mut impl RowSource,
    relay: RelayId,
) -> Result<Option<(Admission, MirrorRegister)>, RequestError> {
    let Some(row) = RELAYS.join(&relay.0).read(source)? else { return Ok(None) };
    let register = match row.admission {
        Admission::Decommissioned => MirrorRegister { epoch: u64::MAX, segments: Vec::new() },
        _ => MIRROR_REGISTERS.join(&relay.0).read(source)?.unwrap_or_default(),
    };
    Ok(Some((row.admission, register)))
}

/// Returns one page of the relays whose id is above `after`.
pub fn list_relays(
    source: &mut impl RowSource,
    after: Option<RelayId>,
) -> Result<Vec<RelayRecord>, RequestError> {
    let after = after.map_or(RELAYS, |relay| RELAYS.join(&relay.0));
    let rows = RELAYS.scan(source, &after, RELAY_PAGE_LIMIT)?.decode_rows()?;
    rows.into_iter().map(|(_, row)| Ok(row.into_record(source)?)).collect()
}

/// Returns the sequence number of the newest entry of the change feed.
pub fn read_change_sequence(source: &mut impl RowSource) -> Result<u64, RequestError> {
    Ok(CHANGE_SEQUENCE.read(source)?.unwrap_or(0))
}

/// Returns one page of the changes above the sequence number `after`, by default the newest.
pub fn read_changes(
    source: &mut impl RowSource,
    after: Option<u64>,
) -> Result<ChangePage, RequestError> {
    let last_sequence = read_change_sequence(source)?;
    let sequence = after.unwrap_or(last_sequence);
    let mut page = ChangePage { changes: Vec::new(), sequence, has_more: false };
    if sequence < last_sequence {
        let rows = CHANGES.scan(source, &build_change_key(sequence), CHANGE_PAGE_LIMIT)?;
        page.has_more = rows.cursor.is_some();
        for (key, change) in rows.decode_rows()? {
            let sequence = key.last_chunk().expect("the key ends with the sequence number");
            page.sequence = u64::from_be_bytes(*sequence);
            page.changes.push(change);
        }
    }
    Ok(page)
}

/// With descriptors of the maximum size, a page is half of a frame.
const RELAY_PAGE_LIMIT: ScanLimit = ScanLimit::from_row_count(256);
/// About 16 MiB of rows.
pub(crate) const REGISTER_PAGE_LIMIT: ScanLimit = ScanLimit::from_row_count(65_536);
const CHANGE_PAGE_LIMIT: ScanLimit = ScanLimit::from_row_count(4096);
