//! Errors as problem details (RFC 9457).

use axum::Extension;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use utoipa::ToSchema;
use vireo_protocol::{ApiError, ErrorCode};

/// A refused request (RFC 9457).
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    /// The reason phrase of the HTTP status.
    title: &'static str,
    /// The HTTP status.
    status: u16,
    #[serde(flatten)]
    error: ApiError,
}

impl Problem {
    pub(crate) fn new(status: StatusCode, error: ApiError) -> Self {
        Self { title: status.canonical_reason().unwrap_or_default(), status: status.into(), error }
    }

    /// Creates the problem of a request that does not parse.
    pub(crate) fn new_malformed(detail: String) -> Self {
        Self::new(StatusCode::BAD_REQUEST, ApiError::new(ErrorCode::InvalidRequest, detail))
    }
}

impl From<ApiError> for Problem {
    fn from(error: ApiError) -> Self {
        Self::new(get_http_status(error.code), error)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).expect("the number is that of a StatusCode");
        let content_type = [(header::CONTENT_TYPE, CONTENT_TYPE)];
        let mut response =
            (status, content_type, Extension(self.error.code), axum::Json(&self)).into_response();
        let headers = response.headers_mut();
        if let Some(retry_after_ms) = self.error.retry_after_ms {
            headers.insert(header::RETRY_AFTER, retry_after_ms.div_ceil(1000).into());
        }
        if status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

fn get_http_status(code: ErrorCode) -> StatusCode {
    use ErrorCode::*;
    match code {
        InvalidRequest => StatusCode::UNPROCESSABLE_ENTITY,
        Unauthorized => StatusCode::UNAUTHORIZED,
        InvalidSignature | NotAdmitted | AccountClosed | AccountSuspended => StatusCode::FORBIDDEN,
        AccountNotFound | NotFound => StatusCode::NOT_FOUND,
        // Not 421 for `moved`: browsers repeat such a request on a new connection.
        Moved | RouteConflict | DeviceListConflict | KeyConflict | KeyTooOld | KeyInFuture
        | KeyOutOfOrder | AfterNotSaved | StaleIncarnation | AddressTaken => StatusCode::CONFLICT,
        TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        QuotaExceeded | RateLimited => StatusCode::TOO_MANY_REQUESTS,
        DataDamaged => StatusCode::INTERNAL_SERVER_ERROR,
        Moving | Overloaded | Unavailable => StatusCode::SERVICE_UNAVAILABLE,
    }
}

pub(super) const CONTENT_TYPE: &str = "application/problem+json";
