//! TLS 1.3 pinned to Ed25519 keys, framing, dialing, and the threads that serve connections.
//!
//! Nodes connect to each other through a [`Dialer`] and a [`Listener`], which authenticate both
//! ends by key. Devices use [`build_device_client_config`].

pub mod affinity;
mod arrival;
mod congestion;
mod connection_shares;
mod device;
mod dialer;
mod frame;
mod held_writes;
pub mod huge_pages;
mod identity;
mod listener;
#[cfg(unix)]
mod open_files;
mod proxy;
mod proxy_protocol;
mod resolver;
mod socket;
mod tcp_info;
#[cfg(unix)]
pub mod threads;
mod verifier;

pub use arrival::{Arrival, ArrivalMonitor, MonitoredStream};
pub use congestion::{LINK_MONITOR, LinkMonitor, LossWatch};
pub use connection_shares::ConnectionShares;
pub use device::{
    accepts_any_key, build_device_client_config, build_device_server_config,
    build_web_client_config,
};
pub use dialer::{ClientStream, DialError, DialPolicy, Dialer, is_private_address};
pub use frame::{FrameCodec, FrameError};
pub use held_writes::{HeldWrites, WriteHold};
pub use identity::{Identity, PublicKey, get_peer_key};
pub use listener::{Accepted, Listener, ServerStream, get_prefix};
#[cfg(unix)]
pub use open_files::{get_open_file_limit, raise_open_file_limit};
pub use proxy::{ProxyRules, Tunnel};
pub use proxy_protocol::{Balancers, format_proxy_header, read_proxy_header};
pub use resolver::{NODE_RESOLVER, Resolver};
pub use socket::{
    TrafficClass, bind_tcp_listener, delay_acknowledgements, flush_acknowledgement,
    select_interface, set_traffic_class,
};
pub use tcp_info::read_min_round_trip;
