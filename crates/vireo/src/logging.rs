//! The log on stderr.

use std::io::{self, IsTerminal, Write, stderr};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{SendFlags, send};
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
        .with_writer(move || LineWriter {
            output: NonBlockingWriter(stderr().lock()),
            format,
            dropped_count: &DROPPED_LINE_COUNT,
        });
    match format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().init(),
    }
    Ok(())
}

static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Takes one line in each write. Counts those that `output` refuses, and reports them before the next.
struct LineWriter<'a, W> {
    output: W,
    format: LogFormat,
    dropped_count: &'a AtomicU64,
}

impl<W: Write> Write for LineWriter<'_, W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let dropped_count = self.dropped_count.swap(0, Ordering::Relaxed);
        if dropped_count > 0 {
            let message = format!("dropped {dropped_count} lines, because the log was full");
            let report = match self.format {
                LogFormat::Text => format!("WARN {message}\n"),
                LogFormat::Json => {
                    format!(
                        "{}\n",
                        serde_json::json!({ "level": "WARN", "fields": { "message": message } })
                    )
                }
            };
            if let Err(error) = self.output.write_all(report.as_bytes()) {
                self.dropped_count.fetch_add(dropped_count + 1, Ordering::Relaxed);
                return Err(error);
            }
        }
        let result = self.output.write_all(line);
        self.dropped_count.fetch_add(result.is_err().into(), Ordering::Relaxed);
        result.map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// Fails instead of waiting for a pipe, socket or terminal that nobody reads. `O_NONBLOCK` would
/// also affect the other processes that share the descriptor.
struct NonBlockingWriter<W>(W);

impl<W: Write + AsFd> Write for NonBlockingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // `poll` reports a Unix socket, such as journald's, as full at a quarter of its capacity.
        match send(&self.0, bytes, SendFlags::DONTWAIT) {
            Err(Errno::NOTSOCK) => {}
            result => return Ok(result?),
        }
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
    use std::io::Read;

    use super::*;

    #[test]
    fn write_to_a_full_pipe_fails_instead_of_blocking() {
        let (_reader, writer) = io::pipe().unwrap();
        let error = NonBlockingWriter(writer).write_all(&vec![0; 4 << 20]).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
    }

    #[test]
    fn socket_is_filled_and_its_dropped_lines_are_counted() {
        let (mut reader, socket) = std::os::unix::net::UnixStream::pair().unwrap();
        let (output, dropped_count) = (NonBlockingWriter(&socket), &AtomicU64::new(0));
        let mut writer = LineWriter { output, format: LogFormat::Text, dropped_count };
        let mut byte_count = 0;
        while let Ok(length) = writer.write(b"line\n") {
            byte_count += length;
        }
        assert_eq!(send(&socket, b"line\n", SendFlags::DONTWAIT), Err(Errno::WOULDBLOCK));
        assert!(writer.write(b"line\n").is_err());
        reader.read_exact(&mut vec![0; byte_count]).unwrap();
        writer.write_all(b"next\n").unwrap();
        drop(socket);
        let expected = "WARN dropped 2 lines, because the log was full\nnext\n";
        assert_eq!(io::read_to_string(reader).unwrap(), expected);
    }
}
