//! The log of administrative decisions. No entry is deleted, so no flood of commands can hide one.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::net::IpAddr;

use vireo_protocol::directory::AuditEntry;
use vireo_state::{ReadError, RowSource, ScanLimit};

use crate::Transaction;
use crate::rows::{AUDIT_LOG, AUDIT_SEQUENCE, AUDITED_NODES};

/// Returns one page of the entries above the sequence number `after`.
pub fn read_audit_log(
    source: &mut impl RowSource,
    after: u64,
) -> Result<Vec<AuditEntry>, ReadError> {
    let page = AUDIT_LOG.scan(source, &AUDIT_LOG.join(&after.to_be_bytes()), PAGE_LIMIT)?;
    Ok(page.decode_rows()?.into_iter().map(|(_, entry)| entry).collect())
}

impl Transaction<'_> {
    /// Logs a decision of this transaction. `origin` has requested it.
    pub fn append_audit_entry(
        &mut self,
        origin: Option<IpAddr>,
        action: &str,
        subject: impl Display,
    ) -> Result<(), ReadError> {
        let entry = AuditEntry {
            sequence: AUDIT_SEQUENCE.read(self.state)?.unwrap_or(0) + 1,
            time: self.host.read_wall_clock(),
            origin: origin.map(|address| address.to_string()),
            action: action.to_owned(),
            subject: subject.to_string(),
        };
        AUDIT_LOG.join(&entry.sequence.to_be_bytes()).insert(self.state, &entry);
        AUDIT_SEQUENCE.write(self.state, &entry.sequence);
        Ok(())
    }

    /// Logs each node that has joined or left, which the replication layer decides.
    pub fn audit_nodes(&mut self, addresses: BTreeSet<String>) -> Result<(), ReadError> {
        let previous = AUDITED_NODES.read(self.state)?.unwrap_or_default();
        for address in addresses.symmetric_difference(&previous) {
            let action = if addresses.contains(address) { "node-joined" } else { "node-left" };
            self.append_audit_entry(None, action, address)?;
        }
        if addresses != previous {
            AUDITED_NODES.write(self.state, &addresses);
        }
        Ok(())
    }
}

/// Returns the sequence number of the last entry.
pub fn read_audit_sequence(source: &mut impl RowSource) -> Result<u64, ReadError> {
    Ok(AUDIT_SEQUENCE.read(source)?.unwrap_or(0))
}

const PAGE_LIMIT: ScanLimit = ScanLimit { row_count: 1024, byte_count: 256 << 10 };
