//! Limits the packet rate of a node with the kernel's firewall, so that its sockets see real loss.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use vireo_cluster::Node;

/// Drops the packets to and from `node` that exceed `packets_per_s`, until [`remove_packet_limit`].
pub(crate) fn add_packet_limit(node: &Node, packets_per_s: u32) -> Result<()> {
    let interfaces = std::fs::read_to_string("/proc/net/dev")?;
    let mut names = interfaces.lines().filter_map(|line| Some(line.split_once(':')?.0.trim()));
    ensure!(
        names.all(|name| name == "lo"),
        "a packet limit changes the firewall, so it needs a network namespace of its own: start the \
         run in `unshare --net`, after `ip link set lo up`"
    );
    let mut selectors = Vec::new();
    for (address_field, port_field) in [("saddr", "sport"), ("daddr", "dport")] {
        selectors.extend(node.source_address.map(|source| format!("ip {address_field} {source}")));
        for listener in &node.listeners {
            let (address, port) = (listener.listen_address.ip(), listener.listen_address.port());
            selectors.push(format!("ip {address_field} {address} tcp {port_field} {port}"));
        }
    }
    let rules: String =
        selectors.iter().map(|selector| format!("{selector} goto rate; ")).collect();
    let (table, burst_count) =
        (get_table_name(node, packets_per_s), packets_per_s.div_ceil(BURSTS_PER_S));
    run_nft(&format!(
        "create table ip {table}; table ip {table} {{ \
         chain rate {{ limit rate over {packets_per_s}/second burst {burst_count} packets drop; }}; \
         chain link {{ type filter hook input priority 0; {rules}}}; }}"
    ))
}

pub(crate) fn remove_packet_limit(node: &Node, packets_per_s: u32) -> Result<()> {
    run_nft(&format!("delete table ip {}", get_table_name(node, packets_per_s)))
}

fn get_table_name(node: &Node, packets_per_s: u32) -> String {
    format!("vireo-{}-{}-{packets_per_s}", std::process::id(), node.name)
}

fn run_nft(script: &str) -> Result<()> {
    let output = Command::new("nft").arg(script).output().context("a packet limit needs `nft`")?;
    ensure!(output.status.success(), "nft failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// A burst of 100 ms passes, as through a router's queue.
const BURSTS_PER_S: u32 = 10;
