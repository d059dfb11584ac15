//! After a recovery, the last change of a block holds, whichever device has made it.

use axum::http::StatusCode;
use vireo_client::session::DeviceSession;
use vireo_client::{AccountId, Client, ExpiryReason, MessageStatus};
use vireo_directory_client::DirectoryClient;
use vireo_faults::{Fault, Target};
use vireo_protocol::directory::ReadSettings;
use vireo_protocol::{
    AccountRequest, Cursor, EncryptionKey, Prekey, PrekeyUpload, ReadTimeline, SecretKey,
    SettingsQuery, StandbyPreferences, encode,
};

use super::account_state::{destroy_home, recover_from_key};
use super::devices::link_device;
use super::restored_sender::flush_own_notices;
use super::send_text;
use crate::restarts::start_protected_relays;
use crate::support::{TestAccount, TestFederation, apply_timeout, wait_until};
use crate::web_push::PushService;

const BLOCKED: MessageStatus = MessageStatus::Expired(ExpiryReason::SenderBlocked);

/// An account on relay 1 with three closed profiles, and two contacts on relay 0.
struct Scenario {
    federation: TestFederation,
    account: AccountId,
    contact: Client,
    /// Its block is never lifted.
    spammer: Client,
}

impl Scenario {
    async fn start() -> Self {
        Self::create_accounts(TestFederation::start(2).await).await
    }

    async fn create_accounts(federation: TestFederation) -> Self {
        let phone = federation.create_client("phone", 1).await;
        for name in ["laptop", "tablet"] {
            link_device(&federation, &phone, name, true).await;
        }
        let (contact, spammer) = tokio::join!(
            federation.create_client("contact", 0),
            federation.create_client("spammer", 0)
        );
        Self { federation, account: phone.account(), contact, spammer }
    }

    async fn set_blocked(&self, name: &str, sender: &Client, is_blocked: bool) {
        let device = self.federation.open_client(name).await;
        apply_timeout(device.set_blocked(sender.account(), is_blocked)).await.unwrap();
        flush_own_notices(&device).await;
    }

    async fn recover_account(&self, name: &str) {
        let (device, home) =
            (self.federation.open_client(name).await, self.federation.get_relay(0));
        let route = apply_timeout(device.recover_at(&home.url, None, &drop)).await.unwrap();
        assert_eq!(route.incarnation, 2);
        flush_own_notices(&device).await;
    }

    async fn synchronize_device(&self, name: &str) {
        let device = self.federation.open_client(name).await;
        apply_timeout(device.synchronize()).await.unwrap();
        flush_own_notices(&device).await;
    }

    /// Adds a device that never publishes prekeys, like a program that uses only the HTTP API.
    async fn add_plain_device(&self) -> TestAccount {
        let (_, account_key, device_key) = self.federation.load_keys("phone");
        let route = self.federation.look_up_route(self.account).await.unwrap();
        TestAccount::log_in(&self.federation.client, account_key.unwrap(), device_key, route)
            .await
            .add_device()
            .await
    }

    /// The laptop recovers the account with the contact's block, which the phone has lifted.
    async fn restore_lifted_block(&self) {
        self.set_blocked("laptop", &self.contact, true).await;
        self.set_blocked("phone", &self.contact, false).await;
        destroy_home(&self.federation).await;
        self.recover_account("laptop").await;
    }

    /// Connects the tablet like an earlier release, which publishes prekeys and sends no observations.
    async fn connect_old_tablet(&self) -> DeviceSession {
        let (device_key, session) =
            (self.federation.load_keys("tablet").2, self.federation.start_device_session("tablet"));
        let prekey =
            Prekey { device: device_key.to_id(), key: EncryptionKey([9; 32]), fallback: true };
        let prekeys = vec![device_key.sign(self.federation.client.id(), prekey)];
        let request = AccountRequest::AddPrekeys(PrekeyUpload { sequence: 1, prekeys });
        apply_timeout(session.update_account(request)).await.unwrap();
        session
    }

    async fn send_from_contact(&self) -> MessageStatus {
        send_text(&self.contact, self.account, "text").await
    }

    /// Runs the device `name` until its copy of the settings has the contact's block, or lacks it.
    async fn wait_for_stored_block(&self, name: &str, is_blocked: bool) {
        let _device = self.federation.open_client(name).await;
        let path = self.federation.get_profile_path(name).join("profile.sqlite");
        let (database, contact) =
            (rusqlite::Connection::open(path).unwrap(), self.contact.account());
        let sql = "SELECT instr(value, ?) > 0 FROM properties WHERE name = 'settings'";
        wait_until(async || {
            database.query_row(sql, [contact.0], |row| row.get(0)) == Ok(is_blocked)
        })
        .await;
    }
}

#[tokio::test]
async fn device_does_not_repeat_a_block_that_another_has_lifted() {
    // The tablet has only seen the change, and the phone never returns.
    for recovering_name in ["phone", "tablet"] {
        let scenario = Scenario::start().await;
        scenario.set_blocked("laptop", &scenario.contact, true).await;
        scenario.wait_for_stored_block("tablet", true).await;
        scenario.set_blocked("phone", &scenario.contact, false).await;
        scenario.wait_for_stored_block("tablet", false).await;
        destroy_home(&scenario.federation).await;
        scenario.recover_account(recovering_name).await;
        scenario.synchronize_device("laptop").await;
        assert_eq!(scenario.send_from_contact().await, MessageStatus::Delivered);
    }
}

#[tokio::test]
async fn recovering_device_withdraws_only_the_block_that_another_has_lifted() {
    let scenario = Scenario::start().await;
    for sender in [&scenario.contact, &scenario.spammer] {
        scenario.set_blocked("laptop", sender, true).await;
    }
    scenario.set_blocked("phone", &scenario.contact, false).await;
    destroy_home(&scenario.federation).await;
    scenario.recover_account("laptop").await;
    for name in ["phone", "laptop"] {
        scenario.synchronize_device(name).await;
    }
    assert_eq!(scenario.send_from_contact().await, MessageStatus::Delivered);
    assert_eq!(send_text(&scenario.spammer, scenario.account, "text").await, BLOCKED);
}

#[tokio::test]
async fn block_that_follows_its_lifting_stays() {
    for is_before_recovery in [true, false] {
        let scenario = Scenario::start().await;
        scenario.set_blocked("laptop", &scenario.contact, true).await;
        scenario.set_blocked("phone", &scenario.contact, false).await;
        if is_before_recovery {
            scenario.set_blocked("tablet", &scenario.contact, true).await;
        }
        destroy_home(&scenario.federation).await;
        scenario.recover_account("laptop").await;
        if !is_before_recovery {
            scenario.set_blocked("tablet", &scenario.contact, true).await;
        }
        for name in ["tablet", "phone", "laptop"] {
            scenario.synchronize_device(name).await;
        }
        assert_eq!(scenario.send_from_contact().await, BLOCKED);
    }
}

#[tokio::test]
async fn block_that_a_device_has_renewed_without_an_observation_stays() {
    for has_prekeys in [true, false] {
        let scenario = Scenario::start().await;
        let plain_device = if has_prekeys { None } else { Some(scenario.add_plain_device().await) };
        scenario.restore_lifted_block().await;
        let session = match plain_device {
            Some(device) => device.session,
            None => scenario.connect_old_tablet().await,
        };
        let request =
            AccountRequest::SetBlocked { sender: scenario.contact.account(), blocked: true };
        apply_timeout(session.update_account(request)).await.unwrap();
        for name in ["phone", "laptop"] {
            scenario.synchronize_device(name).await;
        }
        assert_eq!(scenario.send_from_contact().await, BLOCKED, "has_prekeys is {has_prekeys}");
    }
}

#[tokio::test]
async fn lifted_block_stays_lifted_although_no_other_device_connects() {
    let scenario = Scenario::start().await;
    scenario.restore_lifted_block().await;
    scenario.connect_old_tablet().await;
    assert_eq!(scenario.send_from_contact().await, MessageStatus::Delivered);
}

#[tokio::test]
async fn earlier_export_recovers_the_settings_of_devices_that_never_return() {
    let Scenario { federation, account, contact, spammer } = Scenario::start().await;
    let phone = federation.open_client("phone").await;
    apply_timeout(phone.set_blocked(contact.account(), true)).await.unwrap();
    let export = phone.export_key("p").await.unwrap();
    let preferences = StandbyPreferences { preferred_homes: Vec::new(), any_relay: false };
    apply_timeout(phone.set_standby_preferences(&preferences)).await.unwrap();
    let watch = link_device(&federation, &phone, "watch", false).await;
    drop(phone);
    for (sender, is_blocked) in [(&contact, false), (&spammer, true)] {
        apply_timeout(watch.set_blocked(sender.account(), is_blocked)).await.unwrap();
    }
    drop(watch);
    destroy_home(&federation).await;

    let successor = recover_from_key(&federation, "successor", &export).await;
    assert_eq!(send_text(&contact, account, "text").await, MessageStatus::Delivered);
    assert_eq!(send_text(&spammer, account, "text").await, BLOCKED);
    let policy = federation.start_device_session("successor").get_standby_policy().await;
    assert_eq!(policy.unwrap().unwrap().to_preferences(), preferences);
    assert_eq!(successor.get_standby_preferences().await, Ok(preferences));
}

#[tokio::test]
async fn change_during_a_directory_outage_applies_at_once_and_outlasts_the_home() {
    // A relay's first mirror is a directory node.
    let scenario = Scenario::create_accounts(start_protected_relays().await).await;
    let federation = &scenario.federation;
    assert_eq!(scenario.send_from_contact().await, MessageStatus::Delivered);
    scenario.set_blocked("laptop", &scenario.contact, true).await;
    let outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    scenario.set_blocked("phone", &scenario.contact, false).await;
    assert_eq!(scenario.send_from_contact().await, MessageStatus::Delivered);
    federation.remove_fault(outage).await.unwrap();
    // The restarted directory first needs the evidence of both relays.
    wait_until(async || federation.client.look_up_route(scenario.account).await.is_ok()).await;
    destroy_home(federation).await;

    scenario.recover_account("laptop").await;
    assert_eq!(scenario.send_from_contact().await, BLOCKED);
    scenario.synchronize_device("phone").await;
    assert_eq!(scenario.send_from_contact().await, MessageStatus::Delivered);
}

#[tokio::test]
async fn new_home_does_not_learn_of_a_lifted_block() {
    let scenario = Scenario::start().await;
    for is_blocked in [true, false] {
        scenario.set_blocked("phone", &scenario.contact, is_blocked).await;
    }
    destroy_home(&scenario.federation).await;
    scenario.recover_account("phone").await;
    let after = Cursor { incarnation: 2, position: 0 };
    let read = ReadTimeline { after, limit: 100, archived: false };
    let session = scenario.federation.start_device_session("phone");
    let page = encode(&apply_timeout(session.read_timeline(read)).await.unwrap());
    let contact = scenario.contact.account().0;
    assert!(page.windows(contact.len()).all(|id| id != contact), "the timeline names the contact");
}

#[tokio::test]
async fn device_does_not_repeat_a_block_that_was_lifted_after_the_recovery() {
    let scenario = Scenario::start().await;
    scenario.set_blocked("phone", &scenario.contact, true).await;
    scenario.wait_for_stored_block("laptop", true).await;
    destroy_home(&scenario.federation).await;
    scenario.recover_account("laptop").await;
    scenario.set_blocked("laptop", &scenario.contact, false).await;
    scenario.synchronize_device("phone").await;
    assert_eq!(scenario.send_from_contact().await, MessageStatus::Delivered);
}

#[tokio::test]
async fn restored_profile_repeats_no_setting_if_its_device_has_used_the_new_home() {
    let federation = TestFederation::start(2).await;
    let (phone, contact) =
        tokio::join!(federation.create_client("phone", 1), federation.create_client("contact", 0));
    apply_timeout(phone.set_blocked(contact.account(), true)).await.unwrap();
    federation.back_up_profile("phone", "backup");
    apply_timeout(phone.set_blocked(contact.account(), false)).await.unwrap();
    apply_timeout(phone.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    let subscription = PushService::listen(StatusCode::CREATED).await.to_subscription();
    apply_timeout(phone.set_push_subscription(Some(subscription.clone()))).await.unwrap();
    drop(phone);

    let restored = federation.open_client("backup").await;
    apply_timeout(restored.synchronize()).await.unwrap();
    let query = SettingsQuery { after: None, known_digest: None };
    let session = federation.start_device_session("backup");
    let settings = apply_timeout(session.get_settings(query)).await.unwrap().settings.unwrap();
    assert_eq!(settings.blocked_senders, [].into());
    assert_eq!(settings.push_subscriptions, [(restored.device(), subscription)].into());
}

#[tokio::test]
async fn imported_key_revives_no_lifted_block() {
    let scenario = Scenario::start().await;
    scenario.set_blocked("phone", &scenario.contact, true).await;
    let export = scenario.federation.open_client("phone").await.export_key("p").await.unwrap();
    scenario.set_blocked("laptop", &scenario.contact, false).await;
    destroy_home(&scenario.federation).await;
    scenario.recover_account("laptop").await;
    let path = scenario.federation.get_profile_path("watch");
    flush_own_notices(&apply_timeout(Client::import_key(path, &export, "p")).await.unwrap()).await;
    scenario.synchronize_device("phone").await;
    assert_eq!(scenario.send_from_contact().await, MessageStatus::Delivered);
}

#[tokio::test]
async fn late_block_does_not_replace_an_unblock_of_an_http_client_at_the_new_home() {
    let scenario = Scenario::start().await;
    let (federation, sender) = (&scenario.federation, scenario.contact.account());
    let plain_device = scenario.add_plain_device().await;
    scenario.synchronize_device("laptop").await;
    let phone = federation.open_client("phone").await;
    apply_timeout(phone.synchronize()).await.unwrap();
    // The block stays unrecorded, as in a directory outage.
    let sql = "CREATE TRIGGER fail BEFORE INSERT ON properties WHEN new.name = 'settings_exchange'
               BEGIN SELECT raise(ABORT, 'killed'); END";
    federation.edit_profile("phone", sql);
    apply_timeout(phone.set_blocked(sender, true)).await.unwrap_err();
    assert_eq!(scenario.send_from_contact().await, BLOCKED);
    drop(phone);
    destroy_home(federation).await;
    federation.edit_profile("phone", "DROP TRIGGER fail");
    scenario.recover_account("laptop").await;

    let request = AccountRequest::SetBlocked { sender, blocked: false };
    apply_timeout(plain_device.session.update_account(request)).await.unwrap();
    scenario.synchronize_device("phone").await;
    assert_eq!(scenario.send_from_contact().await, MessageStatus::Delivered);
}

#[tokio::test]
async fn record_is_not_encrypted_for_a_reinstated_device() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("phone", 0).await;
    let stolen = link_device(&federation, &phone, "stolen", false).await.device();
    let (account, watch) =
        (phone.account(), link_device(&federation, &phone, "watch", false).await);
    // The watch has seen a revocation that a recovery has undone, and cannot repeat it.
    let revocations =
        String::from_iter(encode(&vec![stolen]).iter().map(|byte| format!("{byte:02x}")));
    federation
        .edit_profile("watch", &format!("UPDATE device_lists SET revocations = x'{revocations}'"));
    drop(phone);
    apply_timeout(watch.set_blocked(SecretKey::generate().to_id(), true)).await.unwrap();

    let directory = DirectoryClient::new(federation.client.info().clone(), Default::default());
    let record = directory.execute_request(ReadSettings(account)).await.unwrap().unwrap();
    for (reader, wrapped_key) in record.list_readers().zip(&record.wrapped_keys) {
        assert_eq!(*wrapped_key == [0; 32], reader == stolen.0);
    }
    assert_eq!(record.wrapped_keys.len(), 4);
}
