//! A path to the directory other than connections to its nodes.

use futures_util::future::BoxFuture;
use vireo_protocol::directory::{Request, Response};

use crate::DirectoryError;

/// Carries requests, and authenticates their responses.
pub trait Forwarder: Send + Sync {
    /// Retries until its own timeout.
    fn send_request(&self, request: Request) -> BoxFuture<'_, Result<Response, DirectoryError>>;
}
