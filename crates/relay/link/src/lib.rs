//! The state machine of the link between two relays: dialing, credits, queueing and timeouts.
//!
//! No I/O: the caller owns sockets, clocks and randomness, so the relay and the simulator run the
//! same [`Link`]. Times are durations since any fixed instant of a monotonic clock.

mod batching;
mod budget;
mod chunks_in_transit;
mod compaction;
mod connection;
mod credit;
mod error;
mod handshake;
mod link;
mod liveness;
mod recent_copies;
mod send_queue;
mod shares;

pub use batching::needs_batching;
pub use budget::{compute_windows, get_min_window_bytes};
pub use compaction::FrameCompactor;
pub use connection::ConnectionId;
pub use error::PeerViolation;
pub use handshake::{DialPurpose, create_hello, parse_hello};
pub use link::{Incoming, Link, LinkEvent, Origin};
pub use send_queue::{MAX_ATTACHMENT_FRAMES, get_chunk_bytes};
pub use shares::CreditUser;
