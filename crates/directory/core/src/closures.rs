//! The closures of accounts, which must outlast their homes.

use vireo_protocol::{AccountClosure, AccountId, Signed, Verified};
use vireo_state::RowSource;

use crate::rows::{CLOSURES, REGISTERS};
use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Stores `closure` once. One of an unregistered account is ignored, which bounds the rows.
    pub fn record_closure(
        &mut self,
        closure: Verified<Signed<AccountClosure>>,
    ) -> Result<(), RequestError> {
        let closure = closure.into_inner();
        let key = CLOSURES.join(&closure.account.0);
        if REGISTERS.join(&closure.account.0).read(self.state)?.is_some()
            && key.read(self.state)?.is_none()
        {
            key.write(self.state, &closure);
        }
        Ok(())
    }
}

/// Returns the stored closure of `account`.
pub fn read_closure(
    source: &mut impl RowSource,
    account: AccountId,
) -> Result<Option<Signed<AccountClosure>>, RequestError> {
    Ok(CLOSURES.join(&account.0).read(source)?)
}
