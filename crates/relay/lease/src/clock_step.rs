//! The stored record of a forward step of the clocks, which a later process would take for downtime.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_protocol::Timestamp;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_state::prefixes::relay as prefixes;
use vireo_state::{Key, ReadError, State};

use crate::{Host, LeaseClock};

/// One instant, by the clocks without and with the step.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockStep {
    pub before: Timestamp,
    pub after: Timestamp,
}

impl ClockStep {
    fn get_size(self) -> Duration {
        self.after.duration_since(self.before)
    }
}

/// Updates the stored step, and returns its size if it has changed.
pub fn save_clock_step(
    state: &mut impl State,
    clock: &LeaseClock,
    host: &impl Host,
) -> Result<Option<Duration>, ReadError> {
    let (stored, step) = (CLOCK_STEP.read(state)?, clock.get_step(host));
    let [stored_size, size] = [stored, step].map(|step| step.map(ClockStep::get_size));
    let is_unchanged = match stored_size.zip(size) {
        Some((stored_size, size)) => stored_size.abs_diff(size) <= MAX_CLOCK_SKEW,
        None => stored_size == size,
    };
    if is_unchanged || !clock.has_agreed() {
        return Ok(None);
    }
    match step {
        Some(step) => CLOCK_STEP.write(state, &step),
        None => CLOCK_STEP.delete(state),
    }
    Ok(Some(size.unwrap_or_default()))
}

pub(crate) const CLOCK_STEP: Key<ClockStep> = Key::new(prefixes::CLOCK_STEP);
