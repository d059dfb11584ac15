//! Encrypts and stores the state that a linked device inherits.

use rusqlite::Connection;
use vireo_protocol::{ApiError, Message, Prekey, Timestamp, decode, encode};

use crate::addresses::{create_sender_notice, read_address_notice, seal_address_notice};
use crate::conversations::deletion::{inherit_deletion, list_reported_deletions};
use crate::crypto::inheritance::InheritedState;
use crate::crypto::opener::{OpenError, Opener};
use crate::crypto::sealed_box::seal_box;
use crate::crypto::sealer::{Sealer, Sender};
use crate::omitted_copies::{AddedAt, add_copy_target};
use crate::payload::{Extension, Payload, Purpose};
use crate::peer::{Peer, Recipient};
use crate::profile::outbox::{RowId, insert_draft};
use crate::profile::properties::Property;
use crate::repair::Repairs;
use crate::repair::inherited::InheritedRepairs;
use crate::{Draft, Error, LinkCode, MAX_CONTENT_BYTES, Result};

pub(crate) type LinkState = (InheritedState, InheritedRepairs);

pub(crate) fn load_link_state(
    database: &Connection,
    account_seed: Option<[u8; 32]>,
    now: Timestamp,
) -> Result<LinkState> {
    Ok((InheritedState::load(database, account_seed, now)?, InheritedRepairs::load(database)?))
}

/// Seals an encoded [`LinkState`] for the device of `code`, and returns the last outbox row.
pub(crate) fn seal_inherited_state(
    database: &Connection,
    sender: &Sender,
    code: &LinkCode,
    state: &[u8],
) -> Result<RowId> {
    let device = code.device.id;
    add_copy_target(database, sender.account, device)?;
    let mut sealer = Sealer::new(database, sender)?;
    // A repeated approval goes on in the first one's session, because the prekey is used once.
    for missing in sealer.select_sessions(sender.account, &[code.device])? {
        let prekey = Prekey { device, key: code.prekey, fallback: false };
        sealer.start_session(sender.account, missing, &[prekey])?;
    }
    // They follow in parts without content, because ae6e30d refuses a longer state. They are listed only now,
    // because the home may have trimmed a deletion that this device has read since it loaded `state`.
    let deletions = list_reported_deletions(database)?;
    let state_parts = state.chunks(MAX_CONTENT_BYTES).map(|part| (part, &[][..]));
    let deletion_parts = deletions.chunks(MAX_PART_DELETIONS).map(|ids| (&[][..], ids));
    let parts = Vec::from_iter(state_parts.chain(deletion_parts));
    let (part_count, mut id) = (parts.len(), 0);
    for (part_index, (part, deletions)) in parts.into_iter().enumerate() {
        id = insert_draft(database, &Draft::new(sender.account, ""))??;
        let purpose = Purpose::DeviceLink { device, part_index, part_count };
        if !deletions.is_empty() {
            let sealed = seal_box(&[code.device], DELETIONS_CONTEXT, &encode(&deletions));
            sealer.add_extension(Extension::DeletedIds(sealed));
        } else if let Some(notice) = create_sender_notice(database, sender.account, part.len())? {
            sealer.add_extension(seal_address_notice(
                sealer.get_flow(sender.account),
                &[code.device],
                &notice,
            ));
        }
        sealer.encrypt_row(id, sender.account, &[code.device], purpose, part)?;
    }
    sealer.store_changes()?;
    Ok(id)
}

/// Stores the state in `parts`, and returns the account key if it was shared.
pub(crate) fn open_inherited_state(
    database: &Connection,
    recipient: Recipient,
    parts: &[Message],
    now: Timestamp,
) -> Result<Option<[u8; 32]>> {
    let create_error = |cause: String| {
        Error::InvalidArgument(format!("the approval is unreadable; link a new profile: {cause}"))
    };
    let mut opener = Opener::new(database, recipient)?;
    let mut bytes = Vec::new();
    for part in parts {
        match opener.decrypt_message(part) {
            Ok(content) => {
                bytes.extend(content);
                let peer = Peer { account: part.flow.sender, device: part.flow.device };
                let payload = decode(&part.ciphertext).map_err(ApiError::from)?;
                read_address_notice(database, recipient, peer, &payload)?;
                store_deletions(database, &opener, &payload)?;
            }
            Err(OpenError::Unreadable(reason)) => return Err(create_error(reason)),
            Err(OpenError::Profile(error)) => return Err(error),
        }
    }
    opener.store_changes()?;
    let (state, repairs): LinkState =
        decode(&bytes).map_err(|error| create_error(error.to_string()))?;
    AddedAt(parts.first().map_or(now, |part| part.key.timestamp().min(now))).store(database)?;
    let account_seed = state.account_seed;
    state.store(database)?;
    repairs.store(Repairs { database, own: recipient, now })?;
    Ok(account_seed)
}

/// Stores the deleted ids in `payload`, so that an edit, a copy or a resend that is still in transit is erased.
fn store_deletions(database: &Connection, opener: &Opener<'_>, payload: &Payload) -> Result<()> {
    for extension in payload.iter_extensions() {
        if let Extension::DeletedIds(sealed) = extension
            && let Some(plaintext) = opener.open_box(DELETIONS_CONTEXT, &sealed)?
        {
            for (author, id) in decode::<Vec<_>>(&plaintext).map_err(ApiError::from)? {
                inherit_deletion(database, author, id)?;
            }
        }
    }
    Ok(())
}

const DELETIONS_CONTEXT: &[u8] = b"vireo/deleted-ids/1";
/// 192 KiB.
const MAX_PART_DELETIONS: usize = 4096;
