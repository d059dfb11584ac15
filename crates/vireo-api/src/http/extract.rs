//! Extractors whose rejections are problem details.

use std::sync::Arc;

use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{ApiError, ErrorCode, Timestamp};

use super::problem::Problem;
use crate::login::Caller;
use crate::service::Service;

/// The JSON body of a request.
#[derive(FromRequest)]
#[from_request(via(axum::Json), rejection(Problem))]
pub struct JsonBody<T>(pub T);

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
        let caller = get_bearer_token(&parts.headers)
            .and_then(|token| service.authenticator.verify_token(token, Timestamp::now()))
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
        ApiError::new(ErrorCode::InvalidRequest, rejection.body_text()).into()
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        ApiError::new(ErrorCode::InvalidRequest, rejection.body_text()).into()
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        ApiError::new(ErrorCode::InvalidRequest, rejection.body_text()).into()
    }
}
