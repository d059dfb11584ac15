//! Moves permitted resends to the outbox, as their quota allows.

use std::collections::BTreeSet;

use rusqlite::Connection;
use vireo_protocol::{AccountId, MessageKey};

use super::Repairs;
use crate::message_id::HeaderId;
use crate::payload::Original;
use crate::payload::notice::Notice;
use crate::peer::Peer;
use crate::profile::outbox::{Job, queue_job, queue_notice};
use crate::profile::sql::{Encoded, Statements};
use crate::{RepairFailure, Result};

impl Repairs<'_> {
    pub(super) fn schedule_resend(self, requester: Peer, original: Original) -> Result<()> {
        self.database.execute_cached(
            "INSERT INTO resends VALUES (?, ?, ?, 1, NULL, NULL) ON CONFLICT DO UPDATE SET is_due = 1",
            (original.id.0, Encoded(requester), original.key.0),
        )?;
        Ok(())
    }

    pub(super) fn is_resend_due(self, requester: Peer, id: HeaderId) -> Result<bool> {
        let sql = "SELECT 1 FROM resends WHERE message_id = ? AND requester = ? AND is_due";
        Ok(self.database.prepare_cached(sql)?.exists((id.0, Encoded(requester)))?)
    }

    /// Queues the scheduled resends that are within the quota, and this account's entries for them.
    pub fn queue_due_resends(self, blocked: &BTreeSet<AccountId>) -> Result<()> {
        let due = self.list_due_resends()?;
        let groups = due.chunk_by(|first, second| first.0 == second.0);
        for group in groups.flat_map(|group| group.chunks(MAX_ENTRY_KEYS)) {
            let (Peer { account: recipient, device }, mut keys) = (group[0].0, Vec::new());
            for &(requester, original, length) in group {
                if !self.has_content_quota(recipient, length)? {
                    continue;
                }
                let sql = "UPDATE resends SET is_due = 0 WHERE message_id = ? AND requester = ?";
                self.database.execute_cached(sql, (original.id.0, Encoded(requester)))?;
                if blocked.contains(&recipient) {
                    self.cancel_resend(requester, original, RepairFailure::Undeliverable)?;
                } else if let Some(key) = self.queue_resend(requester, original)? {
                    self.charge_content_quota(recipient, length)?;
                    keys.push(key);
                }
            }
            if !keys.is_empty() {
                let notice = Notice::Resent { recipient, device, keys };
                queue_notice(self.database, self.own.account, notice)?;
            }
        }
        Ok(())
    }

    /// Replaces a resend whose key this account's home has refused. It is not counted again.
    pub fn replace_resend(self, requester: Peer, original: Original) -> Result<()> {
        let sql = "UPDATE resends SET key = NULL WHERE message_id = ? AND requester = ?";
        self.database.execute_cached(sql, (original.id.0, Encoded(requester)))?;
        self.queue_resend(requester, original).map(drop)
    }

    /// Returns the message's key, or `None` if the rules no longer permit the resend.
    fn queue_resend(self, requester: Peer, original: Original) -> Result<Option<MessageKey>> {
        if let Err(reason) = self.check_resend(requester, original.id, None)? {
            return self.cancel_resend(requester, original, reason).map(|()| None);
        }
        let sql = "SELECT key, content FROM sent
                   CROSS JOIN sent_contents ON sent_contents.id = coalesce(parent_id, sent.id) WHERE message_id = ?";
        let (key, content): (_, Vec<u8>) =
            self.database.prepare_cached(sql)?.query_row([original.id.0], |row| row.try_into())?;
        let job = Job::Resend { original, device: requester.device };
        queue_job(self.database, requester.account, &job, &content)?;
        Ok(Some(MessageKey(key)))
    }

    /// Lists the scheduled resends whose quota is not exhausted, with their lengths, by requester and key.
    pub fn list_due_resends(self) -> Result<Vec<(Peer, Original, usize)>> {
        let rows = self.database.query_rows::<(Encoded<Peer>, _, _, _)>(
            "SELECT requester, message_id, original_key, coalesce(length(content), 0)
             FROM resends INDEXED BY resends_due LEFT JOIN sent USING (message_id)
             
             LEFT JOIN sent_contents ON sent_contents.id = coalesce(parent_id, sent.id) WHERE is_due ORDER BY requester, original_key",
            [],
        )?;
        let mut due = Vec::new();
        for (Encoded(requester), Encoded(id), Encoded(key), length) in rows {
            if self.has_content_quota(requester.account, length)? {
                due.push((requester, Original { id, key }, length));
            }
        }
        Ok(due)
    }
}

/// Lets a receipt for the envelope with `key` count for the message `id` that it repeats.
pub(crate) fn store_resend_key(
    database: &Connection,
    requester: Peer,
    id: HeaderId,
    key: MessageKey,
    incarnation: u64,
) -> Result<()> {
    let sql =
        "UPDATE resends SET key = ?, key_incarnation = ? WHERE message_id = ? AND requester = ?";
    database.execute_cached(sql, (key.0, incarnation, id.0, Encoded(requester))).map(drop)
}

/// 16 KiB in one notice.
const MAX_ENTRY_KEYS: usize = 1024;
