//! Translates a workload and the command line into the federation to start.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sha2::{Digest, Sha256};
use vireo_cluster::{ClusterSpec, FleetSpec, Placement};
use vireo_faults::{NetworkSpec, ProxyPlacement, ResourceLimits, Testbed, TestbedSpec};

use super::faults::convert_fault;
use crate::cli::NodeArguments;
use crate::workload::{Fault, FaultKind, Network, SITE_COUNT, Workload, get_relay_value};

/// Each proxied connection takes two descriptors; this fits a limit of 20,000 with churn.
const CONNECTIONS_PER_PROXY: usize = 5_000;
/// One proxy process forwards the four hops of this many messages a second.
const MESSAGE_RATE_PER_PROXY: f64 = 5_000.0;
/// By default, a relay with at least this core limit gets standalone mirrors.
const STANDALONE_MIRROR_CORE_COUNT: usize = 4;

/// Starts the nodes that belong on this machine: all of them without `--hosts`, otherwise those
/// of `local_host`.
pub async fn start_testbed(
    workload: &Workload,
    arguments: &NodeArguments,
    directory: &Path,
    local_host: Option<&str>,
) -> Result<Testbed> {
    let program = std::env::current_exe()?;
    let binary = arguments.vireo_binary.clone().unwrap_or_else(|| program.with_file_name("vireo"));
    ensure!(
        binary.is_file(),
        "{} does not exist; run `cargo build --release` or pass --vireo-binary",
        binary.display()
    );
    let mut cluster = ClusterSpec::new(binary, directory, workload.get_peer_count());
    cluster.peer_binary = arguments.peer_binary.clone();
    if let Some(fleet) = workload.fleet.as_ref().filter(|_| local_host.is_none()) {
        let is_beyond_reach = |fault: &Fault| {
            !fault.manual
                && matches!(fault.kind, FaultKind::MachineAddition | FaultKind::MachineLoss)
        };
        ensure!(
            arguments.fleet_config.is_none() || !workload.faults.iter().any(is_beyond_reach),
            "with --fleet-config, each machine_addition and machine_loss must be manual"
        );
        ensure!(
            arguments.fleet_config.is_some() || arguments.hosts.is_empty(),
            "with --hosts, [fleet] needs --fleet-config"
        );
        cluster.fleet = Some(FleetSpec {
            machine_count: fleet.machine_count,
            spare_machine_count: fleet.spare_machine_count,
            cell_count: fleet.cell_count,
            config_overrides: fleet.config.clone(),
            external: arguments
                .fleet_config
                .clone()
                .map(|path| (path, arguments.fleet_agents.clone())),
        });
    }
    cluster.delivery_window = Duration::from_secs_f64(workload.relays.delivery_window_s);
    cluster.directory_voter_count = workload.directory.voter_count;
    cluster.directory_read_replica_count = workload.directory.read_replica_count;
    cluster.directory_config_overrides.extend(workload.directory.config.clone());
    for (index, relay) in cluster.relays.iter_mut().enumerate() {
        relay.replica_count = get_relay_value(&workload.relays.replica_counts, index).unwrap_or(1);
        relay.config_overrides = lift_hourly_limits(workload.relays.config.clone());
        if get_relay_value(&workload.relays.core_limits, index)
            >= workload.relays.standalone_mirror_core_count.or(Some(STANDALONE_MIRROR_CORE_COUNT))
        {
            let image_mirror_count = usize::from(workload.relays.standalone_image_mirror);
            relay.mirror_host_indices =
                vec![0; workload.get_mirror_count(index) + image_mirror_count];
        }
    }
    let limits = workload.get_relay_shares().into_iter().enumerate().map(|(index, load_weight)| {
        ResourceLimits {
            core_count: get_relay_value(&workload.relays.core_limits, index),
            memory_mib: get_relay_value(&workload.relays.memory_limits_mib, index),
            load_weight,
            has_fixed_leader: workload.faults.is_empty(),
        }
    });
    let mut spec = TestbedSpec { cluster, limits: limits.collect(), network: None, preload: false };
    if arguments.hosts.is_empty() {
        let faults: Vec<_> =
            workload.schedule_faults().iter().map(|fault| convert_fault(fault, 0)).collect();
        spec.preload = faults.iter().any(|fault| fault.needs_preload());
        if workload.network != Network::default()
            || faults.iter().any(|fault| fault.needs_network())
        {
            let process_count = count_proxy_processes(workload);
            let proxy = ProxyPlacement::Processes {
                program,
                arguments: vec!["proxy".into()],
                process_count,
            };
            spec.network = Some(NetworkSpec {
                proxy,
                site_round_trips: convert_site_round_trips(&workload.network),
                delays_only_mirror_links: true,
                ..NetworkSpec::default()
            });
        }
    } else {
        assign_hosts(&mut spec.cluster, workload, arguments, local_host)?;
    }
    Testbed::start(spec).await.context("cannot start the federation")
}

/// One address registers every account, and a run compresses days of traffic. So a workload that
/// enables the rate limits gets the hourly ones only if it names them.
fn lift_hourly_limits(mut config: toml::Table) -> toml::Table {
    if let Some(toml::Value::Table(limits)) = config.get_mut("rate_limits") {
        for name in ["address_registrations_per_hour", "new_recipients_per_hour"] {
            limits.entry(name).or_insert(1_000_000_000.into());
        }
    }
    config
}

/// Applies the round trips of `network`. During setup, only mirror connections have them.
pub fn apply_round_trips(testbed: &Testbed, network: &Network) -> Result<()> {
    if *network == Network::default() {
        return Ok(());
    }
    let client_round_trip = convert_round_trip(network.client_round_trip_ms);
    testbed.set_round_trips(&convert_site_round_trips(network), client_round_trip)
}

fn convert_site_round_trips(network: &Network) -> Vec<Vec<Duration>> {
    network.site_round_trip_ms.map(|row| row.map(convert_round_trip).to_vec()).to_vec()
}

fn convert_round_trip(round_trip_ms: f64) -> Duration {
    Duration::from_secs_f64(round_trip_ms / 1000.0)
}

fn count_proxy_processes(workload: &Workload) -> usize {
    let connection_count =
        workload.relays.count.pow(2) / 2 + workload.estimate_device_connection_count();
    connection_count
        .div_ceil(CONNECTIONS_PER_PROXY)
        .max((workload.get_peak_rate() / MESSAGE_RATE_PER_PROXY) as usize + 1)
}

fn assign_hosts(
    cluster: &mut ClusterSpec,
    workload: &Workload,
    arguments: &NodeArguments,
    local_host: Option<&str>,
) -> Result<()> {
    let mut hosts = arguments.hosts.clone();
    hosts.extend(
        arguments.directory_hosts.iter().filter(|host| !arguments.hosts.contains(host)).cloned(),
    );
    let find_host = |name: &str| {
        hosts
            .iter()
            .position(|host| host == name)
            .with_context(|| format!("--host {name:?} is not in --hosts or --directory-hosts"))
    };
    let directory_hosts = if arguments.directory_hosts.is_empty() {
        &arguments.hosts
    } else {
        &arguments.directory_hosts
    };
    cluster.directory_host_indices =
        directory_hosts.iter().map(|host| find_host(host)).collect::<Result<_>>()?;
    let replica_counts = Vec::from_iter(cluster.relays.iter().map(|relay| relay.replica_count));
    for (relay, host_index) in cluster.relays.iter_mut().zip(balance_relays(
        &workload.get_relay_shares()[..workload.get_peer_count()],
        |relay| replica_counts[relay],
        arguments.hosts.len(),
    )) {
        relay.host_index = host_index;
        let mirror_hosts = list_next_hosts_in_site(host_index, arguments.hosts.len());
        relay.mirror_host_indices = mirror_hosts.take(relay.mirror_host_indices.len()).collect();
    }
    cluster.key_seed = Sha256::digest(arguments.key_seed.as_deref().unwrap_or_default()).into();
    let local_host_index = local_host.map(find_host).transpose()?;
    cluster.placement =
        Placement::Hosts { hosts, local_host_index, first_port: arguments.first_port };
    Ok(())
}

/// Returns the hosts of the site of `host`, cyclically, starting after `host`.
fn list_next_hosts_in_site(host: usize, host_count: usize) -> impl Iterator<Item = usize> {
    (host % SITE_COUNT..host_count).step_by(SITE_COUNT).cycle().skip(host / SITE_COUNT + 1)
}

/// Returns for each relay the least loaded host of its site.
fn balance_relays(
    shares: &[f64],
    get_replica_count: impl Fn(usize) -> usize,
    host_count: usize,
) -> Vec<usize> {
    // Commits and links cost a small relay more per message, which this fixed load stands for.
    let process_load = 1.0 / shares.len() as f64;
    let site_count = SITE_COUNT.min(host_count);
    let mut loads = vec![0.0_f64; host_count];
    let assign_relay = |(relay, share): (usize, &f64)| {
        let site = relay % site_count;
        let candidates = (site..host_count).step_by(site_count);
        let host = candidates
            .min_by(|&first, &second| loads[first].total_cmp(&loads[second]))
            .unwrap_or(site);
        for node_host in host..host + get_replica_count(relay) {
            loads[node_host % host_count] += share + process_load;
        }
        host
    };
    shares.iter().enumerate().map(assign_relay).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mirrors_go_to_other_hosts_of_the_site_if_it_has_any() {
        let list_hosts = |host| Vec::from_iter(list_next_hosts_in_site(host, 6).take(2));
        assert_eq!([0, 5, 2].map(list_hosts), [[4, 0], [1, 5], [2, 2]]);
    }

    #[test]
    fn relays_go_to_the_least_loaded_host_of_their_site() {
        let mut shares = [0.05; 9];
        shares[0] = 0.6;
        assert_eq!(balance_relays(&shares, |_| 1, 5), [0, 1, 2, 3, 4, 1, 2, 3, 4]);
        assert_eq!(balance_relays(&shares, |_| 1, 9), [0, 1, 2, 3, 4, 5, 6, 7, 8]);
        assert_eq!(balance_relays(&shares[..3], |relay| [3, 1, 1][relay], 7), [0, 5, 6]);
    }
}
