//! Makes message keys a hybrid logical clock, so that sorting by key puts an answer after its question.

use std::time::Duration;

use rusqlite::Connection;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{AccountId, DeviceId, MessageKey};

use crate::Result;
use crate::crypto::sealer::Sender;
use crate::peer::Peer;
use crate::profile::sql::{Encoded, Statements};

/// Returns the key that the next message to `recipient` must exceed: the highest that this device
/// has read from that account or from its own.
pub(super) fn find_preceding_key(
    database: &Connection,
    sender: &Sender,
    recipient: AccountId,
) -> Result<MessageKey> {
    let max_key = MessageKey::new(sender.now + MAX_KEY_LEAD, [0; 10]);
    let mut preceding_key = MessageKey::MIN;
    for account in [recipient, sender.account] {
        let [first, last] =
            [0, u8::MAX].map(|byte| Encoded(Peer { account, device: DeviceId([byte; 32]) }));
        let sql = "SELECT last_key FROM incoming_flows WHERE peer BETWEEN ? AND ? AND last_key < ?";
        for (key,) in database.query_rows(sql, (first, last, max_key.0))? {
            preceding_key = preceding_key.max(MessageKey(key));
        }
    }
    Ok(preceding_key)
}

/// Keys increase across all recipients. The margin keeps one contact from raising them so far that
/// another contact's home, with a slightly slow clock, defers the messages.
pub(super) const MAX_KEY_LEAD: Duration = MAX_CLOCK_SKEW.saturating_sub(Duration::from_secs(5));
