//! The lock around one peer's [`Link`], and the execution of its events.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use vireo_core::{Input, LinkState};
use vireo_link::{ConnectionId, CreditUser, Link, LinkEvent, Origin, PeerViolation};
use vireo_protocol::{LinkFrame, OfferRefusal, RelayId, SUPPORTED_PROTOCOL_VERSIONS};

use super::channel::{Channel, create_link_codec};
use super::claim_delay::ClaimDelayQuery;
use super::connection::{Connection, Transport};
use super::dial::run_dial;
use super::error::LinkError;
use super::keys::KeyRequests;
use super::read_limit::ReadLimits;
use super::reader::Reader;
use super::writer::WriteQueue;
use crate::Leader;
use crate::chunk_limiter::ChunkLimiter;
use crate::latency::{Path, Trace};

pub(crate) struct Peer {
    pub(super) id: RelayId,
    pub(super) read_limits: ReadLimits,
    pub(super) key_requests: KeyRequests,
    pub(super) tag_key_requests: KeyRequests<vireo_protocol::EncryptedTagKey>,
    pub(super) chunk_requests: KeyRequests<vireo_protocol::Blob>,
    pub(super) chunk_limiter: ChunkLimiter,
    pub(super) claim_delay: Mutex<ClaimDelayQuery>,
    /// The origin of the link's clock.
    created_at: Instant,
    driver: Mutex<Driver>,
}

struct Driver {
    link: Link,
    connection: Option<ConnectionHandle>,
    /// Of a delivery in the link's queue.
    trace: Option<Trace>,
    protocol_version: u32,
    last_error: Option<LinkError>,
    refusal_logged_at: Option<Instant>,
}

/// How a [`Peer`] makes its current connection write. Dropping it ends the connection.
struct ConnectionHandle {
    connection: Weak<Connection>,
    write_queue: Arc<WriteQueue>,
    /// Whether the connection is in `write_queue`, or waits for room in its socket.
    is_write_scheduled: bool,
    _closing: DropGuard,
}

impl Peer {
    /// `link` must have been created at time zero.
    pub(super) fn new(id: RelayId, link: Link) -> Self {
        Self {
            id,
            read_limits: ReadLimits::new(std::time::Instant::now()),
            key_requests: KeyRequests::default(),
            tag_key_requests: KeyRequests::default(),
            chunk_requests: KeyRequests::default(),
            chunk_limiter: ChunkLimiter::default(),
            claim_delay: Mutex::default(),
            created_at: Instant::now(),
            driver: Mutex::new(Driver {
                link,
                connection: None,
                trace: None,
                protocol_version: SUPPORTED_PROTOCOL_VERSIONS[0],
                last_error: None,
                refusal_logged_at: None,
            }),
        }
    }

    pub fn get_link_state(&self) -> LinkState {
        self.driver.lock().link.get_state()
    }

    /// Returns the version of the latest connection, or the lowest supported one before the first.
    pub fn get_protocol_version(&self) -> u32 {
        self.driver.lock().protocol_version
    }

    pub fn get_transit_time(&self) -> Duration {
        self.read_link(Link::get_transit_time)
    }

    pub fn has_credit(&self, user: CreditUser) -> bool {
        self.driver.lock().link.has_credit(self.created_at.elapsed(), user)
    }

    pub fn reserve_credit(&self, user: CreditUser, byte_count: u64) {
        self.driver.lock().link.reserve_credit(user, byte_count);
    }

    pub(super) fn complete_delivery(&self, id: ConnectionId, byte_count: u64) {
        let mut driver = self.driver.lock();
        driver.link.complete_delivery(id, byte_count);
        driver.wake_writer();
    }

    /// Samples the time until the next write, for a delivery that is about to be queued.
    pub(super) fn sample_write(&self) {
        if let Some(trace) = Trace::sample(Path::Submit) {
            self.driver.lock().trace.get_or_insert(trace);
        }
    }

    /// Returns the next frames to write on the connection `id`, and the trace of one of them.
    pub(super) fn take_frames(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        id: ConnectionId,
    ) -> (Vec<LinkFrame>, Option<Trace>) {
        let mut driver = self.driver.lock();
        let frames = driver.link.poll_transmit(id, || leader.relay.lease.get_receipt());
        if let Some(handle) = &mut driver.connection {
            handle.is_write_scheduled = false;
        }
        self.execute_events(leader, &mut driver);
        (frames, driver.trace.take())
    }

    /// Calls `read` with the link and its current time.
    pub(super) fn read_link<T>(&self, read: impl FnOnce(&Link, Duration) -> T) -> T {
        read(&self.driver.lock().link, self.created_at.elapsed())
    }

    /// Calls `update` with the link and its current time, and executes the resulting events.
    pub(super) fn update_link<T>(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        update: impl FnOnce(&mut Link, Duration) -> T,
    ) -> T {
        let mut driver = self.driver.lock();
        // The clock is read under the lock, so that the link's time never decreases.
        let result = update(&mut driver.link, self.created_at.elapsed());
        self.execute_events(leader, &mut driver);
        result
    }

    /// Makes `channel` the link's connection, unless it has lost against a simultaneous dial.
    pub(super) fn install_connection(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        channel: Channel,
        origin: Origin,
    ) {
        let mut driver = self.driver.lock();
        let id = driver.link.handle_connection(
            self.created_at.elapsed(),
            origin,
            channel.round_trip,
            channel.protocol_version,
        );
        self.execute_events(leader, &mut driver);
        let Some(id) = id else { return };
        driver.protocol_version = channel.protocol_version;
        let (transport, input) = match channel.socket {
            Some((stream, received)) => {
                let input = Some((stream.get_socket(), received));
                (Transport::Socket { stream, codec: create_link_codec() }, input)
            }
            None => (Transport::Loopback, None),
        };
        let (peer, transport) = (self.clone(), Mutex::new(transport));
        let connection = Arc::new(Connection { leader: leader.clone(), peer, id, transport });
        let closing = CancellationToken::new();
        driver.connection = Some(ConnectionHandle {
            connection: Arc::downgrade(&connection),
            write_queue: leader.links.write_queue.clone(),
            is_write_scheduled: false,
            _closing: closing.clone().drop_guard(),
        });
        driver.wake_writer();
        let Some((socket, received)) = input else {
            return leader.spawn_task(async move {
                closing.cancelled().await;
                drop(connection);
            });
        };
        let reader = Reader { connection, socket, codec: create_link_codec(), received };
        let reading = leader.run_on_loop(leader.relay.event_loops.select_loop(), reader);
        leader.spawn_task(async move { _ = closing.run_until_cancelled(reading).await });
    }

    pub(super) fn handle_dial_failure(self: &Arc<Self>, leader: &Arc<Leader>, error: LinkError) {
        let mut driver = self.driver.lock();
        driver.link.handle_dial_failure(self.created_at.elapsed(), rand::random());
        if driver.link.get_state() != LinkState::Up {
            driver.last_error = Some(error);
            self.key_requests.fail_all();
            self.tag_key_requests.fail_all();
            self.chunk_requests.fail_all();
        }
        self.execute_events(leader, &mut driver);
    }

    /// Ends the dials that only present a receipt, and forgets their failure.
    pub(super) fn cancel_presentation(&self) {
        let mut driver = self.driver.lock();
        if driver.link.cancel_presentation() {
            driver.last_error = None;
        }
    }

    /// Ends the current connection, if there is one.
    pub(crate) fn close_as_blocklisted(&self) {
        let handle = self.driver.lock().connection.as_ref().map(|handle| handle.connection.clone());
        if let Some(connection) = handle.and_then(|connection| connection.upgrade()) {
            connection.close(LinkError::Blocklisted);
        }
    }

    pub(super) fn record_error(&self, error: LinkError) {
        self.driver.lock().last_error = Some(error);
    }

    /// Logs `violation`, unless the peer's last error was also one.
    pub(super) fn record_violation(&self, violation: PeerViolation) {
        let previous = self.driver.lock().last_error.replace(violation.clone().into());
        if !matches!(previous, Some(LinkError::Violation(_))) {
            tracing::warn!(peer = %self.id, "closed a link: {violation}");
        }
    }

    pub(super) fn log_offer_refusal(&self, cause: OfferRefusal) {
        let logged_at = &mut self.driver.lock().refusal_logged_at;
        if logged_at.is_none_or(|time| time.elapsed() >= REFUSAL_LOG_INTERVAL) {
            *logged_at = Some(Instant::now());
            tracing::warn!(peer = %self.id, "the peer refuses offered accounts: {cause}");
        }
    }

    pub(super) fn describe_last_error(&self) -> Option<String> {
        self.driver.lock().last_error.as_ref().map(LinkError::to_string)
    }

    fn execute_events(self: &Arc<Self>, leader: &Arc<Leader>, driver: &mut Driver) {
        let id = self.id;
        while let Some(event) = driver.link.poll_event() {
            match event {
                LinkEvent::Dial(purpose) => {
                    leader.spawn_task(run_dial(leader.clone(), self.clone(), purpose))
                }
                LinkEvent::Closed(_) => {
                    driver.connection = None;
                    self.key_requests.fail_all();
                    self.tag_key_requests.fail_all();
                    self.chunk_requests.fail_all();
                    leader.broadcast_input(&Input::LinkChanged(id));
                }
                LinkEvent::Stalled(timeout) => {
                    driver.last_error = Some(LinkError::Stalled(timeout))
                }
                LinkEvent::Unreachable => {
                    if let Some(error) = &driver.last_error {
                        tracing::warn!(peer = %id, "the peer is unreachable: {error}");
                    }
                    leader.broadcast_input(&Input::LinkChanged(id));
                }
                // The change feed may have missed a new address. A failure keeps the cached one.
                // In a partition, each pair of separated relays repeats this, so it avoids the leader.
                LinkEvent::RefreshAddresses => {
                    let descriptors = leader.relay.descriptors.clone();
                    leader.spawn_task(async move {
                        drop(descriptors.refresh_from_nearest_node(id).await)
                    });
                }
                LinkEvent::CreditAvailable => leader.broadcast_input(&Input::CreditAvailable(id)),
            }
        }
        driver.wake_writer();
    }
}

impl Driver {
    fn wake_writer(&mut self) {
        if let Some(handle) = self.connection.as_mut().filter(|_| self.link.has_output()) {
            if !std::mem::replace(&mut handle.is_write_scheduled, true) {
                handle.write_queue.push_connection(handle.connection.clone());
            }
            handle.write_queue.wake_writer();
        }
    }
}

const REFUSAL_LOG_INTERVAL: Duration = Duration::from_mins(1);
