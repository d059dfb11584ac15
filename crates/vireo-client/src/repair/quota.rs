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
    /// Returns whether a notice of any size may be sent to `account`.
    pub fn has_quota(self, account: AccountId) -> Result<bool> {
        Ok(self.has_hourly_quota(account, RESERVE_BYTES)? && self.has_weekly_quota(account, 0)?)
    }

    /// Short resends and requests have reserves, so that they do not wait behind large envelopes.
    pub(super) fn has_content_quota(
        self,
        account: AccountId,
        content_length: usize,
    ) -> Result<bool> {
        let (reserve_bytes, final_reserve) = match content_length {
            ..=MAX_SHORT_CONTENT_BYTES => (RESERVE_BYTES, FINAL_RESERVE),
            _ => (0, 0),
        };
        Ok(self.has_hourly_quota(account, reserve_bytes)?
            && self.has_weekly_quota(account, final_reserve)?)
    }

    fn has_hourly_quota(self, account: AccountId, reserve_bytes: usize) -> Result<bool> {
        Ok(self.load_cost(&account.0, ACCOUNT_PERIOD)? < ACCOUNT_BYTES + reserve_bytes)
    }

    fn has_weekly_quota(self, account: AccountId, final_reserve: usize) -> Result<bool> {
        let Total { scope, limit } = self.select_total(account)?;
        let max_share = match self.load_cost(scope, TOTAL_PERIOD)? {
            cost if cost < limit => return Ok(true),
            cost if cost < 2 * limit => RESERVED_ENVELOPES,
            cost if cost < 2 * limit + final_reserve => FINAL_RESERVE_SHARE,
            _ => return Ok(false),
        };
        Ok(self.load_cost(&create_share_scope(account), TOTAL_PERIOD)? < max_share)
    }

    /// Charges a notice with `list_length` bytes of ids. Each KiB counts as a further envelope.
    pub fn charge_quota(self, account: AccountId, list_length: usize) -> Result<()> {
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
/// Follows a total's reserve, for requests and short resends to accounts below `FINAL_RESERVE_SHARE`.
const FINAL_RESERVE: usize = 80_000;
const FINAL_RESERVE_SHARE: usize = 4;
pub(super) const TOTAL_PERIOD: Duration = Duration::from_hours(7 * 24);
/// What each envelope counts for, besides its content.
const ENVELOPE_BYTES: usize = 1024;
