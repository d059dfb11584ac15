//! The WebSocket handshake.

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::Response;
use hyper_util::rt::TokioIo;
use tungstenite::handshake::server::create_response_with_body;
use vireo_protocol::{SocketQuery, WAIT_FOR_LEADERSHIP_HEADER};

use super::extract::Query;
use super::{Problem, ServiceState};
use crate::api::dispatcher::Dispatcher;
use crate::api::framing::MessageReader;
use crate::api::listener::{Client, HttpStream, detach_stream};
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
    client.write_hold.set_held(true);
    tokio::spawn(async move {
        let Ok(upgraded) = hyper::upgrade::on(request).await else { return };
        let parts =
            upgraded.downcast::<TokioIo<HttpStream>>().expect("the listener serves that type");
        let mut reader = MessageReader::default();
        reader.get_buffer().extend_from_slice(&parts.read_buf);
        let stream = match detach_stream(parts.io.into_inner(), reader.get_buffer()) {
            Ok(stream) => stream,
            Err(error) => {
                return tracing::debug!(%error, client.protocol_version, "WebSocket connection failed");
            }
        };
        let session = Session::new(service.metrics().clone());
        let dispatcher = Dispatcher::new(service.clone(), session.clone(), client, info);
        let loops = service.backend.event_loops();
        loops.spawn_task(loops.select_loop(), Socket::new(stream, reader, session, dispatcher));
    });
    Ok(response)
}
