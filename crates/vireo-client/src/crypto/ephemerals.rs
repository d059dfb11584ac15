//! Encrypts ephemeral messages for the identity keys of their recipient's devices.
//!
//! They use no ratchet: each would cost both sides an fsync, and could overtake more unread messages than a
//! ratchet keeps skipped keys.

use bytes::Bytes;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{
    AccountId, Blob, Device, DeviceList, Ephemeral, FlowId, Signed, Verify, decode, encode,
};

use super::sealed_box::{open_box, seal_box};
use super::sealer::Sender;
use crate::payload::group::SealedBox;
use crate::peer::Recipient;
use crate::profile::device_lists::{is_device_revoked, load_own_device_list};
use crate::{GroupId, Result};

#[derive(Serialize, Deserialize)]
struct EphemeralPayload {
    sender_devices: Signed<DeviceList>,
    /// Holds the group, if the message is to one, and the content.
    sealed: SealedBox,
}

pub(crate) fn seal_ephemeral(
    database: &Connection,
    sender: &Sender,
    recipient: AccountId,
    devices: &[Device],
    group: Option<GroupId>,
    content: &[u8],
) -> Result<Signed<Ephemeral>> {
    let flow = FlowId { sender: sender.account, device: sender.device_key.to_id(), recipient };
    let payload = EphemeralPayload {
        sender_devices: load_own_device_list(database, sender.account)?,
        sealed: seal_box(devices, &encode(&(flow, sender.now)), &encode(&(group, content))),
    };
    let message = Ephemeral { flow, sent_at: sender.now, ciphertext: encode(&payload).into() };
    Ok(sender.device_key.sign(sender.federation, message))
}

/// Returns `None` for a message that is forged, from a revoked device, or not encrypted for this one.
pub(crate) fn open_ephemeral(
    database: &Connection,
    own: Recipient,
    message: &Signed<Ephemeral>,
) -> Result<Option<(Option<GroupId>, Bytes)>> {
    let FlowId { sender, device, recipient } = message.flow;
    let Ok(payload) = decode::<EphemeralPayload>(&message.ciphertext) else { return Ok(None) };
    let list = &payload.sender_devices;
    let is_authentic = recipient == own.account
        && list.account == sender
        && list.is_active(device)
        && !is_device_revoked(database, sender, device)?
        && message.verify(own.federation).is_ok()
        && list.verify(own.federation).is_ok();
    if !is_authentic {
        return Ok(None);
    }
    let associated_data = encode(&(message.flow, message.sent_at));
    let plaintext = open_box(database, own.device, &associated_data, &payload.sealed)?;
    let fields = plaintext.and_then(|plaintext| decode::<(_, Blob)>(&plaintext).ok());
    Ok(fields.map(|(group, content)| (group, content.to_vec().into())))
}

#[cfg(test)]
mod tests {
    use vireo_protocol::Timestamp;

    use super::*;
    use crate::profile::device_lists::store_device_list;
    use crate::test_device::{FEDERATION, TestDevice};

    #[test]
    fn only_an_unchanged_message_of_an_unrevoked_device_is_shown_and_only_to_its_addressee() {
        let [alice, bob, mallory] = [(); 3].map(|()| TestDevice::generate());
        let devices = [bob.identity.to_device()];
        let message = seal_ephemeral(
            &alice.database,
            &alice.to_sender(),
            bob.identity.account,
            &devices,
            None,
            b"typing",
        )
        .unwrap();
        let open = |device: &TestDevice, message: &_| {
            open_ephemeral(&device.database, device.to_recipient(), message).unwrap()
        };
        assert_eq!(open(&bob, &message), Some((None, "typing".into())));
        assert_eq!(open(&TestDevice::new_unlisted(bob.account_key.clone()), &message), None);

        bob.receive_ephemeral(|ciphertext| ciphertext[1..].to_vec());

        let bytes = encode(&message);
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            assert!(
                decode(&changed).map_or(true, |changed| open(&bob, &changed).is_none()),
                "byte {index}"
            );
        }
        // Another account signs the ciphertext as its own, and its own content in the author's name.
        let mut payload: EphemeralPayload = decode(&message.ciphertext).unwrap();
        payload.sender_devices =
            load_own_device_list(&mallory.database, mallory.identity.account).unwrap();
        let flow = FlowId {
            sender: mallory.identity.account,
            device: mallory.identity.to_device().id,
            ..message.flow
        };
        let claimed =
            Ephemeral { flow, sent_at: message.sent_at, ciphertext: encode(&payload).into() };
        assert_eq!(open(&bob, &mallory.identity.to_device_key().sign(FEDERATION, claimed)), None);
        store_device_list(
            &mallory.database,
            &load_own_device_list(&alice.database, alice.identity.account).unwrap(),
        )
        .unwrap();
        let impostor =
            Sender { account: alice.identity.account, now: Timestamp(1), ..mallory.to_sender() };
        let forged = seal_ephemeral(
            &mallory.database,
            &impostor,
            bob.identity.account,
            &devices,
            None,
            b"forged",
        )
        .unwrap();
        assert_eq!(open(&bob, &forged), None);

        let devices = vec![
            Device { revoked: true, ..alice.identity.to_device() },
            mallory.identity.to_device(),
        ];
        let list = DeviceList { account: alice.identity.account, version: 2, devices };
        store_device_list(&bob.database, &alice.account_key.sign(FEDERATION, list)).unwrap();
        assert_eq!(open(&bob, &message), None);
        // Profile format 2 stored revocations only in the list.
        bob.database.execute("UPDATE device_lists SET revocations = NULL", []).unwrap();
        assert_eq!(open(&bob, &message), None, "revoked only in the stored list");
    }
}
