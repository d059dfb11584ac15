//! One checker for each promise. They observe what relays release, not how they decide.

mod idempotency;
mod order;
mod outcome;
mod standby;

use std::fmt;

use vireo_core::Output;
use vireo_protocol::limits::MAX_PAGE_ENTRIES;
use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, ApiError, Cursor, ErrorCode, Event, ExpiryReason,
    Message, MessageStatus, ReadTimeline, Route,
};

use self::idempotency::IdempotencyChecker;
use self::order::OrderChecker;
use self::outcome::OutcomeChecker;
pub use self::standby::StandbyChecker;
use crate::directory::Registers;
use crate::fixtures::list_submit_results;
use crate::node::{Effect, Node};

/// What a run can violate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Property {
    /// P1: a saved message is appended once or reported expired, never both.
    ExactlyOnce,
    /// P2: a retry returns the original result, and different content is refused.
    Idempotency,
    /// P3: flows keep their order, and positions have no gaps.
    Order,
    /// P4: only the relay with the highest route rank accepts messages.
    SingleHome,
    /// P5: a move loses nothing and delays delivery by at most 60 s.
    LosslessMove,
    /// An account moves unasked only from a closing relay, and its own moves and claims prevail.
    AccountControl,
    /// Once faults stop, messages resolve, moves end and deduplication state is collected.
    Liveness,
    /// No assertion of the core or of the simulator fails.
    NoPanic,
}

/// A broken property.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Violation {
    /// The property.
    pub property: Property,
    /// The evidence.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.property, self.detail)
    }
}

pub type CheckResult = Result<(), Violation>;

/// Returns a violation of the property unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $property:ident, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::Violation { property: $crate::Property::$property, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use ensure;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Checkers {
    pub outcomes: OutcomeChecker,
    pub submits: IdempotencyChecker,
    pub standby: StandbyChecker,
    pub timelines: OrderChecker,
    /// Whether a dishonest home has skipped a message, which then expires before its deadline.
    pub has_skips: bool,
}

impl Checkers {
    /// Checks an effect that `node` releases.
    pub fn observe_effect(
        &mut self,
        effect: &Effect,
        node: &Node,
        registers: &Registers,
    ) -> CheckResult {
        self.submits.observe_clock(node);
        self.standby.observe_output(node.config.relay, &effect.output);
        match (&effect.output, &effect.request) {
            (Output::Appended { account, entry }, _) => {
                if let Event::Message(envelope) = &entry.event {
                    self.submits.check_saved(*account, envelope)?;
                }
                self.outcomes.observe_event(&entry.event, registers)?;
                self.timelines.observe_entry(*account, entry)
            }
            (Output::Resolved { flow, key, status }, _) => {
                ensure!(
                    *status != MessageStatus::Expired(ExpiryReason::Deadline)
                        || self.submits.may_be_collected(*key)
                        || self.has_skips,
                    ExactlyOnce,
                    "{key} has expired before its deadline"
                );
                self.outcomes.observe_status(*flow, *key, *status, registers)
            }
            (Output::CloseSessions { account, error, .. }, _)
                if error.code == ErrorCode::AccountNotFound =>
            {
                self.timelines.erased_accounts.insert(*account);
                Ok(())
            }
            (Output::Reply { result: Err(error), .. }, Some((account, ..)))
                if self.is_erasure_error(*account, error) =>
            {
                Ok(())
            }
            (
                Output::Reply { result, .. },
                Some((.., request @ (AccountRequest::Submit(_) | AccountRequest::SubmitMany(_)))),
            ) => {
                list_submit_results(request, result).into_iter().try_for_each(|(submit, result)| {
                    self.submits.observe_result(&submit, &result)?;
                    let Message { flow, key, .. } = submit.envelope.message;
                    result.map_or(Ok(()), |status| {
                        self.outcomes.observe_status(flow, key, status, registers)
                    })
                })
            }
            (
                Output::Reply { result: Ok(AccountResponse::Timeline(page)), .. },
                Some((account, ..)),
            ) => {
                // After a failed scan, a page holds only its first entry.
                let limit = if effect.has_failed_read { 1 } else { MAX_PAGE_ENTRIES };
                self.timelines.check_page(*account, 0, limit, page)
            }
            (
                Output::Reply { result: Ok(_), .. },
                Some((account, device, AccountRequest::Acknowledge(cursor))),
            ) => {
                self.timelines.observe_acknowledgement(*account, *device, *cursor);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn is_erasure_error(&self, account: AccountId, error: &ApiError) -> bool {
        error.code == ErrorCode::AccountNotFound
            && self.timelines.erased_accounts.contains(&account)
    }

    /// Checks that the home, whose effects have all been observed, holds the whole account (P5).
    pub fn audit_home(
        &mut self,
        node: &mut Node,
        route: Route,
        registers: &Registers,
    ) -> CheckResult {
        let Route { account, incarnation, .. } = route;
        self.submits.observe_clock(node);
        let mut after = Some(0);
        while let Some(position) = after.take() {
            let read = ReadTimeline {
                after: Cursor { incarnation, position },
                limit: u32::MAX,
                archived: false,
            };
            match node.read_account(account, AccountRequest::ReadTimeline(read)) {
                Ok(AccountResponse::Timeline(page)) => {
                    self.timelines.check_page(account, position, MAX_PAGE_ENTRIES, &page)?;
                    after = page
                        .entries
                        .last()
                        .map(|entry| entry.position)
                        .filter(|last| *last < page.last_position);
                }
                Err(error) if self.is_erasure_error(account, &error) => return Ok(()),
                result => ensure!(
                    false,
                    LosslessMove,
                    "reading the timeline of {account} gave {result:?}"
                ),
            }
        }
        for (flow, key) in self.submits.list_saved_messages(route) {
            match node.read_account(account, AccountRequest::GetStatus(key)) {
                Ok(AccountResponse::Status(status)) => {
                    self.outcomes.observe_status(flow, key, status, registers)?
                }
                Err(error)
                    if error.code == ErrorCode::KeyTooOld && self.submits.may_be_collected(key) =>
                {
                    ensure!(
                        self.outcomes.is_resolved(flow, key),
                        ExactlyOnce,
                        "unresolved {key} was collected"
                    );
                }
                result => ensure!(false, LosslessMove, "the status of saved {key} is {result:?}"),
            }
            self.outcomes.check_reported(flow, key)?;
        }
        Ok(())
    }
}

/// Checks that a relay that serves `route` is the home that the register names (P4).
pub fn check_single_home(route: Route, registers: &Registers) -> CheckResult {
    let current = registers.get_route(route.account);
    // A home keeps serving while it commits the next version with itself as the home.
    ensure!(
        current == Some(route) || current == Some(route.move_to(route.home)),
        SingleHome,
        "{route:?} is served, but the register has {current:?}"
    );
    Ok(())
}
