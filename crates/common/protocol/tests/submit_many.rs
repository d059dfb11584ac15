//! A submit with many copies stands for ordinary signed envelopes, and meets its size.

use vireo_protocol::*;

const FEDERATION: FederationId = FederationId([9; 32]);

#[test]
fn each_copy_is_an_envelope_that_verifies_alone() {
    for copy_count in [1, 2, 31, 32, 33, 1024] {
        let request = create_request(copy_count, 600, |index| index % 3);
        assert_eq!(request.validate(), Ok(()));
        assert!((&request).verify(FEDERATION).is_ok());
        let submits = request.to_submits();
        assert_eq!(submits.len(), copy_count);
        for (index, (submit, copy)) in submits.iter().zip(&request.copies).enumerate() {
            let Message { flow, key, ciphertext } = &submit.envelope.message;
            assert_eq!(
                (flow.recipient, *key),
                (copy.recipient, request.first_key.add_offset(index))
            );
            assert_eq!(ciphertext[..], [&[1; 200][..], &copy.part, &[2; 400]].concat());
        }
        let byte_count: usize = submits.iter().map(|submit| submit.envelope.byte_count()).sum();
        assert!(byte_count <= request.count_expanded_bytes());
        let envelopes = Vec::from_iter(submits.into_iter().map(|submit| submit.envelope));
        assert!(envelopes.verify(FEDERATION).is_ok());
    }
}

#[test]
fn stored_envelopes_form_a_request_only_as_a_whole_signed_run() {
    for get_part_length in [|_| 0, |index| 1 + index % 3] {
        let submits = create_request(70, 600, get_part_length).to_submits();
        let messages = Vec::from_iter(submits.iter().map(|submit| submit.envelope.message.clone()));
        let device_key = SecretKey::from_seed([5; 32]);
        let envelopes = Envelope::sign_copies(&messages, FEDERATION, &device_key);
        let request = SubmitMany::from_envelopes(&envelopes, 1).unwrap();
        assert_eq!((request.to_submits(), request.body.byte_count()), (submits, 600));
        let batch = Envelope::sign_batch(&messages, FEDERATION, &device_key);
        for envelopes in [&envelopes[1..], &envelopes[..69], &batch, &[]] {
            assert_eq!(SubmitMany::from_envelopes(envelopes, 1), None);
        }
    }
}

#[test]
fn signatures_cover_every_field_of_every_copy() {
    let changes: [fn(&mut SubmitMany); 8] = [
        |request| request.sender.0[0] ^= 1,
        |request| request.first_key.0[15] ^= 1,
        |request| request.body.tail = vec![3; 400].into(),
        |request| request.copies[39].recipient.0[5] ^= 1,
        |request| request.copies[0].part = vec![0].into(),
        |request| request.copies.truncate(39),
        |request| request.signatures.truncate(1),
        |request| request.signatures.swap(0, 1),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut request = create_request(40, 600, |_| 0);
        change(&mut request);
        assert!(request.verify(FEDERATION).is_err(), "change {index}");
    }
}

#[test]
fn request_beyond_a_limit_is_refused_with_its_cause() {
    let mut overflowing = create_request(3, 600, |_| 0);
    overflowing.first_key = MessageKey::new(Timestamp(1), [0xff; 10]);
    for (request, code, expected) in [
        (create_request(1025, 600, |_| 0), ErrorCode::TooLarge, "copies is 1025"),
        (create_request(2, 65_537, |_| 0), ErrorCode::TooLarge, "head and tail is 65537"),
        (create_request(1024, 16_385, |_| 0), ErrorCode::TooLarge, "copies is 1024"),
        (create_request(2, 600, |_| 262_000), ErrorCode::TooLarge, "ciphertext length is 262600"),
        (create_request(0, 600, |_| 0), ErrorCode::InvalidRequest, "no copies"),
        (overflowing, ErrorCode::InvalidRequest, "not a UUIDv7"),
    ] {
        let error = request.validate().unwrap_err();
        assert!(error.code == code && error.detail.contains(expected), "{error:?}");
    }
}

#[test]
fn range_of_keys_never_reaches_the_variant_bits() {
    let previous = MessageKey::new(Timestamp(5), [0xff; 10]);
    for distance in [0, 1 << 31, 1 << 32] {
        let previous = MessageKey((u128::from_be_bytes(previous.0) - distance).to_be_bytes());
        let first_key = MessageKey::generate_range_after(previous, Timestamp(5), 1 << 32);
        assert!(first_key > previous && first_key.add_offset(1 << 32).is_valid());
    }
}

#[test]
fn upload_of_600_bytes_to_1000_is_under_70_kb_with_tags_and_behind_another() {
    let mut request = create_request(1000, 600, |_| 0);
    let mut submits = request.to_submits();
    let previous_key = MessageKey::new(Timestamp(1), [0; 10]);
    for (index, submit) in submits.iter_mut().enumerate() {
        submit.after = Some(previous_key.add_offset(index));
        submit.extensions.0.push(SubmitExtension::RecipientTag(Tag([index as u8; 16])));
    }
    let expected = submits.clone();
    let home = RelayId([4; 32]);
    submits
        .iter_mut()
        .for_each(|submit| submit.extensions.0.push(SubmitExtension::RecipientHome(home)));
    request.copy_unsigned_fields(&submits);
    assert_eq!(request.to_submits(), expected);
    assert_eq!(
        [home, RelayId([5; 32])].map(|home| request.copies[0].assumes_other_home(home)),
        [false, true]
    );
    assert_eq!(encode(&request).len(), 56_753);

    submits[7].after = None;
    request.copy_unsigned_fields(&submits);
    assert!(
        request.to_submits().iter().zip(&submits).all(|(left, right)| left.after == right.after)
    );
}

fn create_request(
    copy_count: usize,
    body_length: usize,
    get_part_length: fn(usize) -> usize,
) -> SubmitMany {
    let create_copy = |index: usize| {
        let recipient = AccountId(Digest::compute(&[&index.to_le_bytes()]).0);
        MessageCopy::new(recipient, vec![index as u8; get_part_length(index)].into())
    };
    let body = SharedBody { head: vec![1; 200].into(), tail: vec![2; body_length - 200].into() };
    let (key, device_key) = (MessageKey::new(Timestamp(2), [0; 10]), SecretKey::from_seed([5; 32]));
    let copies = (0..copy_count).map(create_copy).collect();
    SubmitMany::sign(AccountId([3; 32]), key, body, copies, 1, FEDERATION, &device_key)
}
