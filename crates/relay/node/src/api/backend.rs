//! What the client API needs from its relay.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use vireo_protocol::attachment::ChunkQuery;
use vireo_protocol::{
    AccountId, AccountRequest, AddressBinding, AddressClaim, ApiError, DeviceId, EncryptedTagKey,
    Ephemeral, FleetRecord, InitialSettings, KeyBundle, KeyQuery, MoveOrRecover, Placement,
    Receipt, RelayId, RelayInfo, Report, Signed, Timestamp,
};

use crate::api::{Invites, Reply, Sessions};
use crate::event_loop::EventLoops;

/// A relay node. It verifies the signatures of what it is given, and no method blocks.
pub trait Backend: Send + Sync + 'static {
    /// Returns the sessions to which the node pushes. It closes them when it stops serving.
    fn sessions(&self) -> &Sessions;

    /// Returns the loops that serve the WebSockets. Each runs the partition with its index.
    fn event_loops(&self) -> &EventLoops;

    /// Describes the relay, or tells why this node does not serve devices now.
    fn get_info(&self) -> Result<RelayInfo, ApiError>;

    /// Returns the time, which a step of the wall clock does not affect.
    fn get_time(&self) -> Result<Timestamp, ApiError>;

    /// Like [`Self::get_info`], but a node of a group first waits a few seconds to become leader.
    fn wait_for_info(&self) -> BoxFuture<'_, Result<RelayInfo, ApiError>>;

    /// Fails unless this node is the relay's leader.
    fn check_leadership(&self) -> Result<(), ApiError>;

    /// Returns the client URL of the leader, if that is another node.
    fn get_leader_url(&self) -> Option<String>;

    /// Returns this node's view of its replication group.
    fn subscribe_replication_status(
        &self,
    ) -> tokio::sync::watch::Receiver<vireo_replication::Status>;

    /// Returns the invites of the current leadership term.
    fn get_invites(&self) -> Result<Arc<Invites>, ApiError>;

    /// Uses an invite code of this relay or of its fleet for `account`.
    fn redeem_invite<'a>(
        &'a self,
        code: &'a str,
        account: AccountId,
    ) -> BoxFuture<'a, Result<(), ApiError>>;

    /// Returns the record of the relay's fleet, if it is a cell.
    fn get_fleet(&self) -> Option<Signed<FleetRecord>>;

    /// Queues a request of an authenticated device. Those for one account take effect in order.
    fn send_request(
        &self,
        account: AccountId,
        device: DeviceId,
        request: AccountRequest,
        reply: Reply,
    );

    /// Records the statement of a client that the key of `account` has signed no other first route.
    fn record_only_first_route(&self, account: AccountId);

    /// Queues an admitted registration, move or recovery.
    fn send_placement(
        &self,
        placement: Placement,
        settings: Option<Signed<InitialSettings>>,
        reply: Reply,
    );

    /// Queues an admitted move that may become a recovery.
    fn send_move_or_recovery(&self, request: Box<MoveOrRecover>, reply: Reply);

    /// Gets an account's keys from its home.
    fn get_keys(&self, query: KeyQuery) -> BoxFuture<'_, Result<KeyBundle, ApiError>>;

    /// Gets a chunk from its owner's home for a device of `reader`. Without one, it asks no other relay.
    fn get_chunk(
        &self,
        query: ChunkQuery,
        reader: Option<AccountId>,
    ) -> BoxFuture<'_, Result<vireo_protocol::Blob, ApiError>>;

    /// Returns the home of `account`, if its route is cached.
    fn get_cached_home(&self, account: AccountId) -> Option<RelayId>;

    /// Gets the tag key for `device` from `relay`, which may be this one.
    fn get_tag_key(
        &self,
        device: DeviceId,
        relay: RelayId,
    ) -> BoxFuture<'_, Result<EncryptedTagKey, ApiError>>;

    /// Forwards an ephemeral message to its recipient's home.
    fn send_ephemeral(&self, message: Signed<Ephemeral>) -> BoxFuture<'_, Result<(), ApiError>>;

    /// Stores a report, and passes it to the home of the reported account if that answers.
    fn report_sender(
        &self,
        reporter: AccountId,
        report: Report,
    ) -> BoxFuture<'_, Result<(), ApiError>>;

    /// Binds an address to a hosted account.
    fn grant_address(
        &self,
        claim: Signed<AddressClaim>,
    ) -> BoxFuture<'_, Result<AddressBinding, ApiError>>;

    /// Returns the newest receipt, if the relay has one.
    fn get_receipt(&self) -> Option<Signed<Receipt>>;

    /// Returns false if `receipt` shows that the relay's storage has been rolled back.
    fn check_receipt(&self, receipt: Signed<Receipt>) -> bool;
}
