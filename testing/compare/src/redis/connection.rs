//! The few Redis Streams commands that the comparison needs, in RESP2.
//!
//! The forwarder's CPU time counts against Redis, so replies are parsed without an allocation.

use std::io::Write;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use crate::traffic::MESSAGE_ID_BYTES;

/// Connects to Redis processes on loopback.
#[derive(Clone)]
pub struct Connector(Option<TlsConnector>);

impl Connector {
    /// Uses TLS if the path of the servers' certificate is given.
    pub fn new(certificate_path: Option<&Path>) -> Result<Self> {
        let Some(path) = certificate_path else { return Ok(Self(None)) };
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(path)?)?;
        #[allow(deprecated, reason = "Vireo's connections use ring too")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self(Some(Arc::new(config).into())))
    }

    pub async fn connect(&self, port: u16) -> Result<Connection> {
        let stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
        stream.set_nodelay(true)?;
        let stream = match &self.0 {
            Some(tls) => Either::Left(tls.connect(Ipv4Addr::LOCALHOST.into(), stream).await?),
            None => Either::Right(stream),
        };
        let stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        Ok(Connection { stream, commands: Vec::new(), command_count: 0, buffer: Vec::new() })
    }
}

/// One connection. Commands are queued, and then sent as one pipeline.
pub struct Connection {
    stream: BufReader<Either<TlsStream<TcpStream>, TcpStream>>,
    commands: Vec<u8>,
    /// The commands whose replies have not been read.
    command_count: usize,
    buffer: Vec<u8>,
}

impl Connection {
    pub fn queue_command(&mut self, arguments: &[&[u8]]) {
        // A write to a vector cannot fail.
        let _ = write!(self.commands, "*{}\r\n", arguments.len());
        for argument in arguments {
            let _ = write!(self.commands, "${}\r\n", argument.len());
            self.commands.extend_from_slice(argument);
            self.commands.extend_from_slice(b"\r\n");
        }
        self.command_count += 1;
    }

    /// Queues an append that Redis deduplicates by the sender and sequence number of `payload`.
    pub fn queue_append(&mut self, stream_index: usize, payload: &[u8]) {
        let (sender, sequence) = payload[..MESSAGE_ID_BYTES].split_at(size_of::<u32>());
        let key = build_stream_key(stream_index);
        self.queue_command(&[b"XADD", &key, b"IDMP", sender, sequence, b"*", b"", payload]);
    }

    /// Sends the queued commands and reads their replies. `handle_string` gets each bulk string in
    /// them, in order, with its index.
    pub async fn execute_commands(
        &mut self,
        mut handle_string: impl FnMut(usize, &[u8]),
    ) -> Result<()> {
        self.stream.write_all(&self.commands).await?;
        self.stream.flush().await?;
        self.commands.clear();
        let (mut value_count, mut string_index) = (std::mem::take(&mut self.command_count), 0);
        while value_count > 0 {
            value_count -= 1;
            self.buffer.clear();
            self.stream.read_until(b'\n', &mut self.buffer).await?;
            let line = str::from_utf8(&self.buffer)?.trim_end();
            match line.split_at_checked(1) {
                Some(("*", length)) => value_count += length.parse::<usize>()?,
                Some(("$", length)) => {
                    let length: usize = length.parse()?;
                    self.buffer.resize(length + "\r\n".len(), 0);
                    self.stream.read_exact(&mut self.buffer).await?;
                    handle_string(string_index, &self.buffer[..length]);
                    string_index += 1;
                }
                Some((":", _)) => {}
                None => bail!("Redis closed the connection"),
                _ => bail!("Redis answered {line:?}"),
            }
        }
        Ok(())
    }

    /// Waits for entries after `last_id`, passes their payloads on, and advances `last_id`. No
    /// command whose reply has a string may be queued.
    pub async fn read_stream(
        &mut self,
        stream_index: usize,
        last_id: &mut Vec<u8>,
        mut handle_payload: impl FnMut(&[u8]),
    ) -> Result<()> {
        let key = build_stream_key(stream_index);
        self.queue_command(&[b"XREAD", b"BLOCK", b"0", b"STREAMS", &key, last_id]);
        // The key is followed by the id, the field name and the payload of each entry.
        self.execute_commands(|index, string| match index % 3 {
            1 => string.clone_into(last_id),
            0 if index > 0 => handle_payload(string),
            _ => {}
        })
        .await
    }
}

pub fn build_stream_key(stream_index: usize) -> [u8; 4] {
    (stream_index as u32).to_be_bytes()
}

/// The id that precedes every entry of a stream.
pub const START_ID: &[u8] = b"0";
const READ_BUFFER_BYTES: usize = 64 << 10;

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn entries_follow_a_pipelined_reply_and_an_error_fails() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut connection = Connector::new(None)?.connect(listener.local_addr()?.port()).await?;
        let replies = ":1 *1 *2 $1 k *2 *2 $3 1-0 *2 $0  $1 a *2 $3 1-1 *2 $0  $4 b c -ERR ";
        let mut server = listener.accept().await?.0;
        server.write_all(replies.replace(' ', "\r\n").as_bytes()).await?;

        let (mut last_id, mut payloads) = (START_ID.to_vec(), Vec::new());
        connection.queue_command(&[b"XTRIM"]);
        connection.read_stream(0, &mut last_id, |payload| payloads.push(payload.to_vec())).await?;
        assert_eq!(payloads, [&b"a"[..], b"b\r\nc"]);
        assert_eq!(last_id, b"1-1");
        let error = connection.read_stream(0, &mut last_id, |_| {}).await.unwrap_err();
        assert_eq!(error.to_string(), "Redis answered \"-ERR\"");
        Ok(())
    }
}
