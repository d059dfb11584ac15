//! The metrics of the client API.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::exponential_buckets;
use prometheus_client::registry::Registry;
use vireo_protocol::ErrorCode;

use crate::latency::PhaseDurations;
use crate::sharded_histogram::ShardedHistogram;

/// [`Self::register`] describes each field.
pub(crate) struct ApiMetrics {
    pub connections: Gauge,
    pub waiting_handshakes: Gauge,
    pub certificate_renewal_deadline: Gauge,
    pub wake_ups: Counter,
    pub failed_wake_ups: Counter,
    pub phases: PhaseDurations,
    handshakes: Family<[(&'static str, &'static str); 1], Counter>,
    refusals: Family<[(&'static str, &'static str); 1], Counter>,
    submit_duration: ShardedHistogram,
}

impl ApiMetrics {
    pub(crate) fn register(&self, registry: &mut Registry) {
        let help = "Open connections to the client API";
        registry.register("api_connections", help, self.connections.clone());
        let help = "Connections that wait to start their TLS handshake";
        registry.register("api_waiting_handshakes", help, self.waiting_handshakes.clone());
        let help = "TLS handshakes, by outcome: full, resumed, failed, or skipped before its start";
        registry.register("api_handshakes", help, self.handshakes.clone());
        let help =
            "Unix time by which the certificate should be renewed; 0 before the first handshake";
        let deadline = self.certificate_renewal_deadline.clone();
        registry.register("api_certificate_renewal_deadline_seconds", help, deadline);
        let help = "Requests that were answered with an error, by its code";
        registry.register("api_refusals", help, self.refusals.clone());
        let help = "Wake-ups that a push service accepted";
        registry.register("wake_ups", help, self.wake_ups.clone());
        let help = "Wake-ups that failed or were dropped";
        registry.register("failed_wake_ups", help, self.failed_wake_ups.clone());
        let help = "Time from receiving a submit until it is durable";
        registry.register("submit_duration_seconds", help, self.submit_duration.clone());
        self.phases.register(registry);
    }

    pub(crate) fn count_handshake(&self, outcome: &'static str) {
        self.handshakes.get_or_create(&[("outcome", outcome)]).inc();
    }

    pub(crate) fn count_refusal(&self, code: ErrorCode) {
        self.refusals.get_or_create(&[("code", code.name())]).inc();
    }

    pub(crate) fn observe_submit(&self, duration: Duration) {
        self.submit_duration.observe(duration.as_secs_f64());
    }
}

impl Default for ApiMetrics {
    fn default() -> Self {
        Self {
            connections: Gauge::default(),
            waiting_handshakes: Gauge::default(),
            phases: PhaseDurations::default(),
            handshakes: Family::default(),
            certificate_renewal_deadline: Gauge::default(),
            wake_ups: Counter::default(),
            failed_wake_ups: Counter::default(),
            refusals: Family::default(),
            submit_duration: ShardedHistogram::new(exponential_buckets(0.0005, 2.0, 14)),
        }
    }
}
