//! A standby policy authorizes exactly the hops that it describes.

use vireo_protocol::limits::{MAX_HOP_COUNT, MAX_ROUTE_VERSION};
use vireo_protocol::*;

#[test]
fn signature_of_a_hop_is_valid_only_for_its_version_and_its_homes() {
    let (federation, route) = (create_key(1).to_id(), create_route());
    let [preferred_home, other_home] = [4, 5].map(|seed| create_key(seed).to_id());
    let preferences = StandbyPreferences { preferred_homes: vec![preferred_home], any_relay: true };
    let policy = StandbyPolicy::sign(&create_key(2), federation, route, &preferences);
    AccountRequest::SetStandbyPolicy(policy.clone()).verify(federation).unwrap();
    assert_eq!(policy.derive_route(&route.move_to(route.home), preferred_home), None);
    for (home, any_relay) in [(preferred_home, false), (other_home, true)] {
        let Signed { record: hop, signature } = policy.derive_route(&route, home).unwrap();
        for (record, expected) in [
            (hop, true),
            (Route { hop: Some(Hop { count: 9, any_relay }), ..hop }, true),
            (Route { home: create_key(6).to_id(), ..hop }, any_relay),
            (Route { home: RelayId([0; 32]), ..hop }, false),
            (Route { hop: Some(Hop { count: 1, any_relay: !any_relay }), ..hop }, false),
            (Route { hop: None, ..hop }, false),
            (Route { version: 2, ..hop }, false),
            (Route { incarnation: 2, ..hop }, false),
        ] {
            assert_eq!(
                Signed { record, signature }.verify(federation).is_ok(),
                expected,
                "{record:?}"
            );
        }
    }
}

#[test]
fn policy_with_an_invalid_hop_signature_is_refused() {
    let (federation, key) = (create_key(1).to_id(), create_key(2));
    let policy = StandbyPolicy::sign(&key, federation, create_route(), &Default::default()).record;
    let policy = key.sign(federation, StandbyPolicy { version: 2, ..policy });
    assert!(AccountRequest::SetStandbyPolicy(policy).verify(federation).is_err());
}

#[test]
fn every_hop_round_trips_and_ranks_below_the_next_version() {
    let mut route = Route { version: MAX_ROUTE_VERSION - 1, ..create_route() };
    let next = route.move_to(RelayId([9; 32]));
    while let Some(hop) = route.hop_to(RelayId(route.home.0.map(|byte| !byte)), true) {
        assert!(route.rank() < hop.rank() && hop.rank() < next.rank());
        assert!(hop.is_move_from(&route) && next.is_move_from(&hop));
        assert_eq!(
            decode::<(Route, RouteRank)>(&encode(&(hop, hop.rank()))).unwrap(),
            (hop, hop.rank())
        );
        assert_eq!(serde_json::from_value::<Route>(serde_json::json!(hop)).unwrap(), hop);
        route = hop;
    }
    assert_eq!(route.rank().hop_count, MAX_HOP_COUNT);
    for (count, standby) in [(0, true), (MAX_HOP_COUNT + 1, true), (1, false)] {
        let invalid = Route { standby, hop: Some(Hop { count, any_relay: true }), ..route };
        assert!(
            serde_json::from_value::<Route>(serde_json::json!(invalid)).is_err(),
            "{invalid:?}"
        );
    }
}

fn create_route() -> Route {
    Route::new(create_key(2).to_id(), create_key(3).to_id())
}

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}
