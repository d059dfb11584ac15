//! Sampled histograms that divide a message's latency into phases. `docs/metrics.md` defines each.

use std::time::Instant;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use vireo_core::Input;
use vireo_metrics::Registry;
use vireo_protocol::{AccountRequest, PeerMessage};

/// The half of a message's path that an input belongs to.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Path {
    /// At the sender's home, until the link's socket.
    Submit,
    /// At the recipient's home, until the device's socket.
    Delivery,
}

/// A phase of a [`Path`].
#[derive(Clone, Copy, Debug)]
pub(crate) enum Phase {
    Queue,
    Handle,
    Commit,
    Release,
    Write,
}

/// The start of the current phase of a sampled message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Trace {
    path: Path,
    phase_started_at: Instant,
}

impl Trace {
    /// Starts a trace for one in [`SAMPLE_PERIOD`] calls, at random.
    pub fn sample(path: Path) -> Option<Self> {
        rand::random_ratio(1, SAMPLE_PERIOD)
            .then(|| Self { path, phase_started_at: Instant::now() })
    }

    /// Like [`Self::sample`], if `input` is a submit or a delivery.
    pub fn sample_input(input: &Input) -> Option<Self> {
        match input {
            Input::Request { request: AccountRequest::Submit(_), .. } => Self::sample(Path::Submit),
            Input::Peer { message: message @ PeerMessage::FlowRequest(_), .. }
                if message.get_credit_bytes() > 0 =>
            {
                Self::sample(Path::Delivery)
            }
            _ => None,
        }
    }
}

/// One histogram for each [`Path`] and [`Phase`].
pub(crate) struct PhaseDurations {
    family: Family<[(&'static str, &'static str); 2], Histogram>,
    histograms: [[Histogram; PHASE_NAMES.len()]; PATH_NAMES.len()],
}

impl Default for PhaseDurations {
    fn default() -> Self {
        let create_histogram: fn() -> Histogram =
            || Histogram::new(exponential_buckets(1.0 / 16_000.0, 2.0, 18));
        let family = Family::new_with_constructor(create_histogram);
        let histograms = PATH_NAMES.map(|path| {
            PHASE_NAMES.map(|phase| family.get_or_create_owned(&[("path", path), ("phase", phase)]))
        });
        Self { family, histograms }
    }
}

impl PhaseDurations {
    /// Records that `phase` of each of `traces` has ended at `now`, and starts the next phase.
    pub fn end_phase(&self, traces: &mut [Trace], phase: Phase, now: Instant) {
        for trace in traces {
            let duration = now - std::mem::replace(&mut trace.phase_started_at, now);
            self.histograms[trace.path as usize][phase as usize].observe(duration.as_secs_f64());
        }
    }

    /// Records that the output of `trace` is being passed to its socket.
    pub fn end_write(&self, trace: Option<Trace>) {
        if let Some(trace) = trace {
            self.end_phase(&mut [trace], Phase::Write, Instant::now());
        }
    }

    pub fn register(&self, registry: &mut Registry) {
        let help = "Time that a sample of the messages has spent in each phase";
        registry.register("phase_duration_seconds", help, self.family.clone());
    }
}

const PATH_NAMES: [&str; 2] = ["submit", "delivery"];
const PHASE_NAMES: [&str; 5] = ["queue", "handle", "commit", "release", "write"];
/// A histogram has a lock, which all partitions share.
const SAMPLE_PERIOD: u32 = 16;
