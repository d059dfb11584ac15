//! Operators' queries and their results.

mod answer;
mod reports;
mod retention;
mod stored_archives;
mod stored_routes;

use serde::{Deserialize, Serialize};
use vireo_protocol::call::UnexpectedResponse;
use vireo_protocol::{
    AccountId, Blob, CommittedRoute, FlowId, MessageKey, MessageStatus, PlacementStatus, RelayId,
    Route, Signed, StandbyPreferences, Timestamp,
};

pub(crate) use self::answer::QueryHandler;
pub use self::stored_archives::{UnreadTimelines, find_unread_timelines};
pub use self::stored_routes::{RecoveryRecord, read_recovery_records, read_stored_routes};
use crate::Config;

/// The maximum number of rows that one query reads.
pub const MAX_ADMIN_ROWS: usize = 512;

/// An operator's query. Those that name no account concern the one partition that they are sent to.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum AdminQuery {
    /// Answered with `Statistics`.
    GetStatistics,
    /// Answered with `Accounts`, which is empty if this relay has no record of the account.
    GetAccount(AccountId),
    /// Lists accounts in id order, those that have left included. Partitions are in id order too.
    /// Answered with `Accounts`, which is empty at the end. Unreadable ranges of ids are skipped.
    ListAccounts {
        /// The last account of the previous page.
        after: Option<AccountId>,
        /// The page size, from 1 to [`MAX_ADMIN_ROWS`].
        limit: usize,
    },
    /// Lists the newest stored route of each account in id order, also of those that have left.
    /// Answered with `Routes`. Unreadable accounts are skipped.
    ListRoutes {
        /// The cursor of the previous page.
        after: Option<AccountId>,
    },
    /// Lists accounts that are arriving or leaving. Answered with `Accounts`.
    ListMoves,
    /// Lists flows with unresolved messages. Answered with `Queue`.
    ListQueue {
        /// Restricts the list to one peer.
        peer: Option<RelayId>,
        /// The cursor of the previous page; empty at first.
        cursor: Blob,
    },
    /// Offers an active account to another relay, if its standby policy or one of its standby
    /// routes allows that. The offer may be lost. Answered with an empty `Accounts`.
    OfferMove {
        /// The account.
        account: AccountId,
        /// The relay.
        destination: RelayId,
    },
    /// Answered with `Message`.
    LocateMessage {
        /// The sending account.
        sender: AccountId,
        /// The message's key.
        key: MessageKey,
    },
    /// Replaces up to [`MAX_ADMIN_ROWS`] consecutive unreadable timeline entries of an active account
    /// with `Reset` entries. Answered with `DiscardedEntryCount`.
    DiscardEntries {
        /// The account.
        account: AccountId,
        /// The position of the first unreadable entry.
        position: u64,
    },
    /// Replaces the partition's settings. Answered with an empty `Accounts`.
    Configure(Box<Config>),
    /// Starts to expire the account's untransmitted messages, if [`crate::Restriction::QueueCancelled`]
    /// applies to it. Answered like `GetAccount`.
    CancelQueue(AccountId),
    /// Starts to erase the account. Answered like `GetAccount`.
    EraseAccount(AccountId),
    /// Fails unless `recipient` is hosted and has a flow from `sender`. Answered with an empty `Accounts`.
    CheckReceived {
        /// The account that reports `sender`.
        recipient: AccountId,
        /// The reported account.
        sender: AccountId,
    },
    /// Likewise, unless `sender` is hosted and has a flow to `recipient` at `home`.
    CheckSent {
        /// The reported account.
        sender: AccountId,
        /// The account that reports `sender`.
        recipient: AccountId,
        /// The relay that has forwarded the report.
        home: RelayId,
    },
    /// Applies the retention of closed and inactive accounts to one page. Answered with `Cursor`.
    ApplyRetention {
        /// The cursor of the previous page.
        after: Option<AccountId>,
    },
}

impl AdminQuery {
    pub(crate) fn account(&self) -> Option<AccountId> {
        match self {
            Self::GetAccount(account)
            | Self::CancelQueue(account)
            | Self::EraseAccount(account)
            | Self::CheckReceived { recipient: account, .. }
            | Self::CheckSent { sender: account, .. }
            | Self::DiscardEntries { account, .. }
            | Self::OfferMove { account, .. }
            | Self::LocateMessage { sender: account, .. } => Some(*account),
            _ => None,
        }
    }
}

/// The result of an [`AdminQuery`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AdminResponse {
    /// The answer to [`crate::Input::Barrier`].
    Barrier,
    /// The totals of a partition.
    Statistics(Statistics),
    /// Accounts.
    Accounts(Vec<AccountSummary>),
    /// A page of routes.
    Routes {
        /// The routes; possibly none, even if more follow.
        routes: Vec<CommittedRoute>,
        /// The cursor of the next page, if there may be one.
        cursor: Option<AccountId>,
    },
    /// A page of the queue.
    Queue {
        /// The flows; possibly none, even if more follow.
        flows: Vec<QueuedFlow>,
        /// The cursor of the next page, if there may be one.
        cursor: Option<Blob>,
    },
    /// The number of replaced timeline entries.
    DiscardedEntryCount(u64),
    /// The last account of a page, or none if that is empty.
    Cursor(Option<AccountId>),
    /// Where a message is.
    Message {
        /// Its status, or none if this relay does not host the sender or has no record of the key.
        status: Option<MessageStatus>,
        /// Its flow, if it is unresolved and among the sender's first [`MAX_ADMIN_ROWS`] such flows.
        flow: Option<QueuedFlow>,
    },
}

impl AdminResponse {
    /// Returns the content of `Statistics`.
    pub fn into_statistics(self) -> Result<Statistics, UnexpectedResponse> {
        match self {
            Self::Statistics(statistics) => Ok(statistics),
            _ => Err(UnexpectedResponse { expected: "Statistics" }),
        }
    }

    /// Returns the content of `Accounts`.
    pub fn into_accounts(self) -> Result<Vec<AccountSummary>, UnexpectedResponse> {
        match self {
            Self::Accounts(accounts) => Ok(accounts),
            _ => Err(UnexpectedResponse { expected: "Accounts" }),
        }
    }

    /// Returns the routes and the cursor of `Routes`.
    pub fn into_routes(
        self,
    ) -> Result<(Vec<CommittedRoute>, Option<AccountId>), UnexpectedResponse> {
        match self {
            Self::Routes { routes, cursor } => Ok((routes, cursor)),
            _ => Err(UnexpectedResponse { expected: "Routes" }),
        }
    }

    /// Returns the flows and the cursor of `Queue`.
    pub fn into_queue(self) -> Result<(Vec<QueuedFlow>, Option<Blob>), UnexpectedResponse> {
        match self {
            Self::Queue { flows, cursor } => Ok((flows, cursor)),
            _ => Err(UnexpectedResponse { expected: "Queue" }),
        }
    }
}

/// The totals of a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// The number of hosted accounts, active or not.
    pub account_count: u64,
    /// The number of their unresolved messages.
    pub pending_message_count: u64,
    /// The number of flows in the scheduler's window.
    pub loaded_flow_count: u64,
    /// The number of slots that the account and message counts omit, because their totals are unreadable.
    pub unreadable_slot_count: u64,
}

/// This relay's record of an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSummary {
    /// The account.
    pub account: AccountId,
    /// Whether it is served.
    pub state: AccountState,
    /// Its newest route that this relay has stored.
    pub route: Option<Route>,
    /// The progress of a pending route to this relay.
    pub progress: Option<PlacementStatus>,
    /// Whether a destination is fetching a copy of several chunks.
    #[serde(skip)]
    pub is_export_advancing: bool,
    /// The relay that may hold a release, unless a restart has lost the export.
    #[serde(skip)]
    pub fence_destination: Option<RelayId>,
    /// The size of its retained timeline entries.
    pub timeline_bytes: u64,
    /// The size of its attachments.
    #[serde(default)]
    pub attachment_bytes: u64,
    /// The number of its unresolved messages.
    pub pending_message_count: u64,
    /// The number of its flow records.
    pub flow_record_count: u64,
    /// The standby routes that a drain can offer.
    pub standby_routes: Vec<Signed<Route>>,
    /// The content of the standby policy for its route version.
    pub standby_preferences: Option<StandbyPreferences>,
    /// What is unreadable, in state `Damaged`.
    pub damage: Option<String>,
    /// Whether its user has closed it.
    #[serde(default)]
    pub is_closed: bool,
    /// When its content was erased.
    #[serde(default)]
    pub erased_at: Option<Timestamp>,
    /// Whether that erasure has rows left to delete.
    #[serde(default)]
    pub is_erasing: bool,
}

impl AccountSummary {
    /// Returns whether the relay holds a copy that it may consider current.
    pub fn may_be_hosted(&self) -> bool {
        !matches!(self.state, AccountState::Arriving | AccountState::Departed)
    }

    /// Returns whether `home` needs an [`Input::Departure`](crate::Input::Departure) with `route`.
    pub fn is_superseded_by(&self, home: RelayId, route: &Route) -> bool {
        self.may_be_hosted()
            && self.route.map_or(route.home != home, |stored| route.supersedes(&stored))
    }

    /// Returns the relays that the standby policy and the standby routes allow, if there are any.
    pub fn merge_standby_destinations(&self) -> Option<StandbyPreferences> {
        let empty = StandbyPreferences { preferred_homes: Vec::new(), any_relay: false };
        let mut merged = self.standby_preferences.clone().unwrap_or(empty);
        let homes = &mut merged.preferred_homes;
        homes.extend(self.standby_routes.iter().map(|route| route.home));
        homes.retain(|home| self.route.is_some_and(|route| route.home != *home));
        homes.sort_unstable();
        homes.dedup();
        (merged.any_relay || !merged.preferred_homes.is_empty()).then_some(merged)
    }
}

/// Whether a relay serves an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountState {
    /// Hosted and served.
    Active,
    /// Hosted and served while another relay copies it.
    Exporting,
    /// Hosted but not served, until the directory decides its move.
    Fenced,
    /// Hosted but not served, because the account is being recovered.
    Claimed,
    /// Being registered, imported or recovered here.
    Arriving,
    /// Not hosted any more.
    Departed,
    /// Cannot move, because some of its data is unreadable. The rest may still be served.
    Damaged,
}

/// A flow with unresolved messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuedFlow {
    /// The flow.
    pub flow: FlowId,
    /// The recipient's newest known home, or none before the first successful lookup.
    pub peer: Option<RelayId>,
    /// The number of unresolved messages.
    pub pending_count: u64,
    /// The lowest unresolved key.
    pub oldest_key: MessageKey,
    /// Unresolved messages above this key have never been transmitted.
    pub transmitted_through: MessageKey,
}
