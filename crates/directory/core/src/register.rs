//! The directory's state machine for one account.

use vireo_protocol::{CommittedRoute, Register, RegisterOperation, RelayId, Route, Signed};

/// Returns the register's value after the verified `operation` of `caller`, or none if unchanged.
///
/// `is_lease_over` says that the home cannot be serving the account without knowing of
/// `current.claim`: a lease period has passed since its last renewal that did not carry that claim.
/// It matters only to `Claim`, and only once the register holds a claim. `commit` adds the
/// directory's signature.
pub fn apply_register_operation(
    current: Option<&Register>,
    caller: RelayId,
    operation: &RegisterOperation,
    is_lease_over: bool,
    commit: impl FnOnce(Signed<Route>) -> CommittedRoute,
) -> Option<Register> {
    let create_register = |route| Register { route: commit(route), fence_epoch: 0, claim: None };
    let Some(current) = current else {
        let RegisterOperation::Create(route) = *operation else { return None };
        return (*route == Route::new(route.account, caller)).then(|| create_register(route));
    };
    let is_home = caller == current.route.home;
    let value = (current.route.version, current.fence_epoch);
    match *operation {
        RegisterOperation::Read(_) | RegisterOperation::Create(_) => None,
        RegisterOperation::CommitMove { route, release } => {
            let is_released = release.account == route.account
                && (release.version, release.fence_epoch) == value
                && (release.source, release.destination) == (current.route.home, caller);
            let is_valid =
                is_released && route.home == caller && route.is_move_from(&current.route);
            is_valid.then(|| create_register(route))
        }
        RegisterOperation::AbortMove { version, fence_epoch, .. } => (is_home
            && (version, fence_epoch) == value)
            .then(|| Register { fence_epoch: fence_epoch + 1, ..*current }),
        RegisterOperation::Renew(route) => {
            (is_home && *route == current.route.move_to(caller)).then(|| create_register(route))
        }
        RegisterOperation::Claim(route) if *route != current.route.recover_at(caller) => None,
        RegisterOperation::Claim(route) if current.claim.is_none() => {
            Some(Register { claim: Some(route), ..*current })
        }
        RegisterOperation::Claim(route) => is_lease_over.then(|| create_register(route)),
        RegisterOperation::AcknowledgeClaim { version, .. } => {
            current.claim.filter(|claim| is_home && claim.version == version).map(create_register)
        }
    }
}
