//! The relay's metrics. `docs/metrics.md` describes each.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use vireo_core::{LinkState, Rule, Statistics};
use vireo_metrics::{Registry, create_registry, register_counter_fn, register_gauge_fn};
use vireo_storage::Statistics as StoreStatistics;

use crate::redirects::RedirectCounts;
use crate::sharded_histogram::ShardedHistogram;
use crate::{Leader, Relay};

pub(crate) struct Metrics {
    pub started_at: Instant,
    /// Indexed by [`Rule`].
    pub rules: Vec<Counter>,
    rule_family: Family<[(&'static str, &'static str); 1], Counter>,
    pub peer_sent_bytes: Counter,
    pub route_lookups: Counter,
    pub restored_routes: Counter,
    pub overload_refusals: Counter,
    pub damaged_reads: Counter,
    pub issued_tag_keys: Counter,
    pub accepted_tags: Counter,
    pub accounts: Gauge,
    pub outbox_messages: Gauge,
    has_statistics: AtomicBool,
    pub redirects: RedirectCounts,
    pub commit_duration: Histogram,
    pub delivery_duration: ShardedHistogram,
}

impl Default for Metrics {
    fn default() -> Self {
        let rule_family = Family::default();
        Self {
            has_statistics: AtomicBool::new(false),
            rules: Rule::ALL
                .iter()
                .map(|rule| rule_family.get_or_create_owned(&[("rule", rule.name())]))
                .collect(),
            rule_family,
            started_at: Instant::now(),
            peer_sent_bytes: Counter::default(),
            route_lookups: Counter::default(),
            restored_routes: Counter::default(),
            overload_refusals: Counter::default(),
            damaged_reads: Counter::default(),
            issued_tag_keys: Counter::default(),
            accepted_tags: Counter::default(),
            accounts: Gauge::default(),
            outbox_messages: Gauge::default(),
            redirects: RedirectCounts::default(),
            commit_duration: Histogram::new(exponential_buckets(0.000_25, 2.0, 16)),
            delivery_duration: ShardedHistogram::new(exponential_buckets(0.002, 2.0, 20)),
        }
    }
}

impl Metrics {
    pub fn set_statistics(&self, statistics: Option<Statistics>) {
        let has_statistics = statistics.is_some();
        let statistics = statistics.unwrap_or_default();
        self.accounts.set(statistics.account_count as i64);
        self.outbox_messages.set(statistics.pending_message_count as i64);
        self.has_statistics.store(has_statistics, Ordering::Release);
    }

    /// Returns `accounts` or `outbox_messages`, once the current term has sampled it.
    pub fn read_sample(&self, gauge: &Gauge) -> Option<u64> {
        self.has_statistics.load(Ordering::Acquire).then(|| gauge.get() as u64)
    }

    fn register(&self, registry: &mut Registry) {
        let help = "Applications of each protocol rule";
        registry.register("rules", help, self.rule_family.clone());
        let help = "Messages saved for this relay's devices";
        registry.register("messages_saved", help, self.rules[Rule::SubmitSaved as usize].clone());
        let help = "Messages appended to timelines";
        registry.register(
            "messages_appended",
            help,
            self.rules[Rule::DeliverAppended as usize].clone(),
        );
        let help = "Bytes sent to peers, without TLS overhead";
        registry.register("peer_sent_bytes", help, self.peer_sent_bytes.clone());
        let help = "Routes requested from the directory";
        registry.register("route_lookups", help, self.route_lookups.clone());
        let help = "Routes taken from the stored route cache or from that of the leader";
        registry.register("restored_routes", help, self.restored_routes.clone());
        let help = "Device requests refused because of overload";
        registry.register("overload_refusals", help, self.overload_refusals.clone());
        let help = "Reads that found damaged data";
        registry.register("damaged_reads", help, self.damaged_reads.clone());
        let help = "Tag keys issued to devices";
        registry.register("issued_tag_keys", help, self.issued_tag_keys.clone());
        let help = "Envelopes that a tag has authenticated in place of their signature";
        registry.register("accepted_tags", help, self.accepted_tags.clone());
        let help = "Hosted accounts";
        registry.register("accounts", help, self.accounts.clone());
        let help = "Unresolved messages";
        registry.register("outbox_messages", help, self.outbox_messages.clone());
        let help = "Most redirects to one route version that one message has followed";
        registry.register("max_redirects_per_move", help, self.redirects.max_count.clone());
        let help = "Time until an urgent commit is durable";
        registry.register("commit_duration_seconds", help, self.commit_duration.clone());
        let help = "Time from a message key's timestamp to its append";
        registry.register("delivery_duration_seconds", help, self.delivery_duration.clone());
    }
}

impl Relay {
    pub(crate) fn build_registry(self: &Arc<Self>) -> Registry {
        let mut registry = create_registry();
        self.metrics.register(&mut registry);
        self.mirroring.host.register_metrics(&mut registry);
        if let Some(source) = self.mirroring.source.as_ref().filter(|_| self.config.mirror.enabled)
        {
            source.register_metrics(&mut registry);
        }
        let mut register_gauge = |name, help, get_value: fn(&Self) -> f64| {
            let relay = self.clone();
            register_gauge_fn(&mut registry, name, help, move || get_value(&relay));
        };
        register_gauge("leader", "1 if this node is the leader", |relay| {
            relay.get_leader().is_ok().into()
        });
        register_gauge("known_relays", "Other relays whose descriptor this node has", |relay| {
            relay.descriptors.count_descriptors(relay.id) as f64
        });
        register_gauge("storage_bytes", "Size of the store's tables", |relay| {
            relay.replica.database().collect_statistics().disk_bytes as f64
        });
        register_gauge("serving", "1 if this node serves devices and peers", |relay| {
            relay.check_serving().is_ok().into()
        });
        register_gauge("disk_available_bytes", "Free space for the data directory", |relay| {
            relay.replica.database().collect_statistics().available_bytes as f64
        });
        register_gauge("lease_remaining_seconds", "Time until the lease ends", |relay| {
            relay.lease.get_remaining_duration().as_secs_f64()
        });
        register_gauge("clock_synchronized", "1 if the clock is near the directory's", |relay| {
            relay.lease.is_clock_synchronized().into()
        });
        register_gauge("api_connection_limit", "Maximum connections to the client API", |relay| {
            crate::api::get_connection_limit(&relay.config.api) as f64
        });
        register_gauge("link_congested", "1 if the network link has just lost packets", |_| {
            vireo_transport::LINK_MONITOR.is_congested().into()
        });
        register_gauge("unreachable_peers", "Peers whose last dial failed", |relay| {
            let peers = relay.get_leader().into_iter().flat_map(|leader| leader.list_peers());
            peers.filter(|peer| peer.state == LinkState::Unreachable).count() as f64
        });
        let mut register_counter = |name, help, get_value: fn(StoreStatistics) -> f64| {
            let relay = self.clone();
            register_counter_fn(&mut registry, name, help, move || {
                get_value(relay.replica.database().collect_statistics())
            });
        };
        register_counter("commit_groups", "Records of the log", |store| store.commit_count as f64);
        register_counter("commit_bytes", "Size of the log's records", |store| {
            store.commit_bytes as f64
        });
        register_counter("commit_stall_seconds", "Waits for a checkpoint", |store| {
            store.stall_duration.as_secs_f64()
        });
        self.sessions.register_metrics(&mut registry);
        registry
    }
}

impl Leader {
    pub(crate) async fn sample_statistics(self: Arc<Self>) {
        loop {
            if let Ok(statistics) = self.collect_statistics().await {
                self.relay.metrics.set_statistics(Some(statistics));
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }
}

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
