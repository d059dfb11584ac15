//! Divides the core time of the machines that run relays by kind.

use std::collections::BTreeMap;

use super::{Row, get_rate};
use crate::coordinator::{CPU_METRIC, NodeReport};

const KINDS: [&str; 6] =
    ["nodes", "other processes", "interrupts", "stolen", "waiting for a disk", "idle"];

pub(super) fn summarize_machines(nodes: &[NodeReport]) -> Vec<Row> {
    let mut machines = BTreeMap::<&str, Vec<&NodeReport>>::new();
    for node in nodes {
        machines.entry(&node.machine).or_default().push(node);
    }
    machines.retain(|_, nodes| nodes.iter().any(|node| node.relay.is_some()));
    let core_counts =
        Vec::from_iter(machines.iter().map(|(name, nodes)| (name, divide_time(nodes))));
    let summarize_kind = |(index, kind)| {
        let shares = core_counts
            .iter()
            .map(|(name, counts)| (name.to_string(), counts[index] * 100.0, counts.iter().sum()));
        Row::summarize_ratios(kind, shares)
    };
    KINDS.into_iter().enumerate().filter_map(summarize_kind).collect()
}

/// Returns the mean number of cores that one machine spent on each of [`KINDS`].
fn divide_time(nodes: &[&NodeReport]) -> [f64; KINDS.len()] {
    // Each node reports the same machine, but one that never answered reports nothing.
    let get_cores = |mode| {
        let metric = format!("vireo_machine_{mode}_seconds_total");
        nodes.iter().find_map(|node| node.rates.get(&metric).copied()).unwrap_or_default()
    };
    let process_cores = get_cores("user") + get_cores("system");
    let node_cores = nodes.iter().map(|node| get_rate(node, CPU_METRIC)).sum::<f64>();
    let node_cores = node_cores.min(process_cores);
    let [interrupt, steal, io_wait, idle] =
        ["interrupt", "steal", "io_wait", "idle"].map(get_cores);
    [node_cores, process_cores - node_cores, interrupt, steal, io_wait, idle]
}
