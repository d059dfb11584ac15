//! A hosted account: whether this relay serves it, and its entry, header and counters.

mod attachments;
mod cache;
mod cached_table;
mod collect;
mod devices;
mod erasure;
mod prekeys;
mod request;
mod retention;
mod settings;
mod standby;
mod timeline;
mod trim;

use std::fmt::Debug;

use vireo_protocol::{AccountId, ApiError, CommittedRoute, DeviceId, ErrorCode};

pub(crate) use self::attachments::handle_chunk_query;
pub(crate) use self::cache::{AccountCache, CachedCopy};
pub(crate) use self::devices::validate_devices;
pub(crate) use self::prekeys::handle_key_query;
pub(crate) use self::request::{RequestError, RequestResult, handle_request, separate_refusal};
pub(crate) use self::settings::check_ephemeral;
pub(crate) use self::settings::{validate_initial_settings, validate_push_subscription};
pub(crate) use self::standby::validate_standby_routes;
pub(crate) use self::trim::IndexScans;
use crate::store::{AccountEntry, Header, Hosting, Stage, StorageId, build_entry_key};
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

    fn open_cache(&mut self) -> Option<CachedCopy<'_>> {
        self.transaction.accounts.open_copy(self.transaction.account_index?, self.storage)
    }

    /// Returns the cached value that `get` finds. Otherwise calls `read`, and `set` with its result.
    fn read_unless_cached<T: Clone + PartialEq + Debug>(
        &mut self,
        get: impl FnOnce(CachedCopy<'_>) -> Option<T>,
        read: impl Fn(&mut Self) -> Result<T>,
        set: impl FnOnce(CachedCopy<'_>, &T),
    ) -> Result<T> {
        if let Some(value) = self.open_cache().and_then(get) {
            debug_assert_eq!(value, read(self)?, "the cached value is stale");
            return Ok(value);
        }
        let value = read(self)?;
        if let Some(copy) = self.open_cache() {
            set(copy, &value);
        }
        Ok(value)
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
        let account_index = self.accounts.find_copy(route.account, storage);
        let transaction = Transaction { account_index, ..self.reborrow() };
        let mut account =
            AccountTransaction { transaction, route, storage, header: Header::default() };
        let stored_header = account.read_unless_cached(
            |copy| copy.get_header().cloned(),
            |account| account.transaction.read_or_default(&storage.header_key()),
            |copy, header| copy.set_header(header),
        )?;
        account.header.clone_from(&stored_header);
        let result = handler(&mut account)?;
        if account.header != stored_header {
            let AccountTransaction { mut transaction, header, .. } = account;
            transaction.write_row(&storage.header_key(), &header);
            if let Some(index) = account_index
                && let Some(copy) = self.accounts.open_copy(index, storage)
            {
                copy.set_header(&header);
            }
        }
        Ok(result)
    }

    pub fn read_entry(&mut self, account: AccountId) -> Result<AccountEntry> {
        let mut entry = if let Some(entry) = self.accounts.get_entry(account).cloned() {
            debug_assert_eq!(entry, self.read_or_default(&build_entry_key(account))?);
            entry
        } else {
            let entry = self.read_or_default(&build_entry_key(account))?;
            self.accounts.insert_entry(account, &entry);
            entry
        };
        if let Some(&version) = self.unrecorded_claims.get(&account) {
            entry.claimed_version = entry.claimed_version.max(version);
        }
        Ok(entry)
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
