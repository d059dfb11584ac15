//! A WebSocket to one relay that neither retries nor follows redirects.

use std::{io::Cursor, sync::Arc};

use futures_util::{SinkExt, StreamExt};
use tokio::{io::AsyncWriteExt, net::TcpStream};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_tungstenite::{
    WebSocketStream, client_async,
    tungstenite::{Message, WebSocket, protocol::Role},
};
use tokio_util::either::Either;
use vireo_cluster::Relay;
use vireo_protocol::{
    AccountRequest, ApiError, ClientFrame, Envelope, ErrorCode, FederationId, Login, Nonce,
    RelayFrame, RelayId, Request, Response, Submit, TimelineEntry, decode, encode,
};

use super::{TestAccount, apply_timeout};

/// A device connection on which a test sends exact frames.
pub struct RawSocket {
    stream: Stream,
    federation: FederationId,
    relay: RelayId,
    nonce: Nonce,
    last_request_id: u64,
}

type Stream = WebSocketStream<Either<TlsStream<TcpStream>, TcpStream>>;

impl RawSocket {
    /// Connects to the first node of `relay` and reads its `Hello`.
    pub async fn connect(relay: &Relay) -> Self {
        Self::try_connect(relay).await.unwrap()
    }

    /// Returns `unavailable` if the node answers the upgrade with status 503.
    async fn try_connect(relay: &Relay) -> Result<Self, ApiError> {
        Self::open_url(relay, &relay.url).await
    }

    /// Connects without TLS if `url` has the scheme `http`.
    pub async fn open_url(relay: &Relay, url: &str) -> Result<Self, ApiError> {
        let (scheme, address) = url.split_once("://").unwrap();
        let connector = TlsConnector::from(Arc::new(vireo_transport::build_device_client_config(
            Some(relay.id.0),
        )));
        let upgrade = apply_timeout(async {
            let stream = TcpStream::connect(address).await.unwrap();
            stream.set_nodelay(true).unwrap();
            let stream = match scheme {
                "http" => Either::Right(stream),
                _ => Either::Left(
                    connector.connect("127.0.0.1".try_into().unwrap(), stream).await.unwrap(),
                ),
            };
            client_async(format!("wss://{address}/v1/socket"), stream).await
        })
        .await;
        let mut stream = match upgrade {
            Err(tokio_tungstenite::tungstenite::Error::Http(response))
                if response.status() == 503 =>
            {
                return Err(ApiError::new(ErrorCode::Unavailable, "HTTP status 503"));
            }
            upgrade => upgrade.unwrap().0,
        };
        match read_frame(&mut stream).await {
            Some(RelayFrame::Hello { info, nonce }) => Ok(Self {
                stream,
                federation: info.federation.id,
                relay: relay.id,
                nonce,
                last_request_id: 0,
            }),
            frame => panic!("expected Hello, got {frame:?}"),
        }
    }

    /// Connects to `relay` and logs in as the device of `account`.
    pub async fn log_in(relay: &Relay, account: &TestAccount) -> Result<Self, ApiError> {
        let mut socket = Self::try_connect(relay).await?;
        socket.send_request(socket.sign_login(account)).await?;
        Ok(socket)
    }

    /// Builds the login request of the device of `account` for this connection.
    pub fn sign_login(&self, account: &TestAccount) -> Request {
        let login = Login {
            relay: self.relay,
            nonce: self.nonce,
            account: account.id,
            device: account.device_key.to_id(),
        };
        Request::Login(account.device_key.sign(self.federation, login))
    }

    /// Submits `envelope` once and waits for the response.
    pub async fn submit_envelope(&mut self, envelope: &Envelope) -> Result<Response, ApiError> {
        self.write_submit(envelope).await;
        self.read_response().await
    }

    /// Sends `request` once and waits for the response.
    pub async fn send_request(&mut self, request: Request) -> Result<Response, ApiError> {
        self.write_request(request).await;
        self.read_response().await
    }

    /// Submits `envelope` without waiting.
    pub async fn write_submit(&mut self, envelope: &Envelope) {
        self.write_request(build_submit_request(envelope)).await;
    }

    /// Writes a prefix of the frame that submits `envelope`, of `length` modulo the frame's length.
    pub async fn write_truncated_submit(&mut self, envelope: &Envelope, length: usize) {
        let payload = encode(&ClientFrame {
            request_id: self.last_request_id + 1,
            request: build_submit_request(envelope),
        });
        let mut encoder = WebSocket::from_raw_socket(Cursor::new(Vec::new()), Role::Client, None);
        encoder.send(Message::binary(payload)).unwrap();
        let frame = encoder.get_ref().get_ref();
        self.stream.get_mut().write_all(&frame[..length % frame.len()]).await.unwrap();
    }

    /// Sends `bytes` as one binary message.
    pub async fn write_bytes(&mut self, bytes: Vec<u8>) {
        // If the relay has closed the connection, `read_response` reports its reason.
        let _ = apply_timeout(self.stream.send(Message::binary(bytes))).await;
    }

    /// Waits for the next response, or for the error with which the relay closes the connection.
    pub async fn read_response(&mut self) -> Result<Response, ApiError> {
        loop {
            match read_frame(&mut self.stream)
                .await
                .expect("the relay closed the connection without an error")
            {
                RelayFrame::Response { result, .. } => return result,
                RelayFrame::Closing(error) => return Err(error),
                _ => {}
            }
        }
    }

    /// Waits for the next entry of the subscription.
    pub async fn read_entry(&mut self) -> TimelineEntry {
        loop {
            match read_frame(&mut self.stream).await {
                Some(RelayFrame::Entry(entry)) => return entry,
                Some(RelayFrame::Receipt(_)) => {}
                frame => panic!("expected an entry, got {frame:?}"),
            }
        }
    }

    /// Sends `request` without waiting.
    pub async fn write_request(&mut self, request: Request) {
        self.last_request_id += 1;
        self.write_bytes(encode(&ClientFrame { request_id: self.last_request_id, request })).await;
    }
}

fn build_submit_request(envelope: &Envelope) -> Request {
    Request::Account(AccountRequest::Submit(Submit::new(envelope.clone(), None, 1)))
}

async fn read_frame(stream: &mut Stream) -> Option<RelayFrame> {
    loop {
        if let Message::Binary(bytes) = apply_timeout(stream.next()).await?.ok()? {
            return Some(decode(&bytes).unwrap());
        }
    }
}
