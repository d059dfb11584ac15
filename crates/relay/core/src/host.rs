//! What the state machines need from the process that runs them.

use std::time::Duration;

use vireo_protocol::{
    AccountId, ApiError, Envelope, FlowId, MessageKey, RelayId, Release, Route, RouteRank, Signed,
    Timestamp,
};

use crate::Rule;

/// Non-blocking access to what all partitions of a relay share.
pub trait Host {
    /// Returns the cached route of `account`. The cache may drop any entry at any time.
    fn get_route(&mut self, account: AccountId) -> Option<Route>;

    /// Caches a verified, committed `route`, unless the same or a higher rank is cached.
    fn update_route(&mut self, route: Route);

    /// Like [`Self::update_route`], for a route that a lookup has returned.
    fn confirm_route(&mut self, route: Route);

    /// Returns the rank of the current route of `account`, as old as the change feed at most.
    ///
    /// Returns none unless a lookup or the feed has reported the account, and the host has followed
    /// the feed since then. A route that only a peer has supplied may be superseded.
    fn get_confirmed_rank(&mut self, account: AccountId) -> Option<RouteRank>;

    /// Returns whether the route of `account` is cached, and either the directory was deciding when
    /// it was cached, or its home has answered for it since. Any other may come from a backup.
    fn is_route_fresh(&mut self, account: AccountId) -> bool {
        self.get_route(account).is_some()
    }

    /// Records that the home of the route of `account` with `rank` has answered for it.
    fn mark_route_fresh(&mut self, _account: AccountId, _rank: RouteRank) {}

    /// Returns whether `relay` is this relay, or one whose admission this relay has seen.
    fn is_known_relay(&mut self, relay: RelayId) -> bool;

    /// Returns whether `relay` is known to be decommissioned, so that it never answers again.
    fn is_decommissioned(&mut self, _relay: RelayId) -> bool {
        false
    }

    /// Returns for how long the directory has just advised a recovery from `home` to try a move.
    ///
    /// After returning none, the host asks the directory.
    fn get_claim_delay(&mut self, _home: RelayId) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    /// Returns whether a repair of the directory may have left a register with `fence_epoch` without
    /// a committed move to `destination`, or to any relay if that is unknown.
    fn may_lack_move(&mut self, _fence_epoch: u64, _destination: Option<RelayId>) -> bool {
        false
    }

    /// Returns how far the wall clock is ahead of the directory's.
    fn get_clock_lead(&mut self) -> Duration {
        Duration::ZERO
    }

    /// Returns how far the wall clock is behind the directory's.
    fn get_clock_lag(&mut self) -> Duration {
        Duration::ZERO
    }

    /// Returns the state of the link to `peer`, which may be this relay.
    fn get_link_state(&mut self, peer: RelayId) -> LinkState;

    /// Returns the protocol version of the latest connection to `peer`.
    fn get_protocol_version(&mut self, peer: RelayId) -> u32;

    /// Returns the time that a request to `peer` and its reply may now spend in transit.
    ///
    /// A timeout for the reply adds the value at the time of the check. It grows faster than time
    /// passes while the link is behind, so no request is repeated while it is still on its way.
    fn get_transit_time(&mut self, peer: RelayId) -> Duration;

    /// Returns whether one more `Deliver` of any size may be sent to `peer`.
    ///
    /// After returning false, the host sends [`crate::Input::CreditAvailable`] when that changes.
    fn has_credit(&mut self, peer: RelayId, class: TrafficClass) -> bool;

    /// Accounts for a `Deliver` to `peer` that has been added to the outputs.
    fn consume_credit(&mut self, peer: RelayId, class: TrafficClass, byte_count: usize);

    /// Returns whether other relays can connect to this one, which `account` needs to move here.
    ///
    /// After returning `Unknown`, the host finds out, and then reads the account's register.
    fn check_reachability(&mut self, account: AccountId) -> Reachability;

    /// Sets the disk space that this partition's imports of offered accounts need.
    fn set_reserved_bytes(&mut self, _byte_count: u64) {}

    /// Returns the sum of [`Self::set_reserved_bytes`] over the relay's other partitions.
    fn sum_other_reservations(&mut self) -> u64 {
        0
    }

    /// Returns a uniformly distributed number.
    fn generate_random(&mut self) -> u64;

    /// Signs `release` with the relay's key.
    fn sign_release(&mut self, release: Release) -> Signed<Release>;

    /// Returns whether the signature of `envelope` is valid.
    fn verify_envelope(&mut self, envelope: &Envelope) -> bool;

    /// Counts messages that `sender` submits to others, unless they exceed its limits.
    fn admit_messages(
        &mut self,
        _sender: AccountId,
        _message_count: u32,
        _new_recipient_count: u32,
        _uptime: Duration,
    ) -> Result<(), ApiError> {
        Ok(())
    }

    /// Counts a message that `home` has delivered for `sender`, whether appended or refused.
    fn record_delivery(&mut self, _sender: AccountId, _home: RelayId, _uptime: Duration) {}

    /// Counts one application of `rule`.
    fn record_rule(&mut self, rule: Rule);

    /// Counts a redirect to the route of `rank` that the message `key` of `flow` has followed.
    fn record_redirect(&mut self, _flow: FlowId, _key: MessageKey, _rank: RouteRank) {
        self.record_rule(Rule::Redirected);
    }

    /// Selects a deliberate defect, to test a checker. A release build never calls this.
    #[cfg(feature = "mutants")]
    fn get_mutant(&self) -> Option<crate::Mutant> {
        None
    }
}

/// The state of the link to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LinkState {
    /// Messages can be sent.
    Up,
    /// The link is closed or being opened, and no attempt has failed since it was last up.
    Connecting,
    /// The last attempt to open the link failed.
    Unreachable,
}

/// Whether other relays can connect to this one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reachability {
    /// No recent probe has ended.
    Unknown,
    /// A recent probe has succeeded.
    Reachable,
    /// Recent probes have failed.
    Unreachable {
        /// The error of the last one.
        cause: String,
    },
}

/// The share of a link that a delivery uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TrafficClass {
    /// A flow that a submit has just activated.
    Live,
    /// A flow that was loaded from the queue on disk.
    Backlog,
}

/// The clocks and the health of the relay, read immediately before a batch of inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RuntimeStatus {
    /// The wall clock, which may step. While that is untrusted, the best estimate of the time.
    pub now: Timestamp,
    /// Monotonic time since the partition started.
    pub uptime: Duration,
    /// False if the wall clock is over 5 minutes from the directory's, or has just stepped with
    /// it. This suspends submits, expiry and collection.
    pub is_clock_trusted: bool,
    /// How far `now` has recently stepped forward. That time may not have passed, so it does not
    /// count toward a message's deadline or a device's idle time.
    pub expiry_delay: Duration,
    /// False if the relay's lease has ended. No account is served without it. A renewal counts only
    /// after the claims that it carried have been handled.
    pub has_lease: bool,
    /// False if the disk is nearly full. This suspends everything that adds messages or accounts.
    pub has_disk_space: bool,
    /// About how much more the disk and the mirrors can store before `has_disk_space` is false.
    pub free_bytes: u64,
    /// True if the relay drains or is closing. It then admits no account.
    pub is_draining: bool,
    /// True if verdicts or live deliveries wait for a later batch. Little backlog is sent then,
    /// because its verdicts would lengthen that queue.
    pub has_waiting_inputs: bool,
}

impl RuntimeStatus {
    /// Returns the time up to which deadlines have passed.
    pub(crate) fn get_expiry_time(&self) -> Timestamp {
        self.now - self.expiry_delay
    }

    /// Returns the status of an exporter's partitions. Without a lease they answer no device, transmit
    /// nothing, and let nothing expire.
    pub fn for_export(now: Timestamp, uptime: Duration) -> Self {
        Self {
            now,
            uptime,
            is_clock_trusted: false,
            expiry_delay: Duration::ZERO,
            has_lease: false,
            has_disk_space: true,
            free_bytes: u64::MAX,
            is_draining: true,
            has_waiting_inputs: false,
        }
    }
}
