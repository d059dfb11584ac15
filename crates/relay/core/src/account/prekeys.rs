//! The upload and the claim of prekeys.

use vireo_protocol::limits::MAX_PREKEYS_PER_DEVICE;
use vireo_protocol::{
    AccountResponse, ApiError, DeviceId, ErrorCode, KeyBundle, KeyQuery, PrekeyUpload,
};

use super::request::serve_account;
use super::{AccountTransaction, RequestResult, create_closed_error};
use crate::transaction::Transaction;
use crate::{RequestId, Result};

pub(crate) fn handle_key_query(
    transaction: &mut Transaction<'_>,
    request_id: RequestId,
    query: &KeyQuery,
) -> Result {
    serve_account(transaction, request_id, query.account, |account| account.claim_prekeys(query))
}

impl AccountTransaction<'_> {
    fn claim_prekeys(&mut self, query: &KeyQuery) -> RequestResult {
        query.validate()?;
        if self.header.is_closed || self.header.is_erased() {
            return Err(create_closed_error(self.id()).into());
        }
        let devices = self.transaction.read_devices(self.storage)?;
        let mut prekeys = Vec::new();
        for device in
            devices.iter_active().filter(|device| query.claim_devices.contains(&device.id))
        {
            let key = self.storage.prekeys_key(device.id);
            let mut stored = self.transaction.read_or_default(&key)?;
            let one_time_key = stored.one_time_keys.pop_front();
            if one_time_key.is_some() {
                self.transaction.write_row(&key, &stored);
            }
            prekeys.extend(one_time_key.into_iter().chain(stored.fallback_key));
        }
        Ok(AccountResponse::Keys(KeyBundle { devices, prekeys }))
    }

    pub(super) fn add_prekeys(&mut self, device: DeviceId, upload: &PrekeyUpload) -> RequestResult {
        ApiError::check_limit("prekey count", upload.prekeys.len(), MAX_PREKEYS_PER_DEVICE + 1)?;
        if let Some(prekey) = upload.prekeys.iter().find(|prekey| prekey.device != device) {
            let detail = format!("a prekey belongs to {}; expected {device}", prekey.device);
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail).into());
        }
        let key = self.storage.prekeys_key(device);
        let mut stored = self.transaction.read_or_default(&key)?;
        if Some(upload.sequence) > stored.upload_sequence {
            stored.upload_sequence = Some(upload.sequence);
            for &prekey in &upload.prekeys {
                if prekey.fallback {
                    stored.fallback_key = Some(prekey);
                } else {
                    stored.one_time_keys.push_back(prekey);
                }
            }
            let excess_count = stored.one_time_keys.len().saturating_sub(MAX_PREKEYS_PER_DEVICE);
            stored.one_time_keys.drain(..excess_count);
            self.transaction.write_row(&key, &stored);
        }
        Ok(AccountResponse::Done)
    }
}
