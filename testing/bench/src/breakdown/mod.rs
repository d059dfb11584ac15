//! Where the time of a run went: by step, by relay and by machine, and the relays behind the tail.

mod machines;
mod tail;

use std::fmt::{self, Display, Formatter};

use serde::Serialize;
pub use tail::PathLatencies;
use tail::Tail;

use crate::coordinator::{APPENDED_METRIC, CPU_METRIC, NodeReport, WRITTEN_BYTES_METRIC};

/// The tables of one run.
#[derive(Serialize)]
pub struct Breakdown {
    /// The seconds until each shard had finished a step.
    steps: Vec<Row>,
    relays: Vec<Row>,
    /// The percentage of each machine's core time, by kind.
    machines: Vec<Row>,
    tail: Tail,
}

/// One figure of several shards, relays or machines.
#[derive(Debug, PartialEq, Serialize)]
pub struct Row {
    name: String,
    median: f64,
    p90: f64,
    max: f64,
    /// The shard, relay or machine with the value `max`.
    max_source: String,
    /// The figure of all sources together, where one is defined.
    overall: Option<f64>,
}

/// The name of a cost, its counter, and the factor that converts the counter to its unit.
const EXCHANGE_COSTS: [(&str, &str, f64); 6] = [
    ("CPU-µs", CPU_METRIC, 1e6),
    ("disk bytes", WRITTEN_BYTES_METRIC, 1.0),
    ("peer bytes", "vireo_peer_sent_bytes_total", 1.0),
    ("checkpoint bytes", "vireo_mirror_checkpoint_bytes_total", 1.0),
    ("commit groups", "vireo_commit_groups_total", 1.0),
    ("route lookups", "vireo_route_lookups_total", 1.0),
];

impl Breakdown {
    /// Computes the tables of the load phase after the warmup.
    pub fn new(steps: Vec<Row>, nodes: &[NodeReport], latencies: &PathLatencies) -> Self {
        let relay_nodes = Vec::from_iter(nodes.iter().filter(|node| node.relay.is_some()));
        let costs = EXCHANGE_COSTS.into_iter().filter_map(|(name, metric, factor)| {
            let relays = relay_nodes.chunk_by(|first, second| first.relay == second.relay);
            let ratios = relays.filter_map(|nodes| {
                let sum_rates = |name| nodes.iter().map(|node| get_rate(node, name)).sum::<f64>();
                let messages = sum_rates(APPENDED_METRIC) + sum_rates("vireo_messages_saved_total");
                Some((name_relay(nodes[0].relay?), sum_rates(metric) * factor, messages / 2.0))
            });
            Row::summarize_ratios(&format!("{name} per exchange"), ratios)
        });
        Self {
            steps,
            relays: latencies.summarize_relays().chain(costs).collect(),
            machines: machines::summarize_machines(nodes),
            tail: latencies.find_tail(),
        }
    }
}

impl Row {
    /// Summarizes the value of each named source, unless there is none.
    pub fn summarize_values(
        name: &str,
        values: impl Iterator<Item = (String, f64)>,
    ) -> Option<Self> {
        let mut values = Vec::from_iter(values);
        values.sort_by(|first, second| first.1.total_cmp(&second.1));
        let (max_source, max) = values.last()?.clone();
        let [median, p90] =
            [50, 90].map(|percent| values[(values.len() * percent).div_ceil(100) - 1].1);
        Some(Self { name: name.to_owned(), median, p90, max, max_source, overall: None })
    }

    /// Summarizes each source's numerator and denominator. A denominator of 0 gives no ratio, but
    /// its numerator counts overall.
    fn summarize_ratios(
        name: &str,
        ratios: impl Iterator<Item = (String, f64, f64)>,
    ) -> Option<Self> {
        let (mut numerator_sum, mut denominator_sum) = (0.0, 0.0);
        let values = ratios.filter_map(|(source, numerator, denominator)| {
            numerator_sum += numerator;
            denominator_sum += denominator;
            (denominator > 0.0).then(|| (source, numerator / denominator))
        });
        let row = Self::summarize_values(name, values)?;
        Some(Self { overall: Some(numerator_sum / denominator_sum), ..row })
    }
}

impl Display for Breakdown {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for (title, rows) in [
            ("shards: seconds for each step", &self.steps),
            ("relays", &self.relays),
            ("machines: % of core time", &self.machines),
        ] {
            writeln!(formatter, "{title:<34}   overall    median       p90       max")?;
            for Row { name, median, p90, max, max_source, overall } in rows {
                let overall = overall.map(format_value).unwrap_or_default();
                let [median, p90, max] = [*median, *p90, *max].map(format_value);
                writeln!(
                    formatter,
                    "  {name:<32}{overall:>10}{median:>10}{p90:>10}{max:>10}  {max_source}"
                )?;
            }
        }
        write!(formatter, "{}", self.tail)
    }
}

fn format_value(value: f64) -> String {
    let precision = usize::from(value < 100.0) + usize::from(value < 10.0);
    format!("{value:.precision$}")
}

fn get_rate(node: &NodeReport, metric: &str) -> f64 {
    node.rates.get(metric).copied().unwrap_or_default()
}

fn name_relay(index: usize) -> String {
    format!("relay-{index}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_has_nearest_ranks_and_a_weighted_overall_ratio() {
        let ratios =
            (1..=10).map(|index| (name_relay(index), (index * index) as f64, index as f64));
        let idle = ("idle".to_owned(), 55.0, 0.0);
        let row = Row::summarize_ratios("cost", ratios.rev().chain([idle])).unwrap();
        assert_eq!((row.median, row.p90, row.max, row.overall), (5.0, 9.0, 10.0, Some(8.0)));
        assert_eq!(row.max_source, "relay-10");
    }
}
