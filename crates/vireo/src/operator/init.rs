//! `vireo relay init`: writes the files of a new relay.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{PathBuf, absolute};

use anyhow::{Result, ensure};
use serde_json::json;
use url::Url;
use vireo_config::{
    read_federation_file, write_config_file, write_federation_file, write_key_file,
};
use vireo_protocol::{RelayId, SecretKey};
use vireo_relay::api::{AcmeConfig, CertificateFiles, TlsConfig, parse_base_url};
use vireo_transport::select_interface;

use crate::error::CodedError;
use crate::node_files::{check_output_directory, is_private_host};
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// The federation's public file, which `vireo directory init` writes
    #[arg(long, value_name = "FILE")]
    federation: PathBuf,
    /// The https://HOST[:PORT] at which devices reach the relay
    #[arg(long, value_parser = parse_base_url)]
    url: String,
    /// The directory to create
    #[arg(long, value_name = "DIR", default_value = "relay")]
    output_directory: PathBuf,
    /// Port for other relays; the metrics use the next port, on loopback
    #[arg(long, value_name = "PORT", default_value_t = 7410, value_parser = clap::value_parser!(u16).range(1..65535))]
    peer_port: u16,
    /// Connect to relays and push services at private and loopback addresses
    #[arg(long)]
    allow_private_addresses: bool,
    #[command(
        flatten,
        next_help_heading = "TLS (by default, a certificate that the relay's key signs)"
    )]
    tls: TlsOptions,
}

#[derive(clap::Args)]
struct TlsOptions {
    /// Get certificates from Let's Encrypt, whose terms of service this accepts
    #[arg(long, value_name = "EMAIL", group = "certificate_source")]
    acme_email: Option<String>,
    /// PEM file with the certificate and its intermediates
    #[arg(long, value_name = "FILE", group = "certificate_source", requires = "private_key_file")]
    certificate_file: Option<PathBuf>,
    /// PEM file with the certificate's key
    #[arg(long, value_name = "FILE", requires = "certificate_file")]
    private_key_file: Option<PathBuf>,
    /// Serve plain HTTP on this loopback port, for a reverse proxy that terminates TLS
    #[arg(long, value_name = "PORT", group = "certificate_source")]
    proxy_port: Option<u16>,
}

pub(super) fn write_relay_files(options: Options, output: Output) -> Result<()> {
    let federation = read_federation_file(&options.federation)?;
    let config = format_config(&options)?;
    let directory = &options.output_directory;
    check_output_directory(directory)?;
    let key = SecretKey::generate();
    let config_path = directory.join("relay.toml");
    write_key_file(&directory.join("relay.key"), &key)?;
    write_federation_file(&directory.join("federation.toml"), &federation)?;
    write_config_file(&config_path, &config)?;

    let relay: RelayId = key.to_id();
    let (url, config_path) = (format!("{}#{relay}", options.url), config_path.to_string_lossy());
    output.print_result(
        &json!({ "relay": relay, "url": url, "config": config_path }),
        format_args!(
            "Created the relay {url}\n\
             Ask the federation's operator to admit it:\n  \
             vireo directory admit {relay} --config DIRECTORY_CONFIG\n\
             Then start it, and check it:\n  \
             vireo relay run --config {config_path}\n  \
             vireo admin --config {config_path} doctor"
        ),
    )
}

fn format_config(options: &Options) -> Result<String> {
    let url = Url::parse(&options.url)?;
    let (host, port) = (url.host_str().unwrap_or_default(), url.port().unwrap_or(HTTPS_PORT));
    let interface = select_interface(host);
    let api_listen = match options.tls.proxy_port {
        Some(port) => SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), port),
        None => SocketAddr::new(interface, port),
    };
    let (peer_port, metrics_port) = (options.peer_port, options.peer_port + 1);
    let detail = format!(
        "--peer-port needs the ports {peer_port} and {metrics_port}, but devices use one of them"
    );
    ensure!(
        ![peer_port, metrics_port].contains(&api_listen.port()),
        CodedError::new("usage", detail)
    );
    let detail = format!("--acme-email needs a domain name and port 443 in --url, got {url}");
    ensure!(
        options.tls.acme_email.is_none() || (url.domain().is_some() && port == HTTPS_PORT),
        CodedError::new("usage", detail)
    );
    // Relays at private addresses could register accounts, but never exchange a message.
    let is_private = is_private_host(host);
    let detail = format!(
        "--url has the private or loopback address {host}, which relays do not dial by default; \
         add --allow-private-addresses on every relay of a private federation"
    );
    ensure!(options.allow_private_addresses || !is_private, CodedError::new("usage", detail));
    Ok(format!(
        include_str!("relay.toml.template"),
        api_listen = api_listen,
        url = options.url,
        tls = toml::Value::try_from(build_tls_config(&options.tls)?)?,
        peer_listen = SocketAddr::new(interface, peer_port),
        peer_address = format_args!("{host}:{peer_port}"),
        allow_private_addresses = options.allow_private_addresses,
        metrics_port = metrics_port,
    ))
}

fn build_tls_config(options: &TlsOptions) -> Result<TlsConfig> {
    Ok(match options {
        TlsOptions { acme_email: email @ Some(_), .. } => {
            TlsConfig::Acme(AcmeConfig { email: email.clone(), ..AcmeConfig::default() })
        }
        TlsOptions { certificate_file: Some(certificate), private_key_file: Some(key), .. } => {
            TlsConfig::Files(CertificateFiles {
                certificate_file: absolute(certificate)?,
                private_key_file: absolute(key)?,
            })
        }
        TlsOptions { proxy_port: Some(_), .. } => TlsConfig::Proxy,
        _ => TlsConfig::SelfSigned,
    })
}

const HTTPS_PORT: u16 = 443;
