//! A hosted account: whether this relay serves it, and its entry, header and counters.

mod cache;
mod collect;
mod devices;
mod prekeys;
mod request;
mod retention;
mod settings;
mod standby;
mod timeline;

use vireo_protocol::{AccountId, ApiError, CommittedRoute, DeviceId, ErrorCode};

pub(crate) use self::cache::AccountCache;
pub(crate) use self::devices::validate_devices;
pub(crate) use self::prekeys::handle_key_query;
pub(crate) use self::request::{RequestError, RequestResult, handle_request, separate_refusal};
pub(crate) use self::settings::{validate_initial_settings, validate_push_subscription};
pub(crate) use self::standby::validate_standby_routes;
use crate::partition::get_slot;
use crate::store::{
    AccountEntry, Header, Hosting, Stage, StorageId, build_counter_deltas_key, build_counters_key,
    build_entry_key,
};
use crate::transaction::Transaction;
use crate::{Result, Rule};

/// One copy of an account, decoded once for one handler. See [`Transaction::with_account`].
pub(crate) struct AccountTransaction<'a> {
    pub transaction: Transaction<'a>,
    pub route: CommittedRoute,
    pub storage: StorageId,
    pub header: Header,
}

impl AccountTransaction<'_> {
    pub fn id(&self) -> AccountId {
        self.route.account
    }
}

/// Whether this relay serves an account.
pub(crate) enum HostingState {
    Active(Hosting),
    Moving,
    Moved(Box<CommittedRoute>),
    /// The relay has never been the home.
    Unknown,
    /// The relay cannot tell, because it may have missed a claim.
    LeaseMissing,
}

impl AccountEntry {
    /// Returns the hosted copy if it is neither fenced nor claimed.
    pub fn get_active_hosting(&self) -> Option<Hosting> {
        self.hosting.filter(|hosting| hosting.fence_epoch.is_none() && !self.is_claimed())
    }

    pub fn get_newest_route(&self) -> Option<CommittedRoute> {
        self.hosting.map(|hosting| hosting.route).or(self.tombstone.as_deref().copied())
    }

    pub fn is_claimed(&self) -> bool {
        self.hosting.is_some_and(|hosting| self.claimed_version > hosting.route.version)
    }
}

impl Transaction<'_> {
    /// Applies the first rule of every request: only the active home answers for an account.
    pub fn get_hosting_state(&mut self, account: AccountId) -> Result<HostingState> {
        let entry = self.read_entry(account)?;
        let may_be_committed =
            entry.pending.as_ref().is_some_and(|pending| pending.stage != Stage::Copy);
        let (rule, state) = match (entry.get_active_hosting(), entry.tombstone) {
            (Some(hosting), _) if self.runtime.has_lease => {
                return Ok(HostingState::Active(hosting));
            }
            (Some(_), _) => (Rule::LeaseMissing, HostingState::LeaseMissing),
            _ if entry.hosting.is_some() || may_be_committed => {
                (Rule::AccountMoving, HostingState::Moving)
            }
            (None, Some(route)) => (Rule::AccountMoved, HostingState::Moved(route)),
            (None, None) => (Rule::AccountUnknown, HostingState::Unknown),
        };
        self.record_rule(rule);
        Ok(state)
    }

    /// Returns the copy that is neither fenced nor claimed, for work that no request waits for.
    pub fn find_active_hosting(&mut self, account: AccountId) -> Result<Option<Hosting>> {
        Ok(self.read_entry(account)?.get_active_hosting())
    }

    /// Runs `handler` on the copy `hosting`, and then saves its header if that has changed.
    pub fn with_account<T>(
        &mut self,
        hosting: Hosting,
        handler: impl FnOnce(&mut AccountTransaction<'_>) -> Result<T>,
    ) -> Result<T> {
        let Hosting { route, storage, .. } = hosting;
        let cached =
            self.accounts.get_copy(route.account, storage).and_then(|cached| cached.header.clone());
        let is_cached = cached.is_some();
        let stored_header = self.read_unless_cached(|| storage.header_key(), cached)?;
        if !is_cached {
            self.accounts.set_header(route.account, storage, &stored_header);
        }
        let header = stored_header.clone();
        let mut account =
            AccountTransaction { transaction: self.reborrow(), route, storage, header };
        let result = handler(&mut account)?;
        if account.header != stored_header {
            account.transaction.write_row(&storage.header_key(), &account.header);
            account.transaction.accounts.set_header(route.account, storage, &account.header);
        }
        Ok(result)
    }

    pub fn read_entry(&mut self, account: AccountId) -> Result<AccountEntry> {
        let cached = self.accounts.get_account(account).map(|cached| cached.entry.clone());
        let is_cached = cached.is_some();
        let mut entry = self.read_unless_cached(|| build_entry_key(account), cached)?;
        if !is_cached && entry.hosting.is_some() {
            self.accounts.insert_account(account, entry.clone());
        }
        if let Some(&version) = self.unrecorded_claims.get(&account) {
            entry.claimed_version = entry.claimed_version.max(version);
        }
        Ok(entry)
    }

    /// Adds to the totals of the account's slot, whose row all of the slot's accounts depend on.
    pub fn adjust_counters(
        &mut self,
        account: AccountId,
        account_delta: i64,
        message_delta: i64,
    ) -> Result {
        let mut key = build_counters_key(get_slot(account));
        let mut counters = self.read_or_default(&key).or_else(|error| {
            self.report_damage(error)?;
            key = build_counter_deltas_key(get_slot(account));
            self.read_or_default(&key)
        })?;
        counters.account_count = counters.account_count.wrapping_add_signed(account_delta);
        counters.pending_message_count =
            counters.pending_message_count.wrapping_add_signed(message_delta);
        self.write_row(&key, &counters);
        Ok(())
    }
}

pub(crate) fn create_moving_error() -> ApiError {
    ApiError::new(ErrorCode::Moving, "the account is changing home").with_retry_after_ms(100)
}

pub(crate) fn create_disk_full_error() -> ApiError {
    ApiError::new(ErrorCode::Unavailable, "the relay's disk or its mirror is nearly full")
        .with_retry_after_ms(5000)
}

pub(crate) fn create_closed_error(account: AccountId) -> ApiError {
    ApiError::new(ErrorCode::AccountClosed, format!("{account} has been closed"))
}

fn create_unauthorized_error(account: AccountId, device: DeviceId) -> ApiError {
    ApiError::new(ErrorCode::Unauthorized, format!("{device} is not an active device of {account}"))
}
