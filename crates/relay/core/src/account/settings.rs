//! Account settings: blocked senders, wake-up endpoints and closure.

use std::time::Duration;

use vireo_protocol::account_rows::HeaderExtension;
use vireo_protocol::limits::{
    MAX_ACTIVE_DEVICES, MAX_BLOCKED_SENDERS, MAX_PAGE_BLOCKED_SENDERS, MAX_PUSH_ENDPOINT_BYTES,
};
use vireo_protocol::{
    AccountClosure, AccountId, AccountResponse, AccountSettings, ApiError, BlockChange, DeviceId,
    DeviceList, ErrorCode, InitialSettings, Placement, PushSubscription, SettingsPage,
    SettingsQuery, Signed,
};
use vireo_state::{ReadError, ScanLimit};

use super::cache::PushSubscriptions;
use super::request::serve_account;
use super::{AccountTransaction, RequestResult, create_closed_error};
use crate::damage::ignore_damage;
use crate::store::{Header, StorageId, Table};
use crate::transaction::Transaction;
use crate::{RequestId, Result};

/// Answers [`crate::Input::CheckEphemeral`].
pub(crate) fn check_ephemeral(
    transaction: &mut Transaction<'_>,
    request_id: RequestId,
    id: AccountId,
    sender: AccountId,
) -> Result {
    serve_account(transaction, request_id, id, |account| {
        if account.header.is_closed || account.header.is_erased() {
            return Err(create_closed_error(id).into());
        } else if sender == id {
            account.check_suspension()?;
        } else if account.is_sender_blocked(sender)? {
            return Err(ApiError::new(
                ErrorCode::Unauthorized,
                format!("{id} has blocked {sender}"),
            )
            .into());
        }
        Ok(AccountResponse::Done)
    })
}

impl Transaction<'_> {
    /// Stores the header and the `settings` of a new copy, which has `devices`.
    pub fn insert_settings(
        &mut self,
        storage: StorageId,
        settings: &AccountSettings,
        devices: &DeviceList,
    ) {
        for &sender in &settings.blocked_senders {
            self.insert_row(&storage.blocked_sender_key(sender), &());
        }
        let mut subscriptions = Vec::from_iter(settings.push_subscriptions.clone());
        subscriptions.retain(|(device, _)| devices.is_active(*device));
        if !subscriptions.is_empty() {
            self.insert_row(&storage.push_subscriptions_key(), &subscriptions);
        }
        let header = Header {
            blocked_sender_count: settings.blocked_senders.len() as u64,
            has_push_subscriptions: !subscriptions.is_empty(),
            is_closed: settings.closed,
            ..Header::default()
        };
        self.insert_row(&storage.header_key(), &header);
    }
}

impl AccountTransaction<'_> {
    pub fn is_sender_blocked(&mut self, sender: AccountId) -> Result<bool> {
        Ok(self.header.blocked_sender_count > 0
            && self.transaction.read_row(&self.storage.blocked_sender_key(sender))?.is_some())
    }

    pub(super) fn read_push_subscriptions(&mut self) -> Result<PushSubscriptions> {
        self.read_unless_cached(
            |copy| copy.get_push_subscriptions().cloned(),
            |account| {
                account.transaction.read_or_default(&account.storage.push_subscriptions_key())
            },
            |copy, subscriptions| copy.set_push_subscriptions(subscriptions.clone()),
        )
    }

    /// Lists the request, so that devices can order it among the changes that a recovery has lost.
    pub(super) fn set_blocked(&mut self, sender: AccountId, blocked: bool) -> RequestResult {
        let mut changes = self.read_block_changes()?;
        let response = self.write_block(sender, blocked)?;
        let earliest = changes.last().map(|last| last.changed_at + Duration::from_millis(1));
        let changed_at = self.transaction.runtime.now.max(earliest.unwrap_or_default());
        changes.retain(|change| change.sender != sender);
        changes.push(BlockChange { sender, blocked, changed_at });
        changes.drain(..changes.len().saturating_sub(BlockChange::MAX_STORED_COUNT));
        self.transaction.write_row(&self.storage.block_changes_key(), &changes);
        Ok(response)
    }

    pub(super) fn repeat_blocked(&mut self, sender: AccountId, blocked: bool) -> RequestResult {
        if self.read_block_changes()?.iter().any(|change| change.sender == sender) {
            return Ok(AccountResponse::Done);
        }
        self.write_block(sender, blocked)
    }

    /// Damage counts as an empty list, which the next change replaces.
    pub(super) fn read_block_changes(&mut self) -> Result<Vec<BlockChange>> {
        let changes = self.transaction.read_or_default(&self.storage.block_changes_key());
        Ok(ignore_damage(changes)?.unwrap_or_default())
    }

    fn write_block(&mut self, sender: AccountId, blocked: bool) -> RequestResult {
        if self.is_sender_blocked(sender)? != blocked {
            let key = self.storage.blocked_sender_key(sender);
            if blocked {
                let count = self.header.blocked_sender_count + 1;
                ApiError::check_limit(
                    "blocked sender count",
                    count as usize,
                    MAX_BLOCKED_SENDERS as usize,
                )?;
                self.header.blocked_sender_count = count;
                self.transaction.write_row(&key, &());
            } else {
                self.header.blocked_sender_count -= 1;
                self.transaction.delete_row(&key);
            }
        }
        Ok(AccountResponse::Done)
    }

    pub(super) fn set_push_subscription(
        &mut self,
        device: DeviceId,
        subscription: Option<PushSubscription>,
    ) -> RequestResult {
        subscription.iter().try_for_each(validate_push_subscription)?;
        let key = self.storage.push_subscriptions_key();
        let mut subscriptions = self.transaction.read_or_default(&key)?;
        subscriptions.retain(|(subscribed_device, _)| *subscribed_device != device);
        subscriptions.extend(subscription.map(|subscription| (device, subscription)));
        self.transaction.write_row(&key, &subscriptions);
        self.header.has_push_subscriptions = !subscriptions.is_empty();
        Ok(AccountResponse::Done)
    }

    pub(super) fn read_settings(&mut self, query: SettingsQuery) -> RequestResult {
        let mut settings =
            AccountSettings { closed: self.header.is_closed, ..AccountSettings::default() };
        if self.header.has_push_subscriptions {
            settings.push_subscriptions.extend(self.read_push_subscriptions()?);
        }
        if self.header.blocked_sender_count > 0 {
            let prefix = self.storage.table_prefix::<()>(Table::BlockedSenders);
            let after =
                query.after.map_or(prefix, |sender| self.storage.blocked_sender_key(sender));
            let limit = ScanLimit { row_count: MAX_PAGE_BLOCKED_SENDERS, byte_count: usize::MAX };
            for (key, _) in self.transaction.scan_prefix(&prefix, &after, limit)?.rows {
                let sender = key[prefix.len()..]
                    .try_into()
                    .map_err(|_| ReadError::Damaged(format!("{key:?} names no blocked sender")))?;
                settings.blocked_senders.insert(AccountId(sender));
            }
        }
        let settings = (query.known_digest != Some(settings.compute_digest())).then_some(settings);
        Ok(AccountResponse::Settings(SettingsPage {
            incarnation: self.route.incarnation,
            settings,
        }))
    }

    /// A closed account still resolves its saved messages, and its devices can read to the end.
    pub(super) fn close_account(&mut self) -> RequestResult {
        self.header.is_closed = true;
        self.start_sweep();
        self.record_closure_time();
        Ok(AccountResponse::Done)
    }

    pub(super) fn store_closure(&mut self, closure: &Signed<AccountClosure>) -> RequestResult {
        if closure.account != self.id() {
            let detail = format!("the closure is of {}; expected {}", closure.account, self.id());
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail).into());
        }
        if self.header.get_closure_signature().is_none() {
            self.header.extensions.0.push(HeaderExtension::ClosureSignature(closure.signature));
        }
        self.close_account()
    }
}

pub(crate) fn validate_push_subscription(subscription: &PushSubscription) -> Result<(), ApiError> {
    let PushSubscription { endpoint, vapid_key } = subscription;
    ApiError::check_limit("endpoint length", endpoint.len(), MAX_PUSH_ENDPOINT_BYTES)?;
    ApiError::check_limit("vapid_key length", vapid_key.as_ref().map_or(0, |key| key.len()), 32)
}

pub(crate) fn validate_initial_settings(
    placement: &Placement,
    initial: &InitialSettings,
) -> Result<(), ApiError> {
    let InitialSettings { account, incarnation, settings } = initial;
    let route = &placement.route;
    if (*account, *incarnation) != (route.account, route.incarnation)
        || placement.initial_state.is_none()
    {
        let detail = format!(
            "settings for incarnation {incarnation} of {account} need its route and an initial_state"
        );
        return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
    }
    ApiError::check_limit(
        "blocked sender count",
        settings.blocked_senders.len(),
        MAX_PAGE_BLOCKED_SENDERS,
    )?;
    ApiError::check_limit(
        "push subscription count",
        settings.push_subscriptions.len(),
        MAX_ACTIVE_DEVICES,
    )?;
    settings.push_subscriptions.values().try_for_each(validate_push_subscription)
}
