//! One page of the periodic pass over all accounts, which applies their retention.

use vireo_protocol::AccountId;

use super::{AdminResponse, QueryHandler};
use crate::Result;
use crate::account::separate_refusal;
use crate::damage::ignore_damage;

impl QueryHandler<'_> {
    /// Skips an account that is not served or is unreadable. The next pass reaches it.
    pub(super) fn apply_retention(&mut self, after: Option<AccountId>) -> Result<AdminResponse> {
        let accounts = self.list_accounts(after, PAGE_ACCOUNT_COUNT)?;
        let runtime = self.transaction.runtime;
        for &account in accounts.iter().filter(|_| runtime.has_lease && runtime.is_clock_trusted) {
            ignore_damage(self.apply_account_retention(account))?;
        }
        Ok(AdminResponse::Cursor(accounts.last().copied()))
    }

    fn apply_account_retention(&mut self, account: AccountId) -> Result {
        let entry = self.transaction.read_entry(account)?;
        let Some(hosting) = entry.get_active_hosting() else { return Ok(()) };
        let is_erased = self.transaction.with_account(hosting, |account| {
            account.apply_retention().map(|()| account.header.is_erased())
        })?;
        if is_erased && !entry.archives.is_empty() {
            separate_refusal(self.erase_account(account)).map(drop)?;
        }
        Ok(())
    }
}

/// Each account may need a read from the disk, and the 17th of a handler blocks its partition.
const PAGE_ACCOUNT_COUNT: usize = 8;
