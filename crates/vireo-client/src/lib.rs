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

mod addresses;
mod approvals;
mod attachment;
mod client;
mod context;
mod conversations;
mod copies;
mod crypto;
mod device_changes;
mod device_list;
mod discovery;
mod draft;
mod entry;
mod error;
mod forgotten_keys;
mod former_homes;
mod group_id;
mod groups;
mod home_changes;
mod inbox;
mod key_fetch;
mod maintenance;
mod message_id;
mod omitted_copies;
mod options;
mod outages;
mod outbox;
mod outcomes;
mod pages;
mod payload;
mod peer;
#[doc(hidden)]
pub mod platform;
mod priority_semaphore;
mod profile;
mod reader;
mod repair;
mod reviews;
pub mod session;
mod settings_record;
#[cfg(any(test, feature = "test-device"))]
#[allow(clippy::disallowed_methods)]
mod test_device;
mod transfers;

pub use approvals::code::LinkCode;
pub use attachment::{Attachment, MAX_MESSAGE_ATTACHMENTS};
pub use client::Client;
pub use client::ephemerals::{EphemeralMessage, EphemeralStream, MAX_EPHEMERAL_BYTES};
pub use client::link::LinkRequest;
pub use client::recovery::OLD_HOME_TIMEOUT;
pub use client::sending::{Outgoing, Saved};
pub use client::timeline::Timeline;
pub use conversations::deletion::Scope;
pub use conversations::listing::Conversation;
pub use conversations::reading::ConversationMessage;
pub use discovery::ProgressCallback;
pub use draft::{Draft, MAX_CONTENT_BYTES, MAX_GROUP_CONTENT_BYTES};
pub use entry::{
    Entry, EntryKind, GroupChange, GroupChangeKind, RepairFailure, SentMessage, SentStatus,
};
pub use error::{Error, Result};
pub use group_id::{ConversationId, GroupId};
pub use groups::MAX_GROUP_MEMBERS;
pub use groups::listing::Group;
pub use message_id::MessageId;
pub use options::ClientOptions;
pub use outbox::listing::OutboxMessage;
pub use profile::deliveries::MemberOutcome;
pub use profile::groups::GroupStatus;
#[cfg(feature = "test-device")]
pub use test_device::TestDevice;
pub use transfers::storage::{AttachmentSink, AttachmentSource, MemorySink};
pub use transfers::{TransferOptions, TransferProgress};
pub use vireo_protocol::attachment::{AttachmentId, MAX_ATTACHMENT_BYTES, StoredAttachment};
pub use vireo_protocol::{
    AccountId, AccountInfo, Address, AddressLink, ApiError, CommittedRoute, Cursor, Device,
    DeviceId, ErrorCode, ExpiryReason, MessageKey, MessageStatus, PlacementStatus,
    PushSubscription, RelayId, StandbyPreferences, Timestamp,
};
