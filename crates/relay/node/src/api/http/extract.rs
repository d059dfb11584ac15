//! Extractors whose rejections are problem details.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use serde::de::DeserializeOwned;
use serde_json::Value;
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{ApiError, ErrorCode};

use super::problem::Problem;
use crate::api::login::Caller;
use crate::api::service::Service;

/// The JSON body of a request.
pub struct JsonBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let (parts, body) = request.into_parts();
        let bytes = Bytes::from_request(Request::from_parts(parts.clone(), body), state).await;
        let bytes = bytes.map_err(JsonRejection::from)?;
        ApiError::check_limit("JSON value count", estimate_value_count(&bytes), MAX_VALUE_COUNT)?;
        let request = Request::from_parts(parts, bytes.into());
        let axum::Json(mut value) = axum::Json::from_request(request, state).await?;
        normalize_integers(&mut value);
        let body = serde_path_to_error::deserialize(value).map(Self);
        body.map_err(|error| Problem::new_malformed(format!("invalid request body: {error}")))
    }
}

/// Returns an upper bound on the nested values of `json`, which determine the cost of parsing it.
fn estimate_value_count(json: &[u8]) -> usize {
    json.iter().filter(|byte| matches!(byte, b',' | b'[' | b'{')).count()
}

/// JSON Schema counts `1.0` as an integer, and serde does not.
fn normalize_integers(value: &mut Value) {
    let is_integer =
        |number: &f64| number.fract() == 0.0 && (0.0..u64::MAX as f64).contains(number);
    match value {
        Value::Array(items) => items.iter_mut().for_each(normalize_integers),
        Value::Object(fields) => fields.values_mut().for_each(normalize_integers),
        _ => {
            if value.is_f64()
                && let Some(number) = value.as_f64().filter(is_integer)
            {
                *value = (number as u64).into();
            }
        }
    }
}

/// The path parameters of a request.
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub struct Path<T>(pub T);

/// The query parameters of a request.
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(Problem))]
pub struct Query<T>(pub T);

impl FromRequestParts<Arc<Service>> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(
        parts: &mut Parts,
        service: &Arc<Service>,
    ) -> Result<Self, Problem> {
        let detail = "the request needs an unexpired bearer token from POST /v1/logins";
        let now = service.backend.get_time()?;
        let caller = get_bearer_token(&parts.headers)
            .and_then(|token| service.authenticator.verify_token(token, now))
            .ok_or_else(|| ApiError::new(ErrorCode::Unauthorized, detail))?;
        service.rate_limits.check_request(caller)?;
        Ok(caller)
    }
}

/// Returns the token of an `Authorization: Bearer` header.
pub fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

impl From<JsonRejection> for Problem {
    fn from(rejection: JsonRejection) -> Self {
        if rejection.status() == StatusCode::PAYLOAD_TOO_LARGE {
            let detail = format!("the request body exceeds the maximum of {MAX_FRAME_BYTES} bytes");
            return ApiError::new(ErrorCode::TooLarge, detail).into();
        }
        Self::new_malformed(rejection.body_text())
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        Self::new_malformed(rejection.body_text())
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        Self::new_malformed(rejection.body_text())
    }
}

/// More than the account ids that fit into a request.
const MAX_VALUE_COUNT: usize = 32_768;
