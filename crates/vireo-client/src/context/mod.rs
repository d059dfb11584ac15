//! The state that a client's tasks share.

mod account;
pub(crate) mod outcomes;
pub(crate) mod record_exchange;
pub(crate) mod settings_fetch;

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use quick_cache::sync::Cache;
use tokio::sync::{Mutex, Notify, RwLock, broadcast, watch};
use vireo_protocol::{AccountId, Cursor, Ephemeral, MessageKey, SecretKey, Signed};

use self::outcomes::Outcomes;
use crate::crypto::ratchets::Run;
use crate::crypto::sealer::Sender;
use crate::outages::Outages;
use crate::peer::Recipient;
use crate::platform::time::Instant;
use crate::priority_semaphore::PrioritySemaphore;
use crate::profile::Profile;
use crate::repair::forgotten_messages::LoggedResends;
use crate::session::{DeviceSession, Federation};
use crate::{Error, Result};

/// What the client's tasks share.
pub(crate) struct Context {
    pub profile: Profile,
    pub federation: Federation,
    pub session: DeviceSession,
    /// The session of the running transfers of attachments.
    pub bulk_session: parking_lot::Mutex<std::sync::Weak<DeviceSession>>,
    pub account: AccountId,
    pub account_key: Option<SecretKey>,
    pub device_key: SecretKey,
    /// Held during account maintenance; `true` once a pass has succeeded.
    pub is_maintained: Mutex<bool>,
    /// Shared by moves and recoveries. A maintenance pass renews the route only with exclusive access.
    pub route_change: RwLock<()>,
    /// Held during a route check that `Client::close` waits for.
    pub overdue_route_check: Mutex<()>,
    /// Whether the device is logged in, and each message in the outbox is saved or
    /// waits for an unreachable recipient's keys.
    pub is_outbox_idle: watch::Sender<bool>,
    /// Notified when another task has queued a row.
    pub outbox_wakeup: Notify,
    /// Signals that the outbox has stored results. While it has a receiver, the outbox stores each at once.
    pub stored_results: watch::Sender<()>,
    pub outcomes: Outcomes,
    pub key_queries: PrioritySemaphore,
    /// The causes for which key queries fail.
    pub outages: Outages,
    pub review: Review,
    /// Set by the first stream of ephemeral messages.
    pub ephemerals: OnceLock<broadcast::Sender<Signed<Ephemeral>>>,
    /// When the device list of each recent recipient of an ephemeral message was fetched.
    pub ephemeral_recipients: Cache<AccountId, Instant>,
    pub run: Arc<Run>,
    /// Shared with `session`.
    pub tag_keys: crate::session::TagKeyCache,
}

impl Context {
    pub fn get_account_key(&self) -> Result<&SecretKey> {
        self.account_key.as_ref().ok_or(Error::MissingAccountKey)
    }

    /// Returns `None` while disconnected, because keys are assigned just before transmission.
    pub fn get_sender(&self) -> Option<Sender> {
        let state = self.session.state().borrow();
        Some(Sender {
            federation: self.federation.id(),
            account: self.account,
            device_key: self.device_key.clone(),
            incarnation: state.login.as_ref()?.route.incarnation,
            now: state.get_relay_time()?,
            run: self.run.clone(),
        })
    }

    pub fn to_recipient(&self) -> Recipient {
        let device = self.device_key.to_id();
        Recipient { federation: self.federation.id(), account: self.account, device }
    }
}

#[derive(Default)]
pub(crate) struct Review {
    /// Notified when the history gets an unreadable entry.
    pub wakeup: Notify,
    /// Notified when the history gets an entry that may be a request.
    pub resend_wakeup: Notify,
    /// Whether the inbox answers requests, so that no scan is needed.
    pub is_inbox_started: AtomicBool,
    /// Whether the inbox has found the history behind its acknowledgement, before it stored an entry.
    pub is_replaying: AtomicBool,
    /// Whether a message to a group waits for the inbox to store further entries.
    pub is_outbox_waiting: AtomicBool,
    pub resend_log: Mutex<ResendLog>,
    /// Held during a review of sent messages, so that a closing client waits for it.
    pub sent_review: Mutex<()>,
    /// Whether this client has replaced the prekeys. A profile is not restored while it is open, so
    /// once is enough, however many unreadable messages arrive.
    pub has_replaced_prekeys: Mutex<bool>,
}

/// The `Resent` notices that this process has found. It downloads no entry twice for them.
#[derive(Default)]
pub(crate) struct ResendLog {
    pub searched_through: Option<Cursor>,
    /// At most one for each resend in the entries that the home has retained.
    pub resends: HashMap<(AccountId, MessageKey), LoggedResends>,
}
