//! The WebSocket handshake.

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::Response;
use hyper_util::rt::TokioIo;
use tungstenite::handshake::server::create_response_with_body;
use vireo_protocol::{SocketQuery, WAIT_FOR_LEADERSHIP_HEADER};
use vireo_transport::threads::follow_load;

use super::extract::Query;
use super::{Problem, ServiceState};
use crate::api::dispatcher::Dispatcher;
use crate::api::framing::MessageReader;
use crate::api::listener::{Client, Stream};
use crate::api::session::Session;
use crate::api::socket::Socket;

pub(super) async fn upgrade_to_socket(
    State(service): ServiceState,
    Extension(mut client): Extension<Client>,
    Query(query): Query<SocketQuery>,
    request: Request,
) -> Result<Response, Problem> {
    client.protocol_version = query.get_protocol_version()?;
    let info = match request.headers().contains_key(WAIT_FOR_LEADERSHIP_HEADER) {
        true => service.backend.wait_for_info().await?,
        false => service.backend.get_info()?,
    };
    let response = create_response_with_body(&request, Body::empty)
        .map_err(|error| Problem::new_malformed(error.to_string()))?;
    tokio::spawn(async move {
        let Ok(upgraded) = hyper::upgrade::on(request).await else { return };
        let parts = upgraded.downcast::<TokioIo<Stream>>().expect("the listener serves a Stream");
        let mut reader = MessageReader::default();
        reader.append_bytes(&parts.read_buf);
        let session = Session::new(service.metrics().clone());
        let (arrivals, protocol_version) = (client.arrivals.clone(), client.protocol_version);
        let dispatcher = Dispatcher::new(service, session.clone(), client, info);
        let mut socket =
            Socket { stream: parts.io.into_inner(), arrivals, reader, session, dispatcher };
        // A new task, so that the memory of the handshake is freed.
        tokio::spawn(follow_load(async move {
            if let Err(error) = socket.serve().await {
                tracing::debug!(%error, protocol_version, "WebSocket connection failed");
            }
        }));
    });
    Ok(response)
}
