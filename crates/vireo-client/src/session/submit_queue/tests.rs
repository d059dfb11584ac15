//! The queue against a model of the home and of a link.

use std::collections::HashSet;

use rand::prelude::*;
use vireo_protocol::{
    ApiError, Blob, Envelope, ErrorCode, FlowId, MessageCopy, MessageStatus, SharedBody, Signature,
};

use super::responses::DAMAGE_RETRY_PERIOD;
use super::*;
use crate::Result;
use crate::draft::Saved;
use crate::session::{CopySubmission, SessionOptions};

const MESSAGE_COUNT: u8 = 60;

/// Applies the submit rules, and refuses every seventh message for good.
#[derive(Default)]
struct Home {
    keys: HashSet<MessageKey>,
    saved: Vec<u8>,
}

impl Home {
    fn handle_submit(&mut self, submit: &Submit, is_overloaded: bool) -> Result<MessageStatus> {
        let Message { key, ciphertext, .. } = &submit.envelope.message;
        let code = match submit.after {
            _ if is_overloaded => ErrorCode::Overloaded,
            _ if ciphertext[0].is_multiple_of(7) => ErrorCode::InvalidRequest,
            Some(after) if !self.keys.contains(key) && !self.keys.contains(&after) => {
                ErrorCode::AfterNotSaved
            }
            _ => {
                self.saved.extend(self.keys.insert(*key).then_some(ciphertext[0]));
                return Ok(MessageStatus::Pending);
            }
        };
        Err(ApiError::new(code, "refused").with_retry_after_ms(150).into())
    }
}

#[test]
fn flows_keep_their_order_through_refusals_reordered_responses_and_lost_connections() {
    (0..600).for_each(check_seed);
}

#[test]
fn copies_take_one_request_behind_their_recipients_backlog_unless_the_home_has_version_3() {
    let device_key = &SecretKey::from_seed([1; 32]);
    let (signer, options) = (create_signer(device_key), SessionOptions::default());
    for (accepts_copies, expected) in [(true, vec![1, 1, 1000]), (false, vec![1; 1002])] {
        let (mut queue, now) = (SubmitQueue::default(), Instant::now());
        queue.start_connection(Duration::ZERO, accepts_copies);
        for _ in 0..2 {
            let (recipient, ciphertext) = (AccountId([7; 32]), vec![0; 99_000].into());
            queue.push_submission(
                Submission::Unsigned { recipient, ciphertext, key: None },
                Box::new(drop),
            );
        }
        let create_copy = |index| MessageCopy::new(AccountId([index as u8; 32]), Blob::default());
        let (body, copies) = (SharedBody::default(), (0..1000).map(create_copy).collect());
        let callbacks = (0..1000).map(|_| Box::new(drop) as SubmitCallback).collect();
        queue.push_copies(CopySubmission::Unsigned { body, copies }, callbacks);
        let mut submit_counts = Vec::new();
        while !queue.is_empty() {
            let first_id = submit_counts.len();
            queue.poll_transmit(now, &signer, |upload| {
                submit_counts.push(if let Upload::Many(_, submits) = upload {
                    submits.len()
                } else {
                    1
                });
                submit_counts.len() as u64 - 1
            });
            for (id, &count) in submit_counts.iter().enumerate().skip(first_id) {
                let results = vec![Ok(MessageStatus::Pending); count];
                queue.handle_response(id as u64, results, now, signer.now, &options);
            }
        }
        assert_eq!(submit_counts, expected);
        assert_eq!((queue.window_bytes, queue.copy_count, queue.copy_requests.len()), (0, 0, 0));
    }
}

#[test]
fn copies_that_are_sent_whole_stay_within_the_window() {
    let device_key = &SecretKey::from_seed([1; 32]);
    let (signer, options) = (create_signer(device_key), SessionOptions::default());
    let (mut queue, now) = (SubmitQueue::default(), Instant::now());
    queue.start_connection(Duration::ZERO, false);
    let create_copy = |index| MessageCopy::new(AccountId([index as u8; 32]), Blob::default());
    let body = SharedBody { head: vec![0; (16 << 10) - 256].into(), ..SharedBody::default() };
    let callbacks = (0..600).map(|_| Box::new(drop) as SubmitCallback).collect();
    let copies = (0..600).map(create_copy).collect();
    queue.push_copies(CopySubmission::Unsigned { body, copies }, callbacks);
    let mut request_count = 0;
    for expected_count in [256, 512, 600] {
        let first_id = request_count + 1;
        queue.poll_transmit(now, &signer, |_| {
            request_count += 1;
            request_count
        });
        assert_eq!(request_count, expected_count);
        for id in first_id..=request_count {
            queue.handle_response(id, [Ok(MessageStatus::Pending)], now, signer.now, &options);
        }
    }
    assert!(queue.is_empty());
}

#[test]
fn message_is_saved_only_after_its_copy() {
    let device_key = &SecretKey::from_seed([1; 32]);
    let (signer, options) = (create_signer(device_key), SessionOptions::default());
    for seed in 0..300 {
        let (mut random, mut queue) = (StdRng::seed_from_u64(seed), SubmitQueue::default());
        let (mut key, mut copy_key) = (MessageKey::MIN, None);
        let (mut copy_keys, mut saved_keys) = (HashMap::new(), HashSet::new());
        let mut now = Instant::now();
        while copy_keys.len() < 40 || queue.has_unsent() || !queue.window.is_empty() {
            while copy_keys.len() < 40 && random.random_ratio(4, 5) {
                key = MessageKey::generate_after(key, signer.now);
                let (mut ciphertext, index) = (
                    vec![0; *[40, 99_000].choose(&mut random).unwrap()],
                    random.random_range(5..9),
                );
                let recipient = if index == 5 { signer.account } else { AccountId([index; 32]) };
                copy_keys.insert(key, copy_key);
                if index == 5 {
                    ciphertext[..33].copy_from_slice(&[&[3], &recipient.0[..]].concat());
                    copy_key = Some(key);
                }
                let flow = FlowId { sender: signer.account, device: device_key.to_id(), recipient };
                let message = Message { flow, key, ciphertext: ciphertext.into() };
                let envelope =
                    Envelope { message, proof: Vec::new(), signature: Signature([0; 64]) };
                let callback = Box::new(|result: Result<_>| assert!(result.is_ok()));
                queue.push_submission(Submission::Signed { envelope, incarnation: 1 }, callback);
            }
            let mut submits = Vec::new();
            queue.poll_transmit(now, &signer, |upload| {
                let Upload::One(submit) = upload else { unreachable!() };
                submits.push(submit);
                submits.len() as u64
            });
            for (request_id, submit) in (1..).zip(submits) {
                let key = submit.envelope.message.key;
                let result = if random.random_ratio(1, 6) {
                    Err(ApiError::new(ErrorCode::Unavailable, "refused").into())
                } else if submit.after.is_some_and(|after| !saved_keys.contains(&after)) {
                    Err(ApiError::new(ErrorCode::AfterNotSaved, "refused").into())
                } else {
                    let is_copied = copy_keys[&key].is_none_or(|key| saved_keys.contains(&key));
                    assert!(is_copied, "seed {seed}: a message precedes its copy");
                    saved_keys.insert(key);
                    Ok(MessageStatus::Pending)
                };
                queue.handle_response(request_id, [result], now, signer.now, &options);
            }
            now += Duration::from_secs(3600);
        }
        assert_eq!(saved_keys.len(), 40, "seed {seed}");
    }
}

#[test]
fn transmission_restarts_with_one_submit_after_an_overload_and_then_doubles() {
    let device_key = &SecretKey::from_seed([1; 32]);
    let (signer, options) = (create_signer(device_key), SessionOptions::default());
    let (mut queue, mut now) = (SubmitQueue::default(), Instant::now());
    for _ in 0..15 {
        let (recipient, ciphertext) = (signer.account, Blob::default());
        let submission = Submission::Unsigned { recipient, ciphertext, key: None };
        queue.push_submission(submission, Box::new(|result| assert!(result.is_ok())));
    }
    let mut result = Err(ApiError::new(ErrorCode::Overloaded, "refused").into());
    for expected_count in [15, 1, 2, 4, 8, 0] {
        let mut request_count = 0;
        queue.poll_transmit(now, &signer, |_| {
            request_count += 1;
            request_count
        });
        assert_eq!(request_count, expected_count);
        for request_id in 1..=request_count {
            queue.handle_response(request_id, [result.clone()], now, signer.now, &options);
        }
        (result, now) = (Ok(MessageStatus::Pending), now + Duration::from_secs(60));
    }
}

#[test]
fn damage_is_final_only_after_the_retry_period_on_one_connection() {
    let device_key = &SecretKey::from_seed([1; 32]);
    let (signer, options) = (create_signer(device_key), SessionOptions::default());
    let (mut queue, mut now) = (SubmitQueue::default(), Instant::now());
    let (result_sender, results) = std::sync::mpsc::channel();
    let (recipient, ciphertext) = (signer.account, Blob::default());
    queue.push_submission(
        Submission::Unsigned { recipient, ciphertext, key: None },
        Box::new(move |result| result_sender.send(result).unwrap()),
    );
    let error = Error::from(ApiError::new(ErrorCode::DataDamaged, "refused"));
    for attempt_index in 0..5 {
        assert!(results.try_recv().is_err(), "got a result before attempt {attempt_index}");
        if attempt_index == 2 {
            queue.start_connection(Duration::ZERO, true);
        }
        queue.poll_transmit(now, &signer, |_| attempt_index);
        queue.handle_response(attempt_index, [Err(error.clone())], now, signer.now, &options);
        now += DAMAGE_RETRY_PERIOD / 2;
    }
    assert_eq!(results.try_recv(), Ok(Err(error)));
}

#[test]
fn backlog_fills_a_link_and_delays_a_text_by_about_one_message() {
    // Bytes a second, round trip, message length, maximum wait of a text, minimum utilization.
    for (rate, round_trip_ms, length, max_wait_ms, min_utilization) in [
        (250e3, 50, 240_000, 1000, 0.9),
        (250e3, 50, 1000, 500, 0.95),
        (250e3, 2000, 240_000, 3500, 0.7),
        (4e3, 50, 20_000, 21_000, 0.95),
        (10e6, 50, 240_000, 400, 0.9),
    ] {
        let (wait, utilization) = simulate_link(rate, Duration::from_millis(round_trip_ms), length);
        assert!(
            wait.as_millis() <= max_wait_ms && utilization >= min_utilization,
            "{rate} B/s, {round_trip_ms} ms, {length} B: wait {wait:?}, utilization {utilization}"
        );
    }
}

/// Sends 20 MB to one recipient, and texts to another, on a link with an unbounded buffer.
/// Returns the longest wait of a text for the link, and the link's utilization.
fn simulate_link(rate: f64, round_trip: Duration, length: usize) -> (Duration, f64) {
    let device_key = &SecretKey::from_seed([1; 32]);
    let (signer, options) = (create_signer(device_key), SessionOptions::default());
    let (mut queue, started_at) = (SubmitQueue::default(), Instant::now());
    let push_message = |queue: &mut SubmitQueue, recipient, length| {
        let submission =
            Submission::Unsigned { recipient, ciphertext: vec![0; length].into(), key: None };
        queue.push_submission(submission, Box::new(drop));
    };
    queue.start_connection(round_trip, true);
    (0..20_000_000 / length).for_each(|_| push_message(&mut queue, AccountId([4; 32]), length));
    let (mut now, mut link_free_at, mut text_queued_at) = (started_at, started_at, None);
    let (mut busy_time, mut max_wait, mut request_id) = (Duration::ZERO, Duration::ZERO, 0);
    let mut responses = std::collections::VecDeque::new();
    loop {
        queue.poll_transmit(now, &signer, |upload| {
            let Upload::One(submit) = upload else { unreachable!() };
            let Message { flow, ciphertext, .. } = submit.envelope.message;
            let is_text = flow.recipient == signer.account;
            link_free_at = link_free_at.max(now);
            if is_text {
                max_wait = max_wait.max(link_free_at.duration_since(text_queued_at.unwrap()));
            }
            let duration = Duration::from_secs_f64(count_bytes(&ciphertext) as f64 / rate);
            link_free_at += duration;
            busy_time += duration;
            request_id += 1;
            responses.push_back((request_id, link_free_at + round_trip, is_text));
            request_id
        });
        if text_queued_at.is_none() && queue.has_unsent() {
            text_queued_at = Some(now);
            push_message(&mut queue, signer.account, 100);
            continue;
        }
        let Some((id, arrival_time, is_text)) = responses.pop_front() else { break };
        now = arrival_time;
        text_queued_at.take_if(|_| is_text);
        queue.handle_response(id, [Ok(MessageStatus::Pending)], now, signer.now, &options);
    }
    assert!(!queue.has_unsent());
    (max_wait, busy_time.div_duration_f64(now - started_at))
}

fn create_signer(device_key: &SecretKey) -> Signer<'_> {
    let (federation, account) = (FederationId([2; 32]), AccountId([3; 32]));
    Signer { federation, account, device_key, incarnation: 1, now: Timestamp(1) }
}

fn check_seed(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let device_key = &SecretKey::from_seed([1; 32]);
    let signer = create_signer(device_key);
    let options = SessionOptions { max_backoff: Duration::ZERO, ..SessionOptions::default() };
    let (mut queue, mut home, mut now) = (SubmitQueue::default(), Home::default(), Instant::now());
    queue.start_connection(Duration::ZERO, seed % 3 != 1);
    let (result_sender, results) = std::sync::mpsc::channel();
    let mut indexes = 0..MESSAGE_COUNT;
    let mut responses = Vec::new();
    for _ in 0..100_000 {
        match random.random_range(0..200) {
            0 => {
                responses.clear();
                queue.restart_transmission();
                queue.start_connection(Duration::ZERO, !seed.is_multiple_of(3));
            }
            1..30 => {
                // From seed 300, some messages are copies.
                let copy_count = if seed < 300 { 0 } else { random.random_range(0..4) };
                let create_message = |index: u8| {
                    let sender = result_sender.clone();
                    let callback =
                        move |result: Result<Saved>| sender.send((index, result.is_ok())).unwrap();
                    let copy = MessageCopy::new(AccountId([index % 2; 32]), vec![index].into());
                    (copy, Box::new(callback) as SubmitCallback)
                };
                let (copies, mut callbacks): (Vec<_>, Vec<_>) =
                    indexes.by_ref().take(copy_count.max(1)).map(create_message).unzip();
                match copies.first().cloned() {
                    Some(MessageCopy { recipient, part, .. }) if copy_count == 0 => queue
                        .push_submission(
                            Submission::Unsigned { recipient, ciphertext: part, key: None },
                            callbacks.remove(0),
                        ),
                    Some(_) => queue.push_copies(
                        CopySubmission::Unsigned { body: SharedBody::default(), copies },
                        callbacks,
                    ),
                    None => {}
                }
            }
            30..100 if !responses.is_empty() => {
                let (id, results): (_, Vec<_>) =
                    responses.remove(random.random_range(0..responses.len()));
                queue.handle_response(id, results, now, signer.now, &options);
            }
            _ => now += Duration::from_millis(100),
        }
        queue.poll_transmit(now, &signer, |upload| {
            let submits = match upload {
                Upload::One(submit) => vec![submit],
                Upload::Many(mut request, submits) => {
                    request.copy_unsigned_fields(&submits);
                    request.to_submits()
                }
            };
            let id = responses.last().map_or(0, |(id, _)| id + 1);
            let handle_submit = |submit| home.handle_submit(submit, random.random_ratio(1, 20));
            responses.push((id, submits.iter().map(handle_submit).collect()));
            id
        });
        if indexes.is_empty() && !queue.has_unsent() && responses.is_empty() {
            break;
        }
    }
    let mut results: Vec<_> = results.try_iter().collect();
    results.sort();
    let expected: Vec<_> = (0..MESSAGE_COUNT).map(|index| (index, index % 7 != 0)).collect();
    assert_eq!(results, expected, "seed {seed}");
    for flow in 0..2 {
        let expected = (0..MESSAGE_COUNT).filter(|index| index % 2 == flow && index % 7 != 0);
        assert!(
            home.saved.iter().copied().filter(|index| index % 2 == flow).eq(expected),
            "seed {seed}"
        );
    }
}
