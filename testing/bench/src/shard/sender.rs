//! Sending, lost responses and resubmissions.

use std::sync::Arc;

use tokio_util::task::TaskTracker;
use vireo_client::session::{CopySubmission, Saved, Submission, SubmitCallback};
use vireo_protocol::{Blob, Envelope, FlowId, MessageCopy, MessageKey, SharedBody};

use super::connection::Connection;
use super::driver::Driver;
use super::signatures::PreparedSignature;
use super::tag_keys::MISSING_KEY_INTERVAL;
use crate::payload::{compute_content_hash, generate_payload};
use crate::records::Resubmission;
use crate::schedule::{Message, MessageId, Upload};
use crate::time::{MILLISECOND, PRELOAD_TIME, Time, from_seconds};

/// Passes the messages at `send_indices` to the adapter. `tracker` counts each until its result.
pub fn send_messages(
    connection: &Arc<Connection>,
    send_indices: impl Iterator<Item = usize>,
    tracker: &TaskTracker,
) {
    let (driver, send_indices) = (&connection.driver, Vec::from_iter(send_indices));
    let (messages, now) = (&driver.schedule.outgoing, driver.get_clock().now());
    let is_same_batch = |&previous: &usize, &next: &usize| {
        matches!(
            (messages[previous].upload, messages[next].upload),
            (Upload::Separate, Upload::Separate)
                | (Upload::FirstCopy | Upload::NextCopy, Upload::NextCopy)
        )
    };
    for indices in send_indices.chunk_by(is_same_batch) {
        let sends = indices.iter().map(|&index| record_send(connection, index, now, tracker));
        match messages[indices[0]].upload {
            Upload::Separate => submit_separately(connection, sends),
            Upload::FirstCopy | Upload::NextCopy => submit_copies(connection, sends),
        }
    }
}

/// A message's flow and payload, and the callback that records its result.
type PreparedSend = (FlowId, Blob, SubmitCallback);

fn record_send(
    connection: &Arc<Connection>,
    index: usize,
    now: Time,
    tracker: &TaskTracker,
) -> PreparedSend {
    let driver = &connection.driver;
    let message = &driver.schedule.outgoing[index];
    let recipient = driver.identities.get_account_id(message.recipient);
    // The session tags all copies of a submit at once, so a whole submit lacks its keys or none.
    let sample = if message.upload == Upload::Separate { index } else { message.time as usize };
    if sample.is_multiple_of(MISSING_KEY_INTERVAL) && message.time != PRELOAD_TIME {
        driver
            .access_device(message.device, |state| state.tag_keys.remove_recipient_key(recipient));
    }
    let ciphertext = generate_payload(&driver.client_generator, message);
    let flow = FlowId { sender: connection.account_id, device: connection.device_id, recipient };
    let record = &mut driver.records.lock().sends[index];
    record.called_at = now;
    record.summary.content_hash = compute_content_hash(&flow, &ciphertext);
    let (connection, token) = (connection.clone(), tracker.token());
    let callback: SubmitCallback = Box::new(move |result| {
        handle_result(connection, index, result);
        drop(token);
    });
    (flow, ciphertext, callback)
}

fn submit_separately(connection: &Connection, sends: impl Iterator<Item = PreparedSend>) {
    connection.session.submit_batch(sends.map(|(flow, ciphertext, callback)| {
        let submission = match connection.driver.prepared_signatures.lock().pop_front() {
            Some(PreparedSignature { key, proof, signature }) => {
                let message = vireo_protocol::Message { flow, key, ciphertext };
                let envelope = Envelope { message, proof: proof.into(), signature };
                Submission::Signed { envelope, incarnation: 1 }
            }
            None => Submission::Unsigned { recipient: flow.recipient, ciphertext, key: None },
        };
        (submission, callback)
    }));
}

/// A copy's part is its message ID.
fn submit_copies(connection: &Connection, sends: impl Iterator<Item = PreparedSend>) {
    let mut body = SharedBody::default();
    let split_payload = |(flow, payload, callback): PreparedSend| {
        let (id, tail) = payload.split_at(size_of::<MessageId>());
        body.tail = payload.slice_ref(tail).into();
        (MessageCopy::new(flow.recipient, id.to_vec().into()), callback)
    };
    let (copies, callbacks) = sends.map(split_payload).unzip();
    connection.session.submit_copies(CopySubmission::Unsigned { body, copies }, callbacks);
}

fn handle_result(connection: Arc<Connection>, index: usize, result: vireo_client::Result<Saved>) {
    let driver = &connection.driver;
    let Some(answer) = driver.extract_answer("send", result) else { return };
    let (message, client) = (&driver.schedule.outgoing[index], &driver.schedule.workload.client);
    let now = driver.get_clock().now();
    let mut generator = driver.client_generator.derive_for(message.id.into());
    let is_preload = message.time == PRELOAD_TIME;
    let is_discarded =
        generator.sample_bool(client.response_loss_fraction) && answer.is_ok() && !is_preload;

    let record = &mut driver.records.lock().sends[index];
    record.refusal = answer.err();
    if !is_discarded {
        record.answered_at = now;
    }
    let Ok(Saved { key, .. }) = answer else { return };
    (record.summary.key, record.summary.saved_at) = (key, now);
    driver.access_device(message.device, |state| state.last_key = state.last_key.max(key));
    if is_preload {
        return;
    }
    if is_discarded {
        let jitter = if client.retry_jitter { generator.sample_unit() } else { 1.0 };
        let delay_ms =
            f64::from(client.request_timeout_ms) + jitter * f64::from(client.retry_backoff_ms[0]);
        let time = record.called_at + delay_ms as Time * MILLISECOND;
        driver.spawn_operation(|_| retry_after_timeout(connection.clone(), index, key, time));
    }
    for (is_conflicting, fraction) in
        [(false, client.duplicate_fraction), (true, client.conflict_fraction)]
    {
        if generator.sample_bool(fraction) {
            let time = now + from_seconds(generator.sample_range(client.resubmit_delay_s));
            if time <= driver.schedule.workload.get_duration() {
                driver.spawn_operation(|driver| {
                    resubmit_later(driver, index, key, is_conflicting, time)
                });
            }
        }
    }
}

async fn retry_after_timeout(
    connection: Arc<Connection>,
    index: usize,
    key: MessageKey,
    time: Time,
) {
    let driver = &connection.driver;
    driver.get_clock().sleep_until(time).await;
    if resubmit_message(&connection, index, key, false).await {
        driver.records.lock().sends[index].answered_at = driver.get_clock().now();
    }
}

async fn resubmit_later(
    driver: Arc<Driver>,
    index: usize,
    key: MessageKey,
    is_conflicting: bool,
    time: Time,
) {
    driver.get_clock().sleep_until(time).await;
    let message = &driver.schedule.outgoing[index];
    let get_generation = |time| driver.schedule.presence.get_generation(message.device, time);
    if get_generation(message.time) == get_generation(driver.get_clock().now()) {
        resubmit_message(&driver.get_connection(message.device), index, key, is_conflicting).await;
    }
}

/// Submits `key` again, records the result, and returns whether it was a success.
async fn resubmit_message(
    connection: &Connection,
    send_index: usize,
    key: MessageKey,
    is_conflicting: bool,
) -> bool {
    let driver = &connection.driver;
    let original = driver.schedule.outgoing[send_index];
    // An ID that no message has makes the checker reject the content in any timeline.
    let message =
        Message { id: if is_conflicting { !original.id } else { original.id }, ..original };
    let submission = Submission::Unsigned {
        recipient: driver.identities.get_account_id(message.recipient),
        ciphertext: generate_payload(&driver.client_generator, &message),
        key: Some(key),
    };
    let called_at = driver.get_clock().now();
    let result = connection.session.submit(submission).await.map(|saved| saved.status);
    let Some(result) = driver.extract_answer("resubmit", result) else { return false };
    let answered_at = driver.get_clock().now();
    driver.records.lock().resubmissions.push(Resubmission {
        send_index,
        is_conflicting,
        called_at,
        answered_at,
        result,
    });
    result.is_ok()
}
