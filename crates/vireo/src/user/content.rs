//! Reading the content of messages from stdin and from files.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::stream::{BoxStream, StreamExt};
use tokio_util::codec::{AnyDelimiterCodec, AnyDelimiterCodecError, FramedRead};
use vireo_client::MAX_CONTENT_BYTES;

use crate::error::CodedError;

/// Yields each line without its LF or CRLF, and the first without a byte order mark.
pub(super) fn read_stdin_lines() -> BoxStream<'static, Result<Bytes>> {
    let codec = AnyDelimiterCodec::new_with_max_length(vec![b'\n'], Vec::new(), MAX_LINE_BYTES);
    let lines = FramedRead::with_capacity(tokio::io::stdin(), codec, STDIN_BUFFER_BYTES);
    let lines =
        lines.enumerate().map(|(index, line)| match line.map(|line| trim_line(line, index)) {
            Ok(content) if content.len() <= MAX_CONTENT_BYTES => Ok(content),
            Err(AnyDelimiterCodecError::Io(error)) => Err(error).context("cannot read stdin"),
            Ok(_) | Err(AnyDelimiterCodecError::MaxChunkLengthExceeded) => {
                Err(create_length_error(&format!("line {} of stdin", index + 1)))
            }
        });
    lines.boxed()
}

pub(super) fn read_file(path: &Path) -> Result<Bytes> {
    let mut content = Vec::new();
    std::fs::File::open(path)
        .and_then(|file| file.take(MAX_CONTENT_BYTES as u64 + 1).read_to_end(&mut content))
        .with_context(|| format!("cannot read {path:?}"))?;
    if content.len() > MAX_CONTENT_BYTES {
        return Err(create_length_error(&format!("{path:?}")));
    }
    Ok(content.into())
}

fn create_length_error(source: &str) -> anyhow::Error {
    let detail = format!(
        "{source} is longer than a message's maximum of {MAX_CONTENT_BYTES} bytes; split it"
    );
    CodedError::new("too_large", detail).into()
}

fn trim_line(line: Bytes, line_index: usize) -> Bytes {
    let content = line.strip_prefix(BYTE_ORDER_MARK).filter(|_| line_index == 0).unwrap_or(&line);
    line.slice_ref(content.strip_suffix(b"\r").unwrap_or(content))
}

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const MAX_LINE_BYTES: usize = BYTE_ORDER_MARK.len() + MAX_CONTENT_BYTES + "\r".len();
const STDIN_BUFFER_BYTES: usize = 256 * 1024;
