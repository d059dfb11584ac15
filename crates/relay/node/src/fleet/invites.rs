//! The invites of a fleet, which its first cell stores and redeems for the others.

use std::time::Duration;

use vireo_protocol::node_query::{NodeAnswer, NodeQuery};
use vireo_protocol::{AccountId, ApiError, ErrorCode};

use crate::Relay;

impl Relay {
    pub(crate) async fn redeem_own_or_fleet_invite(
        &self,
        code: &str,
        account: AccountId,
    ) -> Result<(), ApiError> {
        let result = self.get_leader()?.invites.redeem_code(code, account).await;
        let first_cell = self.fleet.get_record().map(|record| record.cells[0]);
        match (result, first_cell.filter(|&cell| cell != self.id)) {
            (Err(error), Some(cell))
                if error.code == ErrorCode::NotAdmitted && code.len() <= MAX_CODE_BYTES =>
            {
                let _permit = self.fleet.redemption_permits.try_acquire().map_err(|_| {
                    ApiError::new(ErrorCode::Overloaded, "too many invite codes are being checked")
                })?;
                let query = NodeQuery::RedeemInvite { code: code.to_owned(), account };
                match self.query_peer(cell, query, ANSWER_TIMEOUT).await {
                    Some(NodeAnswer::Redemption(result)) => result,
                    _ => Err(ApiError::new(
                        ErrorCode::Unavailable,
                        "the cell with the fleet's invites is unreachable",
                    )),
                }
            }
            (result, _) => result,
        }
    }
}

/// Each opens a connection to every node of the first cell.
pub(super) const MAX_CONCURRENT_REDEMPTIONS: usize = 32;
/// A code has 32 digits, which may have white space around them.
const MAX_CODE_BYTES: usize = 256;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);
