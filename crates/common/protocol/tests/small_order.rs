//! Small-order keys are refused in every role.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use vireo_protocol::account_rows::OutgoingFlow;
use vireo_protocol::*;

/// Includes the encodings with an unreduced y coordinate or a negative zero.
fn list_small_order_keys() -> Vec<[u8; 32]> {
    let unreduced = (0xed..=0xff)
        .map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff }));
    let mut keys = Vec::new();
    for mut key in EIGHT_TORSION.iter().map(|point| point.compress().0).chain(unreduced) {
        for _ in 0..2 {
            key[31] ^= 0x80;
            let point = CompressedEdwardsY(key).decompress();
            if point.is_some_and(|point| point.is_small_order()) && !keys.contains(&key) {
                keys.push(key);
            }
        }
    }
    assert_eq!(keys.len(), 14);
    keys
}

#[test]
fn no_kind_of_id_parses() {
    for key in list_small_order_keys() {
        assert!(AccountId(key).to_string().parse::<AccountId>().is_err());
        assert!(DeviceId(key).to_string().parse::<DeviceId>().is_err());
        assert!(RelayId(key).to_string().parse::<RelayId>().is_err());
        assert!(FederationId(key).to_string().parse::<FederationId>().is_err());
    }
}

#[test]
fn no_record_that_one_signs_or_that_authorizes_one_verifies() {
    let secret_key = SecretKey::from_seed([0; 32]);
    let (federation, account) = (secret_key.to_id(), secret_key.to_id());
    let valid = secret_key.sign(federation, Route::new(account, secret_key.to_id()));
    for key in list_small_order_keys() {
        let record = Route::new(AccountId(key), valid.home);
        let forged = Signed { record, signature: Signature([0; 64]) };
        let with_weak_home = secret_key.sign(federation, Route::new(account, RelayId(key)));
        let results = verify_batch(federation, vec![forged, valid, with_weak_home], &|_| false);
        assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), [false, true, false]);

        let device =
            Device { id: DeviceId(key), encryption_key: EncryptionKey([9; 32]), revoked: false };
        let list = DeviceList { account, version: 1, devices: vec![device] };
        assert!(secret_key.sign(federation, list).verify(federation).is_err());
    }
}

#[test]
fn sentinels_are_no_valid_ids() {
    assert!(has_small_order(&OutgoingFlow::UNROUTED_PEER.0));
    assert!(has_small_order(&OutgoingFlow::UNKNOWN_PEER.0));
}
