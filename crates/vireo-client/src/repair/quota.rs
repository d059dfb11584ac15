//! Bounds what other accounts can make this device send.
//!
//! Each account has an hourly quota of bytes. The accounts that this one has written to share a weekly
//! total, and all others share a second one. Each total has a reserve for the accounts that use little.

use std::time::Duration;

use vireo_protocol::AccountId;

use super::Repairs;
use crate::Result;
use crate::profile::sql::Statements;

/// The weekly total of a group of accounts, in envelopes.
struct Total {
    /// The key of its row in `resend_quotas`.
    scope: &'static [u8],
    /// The reserve is as large again.
    limit: usize,
}

impl Repairs<'_> {
    /// Returns whether a request or an answer may be sent to `account`.
    pub(super) fn has_quota(self, account: AccountId) -> Result<bool> {
        self.has_content_quota(account, 0)
    }

    /// Short messages and notices have a reserve, so that they do not wait behind large messages.
    pub(super) fn has_content_quota(
        self,
        account: AccountId,
        content_length: usize,
    ) -> Result<bool> {
        let reserve = if content_length <= MAX_SHORT_CONTENT_BYTES { RESERVE_BYTES } else { 0 };
        if self.load_cost(&account.0, ACCOUNT_PERIOD)? >= ACCOUNT_BYTES + reserve {
            return Ok(false);
        }
        let Total { scope, limit } = self.select_total(account)?;
        let total_cost = self.load_cost(scope, TOTAL_PERIOD)?;
        Ok(total_cost < limit
            || total_cost < 2 * limit
                && self.load_cost(&create_share_scope(account), TOTAL_PERIOD)? < RESERVED_ENVELOPES)
    }

    /// Charges a notice with `list_length` bytes of ids. Each KiB counts as a further envelope.
    pub(super) fn charge_quota(self, account: AccountId, list_length: usize) -> Result<()> {
        self.add_costs(account, list_length, 1 + list_length / ENVELOPE_BYTES)
    }

    /// Charges a repetition of content, which the number of attempts for each message bounds.
    pub(super) fn charge_content_quota(
        self,
        account: AccountId,
        content_length: usize,
    ) -> Result<()> {
        self.add_costs(account, content_length, 1)
    }

    fn add_costs(self, account: AccountId, byte_count: usize, envelope_count: usize) -> Result<()> {
        for (scope, period, cost) in [
            (&account.0[..], ACCOUNT_PERIOD, byte_count + ENVELOPE_BYTES),
            (&create_share_scope(account), TOTAL_PERIOD, envelope_count),
            (self.select_total(account)?.scope, TOTAL_PERIOD, envelope_count),
        ] {
            self.database.execute_cached(
                "INSERT INTO resend_quotas VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET
                 cost = iif(started_at > ?4, cost, 0) + ?3,
                 started_at = iif(started_at > ?4, started_at, ?2)",
                (scope, self.now.0, cost, (self.now - period).0),
            )?;
        }
        Ok(())
    }

    fn load_cost(self, scope: &[u8], period: Duration) -> Result<usize> {
        let sql = "SELECT cost FROM resend_quotas WHERE account = ? AND started_at > ?";
        let row = self.database.query_rows(sql, (scope, (self.now - period).0))?.pop();
        Ok(row.map_or(0, |(cost,)| cost))
    }

    fn select_total(self, account: AccountId) -> Result<Total> {
        let sql = "SELECT 1 FROM sent WHERE recipient = ?";
        let is_recipient = account == self.own.account
            || self.database.prepare_cached(sql)?.exists([account.0])?;
        Ok(if is_recipient { RECIPIENT_TOTAL } else { OTHER_TOTAL })
    }
}

/// Returns the key of the row that holds the part of a total that `account` has used.
fn create_share_scope(account: AccountId) -> Vec<u8> {
    [&account.0[..], &[0]].concat()
}

const ACCOUNT_BYTES: usize = 64 * 1024 * 1024;
const ACCOUNT_PERIOD: Duration = Duration::from_hours(1);
const RESERVE_BYTES: usize = 16 * 1024 * 1024;
const MAX_SHORT_CONTENT_BYTES: usize = 4096;
/// With [`OTHER_TOTAL`], notices that their recipients never accept stay below a home's default outbox quota.
const RECIPIENT_TOTAL: Total = Total { scope: &[], limit: 100_000 };
const OTHER_TOTAL: Total = Total { scope: &[0], limit: 50_000 };
/// An account may use a total's reserve until it has used this many envelopes in `TOTAL_PERIOD`.
const RESERVED_ENVELOPES: usize = 128;
pub(super) const TOTAL_PERIOD: Duration = Duration::from_hours(7 * 24);
/// What each envelope counts for, besides its content.
const ENVELOPE_BYTES: usize = 1024;
