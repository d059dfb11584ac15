//! Tag keys, tags, and the frames that carry them.

use expect_test::expect;
use vireo_protocol::*;

const FEDERATION: FederationId = FederationId([1; 32]);

#[test]
fn key_tag_and_frames_have_fixed_bytes() {
    let (envelope, device) = (create_envelope(), create_key(2).to_id());
    let encrypted_key = create_issuer(3).issue_key(device).unwrap();
    let key = encrypted_key.decrypt(FEDERATION, &create_key(2)).unwrap();
    let tag = key.compute_tag(&envelope);
    let mut submit = Submit::new(envelope.clone(), None, 1);
    let plain_length = encode(&submit).len();
    submit.extensions.0 = vec![SubmitExtension::HomeTag(tag), SubmitExtension::RecipientTag(tag)];
    assert_eq!(decode(&encode(&submit)).as_ref(), Ok(&submit));
    let lines = [
        encode(&key),
        encode(&tag),
        encode(&submit).split_off(plain_length),
        encode(&Request::GetTagKey { device, relay: encrypted_key.relay }),
        encode(&Response::TagKey(encrypted_key)),
        encode(&SubmitExtension::RecipientHome(encrypted_key.relay)),
        encode(&RelayFrame::RecipientHome {
            recipient: envelope.message.flow.recipient,
            home: encrypted_key.relay,
        }),
        encode(&LinkFrame::TagKeyRequest(5, device)),
        encode(&LinkFrame::TagKeyResponse(5, Some(encrypted_key))),
    ];
    expect![[r#"
        f34db4089b9f2015ec87ee2227cb99b24ed20168bedced2c7dacce75672e9d39
        aa352350b3c9ed8e0095dcf02ffc074e
        0100aa352350b3c9ed8e0095dcf02ffc074e0101aa352350b3c9ed8e0095dcf02ffc074e
        0c8139770ea87d175f56a35466c34c7ecccb8d8a91b4ee37a25df60f5b8fc9b394ed4928c628d1c2c6eae90338905995612959273a5c63f93636c14614ac8737d1
        04ed4928c628d1c2c6eae90338905995612959273a5c63f93636c14614ac8737d19b4c44824e1af54544ecc7394084bf0e7ca067f5c056f7851b5112655d5f118d
        02ed4928c628d1c2c6eae90338905995612959273a5c63f93636c14614ac8737d1
        078a875fff1eb38451577acd5afee405456568dd7c89e090863a0557bc7af49f17ed4928c628d1c2c6eae90338905995612959273a5c63f93636c14614ac8737d1
        0b058139770ea87d175f56a35466c34c7ecccb8d8a91b4ee37a25df60f5b8fc9b394
        0c0501ed4928c628d1c2c6eae90338905995612959273a5c63f93636c14614ac8737d19b4c44824e1af54544ecc7394084bf0e7ca067f5c056f7851b5112655d5f118d"#]].assert_eq(&lines.map(hex::encode).join("\n"));
}

#[test]
fn only_the_device_decrypts_its_key_and_only_its_relay_accepts_the_tag() {
    let envelope = create_envelope();
    let encrypted_key = create_issuer(3).issue_key(create_key(2).to_id()).unwrap();
    let compute_tag = |federation, seed| {
        encrypted_key.decrypt(federation, &create_key(seed)).unwrap().compute_tag(&envelope)
    };
    let digest = envelope.message.compute_digest();
    assert!(create_issuer(3).is_tag_valid(&envelope, digest, compute_tag(FEDERATION, 2)));
    assert!(!create_issuer(4).is_tag_valid(&envelope, digest, compute_tag(FEDERATION, 2)));
    assert!(!create_issuer(3).is_tag_valid(&envelope, digest, compute_tag(FEDERATION, 4)));
    assert!(!create_issuer(3).is_tag_valid(
        &envelope,
        digest,
        compute_tag(FederationId([2; 32]), 2)
    ));
}

#[test]
fn small_order_id_gets_no_key() {
    assert_eq!(create_issuer(3).issue_key(DeviceId([0; 32])), None);
    let key = EncryptedTagKey { relay: RelayId([0; 32]), ciphertext: [0; 32] };
    assert_eq!(key.decrypt(FEDERATION, &create_key(2)), None);
}

#[test]
fn wrong_tag_leaves_the_decision_to_the_signature() {
    let invalid = Envelope { signature: Signature([1; 64]), ..create_envelope() };
    let requests = [create_envelope(), invalid].map(|envelope| {
        let extensions = Extensions(vec![SubmitExtension::HomeTag(Tag([0; 16]))]);
        AccountRequest::Submit(Submit { envelope, after: None, incarnation: 1, extensions })
    });
    let issuer = create_issuer(3);
    let is_tag_valid =
        |envelope: &Envelope, digest, tag| issuer.is_tag_valid(envelope, digest, tag);
    let results = verify_tagged_batch(FEDERATION, requests.into(), &|_| false, &is_tag_valid);
    let digests = results.map(|result| result.ok().map(|request| request.get_message_digest()));
    let expected = create_envelope().message.compute_digest();
    assert_eq!(Vec::from_iter(digests), [Some(Some(expected)), None]);
}

fn create_envelope() -> Envelope {
    let [sender, recipient] = [5, 6].map(|seed| create_key(seed).to_id());
    let flow = FlowId { sender, device: create_key(2).to_id(), recipient };
    let key = MessageKey::new(Timestamp(1), [0; 10]);
    Envelope::sign(Message { flow, key, ciphertext: "text".into() }, FEDERATION, &create_key(2))
}

fn create_issuer(seed: u8) -> TagIssuer {
    TagIssuer::new(FEDERATION, &create_key(seed))
}

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}
