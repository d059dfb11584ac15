//! The suspensions and blocks of a relay's operator. They apply at this relay only, and do not move.

use vireo_protocol::{AccountId, ApiError, ErrorCode, ExpiryReason, RelayId};

use crate::Rule;
use crate::account::AccountTransaction;
use crate::unordered_map::UnorderedMap;

/// One decision of the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Restriction {
    /// The account can submit only to itself.
    Suspended(AccountId),
    /// The account's messages to others expire unless they have been transmitted.
    QueueCancelled(AccountId),
    /// The account's deliveries expire, and so do untransmitted messages to it. It cannot move here.
    AccountBlocked(AccountId),
    /// Likewise for the messages from and to each account of the relay.
    RelayBlocked(RelayId),
}

/// A set of [`Restriction`]s.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Restrictions(UnorderedMap<Restriction, ()>);

impl Restrictions {
    /// Returns whether `restriction` applies.
    pub fn contains(&self, restriction: Restriction) -> bool {
        self.0.contains_key(&restriction)
    }

    /// Returns the restrictions in no order.
    pub fn iter(&self) -> impl Iterator<Item = Restriction> {
        self.0.keys().copied()
    }

    /// Returns whether `account` or its `home` is blocked.
    pub fn is_blocked(&self, account: AccountId, home: RelayId) -> bool {
        self.contains(Restriction::AccountBlocked(account))
            || self.contains(Restriction::RelayBlocked(home))
    }
}

impl FromIterator<Restriction> for Restrictions {
    fn from_iter<I: IntoIterator<Item = Restriction>>(restrictions: I) -> Self {
        let mut set = Self::default();
        set.0.extend(restrictions.into_iter().map(|restriction| (restriction, ())));
        set
    }
}

impl AccountTransaction<'_> {
    /// Counts the account's new messages to others, unless it is suspended or over its limits.
    /// `new_recipient_count` of them start a flow.
    pub fn admit_messages(
        &mut self,
        message_count: u32,
        new_recipient_count: u32,
    ) -> Result<(), ApiError> {
        self.check_suspension()
            .inspect_err(|_| self.transaction.record_rule(Rule::SubmitAccountSuspended))?;
        let (sender, uptime) = (self.id(), self.transaction.runtime.uptime);
        self.transaction.host.admit_messages(sender, message_count, new_recipient_count, uptime)
    }

    /// Fails if the account may not send to others.
    pub fn check_suspension(&self) -> Result<(), ApiError> {
        if self.transaction.config.restrictions.contains(Restriction::Suspended(self.id())) {
            let detail = format!(
                "the relay's operator has suspended {}; it can still read, and move to another relay",
                self.id()
            );
            return Err(ApiError::new(ErrorCode::AccountSuspended, detail));
        }
        Ok(())
    }

    /// Returns why the account's untransmitted messages to others expire, if they do.
    pub fn find_withdrawal_reason(&self) -> Option<ExpiryReason> {
        let restrictions = &self.transaction.config.restrictions;
        (self.header.is_erased() || restrictions.contains(Restriction::QueueCancelled(self.id())))
            .then_some(ExpiryReason::AccountSuspended)
    }
}
