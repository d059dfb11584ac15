//! Bounds what other accounts can make this device send.

use std::time::Duration;

use vireo_protocol::AccountId;

use super::Repairs;
use crate::Result;
use crate::profile::sql::Statements;

pub(super) struct Quota {
    limit: usize,
    pub period: Duration,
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
        let account_bytes = Quota { limit: ACCOUNT_BYTES.limit + reserve, ..ACCOUNT_BYTES };
        let sql = "SELECT 1 FROM resend_quotas WHERE account = ? AND started_at > ? AND cost >= ?";
        for (scope, Quota { limit, period }) in
            [(&account.0[..], account_bytes), (&[], TOTAL_ENVELOPES)]
        {
            if self.database.prepare_cached(sql)?.exists((scope, (self.now - period).0, limit))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn charge_quota(self, account: AccountId, content_length: usize) -> Result<()> {
        for (scope, quota, cost) in [
            (&account.0[..], ACCOUNT_BYTES, content_length + ENVELOPE_BYTES),
            (&[], TOTAL_ENVELOPES, 1),
        ] {
            self.database.execute_cached(
                "INSERT INTO resend_quotas VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET
                 cost = iif(started_at > ?4, cost, 0) + ?3,
                 started_at = iif(started_at > ?4, started_at, ?2)",
                (scope, self.now.0, cost, (self.now - quota.period).0),
            )?;
        }
        Ok(())
    }
}

const ACCOUNT_BYTES: Quota = Quota { limit: 64 * 1024 * 1024, period: Duration::from_hours(1) };
const RESERVE_BYTES: usize = 16 * 1024 * 1024;
const MAX_SHORT_CONTENT_BYTES: usize = 4096;
/// Envelopes that their recipients never accept stay below a home's default outbox quota.
pub(super) const TOTAL_ENVELOPES: Quota =
    Quota { limit: 100_000, period: Duration::from_hours(7 * 24) };
/// What each envelope counts for, besides its content.
const ENVELOPE_BYTES: usize = 1024;
