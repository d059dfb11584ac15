//! What a linked device must know about the entries before its first one.

use std::collections::BTreeMap;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, MessageKey};

use super::Repairs;
use super::requester::PendingRepair;
use crate::Result;
use crate::message_id::HeaderId;
use crate::peer::Peer;
use crate::profile::sql::{Encoded, Statements};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct InheritedRepairs {
    /// The messages that the approving device has shown, by sender.
    received: BTreeMap<AccountId, Vec<HeaderId>>,
    migrated_flows: Vec<(Peer, MessageKey)>,
    pending: Vec<PendingRepair>,
}

impl InheritedRepairs {
    pub fn load(database: &Connection) -> Result<Self> {
        let mut state = Self::default();
        let sql = "SELECT sender, message_id FROM received ORDER BY received_at DESC LIMIT ?";
        for (Encoded(sender), Encoded(id)) in database.query_rows(sql, [MAX_INHERITED_IDS])? {
            state.received.entry(sender).or_default().push(id);
        }
        let sql = "SELECT peer, last_key FROM migrated_flows";
        for (Encoded(peer), Encoded(key)) in database.query_rows(sql, [])? {
            state.migrated_flows.push((peer, key));
        }
        for (Encoded(repair),) in database.query_rows("SELECT repair FROM repairs", [])? {
            state.pending.push(repair);
        }
        Ok(state)
    }

    pub fn store(mut self, repairs: Repairs<'_>) -> Result<()> {
        let Repairs { database, now, .. } = repairs;
        for (sender, ids) in self.received {
            for id in ids {
                let sql = "INSERT OR IGNORE INTO received VALUES (?, ?, ?)";
                database.execute_cached(sql, (sender.0, id.0, now.0))?;
            }
        }
        for (peer, key) in self.migrated_flows {
            database.execute_cached(
                "INSERT INTO migrated_flows VALUES (?, ?)",
                (Encoded(peer), key.0),
            )?;
        }
        self.pending.sort_by_key(|repair| repair.original.key);
        for PendingRepair { sender, original, token, .. } in self.pending {
            match token {
                Some(_) => drop(repairs.start_repair(sender, original, token)?),
                None => repairs.report_missed_resend(sender.account, original.id)?,
            }
        }
        Ok(())
    }
}

/// The newest 1.6 MB. The senders of older messages have receipts for them.
const MAX_INHERITED_IDS: usize = 100_000;
