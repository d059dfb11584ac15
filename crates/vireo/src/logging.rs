//! The log on stderr.

use std::io::{self, IsTerminal, Write, stderr};
use std::os::fd::AsFd;

use anyhow::Context;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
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
    // The subscriber would report a failed write with `eprintln!`, which then panics.
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .log_internal_errors(false)
        .with_writer(|| NonBlockingWriter(stderr().lock()));
    match format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().init(),
    }
    Ok(())
}

/// Fails instead of waiting for a pipe, socket or terminal that nobody reads. `O_NONBLOCK` would
/// also affect the other processes that share the descriptor.
struct NonBlockingWriter<W>(W);

impl<W: Write + AsFd> Write for NonBlockingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if poll(&mut [PollFd::new(&self.0, PollFlags::OUT)], Some(&Timespec::default()))? == 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.0.write(&bytes[..bytes.len().min(MAX_WRITE_BYTES)])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// `PIPE_BUF`, which a writable pipe accepts without blocking.
const MAX_WRITE_BYTES: usize = 4096;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_to_a_full_pipe_fails_instead_of_blocking() {
        let (_reader, writer) = io::pipe().unwrap();
        let error = NonBlockingWriter(writer).write_all(&vec![0; 4 << 20]).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
    }
}
