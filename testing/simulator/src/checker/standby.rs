//! The conditions under which an account moves without a request of its own.

use std::collections::BTreeSet;

use vireo_core::Output;
use vireo_protocol::{AccountId, ApiError, ErrorCode, PeerMessage, Register, RelayId, RouteRank};

use super::{CheckResult, ensure};
use crate::directory::Registers;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StandbyChecker {
    offers: BTreeSet<(AccountId, RelayId, RelayId)>,
}

impl StandbyChecker {
    pub fn observe_output(&mut self, source: RelayId, output: &Output) {
        if let Output::Send { peer, message: PeerMessage::OfferMove { route, .. } } = output {
            self.offers.insert((route.account, source, *peer));
        }
    }

    /// Checks the change of a register from `previous` to `next`.
    pub fn check_transition(
        &self,
        previous: Option<Register>,
        next: Option<Register>,
        Registers { closing_relays, fleets, .. }: &Registers,
    ) -> CheckResult {
        let (Some(previous), Some(next)) = (previous, next) else { return Ok(()) };
        let (source, route) = (previous.route.home, next.route.route);
        if route == *previous.route || !route.standby {
            return Ok(());
        }
        let find_fleet = |relay, other| {
            fleets
                .get(&relay)
                .filter(|record| record.cells.contains(&other))
                .map(|record| record.fleet)
        };
        let fleet = find_fleet(source, route.home).filter(|_| route.hop.is_some());
        ensure!(
            closing_relays.contains(&source)
                || (fleet.is_some() && fleet == find_fleet(route.home, source)),
            AccountControl,
            "{route:?} left an open relay and its fleet"
        );
        ensure!(
            !closing_relays.contains(&route.home),
            AccountControl,
            "{route:?} names a closing relay"
        );
        ensure!(previous.claim.is_none(), AccountControl, "{route:?} cleared {:?}", previous.claim);
        ensure!(
            self.offers.contains(&(route.account, source, route.home)),
            AccountControl,
            "{source} never offered {route:?}"
        );
        let RouteRank { version, hop_count } = previous.route.rank();
        ensure!(
            route.hop.is_none() || route.rank() == RouteRank { version, hop_count: hop_count + 1 },
            AccountControl,
            "{route:?} is not the next hop of {:?}",
            previous.route.route
        );
        Ok(())
    }

    /// Checks that only another route of the account's own defeats its route of `version`.
    pub fn check_refusal(version: u64, error: &ApiError) -> CheckResult {
        let winner = error.route.as_ref().filter(|_| error.code == ErrorCode::RouteConflict);
        ensure!(
            winner.is_none_or(|winner| winner.version >= version),
            AccountControl,
            "version {version} lost against {winner:?}"
        );
        Ok(())
    }
}
