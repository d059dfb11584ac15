//! End-to-end encrypted, exactly-once messaging on a Vireo federation.
//!
//! A [`Client`] is one device of one account. It keeps its keys, outbox and history in a profile
//! directory, and handles retries, deduplication, routing and ratchets. Calls retry without limit:
//! bound them with `tokio::time::timeout`.
//!
//! ```no_run
//! # async fn run(recipient: vireo_client::AccountId) -> vireo_client::Result<()> {
//! use vireo_client::{Client, Draft, EntryKind};
//!
//! let client = Client::open_or_create("profile", "https://relay.example", None).await?;
//! let saved = client.send(Draft::new(recipient, "hello")).await?;
//! println!("{:?}", client.wait_for_outcome(saved.key).await?);
//!
//! let mut timeline = client.stream_timeline(None);
//! loop {
//!     if let EntryKind::Message { sender, content, .. } = timeline.next_entry().await?.kind {
//!         println!("{sender}: {content:?}");
//!     }
//! }
//! # }
//! ```

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod account;
mod archive;
mod block_history;
mod block_reports;
mod client;
mod conversation;
mod copies;
mod crypto;
mod device_changes;
mod devices;
mod entry;
mod error;
mod former_homes;
mod inbox;
mod key_export;
mod key_fetch;
mod link;
mod maintenance;
mod omitted_copies;
mod options;
mod outbox;
mod outcomes;
mod pending_approvals;
mod profile;
mod recorded_devices;
mod recovery;
mod repair;
mod route_check;
mod sending;
pub mod session;
mod settings;
mod standby;
#[cfg(any(test, feature = "test-device"))]
#[allow(clippy::disallowed_methods)]
mod test_device;
mod timeline;

pub use account::ProgressCallback;
pub use client::Client;
pub use conversation::ConversationMessage;
pub use entry::{Entry, EntryKind, RepairFailure, SentStatus};
pub use error::{Error, Result};
pub use link::{LinkCode, LinkRequest};
pub use options::ClientOptions;
pub use outbox::listing::OutboxMessage;
pub use recovery::OLD_HOME_TIMEOUT;
pub use sending::{Draft, MAX_CONTENT_BYTES, Outgoing};
pub use session::Saved;
#[cfg(feature = "test-device")]
pub use test_device::TestDevice;
pub use timeline::Timeline;
pub use vireo_protocol::{
    AccountId, AccountInfo, ApiError, CommittedRoute, Cursor, Device, DeviceId, ErrorCode,
    ExpiryReason, MessageKey, MessageStatus, PlacementStatus, PushSubscription, RelayId,
    StandbyPreferences, Timestamp,
};
