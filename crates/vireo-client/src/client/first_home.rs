//! An account key signs one first route only.
//!
//! During a repair, the directory registers an account although a missing relay may have registered
//! it before. Two first routes would then give it two homes.

use serde::{Deserialize, Serialize};
use vireo_protocol::RelayId;

use super::{IncompleteProfile, create_account_identity};
use crate::Result;
use crate::profile::properties::{Location, Property};
use crate::session::Federation;

/// The home in the account's first route. Stored before that route is signed.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct FirstHome(RelayId);

impl Property for FirstHome {
    const NAME: &'static str = "first_home";
}

impl IncompleteProfile {
    /// Returns the account's home if an interrupted call has registered it elsewhere than at `home`.
    ///
    /// Otherwise the account key may sign a first route to `home`. If it has signed another, it is
    /// replaced: no caller has learned of that account.
    pub(super) async fn reserve_first_home(
        &mut self,
        federation: &Federation,
        home: RelayId,
    ) -> Result<Option<RelayId>> {
        let first = self.profile.read(FirstHome::load).await?;
        // An earlier release has not stored the home to which it may have signed a route.
        let mut is_unknown = first.is_none() && !self.is_new_identity;
        if is_unknown || first.is_some_and(|first| first.0 != home) {
            match federation.look_up_route(self.identity.account).await {
                Ok(Some(route)) if route.home != home => return Ok(Some(route.home)),
                result => is_unknown &= result.is_err(),
            }
        }
        let is_other =
            move |first: Option<FirstHome>| first.map_or(is_unknown, |first| first.0 != home);
        let (mut identity, federation_id) = (self.identity.clone(), federation.id());
        let reserve = self.profile.write(move |database| {
            if is_other(FirstHome::load(database)?) {
                match Location::load(database)? {
                    None => identity = create_account_identity(database)?,
                    Some(location) if location.federation.id == federation_id => {
                        return Ok((identity, Some(location.home)));
                    }
                    // Another federation's route does not compete with this one.
                    Some(_) => {}
                }
            }
            FirstHome(home).store(database)?;
            Ok((identity, None))
        });
        let registered_home;
        (self.identity, registered_home) = reserve.await?;
        self.profile.expected_device_seed = Some(self.identity.device_seed);
        Ok(registered_home)
    }
}
