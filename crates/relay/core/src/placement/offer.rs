//! Both sides of an offer, which starts a move that the account has authorized in advance.

use std::time::Duration;

use vireo_protocol::{CommittedRoute, PeerMessage, Placement, RelayId, Route, Signed};

use super::PlacementHandler;
use crate::account::separate_refusal;
use crate::store::AccountEntry;
use crate::{Result, Rule};

/// The relays that may pull an account with a standby route.
///
/// A committed hop publishes a signature that is valid for the next one, so the signature alone
/// would let any relay take the account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Offers {
    destinations: Vec<RelayId>,
    pub expires_at: Duration,
}

impl PlacementHandler<'_> {
    /// Offers the account to `destination`, if it is active and has authorized that.
    pub fn offer_move(&mut self, entry: &AccountEntry, destination: RelayId) -> Result {
        let Some(hosting) = entry.get_active_hosting() else { return Ok(()) };
        let route = self
            .transaction
            .with_account(hosting, |account| account.find_standby_route(destination))?;
        let Some(route) = route else { return Ok(()) };
        let offers = self.offers.get_or_insert_default();
        offers.destinations.retain(|earlier| *earlier != destination);
        offers.destinations.insert(0, destination);
        offers.destinations.truncate(MAX_OFFERS_PER_ACCOUNT);
        offers.expires_at = self.transaction.runtime.uptime + OFFER_RETENTION;
        self.transaction.record_rule(Rule::MoveOffered);
        let offer = PeerMessage::OfferMove { route, current: Box::new(hosting.route) };
        self.transaction.send_message(destination, offer);
        Ok(())
    }

    /// Accepts an offer only from the account's home, which is the relay that was admitted.
    pub fn handle_move_offer(
        &mut self,
        mut entry: AccountEntry,
        peer: RelayId,
        route: Signed<Route>,
        current: &CommittedRoute,
    ) -> Result {
        let placement = Placement { route, initial_state: None };
        if route.standby
            && route.is_move_from(current)
            && current.home == peer
            && separate_refusal(self.admit_placement(&entry, &placement))?.is_ok()
        {
            self.start_placement(&mut entry, &placement, None)?;
        }
        Ok(())
    }

    pub(super) fn is_offered_to(&self, destination: RelayId) -> bool {
        #[cfg(feature = "mutants")]
        if crate::Mutant::ExportWithoutOffer.is_enabled(&self.transaction) {
            return true;
        }
        self.offers.as_ref().is_some_and(|offers| offers.destinations.contains(&destination))
    }
}

/// A slow destination can still accept after the drain has tried this many others.
const MAX_OFFERS_PER_ACCOUNT: usize = 8;
const OFFER_RETENTION: Duration = Duration::from_secs(30);
