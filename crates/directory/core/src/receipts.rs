//! Each relay's newest receipt, and the process that may replace it.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::directory::{
    Admission, ReceiptPage, ReceiptUpdate, RepairStage, ReportRollback,
};
use vireo_protocol::{FederationId, Receipt, RelayId, Signed, Verified, Verify};
use vireo_state::{Key, ReadError, RowSource, ScanLimit};

use crate::history::read_head;
use crate::rows::{RECEIPTS, RELAYS, ROLLBACK_EVIDENCE, WITHDRAWN_BOOTS};
use crate::{Caller, ConnectionId, RequestError, Transaction};

/// The connection that last presented a relay's stored boot id.
pub(crate) struct RelayProcess {
    connection: ConnectionId,
    /// On the term's clock.
    renewal_time: Duration,
}

/// Returns the receipts of `witness` and, if it is admitted, of its successors in the ring of ids.
///
/// A receipt changes each second, so it cannot be in the snapshots, which every relay gets.
pub fn read_receipt_page(
    source: &mut impl RowSource,
    federation: FederationId,
    witness: RelayId,
) -> Result<ReceiptPage, ReadError> {
    let own_key = RECEIPTS.join(&witness.0);
    let mut receipts = BTreeMap::from_iter(own_key.read(source)?.map(|receipt| (witness, receipt)));
    let row = RELAYS.join(&witness.0).read(source)?;
    if row.is_some_and(|row| row.admission == Admission::Admitted) {
        let limit = ScanLimit::from_row_count(WITNESSED_RELAY_COUNT);
        let mut rows = RECEIPTS.scan(source, &own_key, limit)?.decode_rows()?;
        if rows.len() < WITNESSED_RELAY_COUNT {
            rows.extend(RECEIPTS.scan(source, &[], limit)?.decode_rows()?);
        }
        for (key, receipt) in rows.into_iter().take(WITNESSED_RELAY_COUNT) {
            receipts.insert(RelayId(*key.last_chunk().expect("the key ends with the id")), receipt);
        }
    }
    Ok(ReceiptPage { federation, receipts: receipts.into_iter().collect() })
}

impl Transaction<'_> {
    /// Merges `page` while the directory collects snapshots. The index rises across boots.
    pub fn restore_receipts(
        &mut self,
        page: &Verified<Signed<ReceiptPage>>,
    ) -> Result<(), RequestError> {
        if read_head(self.state)?.repair_stage != Some(RepairStage::Snapshots) {
            return Ok(());
        }
        for (relay, receipt) in &page.receipts {
            self.merge_receipt(&RECEIPTS, *relay, receipt)?;
        }
        Ok(())
    }

    /// Stores `receipt` in the row of `relay` under `prefix`, unless it is older or withdrawn.
    pub(crate) fn merge_receipt(
        &mut self,
        prefix: &Key<Signed<Receipt>>,
        relay: RelayId,
        receipt: &Signed<Receipt>,
    ) -> Result<(), ReadError> {
        let key = prefix.join(&relay.0);
        let boot_ids = WITHDRAWN_BOOTS.join(&relay.0).read(self.state)?.unwrap_or_default();
        let get_index = |receipt: Signed<Receipt>| {
            (!boot_ids.contains(&receipt.boot_id)).then_some(receipt.durable_index)
        };
        if key.read(self.state)?.and_then(get_index) < get_index(*receipt) {
            key.write(self.state, receipt);
        }
        Ok(())
    }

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
        self.record_process(caller);
        Ok(true)
    }

    pub(crate) fn record_process(&mut self, caller: Caller) {
        let (connection, renewal_time) = (caller.connection, self.host.read_term_clock());
        self.leader.processes.insert(caller.relay, RelayProcess { connection, renewal_time });
    }

    /// Raises a relay's stored receipt to `receipt`, which `witness` has got from that relay.
    pub fn report_peer_receipt(
        &mut self,
        witness: RelayId,
        receipt: Signed<Receipt>,
    ) -> Result<(), RequestError> {
        self.authorize_relay(witness)?;
        let key = RECEIPTS.join(&receipt.relay.0);
        if key.read(self.state)?.is_some_and(|stored| {
            stored.boot_id == receipt.boot_id && stored.durable_index < receipt.durable_index
        }) {
            key.write(self.state, &receipt.verify(self.leader.config.federation)?.into_inner());
        }
        Ok(())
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
            ROLLBACK_EVIDENCE.join(&caller.relay.0).write(self.state, &report.evidence);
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

/// About 2 KiB for each node of a relay, in each second in which any receipt has changed.
const WITNESSED_RELAY_COUNT: usize = 16;
/// Per relay. None is ever deleted, because a device keeps a receipt for any length of time.
const MAX_WITHDRAWN_BOOT_COUNT: usize = 1024;
/// A process whose connection is open counts as running until it has missed two renewals.
const PROCESS_TIMEOUT: Duration = Duration::from_millis(2500);
