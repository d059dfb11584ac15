//! The load phase: applies each scheduled action at its time, without waiting for results.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use tokio_timerfd::Delay;

use super::driver::Driver;
use super::replacement::replace_device;
use super::sender::send_messages;
use crate::schedule::{DeviceIndex, Schedule};
use crate::time::Time;
use crate::workload::DeviceEventKind;

/// The shortest sleep, in microseconds. It bounds the timer wake-ups of a shard at 5,000 a second.
const MIN_SLEEP: Time = 200;

/// Something that a device does at a scheduled time.
pub enum Action {
    Connect,
    Disconnect,
    ResetConnection,
    Replace,
    /// Sends these messages of `Schedule::outgoing` in one call.
    Send(Range<usize>),
}

/// Runs the load phase to its end.
pub async fn run_load(driver: &Arc<Driver>) -> Result<()> {
    let (schedule, clock) = (&driver.schedule, driver.get_clock());
    let mut events = list_device_actions(schedule).into_iter().peekable();
    let mut sends = iterate_bursts(schedule)
        .map(|(time, device, indices)| (time, device, Action::Send(indices)))
        .peekable();
    // Tokio's timer rounds up to milliseconds, which would add about 1 ms to every latency.
    let mut timer = Delay::new(clock.to_instant(0))?;
    loop {
        // At equal times a device event precedes a send, as in `Presence::get_generation`.
        let event = events.next_if(|event| sends.peek().is_none_or(|send| event.0 <= send.0));
        let Some((time, device, action)) = event.or_else(|| sends.next()) else { break };
        let now = clock.now();
        if time > now {
            timer.reset(clock.to_instant(time.max(now + MIN_SLEEP)));
            (&mut timer).await?;
        } else {
            tokio::task::coop::consume_budget().await;
        }
        apply_action(driver, device, action);
    }
    clock.sleep_until(schedule.workload.get_duration()).await;
    Ok(())
}

/// Starts `action`, or defers it while the replacement of `device` cannot log in yet.
pub fn apply_action(driver: &Arc<Driver>, device: DeviceIndex, action: Action) {
    if let Some(actions) = driver.deferred_actions.lock().get_mut(&device) {
        return actions.push(action);
    }
    match action {
        Action::Connect => driver.start_reader(device, None),
        Action::Disconnect => drop(driver.readers.lock().remove(&device)),
        Action::ResetConnection => {
            if let Some(connection) =
                driver.access_device(device, |state| state.connection.upgrade())
            {
                connection.session.reset_connection();
            }
        }
        Action::Replace => {
            driver.deferred_actions.lock().insert(device, Vec::new());
            driver.spawn_operation(|driver| replace_device(driver, device));
        }
        Action::Send(indices) => {
            send_messages(&driver.get_connection(device), indices, &driver.pending_operations)
        }
    }
}

fn list_device_actions(schedule: &Schedule) -> Vec<(Time, DeviceIndex, Action)> {
    let mut actions = Vec::new();
    for session in schedule
        .presence
        .sessions
        .iter()
        .filter(|session| schedule.shard.owns_account(session.account))
    {
        actions.extend([
            (session.start, session.device, Action::Connect),
            (session.end, session.device, Action::Disconnect),
        ]);
    }
    for event in &schedule.presence.device_events {
        let action = match event.kind {
            // The sessions already contain it.
            DeviceEventKind::Connect => continue,
            DeviceEventKind::ConnectionReset => Action::ResetConnection,
            DeviceEventKind::Replace => Action::Replace,
        };
        if schedule.shard.owns_account(schedule.population.get_account(event.device)) {
            actions.push((event.time, event.device, action));
        }
    }
    actions.retain(|action| (0..=schedule.workload.get_duration()).contains(&action.0));
    actions.sort_by_key(|action| action.0);
    actions
}

/// Returns the ranges of `Schedule::outgoing` that a device sends in one call, in time order.
pub fn iterate_bursts(
    schedule: &Schedule,
) -> impl Iterator<Item = (Time, DeviceIndex, Range<usize>)> {
    let mut end = schedule.count_preload_messages();
    let events = schedule.outgoing[end..]
        .chunk_by(|first, second| (first.time, first.device) == (second.time, second.device));
    events.map(move |messages| {
        end += messages.len();
        (messages[0].time, messages[0].device, end - messages.len()..end)
    })
}
