//! The lookups that devices use too, on any platform.

use vireo_protocol::directory::{Consistency, ReadRelay, ReadRoutes, RelayRecord};
use vireo_protocol::limits::MAX_LOOKUP_ACCOUNTS;
use vireo_protocol::{AccountId, CommittedRoute, RelayDescriptor, RelayId, Route, Signed, Verify};

use crate::{DirectoryClient, DirectoryError};

impl DirectoryClient {
    /// Returns the current route of `account`, with verified signatures.
    pub async fn look_up_route(
        &self,
        account: AccountId,
    ) -> Result<Option<CommittedRoute>, DirectoryError> {
        let route = self.read_routes(&[account], Consistency::Linearizable).await?[0];
        Ok(route.verify(self.federation)?.into_inner())
    }

    /// Returns a route of each account, in order. The caller verifies the signatures.
    ///
    /// A route may be out of date. The leader confirms the absence of a route, and replaces each
    /// one for which `is_superseded` returns true.
    pub async fn look_up_routes(
        &self,
        accounts: &[AccountId],
        is_superseded: impl Fn(&Route) -> bool,
    ) -> Result<Vec<Option<CommittedRoute>>, DirectoryError> {
        let mut routes = self.read_routes(accounts, Consistency::Stale).await?;
        let (missing_accounts, missing_routes): (Vec<AccountId>, Vec<_>) = accounts
            .iter()
            .zip(&mut routes)
            .filter(|(_, route)| route.is_none_or(|route| is_superseded(&route.route)))
            .unzip();
        let confirmed = self.read_routes(&missing_accounts, Consistency::Linearizable).await?;
        missing_routes.into_iter().zip(confirmed).for_each(|(slot, route)| *slot = route);
        Ok(routes)
    }

    /// Returns the verified descriptor of `relay`, which may be out of date. `None` is confirmed by
    /// the leader: the relay is not admitted or has never started.
    pub async fn get_descriptor(
        &self,
        relay: RelayId,
    ) -> Result<Option<Signed<RelayDescriptor>>, DirectoryError> {
        for consistency in [Consistency::Stale, Consistency::Linearizable] {
            let record = self.read_relay(relay, consistency).await?;
            if let Some(descriptor) = record.and_then(|record| record.descriptor) {
                return Ok(Some(descriptor));
            }
        }
        Ok(None)
    }

    /// Returns a route of each account, in order. The caller verifies the signatures. With
    /// [`Consistency::Stale`], `None` does not prove that an account is unregistered.
    pub async fn read_routes(
        &self,
        accounts: &[AccountId],
        consistency: Consistency,
    ) -> Result<Vec<Option<CommittedRoute>>, DirectoryError> {
        let mut routes = Vec::with_capacity(accounts.len());
        for chunk in accounts.chunks(MAX_LOOKUP_ACCOUNTS) {
            let request = ReadRoutes { accounts: chunk.to_vec(), consistency };
            routes.extend(check_length(self.execute_request(request).await?, chunk.len())?);
        }
        let mut pairs = accounts.iter().zip(&routes);
        if pairs.any(|(&account, route)| route.is_some_and(|route| route.account != account)) {
            return Err(DirectoryError::UnexpectedResponse);
        }
        Ok(routes)
    }

    /// Returns the record of `relay`, with a verified descriptor.
    pub async fn read_relay(
        &self,
        relay: RelayId,
        consistency: Consistency,
    ) -> Result<Option<RelayRecord>, DirectoryError> {
        let record = self.execute_request(ReadRelay { relay, consistency }).await?;
        let descriptor = record.as_ref().and_then(|record| record.descriptor.as_ref());
        if descriptor.is_some_and(|descriptor| descriptor.relay != relay) {
            return Err(DirectoryError::UnexpectedResponse);
        }
        descriptor.verify(self.federation)?;
        Ok(record)
    }
}

pub(crate) fn check_length<T>(items: Vec<T>, expected: usize) -> Result<Vec<T>, DirectoryError> {
    if items.len() == expected { Ok(items) } else { Err(DirectoryError::UnexpectedResponse) }
}
