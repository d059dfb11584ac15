//! Account settings: standby routes, blocked senders, wake-up endpoints and closure.

use vireo_protocol::limits::{MAX_BLOCKED_SENDERS, MAX_PUSH_ENDPOINT_BYTES};
use vireo_protocol::{
    AccountId, AccountResponse, ApiError, DeviceId, ErrorCode, PushSubscription, Route, Signed,
    check_standby_route_count,
};

use super::{Account, RequestResult};
use crate::Result;
use crate::partition::Step;

impl Step<'_> {
    /// Returns the standby routes that are valid for the account's current route.
    pub fn read_standby_routes(&mut self, account: &Account) -> Result<Vec<Signed<Route>>> {
        let mut routes = self.read_or_default(&account.storage.standby_routes_key())?;
        routes.retain(|route| route.is_move_from(&account.route));
        Ok(routes)
    }

    pub(super) fn set_standby_routes(
        &mut self,
        account: &Account,
        routes: Vec<Signed<Route>>,
    ) -> RequestResult {
        validate_standby_routes(&account.route, &routes)?;
        self.write_row(&account.storage.standby_routes_key(), &routes);
        Ok(AccountResponse::Done)
    }

    pub fn is_sender_blocked(&mut self, account: &Account, sender: AccountId) -> Result<bool> {
        Ok(account.header.blocked_sender_count > 0
            && self.read_row(&account.storage.blocked_sender_key(sender))?.is_some())
    }

    pub(super) fn set_blocked(
        &mut self,
        account: &mut Account,
        sender: AccountId,
        blocked: bool,
    ) -> RequestResult {
        if self.is_sender_blocked(account, sender)? != blocked {
            let key = account.storage.blocked_sender_key(sender);
            if blocked {
                let count = account.header.blocked_sender_count + 1;
                ApiError::check_limit(
                    "blocked sender count",
                    count as usize,
                    MAX_BLOCKED_SENDERS as usize,
                )?;
                account.header.blocked_sender_count = count;
                self.write_row(&key, &());
            } else {
                account.header.blocked_sender_count -= 1;
                self.delete_row(&key);
            }
            self.save_header(account);
        }
        Ok(AccountResponse::Done)
    }

    pub(super) fn set_push_subscription(
        &mut self,
        account: &mut Account,
        device: DeviceId,
        subscription: Option<PushSubscription>,
    ) -> RequestResult {
        subscription.iter().try_for_each(validate_push_subscription)?;
        let key = account.storage.push_subscriptions_key();
        let mut subscriptions = self.read_or_default(&key)?;
        subscriptions.retain(|(subscribed_device, _)| *subscribed_device != device);
        subscriptions.extend(subscription.map(|subscription| (device, subscription)));
        self.write_row(&key, &subscriptions);
        account.header.has_push_subscriptions = !subscriptions.is_empty();
        self.save_header(account);
        Ok(AccountResponse::Done)
    }

    /// A closed account still resolves its saved messages, and its devices can read to the end.
    pub(super) fn close_account(&mut self, account: &mut Account) -> RequestResult {
        account.header.is_closed = true;
        self.save_header(account);
        Ok(AccountResponse::Done)
    }
}

pub(crate) fn validate_push_subscription(subscription: &PushSubscription) -> Result<(), ApiError> {
    let PushSubscription { endpoint, vapid_key } = subscription;
    ApiError::check_limit("endpoint length", endpoint.len(), MAX_PUSH_ENDPOINT_BYTES)?;
    ApiError::check_limit("vapid_key length", vapid_key.as_ref().map_or(0, |key| key.len()), 32)
}

pub(crate) fn validate_standby_routes(
    current: &Route,
    routes: &[Signed<Route>],
) -> Result<(), ApiError> {
    check_standby_route_count(routes)?;
    if routes
        .iter()
        .all(|route| route.standby && route.home != current.home && route.is_move_from(current))
    {
        return Ok(());
    }
    let detail = format!(
        "a standby route needs the standby flag, another home, incarnation {} and the version after {}",
        current.incarnation, current.version
    );
    Err(ApiError::new(ErrorCode::InvalidRequest, detail))
}
