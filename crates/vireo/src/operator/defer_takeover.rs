//! `vireo admin defer-takeover`, which asks the directory and so also works for a stopped relay.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use vireo_protocol::takeover::DeferTakeover;

use super::decommission::create_directory_client;
use super::node::Node;
use super::table::format_time;
use crate::error::CodedError;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(crate) struct Options {
    /// How long from now, such as 3d; at most 30d
    #[arg(long = "for", value_name = "DURATION", value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// End the deferral
    #[arg(long)]
    cancel: bool,
}

pub(super) async fn run_command(node: &Node, options: Options) -> Result<()> {
    let duration = options.duration.unwrap_or_default();
    let detail = format!("--for is {}; the maximum is 30d", humantime::format_duration(duration));
    ensure!(
        duration <= Duration::from_millis(DeferTakeover::MAX_DURATION_MS),
        CodedError::new("usage", detail)
    );
    let (client, relay) = create_directory_client(&node.config)?;
    let request = DeferTakeover { duration_ms: duration.as_millis() as u64 };
    let ends_at = client.execute_request(request).await?;
    let text = match ends_at {
        Some(time) => format!(
            "No takeover starts by itself before {}. While the relay is down, its users' messages \
             wait, and expire after the delivery window.",
            format_time(time)
        ),
        None => "The takeover is not deferred.".into(),
    };
    node.output.print_result(&json!({ "relay": relay, "deferred_until": ends_at }), text)
}
