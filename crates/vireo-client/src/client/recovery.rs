//! Recovering the account without the cooperation of its home.

use std::time::Duration;

use futures_util::TryFutureExt;
use serde::{Deserialize, Serialize};
use vireo_protocol::{
    AccountId, AccountSettings, ApiError, CommittedRoute, Cursor, Device, DeviceList, ErrorCode,
    InitialSettings, MoveOrRecover, Placement, RelayId, Route, RouteRank, SecretKey, call,
};

use super::key_export::prepare_import;
use crate::context::record_exchange::RecordExchange;
use crate::context::settings_fetch::read_home_time;
use crate::device_list::compute_first_version;
use crate::discovery::{
    discover_destination, report_retries, start_account_key_session, verify_account,
};
use crate::former_homes::Trigger;
use crate::maintenance::devices::apply_revocation;
use crate::maintenance::standby::fetch_standby_policy;
use crate::payload::notice::HomeTime;
use crate::platform::time::{sleep, timeout};
use crate::profile::Profile;
use crate::profile::device_lists::{
    load_device_list, load_own_device_list, load_revocations, remove_reinstated_devices,
    store_device_list,
};
use crate::profile::former_homes::{
    ClaimedIncarnation, delete_former_homes, store_committed_route,
};
use crate::profile::history::load_cursor;
use crate::profile::properties::{Location, Property};
use crate::profile::settings::{StoredSettings, UsedIncarnation};
use crate::session::{CONNECTION_ROUND_TRIP_COUNT, DeviceConfig, DeviceSession, Federation};
use crate::settings_record::SettingsRecord;
use crate::{Client, ClientOptions, Error, ProgressCallback, Result};

impl Client {
    /// Claims the account for the relay at `relay_url` without the cooperation of its home.
    ///
    /// It keeps the devices and settings that the old home has or, if that does not answer within
    /// 5 s, those that this profile last knew, with the changes of blocks and standby preferences and the
    /// removals of devices that the directory has recorded. Check them with [`Client::list_devices`].
    ///
    /// If the old home is down, the new one waits for it or for its takeover, and then *moves* the
    /// account, which loses nothing and keeps the incarnation. If neither happens before the
    /// old home's lease ends, or if that home is running, the timeline starts again. Each device
    /// then reads its unread messages from the old home, as soon as that answers.
    ///
    /// Repeating an interrupted call finishes the same recovery, unless this device has read the
    /// timeline at the new home meanwhile.
    pub async fn recover_at(
        &self,
        relay_url: &str,
        invite: Option<String>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<CommittedRoute> {
        let context = &self.context;
        let claim = Claim {
            profile: &context.profile,
            federation: &context.federation,
            account_key: context.get_account_key()?,
            device_key: &context.device_key,
            sole_device: None,
        };
        let _guard = context.route_change.read().await;
        let route = claim.submit(relay_url, invite, on_progress).await?;
        context.session.update_route(route);
        context.maintain_account().await?;
        // The new route has queued the notice of the former home.
        context.outbox_wakeup.notify_one();
        context.record_recovered_devices().await?;
        context.read_former_homes(Trigger::Recovery).await?;
        Ok(route)
    }

    /// Creates a profile in `options.directory` from an exported key and recovers the account at
    /// `relay_url`, like [`Client::recover_at`]. The new device replaces all others.
    pub async fn recover_from_key(
        options: impl Into<ClientOptions>,
        export: &str,
        passphrase: &str,
        relay_url: &str,
        invite: Option<String>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Self> {
        let (profile, account_key, location) =
            prepare_import(options.into(), export, passphrase).await?;
        let federation = location.to_federation(profile.options.clone())?;
        let (account, device_key) = (profile.identity.account, profile.identity.to_device_key());
        let claim = Claim {
            profile: &profile.profile,
            federation: &federation,
            account_key: &account_key,
            device_key: &device_key,
            sole_device: Some(profile.identity.to_device()),
        };
        let home = claim.submit(relay_url, invite, on_progress).await?.home;
        // After an interrupted call, the home has that call's list.
        let session =
            DeviceSession::start(&federation, DeviceConfig::new(account, device_key, home, 0));
        let devices = verify_account(&federation, account, &*session.wait_for_login().await?)?;
        drop(session);
        let previous =
            profile.profile.read(move |database| load_device_list(database, account)).await?;
        let client = profile
            .complete_and_report(
                Location::new(&federation, home, RouteRank::default()),
                previous.as_deref(),
                devices,
            )
            .await?;
        // No archive lists this device.
        client.context.profile.write(delete_former_homes).await?;
        // The profile is complete, so this call cannot be repeated. The client repeats the request.
        if let Err(error) = client.context.record_devices().await {
            tracing::warn!(%error, "the directory has not recorded the new device list yet");
        }
        Ok(client)
    }
}

/// One device's request to recover its account.
struct Claim<'a> {
    profile: &'a Profile,
    federation: &'a Federation,
    account_key: &'a SecretKey,
    device_key: &'a SecretKey,
    /// Replaces all devices of the account.
    sole_device: Option<Device>,
}

impl Claim<'_> {
    /// Waits until the relay at `relay_url` serves the account, and returns its route.
    async fn submit(
        self,
        relay_url: &str,
        invite: Option<String>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<CommittedRoute> {
        let known_route = self.profile.read(CommittedRoute::load).await?;
        let destination = discover_destination(self.federation, relay_url, on_progress).await?;
        let (current, is_recovered) = self
            .federation
            .options()
            .retry_request(
                || async {
                    let account = self.account_key.to_id();
                    let route =
                        self.federation.look_up_or_restore_route(account, known_route).await?;
                    let route = route.ok_or_else(|| ApiError::new_not_registered(account))?;
                    Ok((route, self.is_recovered_at(destination, route).await?))
                },
                report_retries(on_progress),
            )
            .await?;
        if is_recovered {
            return Ok(current);
        }
        // This device may not have seen the home that will keep the archive.
        let keeps_devices = self.sole_device.is_none();
        let store = self.profile.write(move |database| {
            store_committed_route(database, current)?;
            if keeps_devices {
                ClaimedIncarnation(current.incarnation).store(database)?;
            }
            Ok(())
        });
        store.await?;
        let account = current.account;
        let exchange = RecordExchange {
            directory: self.federation.connect_to_directory(self.federation.info()),
            profile: self.profile,
            federation: self.federation.id(),
            account,
            key: self.account_key,
        };
        let record = self.repeat_exchange(|| exchange.fetch_record(), on_progress).await?;
        let has_home_answered = self.collect_settings(current, record).await?;
        let devices = match self.sole_device {
            Some(device) => vec![device],
            None => self.collect_devices(account, on_progress).await?,
        };
        let route = current.recover_at(destination);
        let mark_blocks =
            |record: &mut SettingsRecord| record.mark_claimed_blocks(route.incarnation);
        let attempt = || exchange.update_record(mark_blocks).map_ok(|(record, _)| record);
        let blocked_senders =
            self.repeat_exchange(attempt, on_progress).await?.list_blocked_senders();
        let stored = self.profile.read(StoredSettings::load_or_default).await?.settings;
        let mut settings = AccountSettings { blocked_senders, ..stored }.get_page(None);
        if !has_home_answered {
            let attempt = || self.federation.is_account_closed(account);
            settings.closed |= self
                .federation
                .options()
                .retry_request(attempt, report_retries(on_progress))
                .await?;
        }
        let devices =
            DeviceList { account, version: compute_first_version(route.incarnation), devices };
        let settings = InitialSettings { account, incarnation: route.incarnation, settings };
        let settings = self.account_key.sign(self.federation.id(), settings);
        let recovery = self.federation.sign_initial_placement(self.account_key, route, devices);
        // After a drain or a takeover, the user may mean to leave the earlier home.
        let is_standby_home = current.standby;
        // An earlier call has started a move, which a claim would abort.
        let earlier_move = self.profile.read(RecoveryMove::load).await?;
        let has_pending_move =
            earlier_move.is_some_and(|earlier| earlier.route.is_move_from(&current));
        let delay = match self.sole_device {
            // A move would keep the devices that the user replaces, and only they can read its messages.
            Some(_) => Duration::ZERO,
            None if has_home_answered && (is_standby_home || has_pending_move) => {
                let min_delay =
                    if has_pending_move { WORKING_HOME_DELAY } else { STANDBY_HOME_DELAY };
                self.choose_delay(current.home, false, on_progress).await?.max(min_delay)
            }
            None => self.choose_delay(current.home, has_home_answered, on_progress).await?,
        };
        if !delay.is_zero() {
            let request = MoveOrRecover {
                move_route: self
                    .federation
                    .sign_move(self.account_key, *current, destination)
                    .route,
                recovery: recovery.clone(),
                settings: settings.clone(),
                delay_ms: delay.as_millis() as u64,
            };
            if let Some(route) = self.try_move(request, invite.clone(), on_progress).await? {
                return Ok(route);
            }
        }
        let request = call::recover_account(recovery, invite, settings);
        self.federation.request_placement(route, request, on_progress).await
    }

    /// Returns for how long to try a move from `home`.
    async fn choose_delay(
        &self,
        home: RelayId,
        is_home_rejected: bool,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Duration> {
        let fetch_delay = || {
            let attempt = move || self.federation.fetch_claim_delay(home);
            self.federation.options().retry_request(attempt, report_retries(on_progress))
        };
        match fetch_delay().await? {
            delay if !is_home_rejected => Ok(delay.max(MIN_CLAIM_DELAY)),
            Duration::ZERO => Ok(Duration::ZERO),
            // The home answers this device, so its renewal may only be late.
            _ => {
                sleep(LATE_RENEWAL_DELAY).await;
                fetch_delay().await
            }
        }
    }

    /// Returns the route of the completed move, or `None` if the recovery has to follow.
    async fn try_move(
        &self,
        request: MoveOrRecover,
        invite: Option<String>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Option<CommittedRoute>> {
        let (route, delay) = (request.move_route, Duration::from_millis(request.delay_ms));
        let store = self.profile.write(move |database| {
            RecoveryMove { route: *route, cursor: load_cursor(database)? }.store(database)
        });
        store.await?;
        let request = call::move_or_recover(request, invite.clone());
        let mut result = self.federation.request_placement(*route, request, on_progress).await;
        if result.as_ref().is_err_and(|error| error.is_refusal(ErrorCode::InvalidRequest)) {
            // The destination's release lacks the request, so this call measures the delay.
            let placement = Placement { route, initial_state: None };
            let plain_move = self.federation.place_account(placement, invite, on_progress);
            let Ok(plain_result) = timeout(delay, plain_move).await else { return Ok(None) };
            result = plain_result;
        }
        match result {
            Err(Error::Refused(ApiError {
                code: ErrorCode::RouteConflict | ErrorCode::DataDamaged,
                ..
            })) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the profile's copy if the directory refuses the record.
    async fn repeat_exchange<Attempt: Future<Output = Result<SettingsRecord>>>(
        &self,
        attempt: impl FnMut() -> Attempt,
        on_progress: ProgressCallback<'_>,
    ) -> Result<SettingsRecord> {
        match self.federation.options().retry_request(attempt, report_retries(on_progress)).await {
            Err(Error::Refused(error)) => {
                tracing::warn!(%error, "the directory refused the settings record");
                Ok(self.profile.read(SettingsRecord::load).await?.unwrap_or_default())
            }
            result => result,
        }
    }

    /// Updates the profile's device list, settings and policy if the old home answers in time, and returns
    /// whether it has. Adds the blocks that the current `record` lacks to the profile's copy of it.
    async fn collect_settings(
        &self,
        route: CommittedRoute,
        mut record: SettingsRecord,
    ) -> Result<bool> {
        let session =
            start_account_key_session(self.federation, self.account_key, route.home, route.rank());
        let stored = self.profile.read(StoredSettings::load_or_default).await?;
        let old_home_timeout =
            self.federation.add_round_trips(OLD_HOME_TIMEOUT, CONNECTION_ROUND_TRIP_COUNT + 1);
        let fetch = timeout(old_home_timeout, async {
            let devices =
                verify_account(self.federation, route.account, &*session.wait_for_login().await?)?;
            self.profile.write(move |database| store_device_list(database, &devices)).await?;
            let timestamp = read_home_time(&session).await?.timestamp;
            let policy =
                fetch_standby_policy(&session, self.federation, self.profile, route.account);
            let (changes, fetched, _) = tokio::try_join!(
                session.get_block_changes(),
                stored.fetch_current(&session),
                policy
            )?;
            Ok((changes, fetched, timestamp))
        });
        let fetched = match fetch.await {
            Ok(Ok(fetched)) => Some(fetched),
            Ok(Err(error @ Error::Profile(_))) => return Err(error),
            _ => {
                tracing::warn!(
                    home = %route.home,
                    "the old home did not answer; using the device list and settings of this profile and of the directory"
                );
                None
            }
        };
        let (device, has_answered) = (self.device_key.to_id(), fetched.is_some());
        let store = self.profile.write(move |database| {
            if let Some((changes, fetched, timestamp)) = fetched {
                let time = HomeTime { incarnation: fetched.incarnation, timestamp };
                record.add_listed_changes(&changes, time.incarnation);
                record.observe_blocks(&fetched.settings.blocked_senders, time);
                let merged = stored.merge_into(fetched, device, UsedIncarnation::load(database)?);
                merged.replace_if_unchanged(database, &stored)?;
            } else {
                record.add_undated_blocks(&stored.settings.blocked_senders, route.incarnation);
            }
            SettingsRecord::update_stored(database, |local| local.merge(record))
        });
        store.await.map(|_| has_answered)
    }

    /// Returns the newer of the profile's list and the directory's, in which each device that is known
    /// to be reinstated is revoked.
    async fn collect_devices(
        &self,
        account: AccountId,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Vec<Device>> {
        let attempt = || self.federation.fetch_recorded_devices(account);
        let recorded =
            self.federation.options().retry_request(attempt, report_retries(on_progress)).await?;
        let device_key = self.device_key.clone();
        let list = self.profile.write(move |database| {
            recorded.iter().try_for_each(|list| store_device_list(database, list))?;
            let mut list = load_own_device_list(database, account)?.record;
            let revocations = load_revocations(database, account)?;
            // A listed revocation makes the other devices replace the identity keys that it had inherited.
            for device in remove_reinstated_devices(database, &mut list.clone())? {
                apply_revocation(&mut list.devices, device.id, &device_key, &revocations)?;
            }
            Ok(list)
        });
        let (list, device) = (list.await?, self.device_key.to_id());
        if !list.is_active(device) {
            return Err(Error::InvalidArgument(format!(
                "{device} has been revoked or replaced; export the account key and recover from it in a new profile"
            )));
        }
        Ok(list.devices)
    }

    /// Returns whether `destination` serves this device the result of a recovery, and the device
    /// has read nothing since. Another claim would discard the messages there.
    async fn is_recovered_at(&self, destination: RelayId, route: CommittedRoute) -> Result<bool> {
        let cursor = self.profile.read(load_cursor).await?;
        let has_moved = self.profile.read(RecoveryMove::load).await?
            == Some(RecoveryMove { route: *route, cursor });
        if route.home != destination || (route.incarnation <= cursor.incarnation && !has_moved) {
            return Ok(false);
        }
        match self.federation.probe_relay(destination, route.account, self.device_key).await {
            Err(error) if error.is_retryable() => Err(error),
            result => Ok(result.is_ok()),
        }
    }
}

/// The move that the last recovery tried, and the end of the history at that time.
#[derive(PartialEq, Serialize, Deserialize)]
struct RecoveryMove {
    route: Route,
    cursor: Cursor,
}

impl Property for RecoveryMove {
    const NAME: &'static str = "recovery_move";
}

/// Lets a home that renews its lease start a move.
const MIN_CLAIM_DELAY: Duration = Duration::from_secs(5);
/// Lets a move from a home that answers outlast a busy link, a restart or a failover.
const WORKING_HOME_DELAY: Duration = Duration::from_hours(1);
/// Lets a home that the user has not chosen start a move. If it withholds the account, its archive is read.
const STANDBY_HOME_DELAY: Duration = Duration::from_secs(30);
/// Three renewal intervals.
const LATE_RENEWAL_DELAY: Duration = Duration::from_secs(3);
/// How long a recovery waits for the old home's device list and settings, except on a slow network.
pub const OLD_HOME_TIMEOUT: Duration = Duration::from_secs(5);
