//! Clocks, and timers that share one `setTimeout`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Add, AddAssign, Sub};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use wasm_bindgen::prelude::*;

/// A reading of `performance.now()`, which may stop while the system is suspended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(Duration);

/// The type of an instant in the library's interface.
pub type StdInstant = Instant;

impl Instant {
    /// Reads the clock.
    pub fn now() -> Self {
        Self(ORIGIN + Duration::from_secs_f64(read_performance_ms() / 1000.0))
    }

    /// Returns the time since this instant.
    pub fn elapsed(&self) -> Duration {
        Self::now() - *self
    }

    /// Returns the time since `earlier`, or zero.
    pub fn saturating_duration_since(&self, earlier: Self) -> Duration {
        *self - earlier
    }

    /// Returns `None` after an overflow.
    pub fn checked_add(&self, duration: Duration) -> Option<Self> {
        self.0.checked_add(duration).map(Self)
    }

    /// Returns this instant.
    pub fn into_std(self) -> StdInstant {
        self
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration))
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// A reading of two clocks, because a browser has no monotonic one that includes suspend.
#[derive(Clone, Copy, Debug)]
pub struct BootInstant {
    monotonic: Instant,
    wall: Duration,
}

impl BootInstant {
    /// Reads both clocks.
    pub fn now() -> Self {
        Self { monotonic: Instant::now(), wall: Duration::from_millis(js_sys::Date::now() as u64) }
    }

    /// Returns the time since this instant.
    pub fn elapsed(&self) -> Duration {
        Self::now() - *self
    }
}

/// An upper bound: a forward step of the wall clock counts as a suspend.
impl Sub for BootInstant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        get_min_elapsed(earlier, self).max(self.wall.saturating_sub(earlier.wall))
    }
}

/// Returns the time that has certainly passed from `earlier` to `later`.
pub fn get_min_elapsed(earlier: BootInstant, later: BootInstant) -> Duration {
    later.monotonic - earlier.monotonic
}

/// Waits for `duration`.
pub fn sleep(duration: Duration) -> Sleep {
    sleep_until(Instant::now() + duration)
}

/// Waits until `deadline`.
pub fn sleep_until(deadline: Instant) -> Sleep {
    let id = TIMERS.with_borrow_mut(|timers| {
        timers.last_id += 1;
        timers.last_id
    });
    Sleep { deadline, id }
}

/// Awaits `future` for at most `duration`.
pub fn timeout<F: IntoFuture>(duration: Duration, future: F) -> Timeout<F::IntoFuture> {
    timeout_at(Instant::now() + duration, future)
}

/// Awaits `future` at most until `deadline`.
pub fn timeout_at<F: IntoFuture>(deadline: Instant, future: F) -> Timeout<F::IntoFuture> {
    Timeout { future: Box::pin(future.into_future()), timer: sleep_until(deadline) }
}

/// See [`timeout`].
pub struct Timeout<F> {
    future: Pin<Box<F>>,
    timer: Sleep,
}

impl<F: Future> Future for Timeout<F> {
    type Output = Result<F::Output, Elapsed>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match self.future.as_mut().poll(context) {
            Poll::Ready(output) => Poll::Ready(Ok(output)),
            Poll::Pending => Pin::new(&mut self.timer).poll(context).map(|()| Err(Elapsed)),
        }
    }
}

/// The error of a timeout.
#[derive(Debug)]
pub struct Elapsed;

/// Returns a timer that ticks now and after each `period`.
pub fn interval(period: Duration) -> Interval {
    Interval { next_tick: Instant::now(), period }
}

/// See [`interval`].
pub struct Interval {
    next_tick: Instant,
    period: Duration,
}

impl Interval {
    /// Waits for the next tick. Cancel safe.
    pub async fn tick(&mut self) {
        sleep_until(self.next_tick).await;
        self.next_tick = Instant::now() + self.period;
    }
}

/// See [`sleep`].
pub struct Sleep {
    deadline: Instant,
    id: u64,
}

impl Sleep {
    /// Returns when the timer ends.
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// Returns whether the deadline has passed.
    pub fn is_elapsed(&self) -> bool {
        Instant::now() >= self.deadline
    }

    /// Replaces the deadline, which takes effect with the next poll.
    pub fn reset(mut self: Pin<&mut Self>, deadline: Instant) {
        *self = sleep_until(deadline);
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.is_elapsed() {
            return Poll::Ready(());
        }
        TIMERS.with_borrow_mut(|timers| {
            timers.wakers.insert((self.deadline, self.id), context.waker().clone());
            timers.schedule_wake_up();
        });
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        TIMERS.with_borrow_mut(|timers| timers.wakers.remove(&(self.deadline, self.id)));
    }
}

#[derive(Default)]
struct Timers {
    wakers: BTreeMap<(Instant, u64), Waker>,
    last_id: u64,
    /// The deadline and the id of the pending `setTimeout`.
    wake_up: Option<(Instant, i32)>,
}

impl Timers {
    fn schedule_wake_up(&mut self) {
        let Some((&(deadline, _), _)) = self.wakers.first_key_value() else { return };
        match self.wake_up {
            Some((time, _)) if time <= deadline => return,
            Some((_, id)) => clear_timeout(id),
            None => {}
        }
        let delay_ms = (deadline - Instant::now()).min(MAX_DELAY).as_secs_f64() * 1000.0;
        let id = CALLBACK.with(|callback| set_timeout(callback, delay_ms.ceil()));
        self.wake_up = Some((deadline, id));
    }
}

fn wake_elapsed_timers() {
    let elapsed = TIMERS.with_borrow_mut(|timers| {
        let pending = timers.wakers.split_off(&(Instant::now(), u64::MAX));
        let elapsed = std::mem::replace(&mut timers.wakers, pending);
        timers.wake_up = None;
        timers.schedule_wake_up();
        elapsed
    });
    elapsed.into_values().for_each(Waker::wake);
}

thread_local! {
    static TIMERS: RefCell<Timers> = RefCell::default();
    static CALLBACK: Closure<dyn Fn()> = Closure::new(wake_elapsed_timers);
}

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn read_performance_ms() -> f64;
    #[wasm_bindgen(js_name = setTimeout)]
    fn set_timeout(callback: &Closure<dyn Fn()>, delay_ms: f64) -> i32;
    #[wasm_bindgen(js_name = clearTimeout)]
    fn clear_timeout(id: i32);
}

/// Makes the instants before the worker's start representable.
const ORIGIN: Duration = Duration::from_hours(1_000_000);
/// `setTimeout` fires at once for a delay above 2^31 ms.
const MAX_DELAY: Duration = Duration::from_hours(24);
