//! Stores each relay's mirror register, whose rules are in `vireo-mirror-rules`.

use vireo_mirror_rules::apply_operation;
use vireo_protocol::RelayId;
use vireo_protocol::mirror::{MirrorOperation, MirrorOperationResult};
use vireo_protocol::takeover::{RecordTail, TakeoverPhase};

use crate::rows::{DEPOSITS, MIRROR_REGISTERS, RECEIPTS};
use crate::{Caller, RequestError, Transaction};

impl Transaction<'_> {
    /// Applies `operation` to the caller's own register.
    pub fn apply_mirror_operation(
        &mut self,
        caller: Caller,
        operation: MirrorOperation,
    ) -> Result<MirrorOperationResult, RequestError> {
        self.authorize_relay(caller.relay)?;
        let key = MIRROR_REGISTERS.join(&caller.relay.0);
        let mut register = key.read(self.state)?.unwrap_or_default();
        if let MirrorOperation::DepositKeys(keys) = &operation {
            let mut deposit = DEPOSITS.join(&caller.relay.0).read(self.state)?.unwrap_or_default();
            for segment in &register.segments {
                if deposit.keys.iter().all(|(id, _)| *id != segment.id) {
                    deposit.keys.extend(keys.iter().find(|(id, _)| *id == segment.id).cloned());
                }
            }
            DEPOSITS.join(&caller.relay.0).write(self.state, &deposit);
        }
        let (previous_epoch, deposited_key) = (
            register.epoch,
            match &operation {
                MirrorOperation::Append { segment, key: Some(key), .. } => {
                    Some((segment.id, key.clone()))
                }
                _ => None,
            },
        );
        if apply_operation(&mut register, operation)? {
            key.write(self.state, &register);
            let mut deposit = DEPOSITS.join(&caller.relay.0).read(self.state)?.unwrap_or_default();
            let is_listed = |id| register.segments.iter().any(|segment| segment.id == id);
            let new_id = deposited_key.as_ref().map(|(id, _)| *id);
            deposit.keys.retain(|&(id, _)| is_listed(id) && Some(id) != new_id);
            deposit.keys.extend(deposited_key);
            if register.epoch != previous_epoch {
                deposit.tails.clear();
                self.end_takeover(caller.relay, TakeoverPhase::Returning)?;
            }
            DEPOSITS.join(&caller.relay.0).write(self.state, &deposit);
        }
        Ok(MirrorOperationResult {
            register,
            receipt: RECEIPTS.join(&caller.relay.0).read(self.state)?,
            has_running_copy: self.has_other_process(caller),
            takeover_phase: self.read_takeover(caller.relay)?.phase,
        })
    }

    /// Stores the tail of a sealed segment, if `caller` is the process of a mirror that it names.
    pub fn record_tail(
        &mut self,
        caller: RelayId,
        request: &RecordTail,
    ) -> Result<(), RequestError> {
        let segment = self.read_mirrors(request.relay)?.segments.pop();
        let mut mirrors = segment
            .filter(|segment| segment.id == request.segment)
            .into_iter()
            .flat_map(|segment| segment.mirrors);
        if let Some(index) = mirrors
            .position(|mirror| (mirror.address.key, mirror.boot_id) == (caller, request.boot_id))
        {
            let key = DEPOSITS.join(&request.relay.0);
            let mut deposit = key.read(self.state)?.unwrap_or_default();
            deposit.tails.retain(|&(recorded_index, _)| recorded_index != index);
            deposit.tails.push((index, request.tail));
            key.write(self.state, &deposit);
        }
        Ok(())
    }
}
