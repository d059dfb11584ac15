//! `vireo fleet init`: writes the files of a new fleet.

use std::path::{Path, PathBuf, absolute};

use anyhow::{Result, ensure};
use serde_json::json;
use toml::{Table, toml};
use vireo_config::{load_toml, read_federation_file, read_key_file};
use vireo_fleet::{Fleet, NewFleet};
use vireo_protocol::{MAX_CELL_COUNT, SecretKey};
use vireo_relay::RelayConfig;
use vireo_relay::api::{CertificateFiles, load_certificate, parse_base_url};

use crate::error::CodedError;
use crate::node_files::check_output_directory;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// The federation's public file, which `vireo directory init` writes
    #[arg(long, value_name = "FILE", required_unless_present = "adopt", conflicts_with = "adopt")]
    federation: Option<PathBuf>,
    /// The https://HOST[:PORT] at which users register
    #[arg(long, value_parser = parse_base_url)]
    url: String,
    /// Number of cells: three for each machine, and one for each 14,000 connected devices
    #[arg(long = "cells", value_name = "N", default_value_t = 9, value_parser = clap::value_parser!(u16).range(1..=MAX_CELL_COUNT as i64))]
    cell_count: u16,
    /// Configuration file of an existing relay that becomes the first cell, with its accounts
    #[arg(long, value_name = "FILE")]
    adopt: Option<PathBuf>,
    /// PEM file with a publicly trusted certificate for --url, and its intermediates
    #[arg(long, value_name = "FILE", requires = "private_key_file")]
    certificate_file: Option<PathBuf>,
    /// PEM file with the certificate's key
    #[arg(long, value_name = "FILE", requires = "certificate_file")]
    private_key_file: Option<PathBuf>,
    /// Connect to relays and push services at private and loopback addresses
    #[arg(long)]
    allow_private_addresses: bool,
    /// The directory to create
    #[arg(long, value_name = "DIR", default_value = "fleet")]
    output_directory: PathBuf,
}

pub(super) fn write_fleet_files(options: Options, output: Output) -> Result<()> {
    let mut relay_settings = toml! {
        admission = { registrations = "invite", moves = "invite" }
        // A needless election makes 14,000 devices log in at a busy machine. See `journal/fleet-size.md`.
        replication = { election_timeout = "1s" }
    };
    let (mut federation_path, mut adopted_relay) =
        (options.federation.clone().unwrap_or_default(), None);
    if let Some(path) = &options.adopt {
        let config = RelayConfig::load(path)?;
        adopted_relay = Some(read_adopted_relay(&config)?);
        (federation_path, relay_settings) = (config.federation_file, copy_policies(path)?);
    }
    if options.allow_private_addresses
        && let Some(peers) =
            relay_settings.entry("peers").or_insert(Table::new().into()).as_table_mut()
    {
        peers.insert("allow_private_addresses".into(), true.into());
    }
    let config_text = format!(
        include_str!("fleet.toml.template"),
        url = options.url,
        certificate = format_certificate(&options)?,
        relay = toml! { relay = relay_settings },
    );
    let federation = read_federation_file(&federation_path)?;
    check_output_directory(&options.output_directory)?;
    let new =
        NewFleet { config_text, federation, cell_count: options.cell_count.into(), adopted_relay };
    let fleet = Fleet::create(&options.output_directory, new)?;

    let (id, config, record) =
        (fleet.get_id(), fleet.get_config_path().to_string_lossy(), fleet.get_record_path());
    let (cells, record) = (
        Vec::from_iter(fleet.read_plan()?.cells.iter().map(|cell| cell.id)),
        record.to_string_lossy(),
    );
    output.print_result(
        &json!({ "fleet": id, "url": options.url, "cells": cells, "config": config, "record": record }),
        format_args!(
            "Created the fleet {} with {} cells. Keep a copy of {}.\n\
             Ask the federation's operator to admit it:\n  \
             vireo directory admit-fleet {record} --config DIRECTORY_CONFIG\n\
             On each of at least three machines, start an agent, which prints the command that adds it:\n  \
             vireo fleet agent --fleet {id} --data-dir DIR\n\
             Then start the controller here, and check the fleet:\n  \
             vireo fleet --config {config} run\n  \
             vireo fleet --config {config} doctor",
            options.url, cells.len(), options.output_directory.display()
        ),
    )
}

fn format_certificate(options: &Options) -> Result<String> {
    let (Some(certificate), Some(key)) = (&options.certificate_file, &options.private_key_file)
    else {
        return Ok("# certificate = { certificate_file = \"fullchain.pem\", private_key_file = \"privkey.pem\" }".into());
    };
    let files = CertificateFiles {
        certificate_file: absolute(certificate)?,
        private_key_file: absolute(key)?,
    };
    load_certificate(&files)?;
    Ok(format!("certificate = {}", toml::Value::try_from(files)?))
}

/// Returns the relay's key and replication address. A single node gets the second port after its peer port.
fn read_adopted_relay(config: &RelayConfig) -> Result<(SecretKey, String)> {
    let detail = "the relay is already a cell of a fleet";
    ensure!(config.fleet_file.is_none(), CodedError::new("usage", detail));
    let (host, port) = config.peers.address.rsplit_once(':').unwrap_or_default();
    let address = match &config.replication {
        Some(replication) => replication.address.clone(),
        None => format!("{host}:{}", port.parse::<u16>()?.saturating_add(2)),
    };
    Ok((read_key_file(&config.key_file)?, address))
}

/// Returns the settings of the relay at `path` that do not depend on its machine.
fn copy_policies(path: &Path) -> Result<Table> {
    let mut settings: Table = load_toml(path)?;
    settings.retain(|key, _| matches!(key, "admission" | "rate_limits" | "limits" | "peers"));
    if let Some(peers) = settings.get_mut("peers").and_then(toml::Value::as_table_mut) {
        peers.retain(|key, _| !matches!(key, "listen" | "address" | "source_address"));
    }
    Ok(settings)
}
