//! The transport layer: opaque payloads, no encryption and no disk.
//!
//! A [`Federation`] registers and moves accounts. A [`DeviceSession`] keeps one device connected to
//! its account's current home. Both retry without limit: drop a future to abandon its request.

mod addresses;
mod call_queue;
mod connection;
mod copy_barriers;
mod device;
mod driver;
mod fair_queue;
mod federation;
mod forwarding;
mod leader_watch;
mod liveness;
mod login;
mod node_choice;
mod notifications;
mod options;
mod placement;
mod relay_clock;
mod relay_url;
mod route_refreshes;
mod socket;
mod stall;
mod submission;
mod submit_queue;
mod subscription;
mod tag_keys;
#[cfg(feature = "load-driver")]
mod timeline_reader;
mod transport;
mod upload_window;

pub(crate) use connection::SharedConnection;
pub use device::{DeviceConfig, DeviceSession, Push, SessionState};
pub(crate) use federation::CONNECTION_ROUND_TRIP_COUNT;
pub use federation::Federation;
pub use options::SessionOptions;
pub use relay_url::RelayUrl;
pub use submission::{CopySubmission, MAX_PART_BYTES, Submission, SubmitCallback};
pub use tag_keys::TagKeyCache;
pub(crate) use tag_keys::TagKeys;
#[cfg(feature = "load-driver")]
pub use timeline_reader::TimelineReader;
#[cfg(not(target_family = "wasm"))]
pub use vireo_transport::ProxyRules;

pub use crate::draft::Saved;
