//! The JSON API, and the OpenAPI document that is generated from its routes.

mod account;
mod attachments;
pub mod extract;
mod leader_watch;
mod messages;
pub(crate) mod problem;
mod public;
mod upgrade;

use std::sync::{Arc, LazyLock};

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{Method, StatusCode, Uri, header};
use axum::middleware::{map_request_with_state, map_response_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use futures_util::TryStreamExt;
use serde_json::{Value, json};
use tower_http::cors::CorsLayer;
use tower_http::timeout::RequestBodyTimeoutLayer;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{ApiError, ErrorCode, LEADER_HEADER};

use self::problem::Problem;
use super::listener::{Client, STALL_TIMEOUT};
use super::service::Service;

pub(super) fn build_router(service: Arc<Service>) -> Router {
    let public_routes = Router::from(public::build_routes())
        .route("/v1/openapi.json", get(get_document))
        .route("/v1/leader", get(leader_watch::upgrade_to_leader_watch))
        .route("/v1/socket", get(upgrade::upgrade_to_socket))
        .route_layer(map_request_with_state(service.clone(), limit_anonymous_request));
    // Credentials are bearer tokens and never cookies, so any origin may call the API.
    let cors = CorsLayer::permissive().allow_headers([header::AUTHORIZATION, header::CONTENT_TYPE]);
    public_routes
        .merge(account::build_routes())
        .merge(messages::build_routes())
        .merge(attachments::build_routes())
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method)
        .layer((
            cors,
            map_response_with_state(service.clone(), count_refusal),
            map_response_with_state(service.clone(), add_leader_header),
            DefaultBodyLimit::max(MAX_FRAME_BYTES),
        ))
        .layer(RequestBodyTimeoutLayer::new(STALL_TIMEOUT))
        .with_state(service)
}

type Routes = OpenApiRouter<Arc<Service>>;
type ServiceState = State<Arc<Service>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Vireo client API",
        description = "The API between a device and a relay. `GET /v1/socket` offers the same \
                       operations, pipelined and with push, on a WebSocket."
    ),
    components(schemas(Problem)),
    security(("token" = []))
)]
struct DocumentHeader;

async fn get_document() -> impl IntoResponse {
    static DOCUMENT: LazyLock<String> = LazyLock::new(|| build_document().to_string());
    ([(header::CONTENT_TYPE, "application/json")], DOCUMENT.as_str())
}

fn build_document() -> Value {
    let mut document = Routes::with_openapi(DocumentHeader::openapi())
        .merge(public::build_routes())
        .merge(account::build_routes())
        .merge(messages::build_routes())
        .merge(attachments::build_routes())
        .into_openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let refusal = ResponseBuilder::new()
        .description("The request was refused; `code` names the cause.")
        .content(problem::CONTENT_TYPE, Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for item in document.paths.paths.values_mut() {
        let operations = [&mut item.get, &mut item.post, &mut item.put, &mut item.delete];
        for operation in operations.into_iter().flatten() {
            let refusals = ["4XX", "5XX"].map(|status| (status.into(), refusal.clone().into()));
            operation.responses.responses.extend(refusals);
        }
    }
    let mut document = json!(document);
    add_constraints(&mut document);
    document
}

/// Adds what utoipa does not derive: that a hop is a standby route, and the format and maximum of a `u64`.
fn add_constraints(value: &mut Value) {
    if ["hop", "standby"].iter().all(|field| value["properties"].get(field).is_some()) {
        value["anyOf"] = json!([
            { "properties": { "hop": { "type": "null" } } },
            { "properties": { "standby": { "const": true } } },
        ]);
    }
    if value["format"] == "u-int64" {
        value["format"] = "uint64".into();
        if value["maximum"].is_null() {
            value["maximum"] = u64::MAX.into();
        }
    }
    match value {
        Value::Array(items) => items.iter_mut().for_each(add_constraints),
        Value::Object(fields) => fields.values_mut().for_each(add_constraints),
        _ => {}
    }
}

async fn limit_anonymous_request(
    service: ServiceState,
    client: Extension<Client>,
    request: Request,
) -> Result<Request, Problem> {
    service.rate_limits.check_address(client.address)?;
    let (parts, body) = request.into_parts();
    let (mut chunks, mut bytes, mut slot) = (body.into_data_stream(), Vec::new(), None);
    let convert_error =
        |error| Problem::new_malformed(format!("cannot read the request body: {error}"));
    while let Some(chunk) = chunks.try_next().await.map_err(convert_error)? {
        bytes.extend_from_slice(&chunk);
        ApiError::check_limit("request body length", bytes.len(), MAX_FRAME_BYTES)?;
        service.anonymous_uploads.check_progress(&mut slot, client.address, bytes.len())?;
    }
    Ok(Request::from_parts(parts, bytes.into()))
}

async fn add_leader_header(service: ServiceState, mut response: Response) -> Response {
    if response.status() == StatusCode::SERVICE_UNAVAILABLE
        && let Some(Ok(url)) = service.backend.get_leader_url().map(TryInto::try_into)
    {
        response.headers_mut().insert(LEADER_HEADER, url);
    }
    response
}

async fn count_refusal(service: ServiceState, response: Response) -> Response {
    if let Some(&code) = response.extensions().get() {
        service.metrics().count_refusal(code);
    }
    response
}

async fn refuse_path(uri: Uri) -> Problem {
    let detail = format!("the path {:?} does not exist; see /v1/openapi.json", uri.path());
    ApiError::new(ErrorCode::NotFound, detail).into()
}

async fn refuse_method(method: Method, uri: Uri) -> Problem {
    let detail = format!("the path {:?} does not support the method {method}", uri.path());
    Problem::new(StatusCode::METHOD_NOT_ALLOWED, ApiError::new(ErrorCode::InvalidRequest, detail))
}
