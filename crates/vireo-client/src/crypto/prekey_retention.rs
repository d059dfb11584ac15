//! Keeps the secret of a one-time prekey for as long as a message can need it.
//!
//! An Olm account holds 5,000 secrets and evicts the oldest, although an unread message may use it.
//! So a device stops refilling before that, and senders then use its fallback key.

use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{DeviceId, Timestamp};

use super::fallback::HomeState;
use crate::Result;
use crate::profile::history::load_cursor;
use crate::profile::properties::Property;
use crate::profile::sql::Statements;

/// The home has handed out no key with an id below `end_id` since `time`.
#[derive(Serialize, Deserialize)]
struct WithdrawnPrekeys {
    end_id: u64,
    time: Timestamp,
}

impl Property for WithdrawnPrekeys {
    const NAME: &'static str = "withdrawn_prekeys";
}

/// Deletes the secrets that no message can need any more, and returns how many keys a refill may add.
pub(crate) fn collect_one_time_keys(
    database: &Connection,
    device: DeviceId,
    home: HomeState,
) -> Result<usize> {
    let is_read = load_cursor(database)? >= home.timeline_end;
    let mut withdrawn = WithdrawnPrekeys::load(database)?;
    if let Some(WithdrawnPrekeys { end_id, .. }) = withdrawn
        .take_if(|keys| is_read && home.now >= keys.time + home.delivery_window + CLOCK_MARGIN)
    {
        database.execute_cached(
            "UPDATE olm_accounts SET pickle = json_replace(pickle, ?1, json(
                 (SELECT json_group_object(key, value) FROM json_each(pickle, ?1)
                  WHERE CAST(key AS INTEGER) >= ?2)))
             WHERE owner = ?3",
            (SECRETS_PATH, end_id, device.0),
        )?;
    }
    let sql = "SELECT pickle ->> '$.one_time_keys.next_key_id',
               (SELECT count(*) FROM json_each(pickle, ?)) FROM olm_accounts WHERE owner = ?";
    let (next_id, stored_count): (u64, usize) =
        database.prepare_cached(sql)?.query_row((SECRETS_PATH, device.0), |row| row.try_into())?;
    if withdrawn.is_none() && next_id > RETAINED_KEY_COUNT {
        WithdrawnPrekeys { end_id: next_id - RETAINED_KEY_COUNT, time: home.now }
            .store(database)?;
    }
    Ok(MAX_REFILLED_KEYS.saturating_sub(stored_count))
}

const SECRETS_PATH: &str = "$.one_time_keys.private_keys";
/// The capacity of an Olm account.
pub(super) const MAX_STORED_KEYS: usize = 5000;
/// Leaves capacity for the replacement of the keys that a restored profile has lost.
const MAX_REFILLED_KEYS: usize = 4000;
/// The newest keys, which the home may still hold. It stores 200, and an upload can fail.
const RETAINED_KEY_COUNT: u64 = 1000;
const CLOCK_MARGIN: Duration = Duration::from_hours(24);

#[cfg(test)]
mod tests {
    use vireo_protocol::Cursor;

    use super::*;
    use crate::crypto::prekeys::generate_one_time_keys;
    use crate::test_device::TestDevice;

    #[test]
    fn new_keys_do_not_evict_the_key_of_an_unread_message() {
        let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
        let message = alice.seal_message(&bob, "unread");
        generate_one_time_keys(&bob.database, bob.identity.to_device().id, MAX_STORED_KEYS)
            .unwrap();
        assert_eq!(bob.open_message(&message).unwrap(), "unread");
    }

    #[test]
    fn old_keys_are_deleted_once_the_timeline_is_read_after_the_delivery_window() {
        let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
        let (device, delivery_window) = (bob.identity.to_device().id, Duration::from_hours(1));
        generate_one_time_keys(&bob.database, device, MAX_REFILLED_KEYS).unwrap();
        let message = alice.seal_message(&bob, "uses the newest key");
        for (elapsed, position, expected_count) in [
            (Duration::ZERO, 0, 0),
            (delivery_window, 0, 0),
            (delivery_window + CLOCK_MARGIN, 1, 0),
            (delivery_window + CLOCK_MARGIN, 0, 3000),
        ] {
            let (now, timeline_end) = (Timestamp(0) + elapsed, Cursor { incarnation: 1, position });
            let home = HomeState { now, timeline_end, delivery_window };
            assert_eq!(collect_one_time_keys(&bob.database, device, home), Ok(expected_count));
        }
        assert_eq!(bob.open_message(&message).unwrap(), "uses the newest key");
    }
}
