//! Each relay's newest receipt, and the process that may replace it.

use std::time::Duration;

use vireo_protocol::directory::{ReceiptUpdate, ReportRollback};
use vireo_state::ReadError;

use crate::rows::{RECEIPTS, WITHDRAWN_BOOTS};
use crate::{Caller, ConnectionId, RequestError, Transaction};

/// The connection that last presented a relay's stored boot id.
pub(crate) struct RelayProcess {
    connection: ConnectionId,
    /// On the term's clock.
    renewal_time: Duration,
}

impl Transaction<'_> {
    /// Returns false if the update was ignored because another copy of the relay is running.
    ///
    /// The signature is not verified: TLS has authenticated the relay, and only it reads the receipt.
    pub(crate) fn update_receipt(
        &mut self,
        caller: Caller,
        update: ReceiptUpdate,
    ) -> Result<bool, ReadError> {
        let (key, receipt) = (RECEIPTS.join(&caller.relay.0), update.receipt);
        let is_newer = match key.read(self.state)? {
            Some(stored) if stored.boot_id == receipt.boot_id => {
                stored.durable_index < receipt.durable_index
            }
            _ if self.has_other_process(caller) => return Ok(false),
            Some(stored) if update.expected != Some(stored.record) => return Ok(true),
            _ => true,
        };
        if is_newer {
            key.write(self.state, &receipt);
        }
        let (connection, renewal_time) = (caller.connection, self.host.read_term_clock());
        self.leader.processes.insert(caller.relay, RelayProcess { connection, renewal_time });
        Ok(true)
    }

    /// Lets the store that issued the evidence serve again, if a stale copy of it holds the stored
    /// receipt. Returns all withdrawn boot ids of the caller.
    pub fn report_rollback(
        &mut self,
        caller: Caller,
        report: ReportRollback,
    ) -> Result<Vec<u64>, RequestError> {
        self.authorize_relay(caller.relay)?;
        let (receipt_key, withdrawn_key) =
            (RECEIPTS.join(&caller.relay.0), WITHDRAWN_BOOTS.join(&caller.relay.0));
        let mut boot_ids = withdrawn_key.read(self.state)?.unwrap_or_default();
        let stored = receipt_key.read(self.state)?;
        if stored.is_some_and(|stored| report.forked_boot_ids.contains(&stored.boot_id))
            && !boot_ids.contains(&report.evidence.boot_id)
        {
            boot_ids.extend(report.forked_boot_ids);
            RequestError::check_limit(
                "withdrawn boot count",
                boot_ids.len(),
                MAX_WITHDRAWN_BOOT_COUNT,
            )?;
            withdrawn_key.write(self.state, &boot_ids);
            receipt_key.write(self.state, &report.evidence);
            self.leader.processes.remove(&caller.relay);
        }
        Ok(boot_ids)
    }

    /// Returns whether the caller's relay is renewing its lease on another connection.
    pub(crate) fn has_other_process(&self, caller: Caller) -> bool {
        self.leader.processes.get(&caller.relay).is_some_and(|process| {
            process.connection != caller.connection
                && self.host.is_connection_open(process.connection)
                && self.host.read_term_clock() < process.renewal_time + PROCESS_TIMEOUT
        })
    }
}

/// Per relay. None is ever deleted, because a device keeps a receipt for any length of time.
const MAX_WITHDRAWN_BOOT_COUNT: usize = 1024;
/// A process whose connection is open counts as running until it has missed two renewals.
const PROCESS_TIMEOUT: Duration = Duration::from_millis(2500);
