//! Deliberate defects, which show that the checkers can fail.

use strum::{Display, EnumString, VariantArray};

use crate::partition::Step;

/// A deliberate defect. Only a build with debug assertions contains them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Display, EnumString, VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum Mutant {
    /// `Deliver` ignores `cancelled_through`.
    NoCancelledCheck,
    /// `Deliver` ignores `previous_key`.
    NoPreviousKeyCheck,
    /// `Deliver` ignores the flow floor.
    NoFlowFloorCheck,
    /// A flow record is deleted without the sender's confirmation.
    RetireOnTimer,
    /// The sender's home expires a transmitted message by itself.
    ExpireTransmitted,
    /// A move loses the content of the flow records.
    MoveOmitsFlowRecords,
    /// A move loses the key records.
    MoveOmitsKeyRecords,
    /// A move loses the last key of each flow without unresolved messages.
    MoveOmitsLastKey,
    /// A move loses which messages were transmitted.
    MoveOmitsTransmitted,
    /// A fenced account keeps transmitting.
    TransmitWhileFenced,
    /// A fenced account becomes active after its timeout, without reading the register.
    UnfenceOnTimeout,
    /// A route is cached before the directory has committed it.
    CacheUncommittedRoute,
    /// Outputs are released before their batch is durable. The simulated runtime applies this one.
    ReplyBeforeSync,
}

impl Mutant {
    /// Every mutant.
    pub const ALL: &'static [Self] = Self::VARIANTS;
    /// Whether this build contains the mutants.
    pub const ARE_AVAILABLE: bool = cfg!(debug_assertions);
}

impl Step<'_> {
    pub(crate) fn is_mutant(&self, mutant: Mutant) -> bool {
        Mutant::ARE_AVAILABLE && self.host.get_mutant() == Some(mutant)
    }
}
