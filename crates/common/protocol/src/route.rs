//! Routes: which relay is an account's home.

use std::ops::Deref;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::MAX_STANDBY_ROUTES;
use crate::{
    AccountId, ApiError, RelayId, SecretKey, Signable, Signature, SignatureChecks, Signed, Verify,
};

/// An account's choice of home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Route {
    /// The account, which signs the route.
    pub account: AccountId,
    /// 1 at registration; each move or recovery adds 1.
    pub version: u64,
    /// 1 at registration; each recovery adds 1.
    pub incarnation: u64,
    /// The relay that holds the account at this version.
    pub home: RelayId,
    /// If true, the previous home honors the route only while it is draining.
    pub standby: bool,
}

impl Route {
    /// Returns the route that registers `account` at `home`.
    pub fn new(account: AccountId, home: RelayId) -> Self {
        Self { account, version: 1, incarnation: 1, home, standby: false }
    }

    /// Returns the route that moves the account to `home`.
    pub fn move_to(self, home: RelayId) -> Self {
        Self { version: self.version + 1, home, standby: false, ..self }
    }

    /// Returns the route that recovers the account at `home`.
    pub fn recover_at(self, home: RelayId) -> Self {
        Self { incarnation: self.incarnation + 1, ..self.move_to(home) }
    }

    /// Returns whether this route is a move, standby or not, from `current`.
    pub fn is_move_from(&self, current: &Self) -> bool {
        Self { standby: false, ..*self } == current.move_to(self.home)
    }
}

impl Signable for Route {
    const DOMAIN: &'static str = "vireo/route/1";

    fn get_signer(&self) -> [u8; 32] {
        self.account.0
    }

    fn list_authorized_keys(&self) -> impl IntoIterator<Item = [u8; 32]> {
        [self.home.0]
    }
}

/// Checks the length of a list of standby routes.
pub fn check_standby_route_count(routes: &[Signed<Route>]) -> Result<(), ApiError> {
    ApiError::check_limit("standby route count", routes.len(), MAX_STANDBY_ROUTES)
}

/// A route that the directory has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct CommittedRoute {
    /// The route.
    pub route: Route,
    /// The account's signature of `route`.
    pub account_signature: Signature,
    /// The directory's signature of `route`.
    pub directory_signature: Signature,
}

impl CommittedRoute {
    const DOMAIN: &'static str = "vireo/committed-route/1";

    /// Adds the directory's signature to `route`.
    pub fn sign(route: Signed<Route>, directory_key: &SecretKey) -> Self {
        let directory_signature =
            directory_key.sign_detached(Self::DOMAIN, directory_key.to_id(), &route.record);
        Self { route: route.record, account_signature: route.signature, directory_signature }
    }
}

impl Deref for CommittedRoute {
    type Target = Route;

    fn deref(&self) -> &Route {
        &self.route
    }
}

impl Verify for CommittedRoute {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        Signed { record: self.route, signature: self.account_signature }.add_checks(checks);
        checks.add_signature(
            Self::DOMAIN,
            checks.federation().0,
            &self.route,
            self.directory_signature,
        );
    }
}
