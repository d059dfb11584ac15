//! The transport layer: opaque payloads, no encryption and no disk.
//!
//! A [`Federation`] registers and moves accounts. A [`DeviceSession`] keeps one device connected to
//! its account's current home. Both retry without limit: drop a future to abandon its request.

mod connection;
mod device;
mod driver;
mod federation;
mod liveness;
mod login;
mod options;
mod placement;
mod relay_clock;
mod relay_url;
mod socket;
mod submit_queue;
mod subscription;
mod timeline_reader;

pub use device::{DeviceConfig, DeviceSession, Push, SessionState};
pub use federation::Federation;
pub use options::SessionOptions;
pub use relay_url::RelayUrl;
pub use submit_queue::{Saved, Submission, SubmitCallback};
pub use timeline_reader::TimelineReader;
