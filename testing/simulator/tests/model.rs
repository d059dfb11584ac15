//! The exhaustive search passes on the production code and fails on mutants.

use vireo_sim::{Bounds, check_model};

const ONE_MESSAGE: Bounds = Bounds {
    message_count: 1,
    sender_move_count: 0,
    recipient_move_count: 0,
    recovery_count: 0,
    tick_count: 0,
    fault_count: 0,
};

#[test]
fn promises_hold_in_every_behavior() {
    for bounds in [
        Bounds { sender_move_count: 1, recipient_move_count: 1, ..ONE_MESSAGE },
        Bounds { sender_move_count: 1, tick_count: 1, ..ONE_MESSAGE },
        Bounds { recipient_move_count: 1, tick_count: 1, ..ONE_MESSAGE },
        Bounds { recipient_move_count: 1, fault_count: 1, ..ONE_MESSAGE },
        Bounds { message_count: 2, tick_count: 3, ..ONE_MESSAGE },
        Bounds { recipient_move_count: 1, recovery_count: 1, ..ONE_MESSAGE },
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
        (Mutant::NoPreviousKeyCheck, Bounds { message_count: 2, ..ONE_MESSAGE }),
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
