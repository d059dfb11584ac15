//! What the coordinator and the shards send each other between the phases of a run.
//!
//! | A shard sends | when | and the coordinator answers |
//! |---|---|---|
//! | the schedule's hash | it has generated the schedule | [`Layout`] |
//! | `()` | its accounts exist | `()` |
//! | `()` | its preload messages are saved | `()`, once they are appended |
//! | `()` | its online devices have caught up | `()` |
//! | `()` | it has synchronized its clock | the start time of the load phase |
//! | whether it is idle, repeatedly | the load phase has ended | the end of the drain, or `None` |
//! | [`ShardResult`] | it has audited and checked its accounts | by closing the connection |

use serde::{Deserialize, Serialize};
use vireo_protocol::{FederationInfo, RelayId, Timestamp};

use crate::check::Findings;

/// The federation under test.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    /// The federation's id and directory.
    pub federation: FederationInfo,
    /// The relays by index.
    pub relays: Vec<RelayId>,
    /// Seeds the account and device keys, so that several runs can use one federation.
    pub identity_seed: [u8; 16],
    /// When the setup began. Preloaded keys are older.
    pub setup_time: Timestamp,
}

/// The result of one shard.
#[derive(Serialize, Deserialize)]
pub struct ShardResult {
    /// The checker's findings.
    pub findings: Findings,
    /// The fraction of its one core that the shard used in the load phase.
    pub core_usage: f64,
}
