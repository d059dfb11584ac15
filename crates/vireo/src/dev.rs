//! `vireo dev`: a local federation for development.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use vireo_cluster::{Cluster, ClusterSpec, FleetSpec, Node};
use vireo_protocol::SecretKey;

use crate::dev_web::{WebArguments, WebServer};
use crate::directory::Administrator;
use crate::{error::CodedError, output::Output, signals::create_shutdown_token};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Directory for configs, keys, logs and data; an earlier federation in it is resumed
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// Time after which the accounts of a killed relay are moved off its mirror
    #[arg(long, value_name = "DURATION", default_value = "6h", value_parser = |text: &str| parse_duration("takeover_delay", text))]
    takeover_delay: Duration,
    /// Time for which a relay serves without the directory
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = |text: &str| parse_duration("lease_duration", text))]
    lease_duration: Duration,
    /// Apply the default rate limits of a relay
    #[arg(long)]
    rate_limits: bool,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    web: WebArguments,
}

/// The options that cannot change when a federation is resumed.
#[derive(clap::Args, PartialEq, Serialize, Deserialize)]
struct Settings {
    /// Number of relays
    #[arg(long = "relays", value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1000))]
    relay_count: u16,
    /// Number of nodes per relay
    #[arg(long = "replicas", value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=5))]
    replica_count: u16,
    /// Also run a fleet of N machines, with one cell for each
    #[arg(long = "fleet", value_name = "N", value_parser = clap::value_parser!(u16).range(3..=200))]
    fleet_machine_count: Option<u16>,
    /// Time after which an undelivered message expires
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = |text: &str| parse_duration("delivery_window", text))]
    delivery_window: Duration,
}

pub(crate) async fn run_command(arguments: Arguments, output: Output) -> Result<()> {
    let Arguments { data_directory, takeover_delay, lease_duration, rate_limits, settings, web } =
        arguments;
    let shutdown = create_shutdown_token()?;
    let _lock = lock_directory(&data_directory)?;
    let description_path = data_directory.join("cluster.json");
    remove_description(&description_path)?;
    let web_server = WebServer::bind(web).await?;

    let mut spec =
        ClusterSpec::new(std::env::current_exe()?, &data_directory, settings.relay_count.into());
    spec.key_seed = load_key_seed(&data_directory, &settings)?;
    spec.has_stable_ports = true;
    spec.lease_period = lease_duration;
    let takeover_delay = humantime::format_duration(takeover_delay).to_string();
    spec.directory_config_overrides.insert("takeover_delay".into(), takeover_delay.into());

    spec.delivery_window = settings.delivery_window;
    for relay in &mut spec.relays {
        relay.replica_count = settings.replica_count.into();
        relay
            .config_overrides
            .insert("rate_limits".into(), BTreeMap::from([("enabled", rate_limits)]).into());
        // For a node that the user restarts by hand.
        let peers = BTreeMap::from([("allow_same_machine_mirror", true)]);
        relay.config_overrides.insert("peers".into(), peers.into());
        let api = BTreeMap::from([("allow_loopback_plaintext", true)]);
        relay.config_overrides.insert("api".into(), api.into());
    }
    spec.fleet = settings.fleet_machine_count.map(|count| FleetSpec {
        config_overrides: toml::toml! { relay.rate_limits.enabled = rate_limits },
        ..FleetSpec::new(count.into())
    });
    let cluster = Cluster::create(&spec)?;
    let result = shutdown
        .run_until_cancelled(supervise_cluster(&cluster, &description_path, web_server, output))
        .await;
    cluster.stop().await?;
    remove_description(&description_path)?;
    result.unwrap_or(Ok(()))
}

/// Starts the cluster, then reaps and reports nodes that exit. Returns only on an error.
async fn supervise_cluster(
    cluster: &Cluster,
    description_path: &Path,
    web_server: Option<WebServer>,
    output: Output,
) -> Result<()> {
    cluster.start().await?;
    cluster.wait_until_mirrored().await?;
    let choose_domain = |id| {
        let index = cluster.relays().iter().position(|relay| relay.id == id);
        index.map_or(FLEET_DOMAIN.to_owned(), format_domain).parse().expect("the domain is valid")
    };
    let administrator = Administrator::new(&cluster.directory_nodes()[0].config_path, output)?;
    administrator.assign_domains(choose_domain).await?;
    drop(administrator);
    let mut description = describe_cluster(cluster)?;
    let web_line = web_server.as_ref().map(|server| format!("web      {}", server.url));
    let _web_task = web_server.map(|server| {
        description["web_url"] = server.url.clone().into();
        let relays = cluster.relays().iter().enumerate().map(|(index, relay)| {
            json!({ "id": relay.id, "url": relay.url, "domain": format_domain(index) })
        });
        server.start(relays.collect())
    });
    vireo_cluster::replace_file(description_path, format!("{description:#}\n"))?;
    let relays = cluster.relays().iter().enumerate();
    let lines: Vec<_> = relays
        .map(|(index, relay)| {
            format!("relay {index}  {}  {}", relay.url, relay.nodes[0].config_path.display())
        })
        .chain(
            cluster
                .fleet()
                .map(|fleet| format!("fleet    {}  {}", fleet.url, fleet.config_path.display())),
        )
        .chain(web_line)
        .collect();
    output.print_result(&description, lines.join("\n"))?;
    output.print_note(format_args!(
        "\nThe federation is ready; {} describes it. Ctrl-C stops it. In another terminal:\n  vireo --profile alice account create --name alice --relay {}",
        description_path.display(),
        cluster.relays()[0].url
    ));

    let mut running_nodes: Vec<_> = cluster.nodes().collect();
    loop {
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        for node in running_nodes.extract_if(.., |node| node.pid().is_none()) {
            output.print_note(format_args!(
                "{} has exited and stays down; its log is {}",
                node.name,
                node.log_path().display()
            ));
        }
    }
}

fn describe_cluster(cluster: &Cluster) -> Result<Value> {
    let describe_node = |node: &Arc<Node>| {
        // These fail for a path that is not UTF-8, on which `json!` would panic.
        let (config, data_directory) =
            (serde_json::to_value(&node.config_path)?, serde_json::to_value(&node.data_directory)?);
        Ok(
            json!({ "pid": node.pid(), "config": config, "data_dir": data_directory, "metrics_url": node.metrics_url }),
        )
    };
    let describe_nodes =
        |nodes: &[Arc<Node>]| nodes.iter().map(describe_node).collect::<Result<Vec<_>>>();
    let mut relays = Vec::new();
    for (index, relay) in cluster.relays().iter().enumerate() {
        relays.push(json!({ "id": relay.id, "domain": format_domain(index), "url": relay.url, "urls": relay.urls, "nodes": describe_nodes(&relay.nodes)? }));
    }
    let mut description =
        json!({ "directory": describe_nodes(cluster.directory_nodes())?, "relays": relays });
    if let Some(fleet) = cluster.fleet() {
        let describe_machine = |index| {
            let (pid, data_directory) =
                (fleet.get_agent_process_id(index)?, fleet.get_machine_directory(index));
            Some(
                json!({ "host": fleet.get_host(index), "pid": pid, "data_dir": data_directory.to_string_lossy() }),
            )
        };
        let (machines, config) = (
            Vec::from_iter((0..).map_while(describe_machine)),
            fleet.config_path.to_string_lossy(),
        );
        description["fleet"] = json!({ "id": fleet.id, "domain": FLEET_DOMAIN, "url": fleet.url, "config": config, "machines": machines });
    }
    Ok(description)
}

fn format_domain(relay_index: usize) -> String {
    format!("relay-{relay_index}.test")
}

const FLEET_DOMAIN: &str = "fleet.test";

/// The description exists only while the federation is ready, so scripts can wait for it.
fn remove_description(path: &Path) -> Result<()> {
    if path.exists() {
        fs::remove_file(path)?;
    }
    Ok(())
}

fn lock_directory(directory: &Path) -> Result<File> {
    let file =
        fs::create_dir_all(directory).and_then(|()| File::create(directory.join("dev.lock")));
    let file =
        file.with_context(|| format!("cannot write to --data-dir {}", directory.display()))?;
    file.try_lock().map_err(|_| {
        CodedError::new(
            "in_use",
            format!("another `vireo dev` is running in {}", directory.display()),
        )
    })?;
    Ok(file)
}

/// Returns the seed of the federation in `directory`, which is created on first use.
fn load_key_seed(directory: &Path, settings: &Settings) -> Result<[u8; 32]> {
    let (key_path, settings_path) = (directory.join("dev.key"), directory.join("dev.json"));
    if !key_path.exists() {
        fs::write(&settings_path, serde_json::to_vec(settings)?)?;
        vireo_config::write_key_file(&key_path, &SecretKey::generate())?;
    }
    let saved: Settings = File::open(&settings_path)
        .and_then(|file| Ok(serde_json::from_reader(file)?))
        .with_context(|| format!("cannot read {}", settings_path.display()))?;
    if saved != *settings {
        let detail = format!(
            "{} holds a federation with --relays {} --replicas {}{} --delivery-window {:?}; repeat those options or use another --data-dir",
            directory.display(),
            saved.relay_count,
            saved.replica_count,
            saved.fleet_machine_count.map(|count| format!(" --fleet {count}")).unwrap_or_default(),
            humantime::format_duration(saved.delivery_window).to_string()
        );
        bail!(CodedError::new("settings_conflict", detail));
    }
    Ok(vireo_config::read_key_file(&key_path)?.to_seed())
}

fn parse_duration(key: &str, text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    vireo_directory::validate_duration(key, duration).map_err(anyhow::Error::msg)?;
    Ok(duration)
}
