//! The evidence for a report: only the recipient of a message can report its sender.

use vireo_protocol::limits::MAX_ACTIVE_DEVICES;
use vireo_protocol::{AccountId, ApiError, ErrorCode, RelayId};
use vireo_state::{Key, ScanLimit};

use super::QueryHandler;
use crate::Result;
use crate::account::{RequestError, create_moving_error};
use crate::store::{OutgoingFlow, StorageId, Table};

impl QueryHandler<'_> {
    pub(super) fn check_received(
        &mut self,
        recipient: AccountId,
        sender: AccountId,
    ) -> Result<(), RequestError> {
        let storage = self.find_storage(recipient)?;
        // A flow record lasts for the delivery window, and an index row while its entry does.
        for table in [Table::FlowRecords, Table::MessageIndex] {
            let prefix = storage.table_prefix::<()>(table).join(&sender.0);
            let page = self.transaction.scan_prefix(&prefix, &[], ScanLimit::from_row_count(1))?;
            if !page.rows.is_empty() {
                return Ok(());
            }
        }
        Err(create_no_flow_error(sender, recipient))
    }

    pub(super) fn check_sent(
        &mut self,
        sender: AccountId,
        recipient: AccountId,
        home: RelayId,
    ) -> Result<(), RequestError> {
        let prefix: Key<OutgoingFlow> =
            self.find_storage(sender)?.table_prefix(Table::OutgoingFlows);
        let limit = ScanLimit::from_row_count(MAX_ACTIVE_DEVICES);
        let flows = self.transaction.scan_prefix(&prefix.join(&recipient.0), &[], limit)?;
        let cached_home = self.transaction.host.get_route(recipient).map(|route| route.home);
        let is_at_home = |flow: &OutgoingFlow| flow.peer() == home || cached_home == Some(home);
        match flows.decode_rows()?.iter().any(|(_, flow)| is_at_home(flow)) {
            true => Ok(()),
            false => Err(create_no_flow_error(sender, recipient)),
        }
    }

    fn find_storage(&mut self, account: AccountId) -> Result<StorageId, RequestError> {
        let hosting = self.transaction.read_entry(account)?.hosting;
        Ok(hosting.ok_or_else(create_moving_error)?.storage)
    }
}

fn create_no_flow_error(sender: AccountId, recipient: AccountId) -> RequestError {
    let detail = format!("{recipient} has received no recent message from {sender}");
    ApiError::new(ErrorCode::NotFound, detail).into()
}
