//! Checks of the positions and signatures of the entries that a home returns.

use vireo_protocol::{
    Cursor, Envelope, Event, FederationId, InvalidSignature, TimelineEntry, decode, verify_batch,
};

use crate::payload::Payload;
use crate::payload::notice::Notice;
use crate::session::Push;
use crate::{Error, Result};

#[derive(Debug)]
pub(crate) enum Item {
    /// An entry, and the result of verifying its signature.
    Entry(TimelineEntry, Result<(), InvalidSignature>),
    /// A range of positions that the home no longer has.
    Dropped { first_position: u64, last: Cursor },
}

impl Item {
    /// Returns the last position that this item covers.
    pub fn get_cursor(&self) -> Cursor {
        match *self {
            Self::Entry(TimelineEntry { incarnation, position, .. }, _) => {
                Cursor { incarnation, position }
            }
            Self::Dropped { last, .. } => last,
        }
    }

    /// Returns the notice in this entry, whether or not its signature is valid.
    pub fn decode_notice(&self) -> Option<(Cursor, &Envelope, Notice)> {
        let Self::Entry(TimelineEntry { incarnation, position, ref event, .. }, _) = *self else {
            return None;
        };
        let Event::Message(envelope) = event else { return None };
        let message = Some(&envelope.message).filter(|message| message.is_notice())?;
        let notice = decode::<Payload>(&message.ciphertext).ok()?.decode_notice().ok()?;
        Some((Cursor { incarnation, position }, envelope, notice))
    }
}

/// Checks that `pushes` continue the timeline from `cursor`, and advances it.
pub(crate) fn check_positions(cursor: &mut Cursor, pushes: Vec<Push>) -> Result<Vec<Item>> {
    let mut items = Vec::new();
    for push in pushes {
        match push {
            Push::Started { incarnation, first_retained_position, last_position } => {
                let end = Cursor { incarnation, position: last_position };
                if end < *cursor || first_retained_position.saturating_sub(1) > last_position {
                    return Err(Error::RelayMisbehaved(format!(
                        "the timeline has positions {first_retained_position} to {last_position} of incarnation {incarnation}, and this device has read position {} of incarnation {}",
                        cursor.position, cursor.incarnation
                    )));
                }
                *cursor = Cursor { incarnation, position: 0 }.max(*cursor);
                let first_position = cursor.position.saturating_add(1);
                if first_retained_position > first_position {
                    cursor.position = first_retained_position - 1;
                    items.push(Item::Dropped { first_position, last: *cursor });
                }
            }
            Push::Entry(entry) => {
                cursor.position = cursor.position.saturating_add(1);
                if (entry.incarnation, entry.position) != (cursor.incarnation, cursor.position) {
                    return Err(Error::RelayMisbehaved(format!(
                        "got position {} of incarnation {}, expected position {} of incarnation {}",
                        entry.position, entry.incarnation, cursor.position, cursor.incarnation
                    )));
                }
                items.push(Item::Entry(entry, Ok(())));
            }
        }
    }
    Ok(items)
}

pub(crate) fn verify_signatures(federation: FederationId, mut items: Vec<Item>) -> Vec<Item> {
    let mut envelopes = Vec::new();
    let mut signature_results = Vec::new();
    for item in &mut items {
        if let Item::Entry(TimelineEntry { event: Event::Message(envelope), .. }, result) = item {
            envelopes.push(&*envelope);
            signature_results.push(result);
        }
    }
    let verified = verify_batch(federation, envelopes, &|_| false);
    for (result, verified) in signature_results.into_iter().zip(verified) {
        *result = verified.map(drop).map_err(|(_, error)| error);
    }
    items
}

#[cfg(test)]
mod tests {
    use vireo_protocol::Timestamp;

    use super::*;

    const CURSOR: Cursor = Cursor { incarnation: 1, position: 4 };

    fn create_entry(incarnation: u64, position: u64) -> Push {
        let appended_at = Timestamp(0);
        Push::Entry(TimelineEntry { incarnation, position, appended_at, event: Event::Reset })
    }

    fn create_start(incarnation: u64, first_retained_position: u64, last_position: u64) -> Push {
        Push::Started { incarnation, first_retained_position, last_position }
    }

    #[test]
    fn detects_repeated_reordered_skipped_and_truncated_positions() {
        for pushes in [
            vec![create_entry(1, 5), create_entry(1, 5)],
            vec![create_entry(1, 6), create_entry(1, 5)],
            vec![create_entry(1, 5), create_entry(1, 7)],
            vec![create_entry(2, 5)],
            vec![create_start(1, 1, 3)],
            vec![create_start(1, 9, 7)],
        ] {
            let result = check_positions(&mut { CURSOR }, pushes.clone());
            assert!(matches!(result, Err(Error::RelayMisbehaved(_))), "{pushes:?}");
        }
    }

    #[test]
    fn reports_dropped_positions_and_restarts_at_a_new_incarnation() {
        let mut cursor = CURSOR;
        let pushes = vec![
            create_start(1, 8, 8),
            create_entry(1, 8),
            create_start(2, 1, 1),
            create_entry(2, 1),
        ];
        let items = check_positions(&mut cursor, pushes).unwrap();
        assert!(matches!(
            items[..],
            [Item::Dropped { first_position: 5, last: Cursor { position: 7, .. } }, _, _]
        ));
        assert_eq!(cursor, Cursor { incarnation: 2, position: 1 });
    }
}
