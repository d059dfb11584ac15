//! Opening and closing a client.

mod account;
mod addresses;
mod archive;
mod attachments;
mod closure;
mod contacts;
mod conversations;
mod devices;
pub(crate) mod ephemerals;
mod first_home;
mod groups;
mod key_export;
pub(crate) mod link;
mod outcomes;
pub(crate) mod recovery;
mod reports;
pub(crate) mod sending;
mod settings;
mod standby;
pub(crate) mod timeline;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use quick_cache::sync::Cache;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify, RwLock, mpsc, watch};
use vireo_protocol::{AccountId, DeviceId, DeviceList, MessageKey, SecretKey, Signed};

use crate::context::outcomes::Outcomes;
use crate::context::{Context, Review};
use crate::crypto::prekeys::create_identity;
use crate::crypto::ratchets::Run;
use crate::device_changes::{initialize_reports, report_own_change};
use crate::device_list::{compute_incarnation, list_active_ids};
use crate::inbox::Inbox;
use crate::key_fetch::MAX_CONCURRENT_QUERIES;
use crate::maintenance::forwarders::load_forwarders;
use crate::maintenance::tag_keys::load_tag_keys;
use crate::outbox::{EnqueueRequest, ProfileStart, run_outbox};
use crate::platform::task::JoinSet;
use crate::platform::time::StdInstant;
use crate::priority_semaphore::PrioritySemaphore;
use crate::profile::Profile;
use crate::profile::deliveries::has_queued_group_messages;
use crate::profile::device_lists::store_device_list;
use crate::profile::former_homes::store_initial_home;
use crate::profile::properties::{CompleteKeys, Identity, Location, Property};
use crate::session::{DeviceConfig, DeviceSession, SessionOptions};
use crate::settings_record::previous_release::import_block_history;
use crate::{ClientOptions, Error, Result};

/// One device of one account. Clones share a connection, which closes with the last of them.
///
/// Several processes may open one profile at once, and each may be killed at any point.
#[derive(Clone)]
pub struct Client {
    pub(crate) context: Arc<Context>,
    /// Holds one request for each waiting caller. A wait for capacity would reorder them.
    pub(crate) outbox: mpsc::UnboundedSender<EnqueueRequest>,
    /// Started on first use, so that a client that only sends stores and acknowledges nothing.
    pub(crate) inbox: Arc<OnceLock<Inbox>>,
    _tasks: Arc<JoinSet<()>>,
}

impl Client {
    /// Opens the profile in `options.directory` without waiting for the network. In the background, the
    /// client connects and sends what an earlier process left in the outbox.
    pub async fn open(options: impl Into<ClientOptions>) -> Result<Self> {
        let ClientOptions { directory, session } = options.into();
        let profile = Profile::open(&directory, false).await?;
        if profile.read(UnfinishedCreation::load).await?.is_some() {
            profile.write(UnfinishedCreation::delete).await?;
        }
        Self::start(profile, session).await
    }

    /// Returns the account's permanent id.
    pub fn account(&self) -> AccountId {
        self.context.account
    }

    /// Returns this device's id.
    pub fn device(&self) -> DeviceId {
        self.context.device_key.to_id()
    }

    /// Returns the last error that the client retried, to explain why a call has not returned.
    pub fn last_error(&self) -> Option<Error> {
        self.context.session.state().borrow().last_error.clone()
    }

    /// Ends the long retry delays of a long outage. Call it when the device's network returns.
    pub fn retry_now(&self) {
        self.context.session.retry_now();
    }

    /// Returns when a slow upload or download last progressed, so that a caller's own timeout need
    /// not cancel it.
    pub fn transfer_progressed_at(&self) -> Option<StdInstant> {
        let archive_time = self.context.federation.get_archive_progress_time();
        archive_time.max(self.context.session.state().borrow().transfer_progressed_at)
    }

    /// Stores the home's last receipt and, if connected, first waits up to 2 s plus three round trips
    /// to send the outbox, refill prekeys and finish an overdue route check. A short-lived program
    /// calls this before it exits; omitting it loses no message.
    pub async fn close(self) -> Result<()> {
        let context = &self.context;
        if context.session.state().borrow().login.is_some() {
            let finish_work = async {
                tokio::join!(
                    async {
                        (context.maintain_account_once().await, context.flush_settings().await)
                    },
                    self.finish_messages(),
                    context.delete_released_attachments(),
                    context.session.flush_acknowledgement(),
                    context.overdue_route_check.lock()
                )
            };
            // The next process repeats the work that fails.
            let timeout = context.federation.add_round_trips(CLOSE_TIMEOUT, CLOSE_ROUND_TRIP_COUNT);
            let _ = crate::platform::time::timeout(timeout, finish_work).await;
        }
        // An empty request stores the results that the outbox holds.
        self.enqueue(Vec::new()).await?;
        context.erase_expired_messages().await?;
        context.store_tag_keys().await;
        context.store_location().await
    }

    /// Sends the outbox, with the rows that follow from new outcomes and pending repairs.
    async fn finish_messages(&self) -> Result<()> {
        let review = async {
            match self.inbox.get() {
                Some(_) => self.context.review_repairs(true).await,
                None => Ok(()),
            }
        };
        let _ = tokio::join!(self.context.poll_outcomes(), review, self.flush_outbox());
        if let Err(error) = self.context.review_sent_messages(false).await {
            tracing::debug!(%error, "the review of sent messages failed");
        }
        // The last results and the review have queued statuses for the other devices.
        self.flush_outbox().await
    }

    async fn flush_outbox(&self) -> Result<()> {
        // An empty request makes the outbox load its rows.
        self.enqueue(Vec::new()).await?;
        let mut is_idle = self.context.is_outbox_idle.subscribe();
        is_idle.wait_for(|is_idle| *is_idle).await.map(drop).map_err(|_| Error::Closed)
    }

    async fn start(profile: Profile, options: SessionOptions) -> Result<Self> {
        let stored = profile.read(|database| {
            Ok((Identity::load(database)?, Location::load(database)?, MessageKey::load(database)?))
        });
        let (Some(identity), Some(location), last_key) = stored.await? else {
            return Err(Error::NoAccount(profile.directory));
        };
        let federation = location.to_federation(options)?;
        if federation.options().forward_directory_requests {
            for descriptor in profile.read(load_forwarders).await? {
                federation.add_descriptor(descriptor)?;
            }
        }
        let (account, device_key) = (identity.account, identity.to_device_key());
        let device = device_key.to_id();
        let initialize = profile.write(move |database| {
            store_initial_home(database, account, location.home)?;
            initialize_reports(database, account)?;
            import_block_history(database)?;
            let start = ProfileStart::initialize(database, account)?;
            Ok((load_tag_keys(database, device)?, has_queued_group_messages(database)?, start))
        });
        let (tag_keys, has_group_messages, start) = initialize.await?;
        let (resolution_sender, resolutions) = mpsc::channel(MAX_QUEUED_RESOLUTIONS);
        let config = DeviceConfig {
            receipt: location.receipt,
            last_key: last_key.unwrap_or_default(),
            resolutions: Some(resolution_sender),
            tag_keys: tag_keys.clone(),
            ..DeviceConfig::new(account, device_key.clone(), location.home, location.route_rank)
        };
        let context = Arc::new(Context {
            profile,
            session: DeviceSession::start(&federation, config),
            federation,
            account,
            account_key: identity.account_seed.map(SecretKey::from_seed),
            device_key,
            is_maintained: Mutex::new(false),
            route_change: RwLock::new(()),
            overdue_route_check: Mutex::new(()),
            is_outbox_idle: watch::Sender::new(false),
            outbox_wakeup: Notify::new(),
            stored_results: watch::Sender::new(()),
            outcomes: Outcomes::new(),
            key_queries: PrioritySemaphore::new(MAX_CONCURRENT_QUERIES),
            outages: Default::default(),
            review: Review::default(),
            ephemerals: OnceLock::new(),
            ephemeral_recipients: Cache::new(MAX_EPHEMERAL_RECIPIENTS),
            run: Run::generate(),
            bulk_session: Default::default(),
            tag_keys,
        });
        let (outbox, requests) = mpsc::unbounded_channel();
        let mut tasks = JoinSet::new();
        tasks.spawn(run_outbox(context.clone(), start, requests));
        tasks.spawn(context.clone().record_resolutions(resolutions));
        tasks.spawn(context.clone().run_outcome_polls());
        tasks.spawn(context.clone().run_sent_reviews());
        tasks.spawn(context.clone().run_maintenance());
        tasks.spawn(context.clone().run_expiries());
        tasks.spawn(context.clone().run_route_checks());
        tasks.spawn(context.clone().run_forwarder_updates());
        tasks.spawn(context.clone().run_tag_key_storage());
        tasks.spawn(context.clone().run_device_records());
        tasks.spawn(context.clone().run_address_presentations());
        let client = Self { context, outbox, inbox: Arc::default(), _tasks: Arc::new(tasks) };
        if has_group_messages {
            client.start_inbox();
        }
        Ok(client)
    }
}

/// A profile that has device keys and no home yet.
pub(crate) struct IncompleteProfile {
    pub profile: Profile,
    pub identity: Identity,
    pub options: SessionOptions,
    /// `None` for a link, whose approval can be read only once.
    creation: Option<UnfinishedCreation>,
    /// Whether the profile had no keys before this call.
    is_new_identity: bool,
}

/// Marks a usable profile whose creating call has not returned, so that the call can be repeated
/// until the profile is opened. Holds the imported account, or `None` for a new one.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct UnfinishedCreation(Option<AccountId>);

impl Property for UnfinishedCreation {
    const NAME: &'static str = "unfinished_creation";
}

impl IncompleteProfile {
    /// Creates a device of `account`, or of a new account. An interrupted attempt keeps its keys.
    ///
    /// `account_seed` is stored only on completion, so a stored seed is that of a new account.
    pub async fn create(
        options: ClientOptions,
        account: Option<AccountId>,
        account_seed: Option<[u8; 32]>,
    ) -> Result<Self> {
        let ClientOptions { directory, session: options } = options;
        let mut profile = Profile::open(&directory, true).await?;
        let creation =
            (account.is_none() || account_seed.is_some()).then_some(UnfinishedCreation(account));
        let is_new_identity = profile.read(Identity::load).await?.is_none();
        let identity = profile.write(move |database| {
            let is_repeated = creation.is_some() && UnfinishedCreation::load(database)? == creation;
            if Location::load(database)?.is_some() && !is_repeated {
                return Err(Error::AccountExists(directory));
            }
            match (Identity::load(database)?, account) {
                (Some(stored), None) if stored.account_seed.is_some() => Ok(stored),
                (Some(stored), Some(account)) if stored.account == account => {
                    Ok(Identity { account_seed: account_seed.or(stored.account_seed), ..stored })
                }
                (_, Some(account)) => {
                    delete_abandoned_state(database)?;
                    Ok(Identity { account_seed, ..create_identity(database, account, None)? })
                }
                (_, None) => create_account_identity(database),
            }
        });
        let identity = identity.await?;
        // A later call may take the profile for another account.
        profile.expected_device_seed = Some(identity.device_seed);
        Ok(Self { identity, profile, options, creation, is_new_identity })
    }

    /// Like [`Self::complete`], for a device that has added itself to `previous`. Tells the account's
    /// other devices.
    pub async fn complete_and_report(
        self,
        location: Location,
        previous: Option<&DeviceList>,
        devices: Signed<DeviceList>,
    ) -> Result<Client> {
        let (mut previous, list) =
            (previous.map(list_active_ids).unwrap_or_default(), devices.clone());
        // An interrupted call may have added it.
        previous.remove(&self.identity.to_device().id);
        self.profile.write(move |database| report_own_change(database, &previous, &list)).await?;
        self.complete(location, devices).await
    }

    /// Stores the account's location, starts the client and publishes its prekeys.
    pub async fn complete(
        mut self,
        location: Location,
        devices: Signed<DeviceList>,
    ) -> Result<Client> {
        let (identity, creation) = (self.identity.clone(), self.creation);
        let store = self.profile.write(move |database| {
            identity.store(database)?;
            store_device_list(database, &devices)?;
            CompleteKeys(Some(compute_incarnation(devices.version))).store(database)?;
            creation.iter().try_for_each(|creation| creation.store(database))?;
            location.store(database)
        });
        store.await?;
        self.profile.expected_device_seed = None;
        let client = Client::start(self.profile, self.options).await?;
        client.context.maintain_account_once().await?;
        client.context.profile.write(UnfinishedCreation::delete).await?;
        Ok(client)
    }
}

/// Replaces the state of an incomplete profile with the keys of a new account.
fn create_account_identity(database: &Connection) -> Result<Identity> {
    delete_abandoned_state(database)?;
    let account_key = SecretKey::generate();
    create_identity(database, account_key.to_id(), Some(account_key.to_seed()))
}

/// Deletes what an unfinished creation, import, recovery or link has stored for another account.
fn delete_abandoned_state(database: &Connection) -> Result<()> {
    Ok(database.execute_batch(
        "DELETE FROM properties; DELETE FROM cursors; DELETE FROM device_lists;
         DELETE FROM olm_accounts; DELETE FROM outbox; DELETE FROM outbox_queued",
    )?)
}

const MAX_EPHEMERAL_RECIPIENTS: usize = 1024;
const MAX_QUEUED_RESOLUTIONS: usize = 16 * 1024;
/// Two key queries and a submit.
const CLOSE_ROUND_TRIP_COUNT: u32 = 3;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
