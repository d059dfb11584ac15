//! Samples the resources and counters of every node during the load and drain phases.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::join_all;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use vireo_cluster::{Cluster, Node};

use super::counters::Counters;
use crate::latency_phases::LatencyPhases;
use crate::time::{Clock, MILLISECOND, SECOND, Time, from_seconds, to_seconds};
use crate::workload::Workload;

/// The directory and the largest relays, up to this many nodes, are sampled every second.
const DETAILED_NODE_COUNT: usize = 32;
/// The sampling interval of the other nodes.
const COARSE_INTERVAL: Time = 5 * SECOND;
const OUTBOX_METRIC: &str = "vireo_outbox_messages";

/// The figures of one node.
#[derive(Default, Serialize)]
pub struct NodeReport {
    pub name: String,
    /// The node's relay; `None` for a directory node or a standalone mirror.
    pub relay: Option<usize>,
    pub is_standalone_mirror: bool,
    /// The host of a remote node, or `local`.
    pub machine: String,
    /// CPU time between the end of the warmup and the end of the load phase.
    pub cpu_time_s: f64,
    /// Includes setup, but not the audit.
    pub peak_resident_bytes: u64,
    /// Bytes sent to peers for each message that the relay saved or appended.
    pub network_bytes_per_message: f64,
    /// The highest sampled value of the relay's gauge; `None` if the node never reported it.
    pub max_redirects_per_move: Option<u64>,
    /// The increase of each Prometheus counter over the load and drain phases.
    pub counters: BTreeMap<String, f64>,
    /// Over the load and drain phases.
    pub latency_phases: LatencyPhases,
    /// The mean increase per second of each counter, between the node's first and last answers
    /// from the end of the warmup to the end of the load phase.
    pub rates: BTreeMap<String, f64>,
    pub samples: Vec<NodeSample>,
}

/// One node at one time. The optional values are absent if the node did not answer.
#[derive(Serialize)]
pub struct NodeSample {
    pub time_s: f64,
    /// CPU time since the start of the load phase.
    pub cpu_time_s: Option<f64>,
    pub resident_bytes: u64,
    pub storage_bytes: u64,
    pub outbox_message_count: Option<u64>,
    pub account_count: Option<u64>,
    /// Messages appended since the start of the load phase.
    pub appended_message_count: u64,
}

/// Samples all nodes until `drain_ended`.
pub async fn monitor_nodes(
    workload: &Workload,
    cluster: &Cluster,
    clock: Clock,
    drain_ended: &CancellationToken,
) -> Vec<NodeReport> {
    let directory_nodes = cluster.directory_nodes().iter().map(|node| (node, None));
    let relays = cluster.list_homes().enumerate();
    let relay_nodes =
        relays.flat_map(|(index, (_, nodes))| nodes.iter().map(move |node| (node, Some(index))));
    let mirrors = cluster.relays().iter().flat_map(|relay| &relay.standalone_mirrors);
    let nodes = directory_nodes.chain(relay_nodes).map(|(node, relay)| (node, relay, false));
    let nodes = nodes.chain(mirrors.map(|mirror| (&mirror.node, None, true)));
    let window = [from_seconds(workload.warmup_s), workload.get_duration()];
    let mut tasks = JoinSet::new();
    for (index, (node, relay, is_standalone_mirror)) in nodes.enumerate() {
        let report = NodeReport {
            name: node.name.clone(),
            relay,
            is_standalone_mirror,
            machine: get_machine(node),
            ..NodeReport::default()
        };
        let monitor = Monitor { node: node.clone(), report, counters: Counters::default() };
        // Distinct intervals keep hundreds of nodes from being scraped at the same moment.
        let interval = if index < DETAILED_NODE_COUNT {
            SECOND
        } else {
            COARSE_INTERVAL + index as Time * MILLISECOND
        };
        let drain_ended = drain_ended.clone();
        tasks.spawn(async move {
            (index, monitor.run_sampling(clock, interval, window, drain_ended).await)
        });
    }
    BTreeMap::from_iter(tasks.join_all().await).into_values().collect()
}

/// Returns whether every relay that `exists` has a ready node and no unresolved outgoing message.
pub async fn are_outboxes_empty(cluster: &Cluster, exists: impl Fn(usize) -> bool) -> bool {
    let read_length = async |node: &Arc<Node>| match node.is_ready().await {
        true => node.fetch_metrics().await.ok().map(|metrics| metrics.sum(OUTBOX_METRIC) as u64),
        false => None,
    };
    let relays = cluster.list_homes().enumerate().filter(|&(index, _)| exists(index));
    let lengths =
        join_all(relays.map(|(_, (_, nodes))| join_all(nodes.iter().map(read_length)))).await;
    lengths.into_iter().all(|node_lengths| node_lengths.into_iter().flatten().max() == Some(0))
}

fn get_machine(node: &Node) -> String {
    let host = node.metrics_url.trim_start_matches("http://").rsplit_once(':');
    host.filter(|_| !node.is_local).map_or("local", |(host, _)| host).to_owned()
}

struct Monitor {
    node: Arc<Node>,
    report: NodeReport,
    counters: Counters,
}

/// The bytes that a node has sent to the storage layer; 0 on tmpfs.
pub const WRITTEN_BYTES_METRIC: &str = "vireo_process_written_bytes_total";
pub const CPU_METRIC: &str = "vireo_process_cpu_seconds_total";
const RESIDENT_METRIC: &str = "vireo_process_resident_memory_bytes";
const PEAK_RESIDENT_METRIC: &str = "vireo_process_peak_resident_memory_bytes";
const STORAGE_METRIC: &str = "vireo_storage_bytes";
pub const APPENDED_METRIC: &str = "vireo_messages_appended_total";

impl Monitor {
    /// Samples at multiples of `interval`, at both ends of `window` and at the end of the drain.
    async fn run_sampling(
        mut self,
        clock: Clock,
        interval: Time,
        window: [Time; 2],
        drain_ended: CancellationToken,
    ) -> NodeReport {
        let mut time = 0;
        while drain_ended.run_until_cancelled(clock.sleep_until(time)).await.is_some() {
            if self.take_sample(time).await && (window[0]..=window[1]).contains(&time) {
                self.report.rates = self.counters.compute_rates(to_seconds(time));
            }
            // A boundary that has passed during a slow scrape is interpolated.
            let now = clock.now();
            let next_tick = (now / interval + 1) * interval;
            time = window.into_iter().filter(|&boundary| boundary > now).fold(next_tick, Time::min);
        }
        self.take_sample(clock.now()).await;
        let [start, end] =
            window.map(|time| interpolate_cpu_time(&self.report.samples, to_seconds(time)));
        let message_count =
            self.get_counter("vireo_messages_saved_total") + self.get_counter(APPENDED_METRIC);
        let network_bytes_per_message =
            self.get_counter("vireo_peer_sent_bytes_total") / message_count.max(1.0);
        let mut counters = self.counters.increases;
        let latency_phases = LatencyPhases::take_from(&mut counters);
        NodeReport {
            cpu_time_s: end - start,
            network_bytes_per_message,
            counters,
            latency_phases,
            ..self.report
        }
    }

    /// Returns whether the node answered.
    async fn take_sample(&mut self, time: Time) -> bool {
        let (values, has_answered) = self.read_values().await;
        self.counters.add_sample(&values, has_answered);
        let get_gauge = |name: &str| values.get(name).map(|&value| value as u64);
        self.report.peak_resident_bytes =
            self.report.peak_resident_bytes.max(get_gauge(PEAK_RESIDENT_METRIC).unwrap_or(0));
        self.report.max_redirects_per_move =
            self.report.max_redirects_per_move.max(get_gauge("vireo_max_redirects_per_move"));
        self.report.samples.push(NodeSample {
            time_s: to_seconds(time),
            cpu_time_s: values.contains_key(CPU_METRIC).then(|| self.get_counter(CPU_METRIC)),
            resident_bytes: get_gauge(RESIDENT_METRIC).unwrap_or(0),
            storage_bytes: get_gauge(STORAGE_METRIC).unwrap_or(0),
            outbox_message_count: get_gauge(OUTBOX_METRIC),
            account_count: get_gauge("vireo_accounts"),
            appended_message_count: self.get_counter(APPENDED_METRIC) as u64,
        });
        has_answered
    }

    /// Returns the node's metrics by name, and whether it answered. For a local node the kernel
    /// supplies the resource figures, so they do not depend on the node's answer.
    async fn read_values(&self) -> (BTreeMap<String, f64>, bool) {
        let usage = self.node.is_local.then(|| self.node.read_usage());
        let mut values = BTreeMap::<String, f64>::new();
        for (series, value) in self.node.fetch_metrics().await.unwrap_or_default().samples {
            // A labelled series is kept, and also added to the sum under its name.
            if let Some((name, _)) = series.split_once('{') {
                *values.entry(name.to_owned()).or_default() += value;
            }
            values.insert(series, value);
        }
        let has_answered = !values.is_empty();
        if let Some(usage) = usage {
            let measured = [
                (CPU_METRIC, usage.cpu_time.as_secs_f64()),
                (WRITTEN_BYTES_METRIC, usage.written_bytes as f64),
                (RESIDENT_METRIC, usage.resident_bytes as f64),
                (PEAK_RESIDENT_METRIC, usage.peak_resident_bytes as f64),
                (STORAGE_METRIC, self.node.measure_storage_bytes() as f64),
            ];
            values.extend(measured.map(|(name, value)| (name.to_owned(), value)));
        }
        (values, has_answered)
    }

    fn get_counter(&self, name: &str) -> f64 {
        self.counters.increases.get(name).copied().unwrap_or_default()
    }
}

/// Returns the CPU time at `time_s`, when an overloaded remote node may not have answered.
fn interpolate_cpu_time(samples: &[NodeSample], time_s: f64) -> f64 {
    let points = samples.iter().filter_map(|sample| Some((sample.time_s, sample.cpu_time_s?)));
    let (start_s, first) = points.clone().rfind(|point| point.0 <= time_s).unwrap_or_default();
    let next = points.clone().find(|point| point.0 > time_s);
    next.map_or(first, |(end_s, last)| {
        first + (last - first) * (time_s - start_s) / (end_s - start_s)
    })
}
