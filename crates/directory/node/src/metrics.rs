//! The Prometheus metrics of a directory node.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use vireo_metrics::{Registry, create_registry, register_gauge_fn};
use vireo_replication::Replica;

use crate::clock::MedianClock;

#[derive(Default)]
pub(crate) struct Metrics {
    pub lookups: Counter,
    pub forwarded_requests: Counter,
    pub register_operations: Counter,
    pub lease_renewals: Counter,
    pub relay_requests: Counter,
    pub restored_routes: Counter,
    pub refused_connections: Counter,
    pub connections: Gauge,
    pub repairing: Gauge,
    pub awaiting_relays: Gauge,
}

impl Metrics {
    pub fn build_registry(&self, replica: &Replica, clock: MedianClock) -> Registry {
        let mut registry = create_registry();
        let counters = [
            ("lookups", "Accounts whose route was requested", &self.lookups),
            (
                "forwarded_requests",
                "Requests that relays have forwarded for devices",
                &self.forwarded_requests,
            ),
            ("register_operations", "Requested register operations", &self.register_operations),
            ("lease_renewals", "Requested lease renewals", &self.lease_renewals),
            ("relay_requests", "Requests and probes from relays", &self.relay_requests),
            ("restored_routes", "Lost routes that relays have returned", &self.restored_routes),
            ("refused_connections", "Connections over the limit", &self.refused_connections),
        ];
        for (name, help, counter) in counters {
            registry.register(format!("directory_{name}"), help, counter.clone());
        }
        registry.register(
            "directory_connections",
            "Open client connections",
            self.connections.clone(),
        );
        registry.register(
            "directory_repairing",
            "1 while the directory is being repaired",
            self.repairing.clone(),
        );
        registry.register(
            "directory_awaiting_relays",
            "1 while the leader waits for a majority of the relays after a start of all nodes",
            self.awaiting_relays.clone(),
        );
        register_gauge_fn(
            &mut registry,
            "directory_clock_offset_seconds",
            "How far this node's clock is ahead of the voters' median",
            move || clock.read_offset_ms() as f64 / 1000.0,
        );
        let status = replica.subscribe_status();
        register_gauge_fn(&mut registry, "leader", "1 if this node is the leader", move || {
            status.borrow().is_leader.into()
        });
        let database = replica.database().clone();
        register_gauge_fn(
            &mut registry,
            "storage_bytes",
            "Size of the store's tables",
            move || database.collect_statistics().disk_bytes as f64,
        );
        let database = replica.database().clone();
        register_gauge_fn(
            &mut registry,
            "directory_damaged",
            "1 once this process has found damage in its store",
            move || database.has_found_damage().into(),
        );
        registry
    }
}
