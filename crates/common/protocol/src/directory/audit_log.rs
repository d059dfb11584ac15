//! The directory's log of its administrative decisions.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// From an administrator: reads one page of the log, oldest first. It is empty after the last entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadAuditLog {
    /// The `sequence` of the previous page's last entry, or 0.
    pub after: u64,
}

/// One administrative decision. The directory stores this format too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// From 1, without gaps.
    pub sequence: u64,
    /// The directory's time.
    pub time: Timestamp,
    /// The IP address that sent the request. Absent if the directory decided by itself.
    pub origin: Option<String>,
    /// The name of the decision, such as `revoke`.
    pub action: String,
    /// The relay or node, and any argument.
    pub subject: String,
}
