//! Requests offered messages in a window that only the sender's answers open (slow start).
//!
//! An offered id costs its sender 32 bytes, and a repair costs this device several envelopes and an entry.

use super::Repairs;
use crate::Result;
use crate::payload::Original;
use crate::peer::Peer;
use crate::profile::sql::{Encoded, Statements};

impl Repairs<'_> {
    /// Requests `originals`, now or after earlier repairs. Over the quota, `sender` reports them instead.
    pub(super) fn add_offered_messages(self, sender: Peer, originals: &[Original]) -> Result<()> {
        if originals.is_empty() || !self.has_quota(sender.account)? {
            return Ok(());
        }
        self.charge_quota(sender.account, size_of_val(originals))?;
        for Original { id, key } in originals {
            let sql = "REPLACE INTO offered_messages VALUES (?, ?, ?, ?)";
            self.database.execute_cached(sql, (Encoded(sender), key.0, id.0, self.now.0))?;
        }
        // The encoding of a repair starts with its sender.
        let sql = "SELECT 1 FROM repairs WHERE sender = ? AND substr(repair, 1, 64) = ? LIMIT ?";
        let parameters = (sender.account.0, Encoded(sender), INITIAL_WINDOW);
        let pending_count = self.database.query_rows::<(bool,)>(sql, parameters)?.len();
        self.request_offered_messages(sender, INITIAL_WINDOW - pending_count)
    }

    /// Requests further messages, because `sender` has answered a request.
    pub(super) fn advance_offer_window(self, sender: Peer) -> Result<()> {
        self.request_offered_messages(sender, REQUESTS_PER_ANSWER)
    }

    /// Gives up the unrequested messages of `sender`, whose open offers then report them.
    pub(super) fn delete_offered_messages(self, sender: Peer) -> Result<()> {
        let sql = "DELETE FROM offered_messages WHERE peer = ?";
        self.database.execute_cached(sql, [Encoded(sender)]).map(drop)
    }

    fn request_offered_messages(self, sender: Peer, mut request_count: usize) -> Result<()> {
        let sql = "DELETE FROM offered_messages WHERE peer = ?1 AND (key, message_id) =
                   (SELECT key, message_id FROM offered_messages WHERE peer = ?1 ORDER BY key LIMIT 1)
                   RETURNING message_id, key";
        while request_count > 0
            && let Some((Encoded(id), Encoded(key))) =
                self.database.query_rows(sql, [Encoded(sender)])?.pop()
        {
            if !self.is_shown_or_requested(sender.account, id)? {
                self.start_repair(sender, Original { id, key }, None)?;
                request_count -= 1;
            }
        }
        Ok(())
    }
}

/// For each sending device.
const INITIAL_WINDOW: usize = 256;
const REQUESTS_PER_ANSWER: usize = 4;
