//! Reports of abuse.

use vireo_protocol::limits::MAX_REASON_BYTES;
use vireo_protocol::{AccountId, ApiError, ErrorCode, Report};

use crate::{Client, Error, Result};

impl Client {
    /// Tells the operators of this account's home and of the sender's that `sender` has abused it.
    /// Both learn this account's id and `reason`, and no message's content. It does not block `sender`.
    ///
    /// Fails with `not_found` unless the home has recently received a message from `sender`.
    pub async fn report_sender(&self, sender: AccountId, reason: &str) -> Result<()> {
        ApiError::check_limit("reason length", reason.len(), MAX_REASON_BYTES)?;
        match self.context.session.report_sender(Report { sender, reason: reason.into() }).await {
            Err(Error::Refused(error))
                if error.code == ErrorCode::InvalidRequest && sender != self.account() =>
            {
                let detail = format!("the home may be too old for reports: {}", error.detail);
                Err(ApiError { detail, ..error }.into())
            }
            result => result,
        }
    }
}
