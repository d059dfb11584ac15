//! The exhaustive search passes on the production code and fails on mutants.

use vireo_sim::{Bounds, DirectoryMutant, Property, check_model};

const ONE_MESSAGE: Bounds = Bounds {
    message_count: 1,
    shared_body: false,
    sender_move_count: 0,
    recipient_move_count: 0,
    recovery_count: 0,
    outdated_routes: false,
    block_change_count: 0,
    operator_action_count: 0,
    skip_count: 0,
    invented_route_count: 0,
    stale_route_count: 0,
    invalid_message_count: 0,
    old_relay: false,
    sender_offer_count: 0,
    recipient_offer_count: 0,
    closing_count: 0,
    fleet: false,
    fleet_change_count: 0,
    directory_mutant: None,
    tick_count: 0,
    fault_count: 0,
};

const ONE_SKIP: Bounds = Bounds { message_count: 2, skip_count: 1, ..ONE_MESSAGE };

const TWO_COPIES: Bounds = Bounds { message_count: 2, shared_body: true, ..ONE_MESSAGE };

const OUTDATED_ROUTES: Bounds = Bounds { outdated_routes: true, recovery_count: 1, ..ONE_MESSAGE };

const ONE_HOP: Bounds =
    Bounds { message_count: 0, recipient_offer_count: 1, closing_count: 1, ..ONE_MESSAGE };

const ONE_FLEET_HOP: Bounds = Bounds { closing_count: 0, fleet: true, ..ONE_HOP };

#[test]
fn promises_hold_in_every_behavior() {
    for bounds in [
        Bounds { sender_move_count: 1, recipient_move_count: 1, ..ONE_MESSAGE },
        Bounds { sender_move_count: 1, tick_count: 1, ..ONE_MESSAGE },
        Bounds { recipient_move_count: 1, tick_count: 1, ..ONE_MESSAGE },
        Bounds { recipient_move_count: 1, fault_count: 1, ..ONE_MESSAGE },
        Bounds { message_count: 2, tick_count: 3, ..ONE_MESSAGE },
        Bounds { recipient_move_count: 1, recovery_count: 1, ..ONE_MESSAGE },
        Bounds { message_count: 2, recovery_count: 1, ..ONE_MESSAGE },
        Bounds { message_count: 2, block_change_count: 2, tick_count: 1, ..ONE_MESSAGE },
        Bounds { message_count: 2, ..OUTDATED_ROUTES },
        Bounds { recovery_count: 0, tick_count: 2, fault_count: 1, ..OUTDATED_ROUTES },
        Bounds { sender_move_count: 1, ..ONE_SKIP },
        Bounds { tick_count: 2, ..ONE_SKIP },
        Bounds { sender_move_count: 1, ..TWO_COPIES },
        Bounds { tick_count: 1, fault_count: 1, ..TWO_COPIES },
        Bounds { sender_move_count: 1, invented_route_count: 1, ..ONE_MESSAGE },
        Bounds { message_count: 1, ..ONE_HOP },
        Bounds { sender_offer_count: 1, closing_count: 1, ..ONE_MESSAGE },
        Bounds { recipient_move_count: 1, ..ONE_HOP },
        Bounds { recovery_count: 1, ..ONE_HOP },
        Bounds { recipient_move_count: 1, fault_count: 1, ..ONE_HOP },
        Bounds { tick_count: 1, ..ONE_HOP },
        Bounds { recipient_offer_count: 2, closing_count: 2, ..ONE_HOP },
        Bounds { message_count: 1, fleet_change_count: 1, ..ONE_FLEET_HOP },
        Bounds { recipient_move_count: 1, fault_count: 1, ..ONE_FLEET_HOP },
        Bounds { recipient_offer_count: 2, recovery_count: 1, ..ONE_FLEET_HOP },
        Bounds { fleet_change_count: 2, closing_count: 1, ..ONE_FLEET_HOP },
        Bounds { fleet_change_count: 1, tick_count: 1, ..ONE_FLEET_HOP },
    ] {
        let result = check_model(bounds, None);
        println!("{bounds:?}: {} states", result.state_count);
        assert_eq!(result.counterexample, None, "{bounds:?}");
        assert!(result.can_complete, "{bounds:?}");
    }
}

#[test]
#[cfg(debug_assertions)]
fn mutants_have_counterexamples() {
    use vireo_core::Mutant;
    for (mutant, bounds) in [
        (Mutant::NoCancelledCheck, Bounds { message_count: 2, tick_count: 4, ..ONE_MESSAGE }),
        (Mutant::HopOutranksOwnRoute, Bounds { recipient_move_count: 1, ..ONE_HOP }),
        (Mutant::NoPreviousKeyCheck, Bounds { message_count: 2, ..ONE_MESSAGE }),
        (Mutant::NoProbe, Bounds { message_count: 2, recovery_count: 1, ..ONE_MESSAGE }),
        (
            Mutant::AppendAfterExpiredKey,
            Bounds { message_count: 2, block_change_count: 2, ..ONE_MESSAGE },
        ),
        (Mutant::MoveOmitsSharedBody, Bounds { sender_move_count: 1, ..TWO_COPIES }),
        (Mutant::NoDestinationProbe, OUTDATED_ROUTES),
        (Mutant::NoSkippedKeyCheck, Bounds { sender_move_count: 1, ..ONE_SKIP }),
        (Mutant::CumulativeDelivered, ONE_SKIP),
        (Mutant::TrustUnsignedRoute, Bounds { invented_route_count: 1, ..ONE_MESSAGE }),
        (Mutant::CumulativeCancelled, Bounds { tick_count: 2, ..ONE_SKIP }),
        (Mutant::NoFlowFloorCheck, Bounds { tick_count: 2, ..ONE_MESSAGE }),
        (Mutant::RetireOnTimer, Bounds { tick_count: 2, ..ONE_MESSAGE }),
        (Mutant::ExpireTransmitted, Bounds { tick_count: 1, ..ONE_MESSAGE }),
        (
            Mutant::MoveOmitsFlowRecords,
            Bounds { recipient_move_count: 1, fault_count: 1, ..ONE_MESSAGE },
        ),
        (Mutant::MoveOmitsKeyRecords, Bounds { sender_move_count: 1, ..ONE_MESSAGE }),
        (
            Mutant::MoveOmitsTransmitted,
            Bounds { sender_move_count: 1, tick_count: 1, ..ONE_MESSAGE },
        ),
        (
            Mutant::UnfenceOnTimeout,
            Bounds { recipient_move_count: 1, tick_count: 1, ..ONE_MESSAGE },
        ),
    ] {
        assert!(check_model(bounds, Some(mutant)).counterexample.is_some(), "{mutant}");
    }
}

#[test]
#[cfg(debug_assertions)]
fn outcome_is_true_although_a_device_tags_an_invalid_signature() {
    use vireo_core::Mutant;
    let invalid = Bounds { invalid_message_count: 1, ..ONE_MESSAGE };
    let with_old_relay = Bounds { old_relay: true, ..invalid };
    let sender_move = Bounds { sender_move_count: 1, ..with_old_relay };
    let return_of_recipient = Bounds { recipient_move_count: 2, fault_count: 1, ..invalid };
    let stale_route =
        Bounds { sender_move_count: 1, stale_route_count: 1, tick_count: 1, ..invalid };
    for bounds in [
        stale_route,
        Bounds { message_count: 2, invalid_message_count: 2, ..invalid },
        Bounds { tick_count: 1, ..sender_move },
        Bounds { fault_count: 1, ..sender_move },
        Bounds { recipient_move_count: 1, ..sender_move },
        Bounds { recipient_move_count: 1, fault_count: 1, ..with_old_relay },
        Bounds { recipient_move_count: 1, tick_count: 1, ..with_old_relay },
        Bounds { sender_move_count: 2, ..invalid },
        return_of_recipient,
        Bounds { tick_count: 2, ..invalid },
        Bounds { recovery_count: 1, ..invalid },
    ] {
        let result = check_model(bounds, None);
        println!("{bounds:?}: {} states", result.state_count);
        assert_eq!(result.counterexample, None, "{bounds:?}");
        assert!(result.can_complete, "{bounds:?}");
    }
    for (mutant, bounds) in [
        (Mutant::ExpireRefusedEnvelope, sender_move),
        (Mutant::ExpireAppendedEnvelope, sender_move),
        (Mutant::ExportInvalidEnvelope, sender_move),
        (Mutant::ExpireTaggedEnvelope, return_of_recipient),
        (Mutant::TrustTagAfterRetirement, stale_route),
    ] {
        let property =
            check_model(bounds, Some(mutant)).counterexample.map(|found| found.0.property);
        assert_eq!(property, Some(Property::ExactlyOnce), "{mutant}");
    }
}

#[test]
fn outcome_is_true_although_operators_block_suspend_and_erase() {
    let one_action = Bounds { operator_action_count: 1, ..ONE_MESSAGE };
    for bounds in [
        Bounds { message_count: 2, operator_action_count: 2, ..ONE_MESSAGE },
        Bounds { message_count: 2, tick_count: 1, ..one_action },
        Bounds { tick_count: 2, fault_count: 1, ..one_action },
        Bounds { sender_move_count: 1, ..one_action },
        Bounds { recipient_move_count: 1, ..one_action },
        Bounds { recovery_count: 1, ..one_action },
    ] {
        let result = check_model(bounds, None);
        println!("{bounds:?}: {} states", result.state_count);
        assert_eq!(result.counterexample, None, "{bounds:?}");
        assert!(result.can_complete, "{bounds:?}");
    }
    #[cfg(debug_assertions)]
    for (mutant, bounds) in [
        (vireo_core::Mutant::WithdrawTransmitted, one_action),
        (vireo_core::Mutant::EraseFlowRecords, Bounds { fault_count: 1, ..one_action }),
    ] {
        let property =
            check_model(bounds, Some(mutant)).counterexample.map(|found| found.0.property);
        assert_eq!(property, Some(Property::ExactlyOnce), "{mutant}");
    }
}

#[test]
fn each_condition_of_the_directory_is_necessary() {
    let fleet_change = Bounds { fleet_change_count: 1, ..ONE_FLEET_HOP };
    for (mutant, bounds, expected) in [
        (DirectoryMutant::OpenSource, ONE_HOP, Property::AccountControl),
        (
            DirectoryMutant::ClosingDestination,
            Bounds { closing_count: 2, ..ONE_HOP },
            Property::AccountControl,
        ),
        (
            DirectoryMutant::PendingClaim,
            Bounds { recovery_count: 1, ..ONE_HOP },
            Property::AccountControl,
        ),
        (DirectoryMutant::VoidRelease, Bounds { tick_count: 1, ..ONE_HOP }, Property::SingleHome),
        (DirectoryMutant::OpenSource, ONE_FLEET_HOP, Property::AccountControl),
        (DirectoryMutant::UnlistedDestination, fleet_change, Property::AccountControl),
        (DirectoryMutant::UnlistedSource, fleet_change, Property::AccountControl),
        (DirectoryMutant::OtherFleet, fleet_change, Property::AccountControl),
        (
            DirectoryMutant::ClosingDestination,
            Bounds { closing_count: 1, ..ONE_FLEET_HOP },
            Property::AccountControl,
        ),
        (
            DirectoryMutant::PendingClaim,
            Bounds { recovery_count: 1, ..ONE_FLEET_HOP },
            Property::AccountControl,
        ),
        (
            DirectoryMutant::VoidRelease,
            Bounds { tick_count: 1, ..ONE_FLEET_HOP },
            Property::SingleHome,
        ),
    ] {
        let result = check_model(Bounds { directory_mutant: Some(mutant), ..bounds }, None);
        assert_eq!(
            result.counterexample.map(|(violation, _)| violation.property),
            Some(expected),
            "{mutant:?}"
        );
    }
}
