//! The fleets of relays, inside which an account can hop although its home stays open.
//!
//! A repair does not restore these rows, because each cell joins again every minute.

use vireo_protocol::{FleetRecord, RelayId, Signed};
use vireo_state::prefixes::directory as prefixes;
use vireo_state::{Key, ReadError, RowSource};

use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// See [`vireo_protocol::directory::JoinFleet`]. `record` is verified for `relay`.
    pub fn join_fleet(
        &mut self,
        relay: RelayId,
        record: Signed<FleetRecord>,
    ) -> Result<(), RequestError> {
        self.authorize_relay(relay)?;
        let stored = read_fleet(self.state, relay)?;
        if stored
            .is_none_or(|stored| stored.fleet != record.fleet || stored.version < record.version)
        {
            FLEETS.join(&relay.0).write(self.state, &record);
        }
        Ok(())
    }

    pub(crate) fn is_same_fleet(
        &mut self,
        home: RelayId,
        caller: RelayId,
    ) -> Result<bool, ReadError> {
        let Some(home_record) = read_fleet(self.state, home)? else { return Ok(false) };
        let caller_record = read_fleet(self.state, caller)?;
        Ok(caller_record.is_some_and(|record| home_record.is_shared_with(home, &record, caller)))
    }
}

/// Returns the record with which `relay` has last joined a fleet.
pub fn read_fleet(
    source: &mut (impl RowSource + ?Sized),
    relay: RelayId,
) -> Result<Option<Signed<FleetRecord>>, ReadError> {
    FLEETS.join(&relay.0).read(source)
}

const FLEETS: Key<Signed<FleetRecord>> = Key::new(prefixes::FLEETS);

#[cfg(test)]
mod tests {
    use vireo_protocol::{
        CommittedRoute, Hop, MAX_FLEET_HOP_COUNT, Register, RegisterOperation, Release, Route,
    };

    use super::*;
    use crate::tests::{TestDirectory, create_key};
    use crate::{RegisterConditions, apply_register_operation};

    #[test]
    fn delayed_record_does_not_list_a_removed_cell_again() {
        let mut directory = TestDirectory::with_claim();
        let (key, [first, second]) =
            (create_key(20), [21, 22].map(|seed| create_key(seed).to_id()));
        let mut transaction = directory.begin_transaction();
        for (relay, version, cells, expected) in [
            (first, 1, vec![first, second], false),
            (second, 1, vec![first, second], true),
            (first, 2, vec![first], false),
            (first, 1, vec![first, second], false),
        ] {
            let record = FleetRecord { fleet: key.to_id(), version, url: String::new(), cells };
            transaction.join_fleet(relay, key.sign(key.to_id(), record)).unwrap();
            assert_eq!(transaction.is_same_fleet(first, second), Ok(expected));
            assert_eq!(transaction.is_same_fleet(second, first), Ok(expected));
        }
    }

    #[test]
    fn fleet_cannot_use_a_standby_route_or_the_hops_that_drains_need() {
        let (key, [source, destination]) =
            (create_key(20), [21, 22].map(|seed| create_key(seed).to_id()));
        let commit = |route| CommittedRoute::sign(route, &key);
        let is_committed = |current: Route, next: Route| {
            let (account, rank) = (current.account, current.rank());
            let release = key.sign(
                key.to_id(),
                Release {
                    account,
                    rank,
                    fence_epoch: 0,
                    source,
                    destination,
                    digest: vireo_protocol::Digest([0; 32]),
                },
            );
            let operation =
                RegisterOperation::CommitMove { route: key.sign(key.to_id(), next), release };
            let register = Register::new(commit(key.sign(key.to_id(), current)));
            let conditions =
                RegisterConditions { is_same_fleet: true, ..RegisterConditions::default() };
            let result = apply_register_operation(
                Some(&register),
                destination,
                &operation,
                conditions,
                commit,
            );
            result.unwrap().route.home == destination
        };
        let first = Route::new(key.to_id(), source);
        assert!(!is_committed(first, Route { standby: true, ..first.move_to(destination) }));
        for (count, expected) in [(MAX_FLEET_HOP_COUNT - 1, true), (MAX_FLEET_HOP_COUNT, false)] {
            let current =
                Route { standby: true, hop: Some(Hop { count, any_relay: true }), ..first };
            assert_eq!(is_committed(current, current.hop_to(destination, true).unwrap()), expected);
        }
    }
}
