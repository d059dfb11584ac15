//! Reads of the applied state, which any node serves.

use vireo_directory_client::{ChangePage, Query, Response};
use vireo_protocol::ApiError;
use vireo_protocol::limits::MAX_LOOKUP_ACCOUNTS;
use vireo_storage::Reader;

use crate::rows::{CHANGE_SEQUENCE, CHANGES, REGISTERS, RELAYS};

/// Answers `query`. Blocks on the disk.
pub(crate) fn answer_query(reader: &mut Reader, query: Query) -> Result<Response, ApiError> {
    match query {
        Query::Routes(accounts) => {
            ApiError::check_limit("account count", accounts.len(), MAX_LOOKUP_ACCOUNTS)?;
            let mut routes = Vec::with_capacity(accounts.len());
            for account in accounts {
                routes.push(REGISTERS.get(reader, &account.0)?.map(|register| register.route));
            }
            Ok(Response::Routes(routes))
        }
        Query::Relay(relay) => Ok(Response::Relays(Vec::from_iter(RELAYS.get(reader, &relay.0)?))),
        Query::Relays { after } => {
            let after = after.as_ref().map_or(&[][..], |relay| &relay.0);
            let rows = RELAYS.scan(reader, &[], after, RELAY_PAGE_LENGTH)?;
            Ok(Response::Relays(rows.into_iter().map(|(_, record)| record).collect()))
        }
        Query::Changes { after } => read_changes(reader, after).map(Response::Changes),
    }
}

fn read_changes(reader: &mut Reader, after: Option<u64>) -> Result<ChangePage, ApiError> {
    let last_sequence = CHANGE_SEQUENCE.get(reader, &[])?.unwrap_or(0);
    let mut sequence = after.unwrap_or(last_sequence);
    let mut changes = Vec::new();
    if sequence < last_sequence {
        for (mut key, change) in
            CHANGES.scan(reader, &[], &sequence.to_be_bytes(), CHANGE_PAGE_LENGTH)?
        {
            sequence = bytes::Buf::get_u64(&mut key);
            changes.push(change);
        }
    }
    let has_more = changes.len() == CHANGE_PAGE_LENGTH;
    Ok(ChangePage { changes, sequence, has_more })
}

/// With descriptors of the maximum size, a page is half of a frame.
const RELAY_PAGE_LENGTH: usize = 256;
const CHANGE_PAGE_LENGTH: usize = 4096;
