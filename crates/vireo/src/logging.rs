//! The log on stderr.

use std::io::{IsTerminal, stderr};

use anyhow::Context;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum LogFormat {
    Text,
    Json,
}

/// Installs the global subscriber. `default_filter` applies unless `VIREO_LOG` is set.
pub(crate) fn init_logging(format: LogFormat, default_filter: &str) -> anyhow::Result<()> {
    let directives = std::env::var("VIREO_LOG").unwrap_or_else(|_| default_filter.to_owned());
    let filter = EnvFilter::try_new(&directives)
        .with_context(|| format!("VIREO_LOG={directives:?} is not a valid log filter"))?;
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
    match format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().init(),
    }
    Ok(())
}
