//! Admits and revokes relays, and removes nodes, for a holder of the member key.

use vireo_directory_core::Caller;
use vireo_protocol::directory::{Admission, RemoveMember, SetAdmission};
use vireo_protocol::{ApiError, ErrorCode};
use vireo_replication::ReplicationError;

use super::{Service, create_unavailable_error};

impl Service {
    pub(super) async fn set_admission(
        &self,
        caller: Caller,
        request: SetAdmission,
    ) -> Result<(), ApiError> {
        self.authorize_administrator(caller)?;
        let (admission, action) = match request.is_admitted {
            true => (Admission::Admitted, "admit"),
            false => (Admission::Revoked, "revoke"),
        };
        self.run_audited(caller, action, request.relay.to_string(), move |transaction| {
            if request.is_admitted {
                transaction.reopen_relay(request.relay)?;
            }
            transaction.set_admission(request.relay, admission)
        })
        .await?;
        if request.is_admitted { Ok(()) } else { self.wait_for_witnesses(request.relay).await }
    }

    pub(super) async fn remove_member(
        &self,
        caller: Caller,
        request: RemoveMember,
    ) -> Result<(), ApiError> {
        self.authorize_administrator(caller)?;
        // The entry is first, because a leader that removes itself can write none afterwards.
        let address = &request.address;
        self.run_audited(caller, "remove-node", address.clone(), |_| Ok(())).await?;
        let members = self.replica.subscribe_status().borrow().members.clone();
        for member in members.iter().filter(|member| member.service_addresses.contains(address)) {
            self.replica.remove_member(&member.address).await.map_err(|error| match error {
                ReplicationError::NoQuorum(..) => {
                    ApiError::new(ErrorCode::InvalidRequest, error.to_string())
                }
                error => create_unavailable_error(error),
            })?;
        }
        Ok(())
    }

    pub fn authorize_administrator(&self, caller: Caller) -> Result<(), ApiError> {
        if !self.member_keys.is_accepted(caller.relay.0) {
            return Err(ApiError::new(
                ErrorCode::Unauthorized,
                "the request needs the member key; repeat it with the --config of a current node",
            ));
        }
        Ok(())
    }
}
