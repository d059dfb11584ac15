//! The operator's deletion of all copies of an account, and its effect on placements.

use vireo_protocol::{ApiError, ErrorCode};

use super::PlacementHandler;
use crate::account::RequestError;
use crate::damage::ignore_damage;
use crate::store::{AccountEntry, Hosting};
use crate::{Restriction, Result};

impl PlacementHandler<'_> {
    /// Erases the hosted copy and deletes the archives. It is refused while another relay may have,
    /// or may get, a copy that this would not reach.
    pub fn erase_account(&mut self, mut entry: AccountEntry) -> Result<(), RequestError> {
        let account = self.account;
        let hosting = entry.get_active_hosting();
        if entry.pending.is_some() || entry.hosting != hosting {
            let detail = format!("{account} is changing home; repeat this when that has ended");
            return Err(ApiError::new(ErrorCode::Moving, detail).into());
        } else if hosting.is_none() && entry.archives.is_empty() {
            let detail = format!("this relay holds no data of {account}");
            return Err(ApiError::new(ErrorCode::AccountNotFound, detail).into());
        } else if !self.transaction.runtime.has_lease {
            let detail = "the relay has no lease from the directory";
            return Err(ApiError::new(ErrorCode::Unavailable, detail).into());
        }
        if let Some(hosting) = hosting {
            self.transaction.with_account(hosting, |account| {
                account.start_erasure();
                Ok(())
            })?;
        }
        if !entry.archives.is_empty() {
            for (_, storage) in std::mem::take(&mut entry.archives) {
                self.schedule_deletion(storage);
            }
            self.save_entry(&mut entry);
        }
        Ok(())
    }

    /// Refuses a new route to this relay if its operator has blocked or deleted the account.
    pub(super) fn check_restrictions(&mut self, entry: &AccountEntry) -> Result<(), RequestError> {
        let restrictions = &self.transaction.config.restrictions;
        let action = match entry.hosting {
            None if restrictions.contains(Restriction::AccountBlocked(self.account)) => "blocked",
            Some(hosting) if self.is_erased(hosting)? => "deleted",
            _ => return Ok(()),
        };
        let detail =
            format!("the relay's operator has {action} {}; choose another relay", self.account);
        Err(ApiError::new(ErrorCode::NotAdmitted, detail).into())
    }

    /// A damaged header must not prevent the recovery from that damage.
    fn is_erased(&mut self, hosting: Hosting) -> Result<bool> {
        let header = ignore_damage(self.transaction.read_row(&hosting.storage.header_key()))?;
        Ok(header.flatten().is_some_and(|header| header.is_erased()))
    }
}
