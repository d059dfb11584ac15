//! The order of message keys in each incoming flow.

use std::collections::HashMap;

use rusqlite::Connection;
use vireo_protocol::MessageKey;

use crate::Result;
use crate::crypto::opener::{OpenError, create_unreadable_error};
use crate::peer::Peer;
use crate::profile::sql::{Encoded, Statements};

/// The flows that one transaction has advanced.
pub(super) struct IncomingFlows<'a> {
    database: &'a Connection,
    /// Each flow's last key, and the highest incarnation of its sender.
    last_keys: HashMap<Peer, (MessageKey, u64)>,
}

impl<'a> IncomingFlows<'a> {
    pub fn new(database: &'a Connection) -> Self {
        Self { database, last_keys: HashMap::new() }
    }

    /// Returns the flow's previous key.
    ///
    /// Keys may decrease after the sender's recovery: a restored profile and the new home both lack
    /// the last one.
    pub fn advance_flow(
        &mut self,
        peer: Peer,
        key: MessageKey,
        incarnation: u64,
    ) -> Result<MessageKey, OpenError> {
        let sql = "SELECT last_key, incarnation FROM incoming_flows WHERE peer = ?";
        let (last_key, last_incarnation) = match self.last_keys.get(&peer) {
            Some(last) => *last,
            None => self
                .database
                .query_rows(sql, [Encoded(peer)])?
                .pop()
                .map_or((MessageKey::MIN, 1), |(Encoded(key), incarnation)| (key, incarnation)),
        };
        if key <= last_key && incarnation <= last_incarnation {
            return Err(create_unreadable_error(format!(
                "the message is repeated or out of order: its flow has reached key {last_key}"
            )));
        }
        self.last_keys.insert(peer, (key, incarnation.max(last_incarnation)));
        Ok(last_key)
    }

    pub fn store_changes(self) -> Result<()> {
        for (peer, (key, incarnation)) in self.last_keys {
            let sql = "REPLACE INTO incoming_flows VALUES (?, ?, ?)";
            self.database.execute_cached(sql, (Encoded(peer), key.0, incarnation))?;
        }
        Ok(())
    }
}
