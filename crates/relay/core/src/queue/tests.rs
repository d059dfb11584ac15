use vireo_protocol::{AccountId, DeviceId, FederationId, RelayId, Route, SecretKey, Verify};

use super::*;
use crate::CacheMiss;

#[test]
fn control_inputs_precede_any_number_of_others_in_their_own_order() {
    let mut queue = InputQueue::default();
    for index in 0..1000 {
        queue.push_input(create_request(AccountId([1; 32])), None, Duration::ZERO).unwrap();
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

fn create_request(account: AccountId) -> Input {
    let request = AccountRequest::GetAccount;
    Input::Request {
        request_id: 0,
        account,
        device: DeviceId([0; 32]),
        request,
        checks: Default::default(),
    }
}
