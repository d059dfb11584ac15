//! Machine-readable error codes.

use std::fmt::Display;

/// An error with the stable `code` that `--json` prints.
///
/// Return it directly, or attach it to a cause with `anyhow::Context::context`.
#[derive(Debug, thiserror::Error)]
#[error("{detail}")]
pub struct CodedError {
    code: String,
    detail: String,
}

impl CodedError {
    /// Creates an error. `code` is in snake case; `detail` names the cause and what to do next.
    pub fn new(code: impl Into<String>, detail: impl Display) -> Self {
        Self { code: code.into(), detail: detail.to_string() }
    }
}

/// Fails a command that has already printed its errors.
#[derive(Debug, thiserror::Error)]
#[error("the errors have been printed")]
pub(crate) struct ReportedError;

/// Returns the code of the outermost [`CodedError`] in `error`, or `failed` if it has none.
pub(crate) fn get_error_code(error: &anyhow::Error) -> &str {
    error.downcast_ref::<CodedError>().map_or("failed", |error| &error.code)
}
