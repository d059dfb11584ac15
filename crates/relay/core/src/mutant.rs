//! Deliberate defects, which show that the checkers can fail. Only the `mutants` feature compiles
//! this module and its callers.

use bytes::Bytes;
use strum::{Display, EnumString, VariantArray};
use vireo_protocol::{MessageKey, Route, encode};

use crate::account::AccountTransaction;
use crate::store::{FlowRecord, OutgoingFlow, Table, WORK_LIMIT};
use crate::transaction::Transaction;

/// A deliberate defect. Only a build with debug assertions contains them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Display, EnumString, VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum Mutant {
    /// `Deliver` ignores `cancelled_through`.
    NoCancelledCheck,
    /// `Deliver` ignores `previous_key`.
    NoPreviousKeyCheck,
    /// `Deliver` appends a message whose `previous_key` has expired.
    AppendAfterExpiredKey,
    /// `Deliver` takes every key below `delivered_through` for appended.
    NoSkippedKeyCheck,
    /// `Delivered` also resolves the flow's earlier messages.
    CumulativeDelivered,
    /// `Cancelled` resolves the keys below its `delivered_through` as delivered.
    CumulativeCancelled,
    /// `Deliver` ignores the flow floor.
    NoFlowFloorCheck,
    /// A flow record is deleted without the sender's confirmation.
    RetireOnTimer,
    /// The sender's home expires a transmitted message by itself.
    ExpireTransmitted,
    /// It does so for a suspension, a block or an erasure.
    WithdrawTransmitted,
    /// An erasure deletes the flow records without the senders' confirmations.
    EraseFlowRecords,
    /// It expires a transmitted envelope with an invalid signature without a probe, as ae6e30d does.
    ExpireRefusedEnvelope,
    /// It expires such an envelope although the probe shows that it was appended.
    ExpireAppendedEnvelope,
    /// It expires such an envelope although its own copy with a tag may still be appended.
    ExpireTaggedEnvelope,
    /// The recipient's home appends such an envelope for its tag after it has retired the record of the probe.
    TrustTagAfterRetirement,
    /// It exports such an envelope to a relay of protocol version 3.
    ExportInvalidEnvelope,
    /// A shared body is deleted while one of its copies is unresolved.
    DeleteSharedBodyEarly,
    /// A move transfers only a copy's own part of the ciphertext.
    MoveOmitsSharedBody,
    /// A recovered sender transmits without a probe.
    NoProbe,
    /// A flow transmits to a destination that may be outdated without a probe.
    NoDestinationProbe,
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
    /// A relay can pull an account with a standby route that it was not offered.
    ExportWithoutOffer,
    /// An import keeps its source after a hop has changed the home.
    KeepOvertakenImport,
    /// A hop makes the account's own pending move or recovery fail.
    HopOutranksOwnRoute,
    /// A flow request of a sender whose route is not confirmed is decided without a lookup.
    TrustUnconfirmedSender,
    /// A route without signatures counts as committed.
    TrustUnsignedRoute,
    /// Outputs are released before their batch is durable. The simulated runtime applies this one.
    ReplyBeforeSync,
    /// A barrier bypasses the parked inputs. The simulated runtime applies this one too.
    BarrierOvertakesClaims,
}

impl Mutant {
    /// Every mutant.
    pub const ALL: &'static [Self] = Self::VARIANTS;
    /// The mutants that only the model exposes, because they need a relay that skips a message or
    /// invents a route, or a device that tags an invalid signature.
    pub const NEEDING_MODEL: [Self; 9] = [
        Self::TrustUnsignedRoute,
        Self::NoSkippedKeyCheck,
        Self::CumulativeDelivered,
        Self::CumulativeCancelled,
        Self::ExpireRefusedEnvelope,
        Self::ExpireAppendedEnvelope,
        Self::ExpireTaggedEnvelope,
        Self::TrustTagAfterRetirement,
        Self::ExportInvalidEnvelope,
    ];
    /// Whether this build contains the mutants.
    pub const ARE_AVAILABLE: bool = cfg!(debug_assertions);

    /// A workspace build unifies features, so a release build must also exclude the mutants.
    pub(crate) fn is_enabled(self, transaction: &Transaction<'_>) -> bool {
        Self::ARE_AVAILABLE && transaction.host.get_mutant() == Some(self)
    }

    fn reset_if_enabled<T: Default>(self, transaction: &Transaction<'_>, value: T) -> T {
        if self.is_enabled(transaction) { T::default() } else { value }
    }
}

pub(crate) fn mutate_delivery_bounds(
    account: &AccountTransaction<'_>,
    cancelled_through: MessageKey,
    previous_key: Option<MessageKey>,
    flow_floor: MessageKey,
) -> (MessageKey, Option<MessageKey>, MessageKey) {
    (
        Mutant::NoCancelledCheck.reset_if_enabled(&account.transaction, cancelled_through),
        Mutant::NoPreviousKeyCheck.reset_if_enabled(&account.transaction, previous_key),
        Mutant::NoFlowFloorCheck.reset_if_enabled(&account.transaction, flow_floor),
    )
}

pub(crate) fn erase_flow_records(account: &mut AccountTransaction<'_>) -> crate::Result {
    if Mutant::EraseFlowRecords.is_enabled(&account.transaction) {
        let prefix = account.storage.table_prefix::<()>(Table::FlowRecords);
        for (key, _) in account.transaction.scan_prefix(&prefix, &[], WORK_LIMIT)?.rows {
            account.transaction.delete_raw_row(Table::FlowRecords.keyspace(), &key);
            account.header.flow_record_count -= 1;
        }
    }
    Ok(())
}

pub(crate) fn cache_uncommitted_route(transaction: &mut Transaction<'_>, route: Route) {
    if Mutant::CacheUncommittedRoute.is_enabled(transaction) {
        transaction.host.update_route(route);
    }
}

pub(crate) fn mutate_imported_value(
    transaction: &Transaction<'_>,
    table: Table,
    value: Option<Bytes>,
) -> Option<Bytes> {
    match table {
        Table::KeyRecords => Mutant::MoveOmitsKeyRecords.reset_if_enabled(transaction, value),
        Table::FlowRecords if Mutant::MoveOmitsFlowRecords.is_enabled(transaction) => {
            value.map(|_| encode(&FlowRecord::default()).into())
        }
        Table::OutgoingFlows => {
            let mut flow: OutgoingFlow = vireo_protocol::decode(&value?).ok()?;
            if Mutant::MoveOmitsLastKey.is_enabled(transaction) && flow.pending_count == 0 {
                (flow.last_key, flow.resolved_through, flow.transmitted_through) =
                    Default::default();
            }
            if Mutant::MoveOmitsTransmitted.is_enabled(transaction) {
                flow.transmitted_through = MessageKey::MIN;
            }
            Some(encode(&flow).into())
        }
        _ => value,
    }
}
