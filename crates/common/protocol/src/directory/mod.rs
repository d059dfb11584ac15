//! Messages between a directory node and its clients. `docs/directory.md` is the specification.
//!
//! A connection is TLS 1.3. The node proves the federation's key, and the client's key decides
//! what it may request. Requests are pipelined, may complete in any order, and are idempotent.

mod addresses;
mod audit_log;
mod forwarding;
mod records;
mod repair;
mod requests;
mod settings;

pub use addresses::*;
pub use audit_log::*;
pub use forwarding::*;
pub use records::*;
pub use repair::*;
pub use requests::*;
use serde::{Deserialize, Serialize};
pub use settings::*;

use crate::ApiError;

/// Maximum number of operations in one request.
pub const MAX_OPERATION_COUNT: usize = 1024;
/// Maximum number of relays that a directory has ever admitted.
pub const MAX_RELAY_COUNT: usize = 65_536;
/// The request id of a [`Response::GetStatus`] that a node sends because its status changed.
pub const UNSOLICITED_REQUEST_ID: u64 = 0;

/// A frame from a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestFrame {
    /// Chosen by the client, from 1, and echoed in the response.
    pub request_id: u64,
    /// The request.
    pub request: Request,
}

/// A frame from a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResponseFrame {
    /// The id of the request.
    pub request_id: u64,
    /// The result. After the code `unavailable` the client tries another node.
    pub result: Result<Response, ApiError>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn released_responses_keep_their_indexes() {
        assert_eq!([encode(&Response::RecordTail(())), encode(&Response::Receiving)], [[25], [26]]);
    }
}
