//! Account settings: standby routes, blocked senders, wake-up endpoints and closure.

use vireo_protocol::limits::{MAX_BLOCKED_SENDERS, MAX_PUSH_ENDPOINT_BYTES};
use vireo_protocol::{
    AccountId, AccountResponse, ApiError, DeviceId, ErrorCode, PushSubscription, Route, Signed,
    check_standby_route_count,
};

use super::{AccountTransaction, RequestResult};
use crate::Result;

impl AccountTransaction<'_> {
    /// Returns the standby routes that are valid for the account's current route.
    pub fn read_standby_routes(&mut self) -> Result<Vec<Signed<Route>>> {
        let mut routes = self.transaction.read_or_default(&self.storage.standby_routes_key())?;
        routes.retain(|route| route.is_move_from(&self.route));
        Ok(routes)
    }

    pub(super) fn set_standby_routes(&mut self, routes: Vec<Signed<Route>>) -> RequestResult {
        validate_standby_routes(&self.route, &routes)?;
        self.transaction.write_row(&self.storage.standby_routes_key(), &routes);
        Ok(AccountResponse::Done)
    }

    pub fn is_sender_blocked(&mut self, sender: AccountId) -> Result<bool> {
        Ok(self.header.blocked_sender_count > 0
            && self.transaction.read_row(&self.storage.blocked_sender_key(sender))?.is_some())
    }

    pub(super) fn set_blocked(&mut self, sender: AccountId, blocked: bool) -> RequestResult {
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

    /// A closed account still resolves its saved messages, and its devices can read to the end.
    pub(super) fn close_account(&mut self) -> RequestResult {
        self.header.is_closed = true;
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
