//! Fleets: the relays of one operator that users reach under one URL.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, ErrorCode, FederationId, FleetId, RelayId, Signable, Signed, Verify};

/// Maximum number of cells of a fleet.
pub const MAX_CELL_COUNT: usize = 256;
/// The highest hop count of a hop inside a fleet, which leaves the other half for drains.
pub const MAX_FLEET_HOP_COUNT: u16 = 1024;
const MAX_URL_BYTES: usize = 512;

/// The cells of a fleet. A listed relay is a member only if it presents such a record itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct FleetRecord {
    /// The fleet, which signs the record.
    pub fleet: FleetId,
    /// A record replaces one of a lower version.
    pub version: u64,
    /// The `https://` URL at which users register.
    pub url: String,
    /// The relays. The first one stores the fleet's invites.
    pub cells: Vec<RelayId>,
}

impl FleetRecord {
    /// Returns whether this record and `other`, each presented by a relay, agree that `relay` and
    /// `other_relay` are cells of one fleet.
    pub fn is_shared_with(&self, relay: RelayId, other: &Self, other_relay: RelayId) -> bool {
        self.fleet == other.fleet
            && self.cells.contains(&other_relay)
            && other.cells.contains(&relay)
    }
}

impl Signed<FleetRecord> {
    /// Checks the size and the signature of the record, and that it lists `cell`.
    pub fn verify_for_cell(
        self,
        federation: FederationId,
        cell: RelayId,
    ) -> Result<Self, ApiError> {
        ApiError::check_limit("cell count", self.cells.len(), MAX_CELL_COUNT)?;
        ApiError::check_limit("fleet URL length", self.url.len(), MAX_URL_BYTES)?;
        if !self.cells.contains(&cell) {
            let detail = format!("the record of {} does not list {cell}", self.fleet);
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
        }
        Ok(self.verify(federation)?.into_inner())
    }
}

impl Signable for FleetRecord {
    const DOMAIN: &'static str = "vireo/fleet/1";

    fn get_signer(&self) -> [u8; 32] {
        self.fleet.0
    }
}
