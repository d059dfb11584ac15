//! The state that a linked device inherits, with which it reads messages from senders whose device
//! list is stale.
//!
//! The new device only receives on inherited sessions. They stay usable until the old device's next
//! ratchet step reaches the sender, and that message also carries the new device list.

use std::collections::BTreeMap;
use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, Cursor, DeviceId, Timestamp};

use super::identity_keys::export_olm_account;
use super::ratchets::SessionKind;
use crate::Result;
use crate::profile::contacts::{load_contacts, store_contact};
use crate::profile::history::{load_cursor, store_cursor};
use crate::profile::properties::{FirstIncarnation, Property};
use crate::profile::sql::{Encoded, Statements};

#[derive(Serialize, Deserialize)]
pub(crate) struct InheritedState {
    pub account_seed: Option<[u8; 32]>,
    /// The position at which the sessions were copied; the new device reads on from it.
    cursor: Cursor,
    olm_accounts: Vec<(Vec<u8>, String, u64)>,
    olm_sessions: Vec<SessionRow>,
    incoming_flows: Vec<(Vec<u8>, Vec<u8>)>,
    contacts: BTreeMap<String, AccountId>,
}

/// The columns `owner`, `peer`, `tag`, `pickle` and `used_at`.
type SessionRow = (Vec<u8>, Vec<u8>, Vec<u8>, String, u64);

impl InheritedState {
    pub fn load(
        database: &Connection,
        account_seed: Option<[u8; 32]>,
        now: Timestamp,
    ) -> Result<Self> {
        let sql = "SELECT owner, coalesce(expires_at, ?) FROM olm_accounts";
        let mut olm_accounts = Vec::new();
        for (owner, expires_at) in database.query_rows(sql, [(now + INHERITED_KEY_LIFETIME).0])? {
            let pickle = export_olm_account(database, DeviceId(owner))?;
            olm_accounts.push((owner.to_vec(), pickle, expires_at));
        }
        Ok(Self {
            account_seed,
            cursor: load_cursor(database)?,
            olm_accounts,
            olm_sessions: database.query_rows(
                "SELECT owner, peer, tag, pickle, used_at FROM olm_sessions WHERE kind != ? ORDER BY id",
                [Encoded(SessionKind::TransientOutbound)],
            )?,
            incoming_flows: database.query_rows("SELECT peer, last_key FROM incoming_flows", [])?,
            contacts: load_contacts(database)?,
        })
    }

    /// Stores everything except the account key.
    pub fn store(self, database: &Connection) -> Result<()> {
        for row in self.olm_accounts {
            database.execute_cached("INSERT OR IGNORE INTO olm_accounts VALUES (?, ?, ?)", row)?;
        }
        for row in self.olm_sessions {
            database.execute_cached(
                "INSERT OR IGNORE INTO olm_sessions (owner, peer, tag, pickle, used_at, can_send)
                 VALUES (?, ?, ?, ?, ?, 0)",
                row,
            )?;
        }
        for row in self.incoming_flows {
            database.execute_cached("REPLACE INTO incoming_flows VALUES (?, ?, 1)", row)?;
        }
        for (name, account) in self.contacts {
            store_contact(database, &name, account)?;
        }
        FirstIncarnation(self.cursor.incarnation).store(database)?;
        store_cursor(database, self.cursor)
    }
}

/// Several default delivery windows, after which no message to the old list is in transit.
const INHERITED_KEY_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
