//! An account whose messages are unencrypted text.

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use vireo_client::session::{DeviceConfig, DeviceSession, Federation, Saved, Submission};
use vireo_protocol::{
    AccountId, AccountRequest, CommittedRoute, Cursor, Device, DeviceList, EncryptionKey, Envelope,
    ErrorCode, Event, FlowId, Message, MessageCopy, MessageKey, MessageStatus, Placement,
    ReadTimeline, RelayId, Route, SecretKey, SharedBody, StandbyPolicy, StandbyPreferences,
    TimelineEntry, TimelinePage,
};

use super::{apply_timeout, wait_until};

/// An account with the session of one device.
pub struct TestAccount {
    /// The account's id.
    pub id: AccountId,
    /// The account's key.
    pub account_key: SecretKey,
    /// The device's key.
    pub device_key: SecretKey,
    /// The device's session.
    pub session: DeviceSession,
    federation: Federation,
    route: Mutex<CommittedRoute>,
}

impl TestAccount {
    /// Registers a new account at `home`, with a standby route to each of `standby_homes`.
    pub async fn register(
        federation: &Federation,
        home: RelayId,
        standby_homes: &[RelayId],
    ) -> Self {
        let (account_key, device_key) = (SecretKey::generate(), SecretKey::generate());
        Self::register_with_keys(federation, home, standby_homes, account_key, device_key).await
    }

    /// Like [`Self::register`], with the given keys.
    pub async fn register_with_keys(
        federation: &Federation,
        home: RelayId,
        standby_homes: &[RelayId],
        account_key: SecretKey,
        device_key: SecretKey,
    ) -> Self {
        let account = account_key.to_id();
        let devices =
            DeviceList { account, version: 1, devices: vec![describe_device(&device_key)] };
        let route = Route::new(account, home);
        let mut placement = federation.sign_initial_placement(&account_key, route, devices);
        let sign_route = |&home| {
            account_key.sign(federation.id(), Route { standby: true, ..route.move_to(home) })
        };
        placement.initial_state.as_mut().unwrap().standby_routes =
            standby_homes.iter().map(sign_route).collect();
        let route = apply_timeout(federation.place_account(placement, None, |_| {})).await.unwrap();
        Self::log_in(federation, account_key, device_key, route).await
    }

    /// Adds a device to the account and returns its session.
    pub async fn add_device(&self) -> Self {
        let device_key = SecretKey::generate();
        self.update_devices(|devices| devices.push(describe_device(&device_key))).await;
        Self::log_in(&self.federation, self.account_key.clone(), device_key, self.route()).await
    }

    /// Replaces the device list with the result of `update`.
    pub async fn update_devices(&self, update: impl FnOnce(&mut Vec<Device>)) {
        let mut list = apply_timeout(self.session.get_account()).await.unwrap().devices.record;
        list.version += 1;
        update(&mut list.devices);
        let request = AccountRequest::SetDevices(self.account_key.sign(self.federation.id(), list));
        apply_timeout(self.session.update_account(request)).await.unwrap();
    }

    /// Stores a standby policy for [`Self::route`] that allows only `preferred_homes`.
    pub async fn set_standby_homes(&self, preferred_homes: &[RelayId]) {
        let preferences =
            StandbyPreferences { preferred_homes: preferred_homes.to_vec(), any_relay: false };
        let policy = StandbyPolicy::sign(
            &self.account_key,
            self.federation.id(),
            *self.route(),
            &preferences,
        );
        apply_timeout(self.session.update_account(AccountRequest::SetStandbyPolicy(policy)))
            .await
            .unwrap();
    }

    /// Returns the route of the last placement that this device completed.
    pub fn route(&self) -> CommittedRoute {
        *self.route.lock()
    }

    /// Signs the move from [`Self::route`] to `destination`.
    pub fn sign_move(&self, destination: RelayId) -> Placement {
        self.federation.sign_move(&self.account_key, self.route().route, destination)
    }

    /// Signs the recovery of the account at `destination`.
    pub async fn sign_claim(&self, destination: RelayId) -> Placement {
        let devices = self.session.get_account().await.unwrap().devices.record;
        let route = self.route().recover_at(destination);
        self.federation.sign_initial_placement(&self.account_key, route, devices)
    }

    /// Moves the account from [`Self::route`] to `destination`.
    pub async fn move_to(&self, destination: RelayId) -> vireo_client::Result<CommittedRoute> {
        let route =
            apply_timeout(self.federation.place_account(self.sign_move(destination), None, |_| {}))
                .await?;
        *self.route.lock() = route;
        Ok(route)
    }

    /// Signs a message from this device without sending it.
    pub fn sign_envelope(&self, recipient: AccountId, key: MessageKey, text: &str) -> Envelope {
        let flow = FlowId { sender: self.id, device: self.device_key.to_id(), recipient };
        Envelope::sign(
            Message { flow, key, ciphertext: text.to_owned().into() },
            self.federation.id(),
            &self.device_key,
        )
    }

    /// Submits `text` under `key`, or under a new key.
    pub fn submit_text(
        &self,
        recipient: AccountId,
        key: Option<MessageKey>,
        text: &str,
    ) -> impl Future<Output = vireo_client::Result<Saved>> + use<> {
        apply_timeout(self.session.submit(Submission::Unsigned {
            recipient,
            ciphertext: text.to_owned().into(),
            key,
        }))
    }

    /// Sends "`text` INDEX." to each of `recipients` with one submit, and returns the keys.
    pub async fn send_copies(&self, recipients: &[AccountId], text: &str) -> Vec<MessageKey> {
        let create_copy = |(index, &recipient): (usize, _)| {
            MessageCopy::new(recipient, format!(" {index}").into())
        };
        let copies = recipients.iter().enumerate().map(create_copy).collect();
        let body = SharedBody { head: text.to_owned().into(), tail: ".".into() };
        let results = apply_timeout(self.session.submit_unsigned_copies(body, copies)).await;
        results.into_iter().map(|result| result.unwrap().key).collect()
    }

    /// Asserts that a submit of `text` under `key` is refused with `key_conflict`.
    pub async fn assert_key_conflict(&self, recipient: AccountId, key: MessageKey, text: &str) {
        let error = self.submit_text(recipient, Some(key), text).await.unwrap_err();
        assert!(error.is_refusal(ErrorCode::KeyConflict), "{error}");
    }

    /// Sends `text` and waits until it is saved.
    pub async fn send_text(&self, recipient: AccountId, text: &str) -> MessageKey {
        self.submit_text(recipient, None, text).await.unwrap().key
    }

    /// Sends `texts` in a pipeline and waits until all are saved.
    pub async fn send_texts(&self, recipient: AccountId, texts: &[String]) -> Vec<MessageKey> {
        let submissions: Vec<_> =
            texts.iter().map(|text| self.submit_text(recipient, None, text)).collect();
        try_join_all(submissions).await.unwrap().iter().map(|saved| saved.key).collect()
    }

    /// Sends `text` and asserts that it is delivered. All earlier messages of the flow are then resolved.
    pub async fn deliver_text(&self, recipient: AccountId, text: &str) -> MessageKey {
        let key = self.send_text(recipient, text).await;
        assert_eq!(
            self.wait_for_resolution(key).await,
            MessageStatus::Delivered,
            "status of {text:?}"
        );
        key
    }

    /// Gets the status of a message.
    pub async fn get_status(&self, key: MessageKey) -> MessageStatus {
        apply_timeout(self.session.get_status(key)).await.unwrap()
    }

    /// Waits for the final status of a message.
    pub async fn wait_for_resolution(&self, key: MessageKey) -> MessageStatus {
        let mut status = MessageStatus::Pending;
        wait_until(async || {
            status = self.get_status(key).await;
            status.is_resolved()
        })
        .await;
        status
    }

    /// Reads the timeline page after `position`.
    pub async fn read_page(&self, position: u64) -> vireo_client::Result<TimelinePage> {
        let after = Cursor { incarnation: self.route().incarnation, position };
        apply_timeout(self.session.read_timeline(ReadTimeline {
            after,
            limit: 1000,
            archived: false,
        }))
        .await
    }

    /// Reads the whole timeline and asserts that its positions are 1, 2, 3 and so on.
    pub async fn read_timeline(&self) -> Vec<TimelineEntry> {
        let mut entries = Vec::new();
        loop {
            let page = self.read_page(entries.len() as u64).await.unwrap();
            if page.entries.is_empty() {
                assert_eq!(page.last_position, entries.len() as u64);
                return entries;
            }
            for entry in page.entries {
                assert_eq!(entry.position, entries.len() as u64 + 1);
                entries.push(entry);
            }
        }
    }

    /// Returns the text of each message in the timeline.
    pub async fn read_texts(&self) -> Vec<String> {
        let get_text = |entry: TimelineEntry| match entry.event {
            Event::Message(envelope) => {
                Some(String::from_utf8(envelope.message.ciphertext.to_vec()).unwrap())
            }
            _ => None,
        };
        self.read_timeline().await.into_iter().filter_map(get_text).collect()
    }

    /// Opens the session of an existing device.
    pub async fn log_in(
        federation: &Federation,
        account_key: SecretKey,
        device_key: SecretKey,
        route: CommittedRoute,
    ) -> Self {
        let session = DeviceSession::start(
            federation,
            DeviceConfig::new(route.account, device_key.clone(), route.home, route.rank()),
        );
        apply_timeout(session.wait_for_login()).await.unwrap();
        Self {
            id: route.account,
            account_key,
            device_key,
            session,
            federation: federation.clone(),
            route: Mutex::new(route),
        }
    }
}

fn describe_device(device_key: &SecretKey) -> Device {
    Device { id: device_key.to_id(), encryption_key: EncryptionKey(rand::random()), revoked: false }
}
