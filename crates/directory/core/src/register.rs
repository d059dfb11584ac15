//! The directory's state machine for one account.

use vireo_protocol::{
    CommittedRoute, MAX_FLEET_HOP_COUNT, Register, RegisterOperation, RelayId, Route, Signed,
};

/// What an operation on a register needs to know about relays.
#[derive(Clone, Copy, Debug, Default)]
pub struct RegisterConditions {
    /// The home cannot be serving the account without knowing of the register's claim: a lease
    /// period has passed since its last renewal that did not carry that claim.
    pub is_lease_over: bool,
    /// The home is registered as closing.
    pub is_home_closing: bool,
    /// The caller is registered as closing.
    pub is_caller_closing: bool,
    /// The home and the caller have joined one fleet, each with a record that lists the other.
    pub is_same_fleet: bool,
}

/// Returns the register's value after the verified `operation` of `caller`, or none if unchanged.
/// `commit` adds the directory's signature.
pub fn apply_register_operation(
    current: Option<&Register>,
    caller: RelayId,
    operation: &RegisterOperation,
    conditions: RegisterConditions,
    commit: impl FnOnce(Signed<Route>) -> CommittedRoute,
) -> Option<Register> {
    let create_register = |route| Register::new(commit(route));
    let Some(current) = current else {
        let RegisterOperation::Create(route) = *operation else { return None };
        return (*route == Route::new(route.account, caller)).then(|| create_register(route));
    };
    let is_home = caller == current.route.home;
    let value = (current.route.rank(), current.fence_epoch);
    let void_release = || Register { fence_epoch: current.fence_epoch + 1, ..*current };
    match *operation {
        RegisterOperation::Read(_) | RegisterOperation::Create(_) => None,
        RegisterOperation::CommitMove { route, release } => {
            let is_released = release.account == route.account
                && (release.rank, release.fence_epoch) == value
                && (release.source, release.destination) == (current.get_source(), caller);
            let is_valid =
                is_released && route.home == caller && route.is_move_from(&current.route);
            let is_fleet_hop = conditions.is_same_fleet
                && route.hop.is_some_and(|hop| hop.count <= MAX_FLEET_HOP_COUNT);
            // Otherwise colluding homes could pass the account around, and each commit would
            // clear the claim that recovers it.
            let is_standby_allowed = (conditions.is_home_closing || is_fleet_hop)
                && !conditions.is_caller_closing
                && current.claim.is_none();
            // A refusal voids the release, so that the caller need not wait for the home to abort.
            let is_refused = route.standby && !is_standby_allowed;
            is_valid.then(|| if is_refused { void_release() } else { create_register(route) })
        }
        RegisterOperation::AbortMove { rank, fence_epoch, .. } => {
            (is_home && (rank, fence_epoch) == value).then(void_release)
        }
        RegisterOperation::Renew(route) => {
            (is_home && *route == current.route.move_to(caller)).then(|| create_register(route))
        }
        RegisterOperation::Claim(route) if *route != current.route.recover_at(caller) => None,
        RegisterOperation::Claim(route) if current.claim.is_none() => {
            Some(Register { claim: Some(route), ..*current })
        }
        RegisterOperation::Claim(route) => conditions.is_lease_over.then(|| create_register(route)),
        RegisterOperation::AcknowledgeClaim { version, .. } => {
            current.claim.filter(|claim| is_home && claim.version == version).map(create_register)
        }
    }
}
