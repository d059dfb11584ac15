//! Stores each relay's mirror register, whose rules are in `vireo-mirror-rules`.

use vireo_mirror_rules::apply_operation;
use vireo_protocol::mirror::{MirrorOperation, MirrorOperationResult};

use crate::rows::{MIRROR_REGISTERS, RECEIPTS};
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
        if apply_operation(&mut register, operation)? {
            key.write(self.state, &register);
        }
        Ok(MirrorOperationResult {
            register,
            receipt: RECEIPTS.join(&caller.relay.0).read(self.state)?,
            has_running_copy: self.has_other_process(caller),
        })
    }
}
