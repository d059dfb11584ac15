use vireo_protocol::{
    AccountId, AccountRequest, DeviceId, Envelope, FederationId, FlowId, FlowReply, Message,
    MessageCopy, MessageKey, PeerMessage, RelayId, Route, SecretKey, SharedBody, Signature, Submit,
    SubmitMany, Verdict, Verify,
};

use super::requests::MAX_REQUEST_BYTES;
use super::*;
use crate::CacheMiss;

#[test]
fn control_inputs_precede_any_number_of_others_in_their_own_order() {
    let mut queue = InputQueue::default();
    for index in 0..1000 {
        queue.push_input(create_request(create_account(index)), None, Duration::ZERO).unwrap();
        queue.push_input(Input::LinkChanged(RelayId([1; 32])), None, Duration::ZERO).unwrap();
        queue.push_input(Input::Barrier { request_id: 0 }, Some(index), Duration::ZERO).unwrap();
    }
    let (_, completions) = queue.take_batch();
    assert_eq!(completions[..1000], Vec::from_iter((0..1000).map(Some)));
    assert_eq!(completions.len(), 1000 + MAX_BATCH_OTHER_INPUTS + MAX_BATCH_REQUESTS);
}

#[test]
fn full_queue_refuses_requests_until_a_batch_is_taken() {
    let mut queue = InputQueue::default();
    let request = create_request(AccountId([1; 32]));
    while queue.push_input(request.clone(), (), Duration::ZERO).is_ok() {
        assert!(queue.count_inputs() <= MAX_REQUEST_BYTES / size_of::<Input>());
    }
    assert_eq!(queue.push_input(Input::Barrier { request_id: 0 }, (), Duration::ZERO), Ok(()));
    queue.take_batch();
    assert_eq!(queue.push_input(request, (), Duration::ZERO), Ok(()));
}

#[test]
fn busy_account_neither_delays_nor_displaces_others_and_keeps_its_order() {
    let (mut queue, busy) = (InputQueue::default(), create_account(0));
    let create_input =
        |index| if index % 7 == 6 { create_request(busy) } else { create_submit(busy) };
    let busy_count = (0..)
        .find(|&index| queue.push_input(create_input(index), Some(index), Duration::ZERO).is_err());
    queue.push_input(create_submit(create_account(1)), None, Duration::ZERO).unwrap();
    let mut completions = [queue.take_batch().1, queue.take_batch().1].concat();
    assert!(completions.contains(&None) && queue.count_inputs() > 1000);
    while queue.count_inputs() > 0 {
        completions.extend(queue.take_batch().1);
    }
    assert!(completions.into_iter().flatten().eq(0..busy_count.unwrap()));
}

#[test]
fn peer_messages_of_a_busy_account_delay_no_others_and_keep_their_order() {
    let mut queue = InputQueue::default();
    let create_verdict = |sender| {
        let flow = FlowId { sender, device: DeviceId([0; 32]), recipient: sender };
        let (key, verdict) = (MessageKey::MIN, Verdict::Delivered);
        let reply = FlowReply { flow, key, incarnation: 1, attempt: 0, verdict };
        Input::Peer { peer: RelayId([1; 32]), message: PeerMessage::FlowReply(reply) }
    };
    let mut completions = Vec::new();
    for index in 0..10_000 {
        queue.push_input(create_verdict(create_account(0)), Some(index), Duration::ZERO).unwrap();
        if index % 2000 == 1999 {
            queue.push_input(create_verdict(create_account(1)), None, Duration::ZERO).unwrap();
            let batch = queue.take_batch().1;
            assert!(batch[..=fair::MAX_TURN_INPUTS].contains(&None), "after {index} inputs");
            completions.extend(batch);
        }
    }
    while queue.count_inputs() > 0 {
        completions.extend(queue.take_batch().1);
    }
    assert!(completions.into_iter().flatten().eq(0..10_000));
}

#[test]
fn submits_are_refused_only_after_a_long_delay_and_other_requests_overtake_them() {
    let mut queue = InputQueue::default();
    for index in 0..2000 {
        let now = Duration::from_millis(index.into());
        queue.push_input(create_submit(create_account(index)), false, now).unwrap();
    }
    let (account, now) = (create_account(2000), Duration::from_millis(2001));
    assert!(queue.push_input(create_submit(account), false, now).is_err());
    queue.push_input(create_request(account), true, now).unwrap();
    assert!(queue.take_batch().1[0]);
    queue.push_input(create_submit(account), false, now).unwrap();
}

#[test]
fn batch_counts_each_copy_so_that_other_inputs_pass_between_large_submits() {
    let (mut queue, device_key) = (InputQueue::default(), SecretKey::from_seed([1; 32]));
    for account in (0..3).map(create_account) {
        let (body, federation) = (SharedBody::default(), FederationId([1; 32]));
        let copies = vec![MessageCopy::new(account, "".into()); 1000];
        let submit =
            SubmitMany::sign(account, MessageKey::MIN, body, copies, 1, federation, &device_key);
        let (device, request) = (submit.device, AccountRequest::SubmitMany(Box::new(submit)));
        let input = Input::Request { request_id: 0, account, device, request };
        queue.push_input(input, (), Duration::ZERO).unwrap();
    }
    assert_eq!([(); 4].map(|()| queue.take_batch().0.len()), [1, 1, 1, 0]);
}

#[test]
fn cache_miss_parks_only_its_account_and_the_barriers_after_its_claim() {
    let (key, federation) = (SecretKey::generate(), FederationId([1; 32]));
    let (cold, cached) = (key.to_id(), AccountId([2; 32]));
    let claim = Input::Claim(key.sign(federation, Route::new(cold, key.to_id())));
    let barrier = Input::Barrier { request_id: 0 };
    let inputs = [create_request(cold), barrier.clone(), claim, barrier, create_request(cached)];
    let mut parked = ParkedInputs::default();
    let mut handled_indexes = Vec::new();
    for (index, input) in inputs.into_iter().enumerate() {
        let handle = |_: &_| if index == 0 { Err(CacheMiss) } else { Ok(()) };
        handled_indexes.extend(parked.handle_input(
            input.verify(federation).unwrap(),
            index,
            handle,
        ));
    }
    for (input, index) in parked.take_inputs() {
        handled_indexes.extend(parked.handle_input(input, index, |_| Ok(())));
    }
    assert_eq!(handled_indexes, [1, 4, 0, 2, 3]);
    assert_eq!(parked, ParkedInputs::default());
}

#[test]
fn chunk_that_misses_the_cache_does_not_park_its_owner() {
    let (owner, id) = (create_account(1), vireo_protocol::attachment::AttachmentId([1; 16]));
    let query = vireo_protocol::attachment::ChunkQuery { owner, id, index: 0 };
    let [chunk, submit] =
        [Input::GetChunk { request_id: 0, query, is_owner: false }, create_request(owner)]
            .map(|input| input.verify(FederationId([1; 32])).unwrap());
    let mut parked = ParkedInputs::default();
    assert_eq!(parked.handle_input(chunk, (), |_| Err(CacheMiss)), None);
    assert_eq!(parked.handle_input(submit, (), |_| Ok(())), Some(()));
}

pub(super) fn create_account(index: u32) -> AccountId {
    AccountId(index.to_be_bytes().repeat(8).try_into().unwrap())
}

pub(super) fn create_submit(account: AccountId) -> Input {
    let flow = FlowId { sender: account, device: DeviceId([0; 32]), recipient: account };
    let message = Message { flow, key: MessageKey::MIN, ciphertext: vec![0; 600].into() };
    let envelope = Envelope { message, proof: Vec::new(), signature: Signature([0; 64]) };
    let request = AccountRequest::Submit(Submit::new(envelope, None, 1));
    Input::Request { request_id: 0, account, device: flow.device, request }
}

fn create_request(account: AccountId) -> Input {
    let request = AccountRequest::GetAccount;
    Input::Request { request_id: 0, account, device: DeviceId([0; 32]), request }
}
