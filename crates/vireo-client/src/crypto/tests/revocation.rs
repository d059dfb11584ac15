//! What a revoked device can decrypt if its home gives it the envelopes.

use vireo_protocol::{Device, EncryptionKey};

use super::*;
use crate::crypto::identity_keys::replace_identity_key;
use crate::maintenance::devices::apply_revocation;
use crate::profile::device_lists::{load_revocations, store_device_list};
use crate::reader::EntryReader;

impl TestDevice {
    fn revoke_device(&self, revoked: &Self) {
        let mut list = load_own_device_list(&self.database, self.identity.account).unwrap().record;
        let (device, device_key) = (revoked.identity.to_device().id, self.identity.to_device_key());
        let revocations = load_revocations(&self.database, list.account).unwrap();
        apply_revocation(&mut list.devices, device, &device_key, &revocations).unwrap();
        self.set_devices(list.version + 1, list.devices);
    }

    fn fetch_device_list(&self, owner: &Self) {
        let list = load_own_device_list(&owner.database, owner.identity.account).unwrap();
        store_device_list(&self.database, &list).unwrap();
    }

    fn count_sending_sessions(&self) -> usize {
        let sql = "SELECT count(*) FROM olm_sessions WHERE can_send";
        self.database.query_row(sql, [], |row| row.get(0)).unwrap()
    }
}

#[track_caller]
fn assert_secret(message: &Message, phone: &TestDevice, revoked: &TestDevice) {
    assert_eq!(phone.open_message(message).unwrap(), "secret");
    assert!(revoked.open_message(message).is_err(), "the revoked device decrypts the message");
}

#[test]
fn revoked_device_cannot_decrypt_with_inherited_keys() {
    let phone = TestDevice::generate();
    let upload =
        create_prekey_upload(&phone.database, FEDERATION, &phone.identity.to_device_key(), 1);
    let revoked = phone.link_device();
    phone.revoke_device(&revoked);
    // The home hands out a one-time key or the fallback key from before the link.
    for prekey in upload.unwrap().prekeys {
        let sender = TestDevice::generate();
        let messages = sender.seal_with_prekeys(&[&phone], vec![prekey.record], "secret", 1);
        assert_secret(&messages[0], &phone, &revoked);
    }
}

#[test]
fn sender_that_learns_of_the_revocation_leaves_the_inherited_session() {
    let (alice, phone) = (TestDevice::generate(), TestDevice::generate());
    assert_exchange(&phone, &alice);
    let revoked = phone.link_device();
    phone.revoke_device(&revoked);
    alice.fetch_device_list(&phone);
    assert_secret(&alice.seal_message(&phone, "secret"), &phone, &revoked);
}

#[test]
fn sender_does_not_reply_on_an_inherited_session_that_arrives_after_the_revocation() {
    let (alice, phone) = (TestDevice::generate(), TestDevice::generate());
    let delayed = phone.seal_message(&alice, "delayed");
    let revoked = phone.link_device();
    phone.revoke_device(&revoked);
    alice.fetch_device_list(&phone);
    assert_eq!(alice.open_message(&delayed).unwrap(), "delayed");
    assert_secret(&alice.seal_message(&phone, "secret"), &phone, &revoked);
}

#[test]
fn both_ends_retire_a_session_also_in_the_transaction_that_uses_it() {
    let (alice, phone) = (TestDevice::generate(), TestDevice::generate());
    assert_exchange(&phone, &alice);
    let earlier = phone.seal_message(&alice, "earlier");
    phone.revoke_device(&phone.link_device());
    assert_eq!(phone.count_sending_sessions(), 0);
    let mut reader = EntryReader::new(&alice.database, alice.to_recipient()).unwrap();
    for message in [earlier, phone.seal_message(&alice, "later")] {
        assert!(reader.open_message(&message).is_ok());
    }
    reader.store_changes().unwrap();
    assert_eq!(alice.count_sending_sessions(), 1);
}

#[test]
fn repeated_revocation_brings_back_no_inherited_key() {
    let (alice, phone) = (TestDevice::generate(), TestDevice::generate());
    let fallback_key = phone.publish_fallback_key(0, 0);
    let first = phone.link_device();
    phone.revoke_device(&first);
    let second = phone.link_device();
    phone.revoke_device(&second);
    phone.revoke_device(&first);
    let messages = alice.seal_with_prekeys(&[&phone], vec![fallback_key], "secret", 1);
    assert_secret(&messages[0], &phone, &second);
}

#[test]
fn device_and_its_linked_devices_read_messages_for_each_identity_key() {
    let (phone, mut messages) = (TestDevice::generate(), Vec::new());
    for _ in 0..3 {
        messages.push(TestDevice::generate().seal_message(&phone, "text"));
        phone.revoke_device(&phone.link_device());
    }
    messages.insert(1, TestDevice::generate().seal_message(&phone, "text"));
    let laptop = phone.link_device();
    for device in [&laptop.link_device(), &laptop, &phone] {
        for batch in messages.chunks(2) {
            let mut reader = EntryReader::new(&device.database, device.to_recipient()).unwrap();
            assert!(batch.iter().all(|message| reader.open_message(message).is_ok()));
            reader.store_changes().unwrap();
        }
        let account = load_olm_account(&device.database, phone.identity.to_device().id).unwrap();
        assert_eq!(account.stored_one_time_key_count(), 0);
    }
}

/// Returns a device that has revoked two linked devices, the key that the second has inherited, and a
/// list in which a device of 1b487a5 has revoked the first again.
fn repeat_revocation_on_an_earlier_release() -> (TestDevice, EncryptionKey, Vec<Device>) {
    let phone = TestDevice::generate();
    let load_devices =
        || load_own_device_list(&phone.database, phone.identity.account).unwrap().record.devices;
    phone.revoke_device(&phone.link_device());
    let inherited_key = load_devices()[0].encryption_key;
    phone.revoke_device(&phone.link_device());
    let mut devices = load_devices();
    devices.swap(1, 2);
    (phone, inherited_key, devices)
}

/// Returns the identity key that the maintenance of `phone` lists after it has fetched `devices`.
fn select_identity_key(phone: &TestDevice, mut devices: Vec<Device>) -> EncryptionKey {
    phone.set_devices(100, devices.clone());
    let revocations = load_revocations(&phone.database, phone.identity.account).unwrap();
    replace_identity_key(&mut devices, &phone.identity.to_device_key(), &revocations);
    devices[0].encryption_key
}

#[test]
fn revocation_that_an_earlier_release_repeats_changes_no_key() {
    let (phone, _, devices) = repeat_revocation_on_an_earlier_release();
    assert_eq!(select_identity_key(&phone, devices.clone()), devices[0].encryption_key);
}

#[test]
#[should_panic(expected = "the inherited key is listed again")]
fn restored_profile_lists_no_inherited_key_after_a_repeated_revocation() {
    let (phone, inherited_key, devices) = repeat_revocation_on_an_earlier_release();
    // The backup is older than both links.
    phone.database.execute("DELETE FROM device_lists", []).unwrap();
    let key = select_identity_key(&phone, devices);
    assert_ne!(key, inherited_key, "the inherited key is listed again");
}
