//! Bounds the memory and the duration of incomplete requests without a login.

use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use vireo_protocol::{ApiError, ErrorCode};
use vireo_transport::get_prefix;

use crate::api::activity::MAX_TIME_PER_BYTE;
use crate::api::listener::STALL_TIMEOUT;

/// The address prefix of each [`UploadSlot`].
#[derive(Clone, Default)]
pub(crate) struct AnonymousUploads(Arc<Mutex<Vec<IpAddr>>>);

/// Permits one incomplete request above [`MAX_SMALL_REQUEST_BYTES`], until it is dropped.
pub(crate) struct UploadSlot {
    uploads: AnonymousUploads,
    prefix: IpAddr,
    started_at: Instant,
}

impl AnonymousUploads {
    /// Checks an incomplete request of which `byte_count` bytes have arrived. It never waits for
    /// a slot, because the waiting connections would hold memory too.
    pub(crate) fn check_progress(
        &self,
        slot: &mut Option<UploadSlot>,
        address: IpAddr,
        byte_count: usize,
    ) -> Result<(), ApiError> {
        match slot.as_ref().map(|slot| slot.started_at.elapsed()) {
            None if byte_count > MAX_SMALL_REQUEST_BYTES => {
                *slot = Some(self.acquire_slot(get_prefix(address))?);
            }
            Some(elapsed) if elapsed > STALL_TIMEOUT + MAX_TIME_PER_BYTE * byte_count as u32 => {
                let detail =
                    format!("the request timed out after {byte_count} bytes in {elapsed:.0?}");
                return Err(ApiError::new(ErrorCode::Unavailable, detail));
            }
            _ => {}
        }
        Ok(())
    }

    fn acquire_slot(&self, prefix: IpAddr) -> Result<UploadSlot, ApiError> {
        let mut prefixes = self.0.lock();
        let own_count = prefixes.iter().filter(|&&other| other == prefix).count();
        if prefixes.len() >= MAX_SLOT_COUNT || own_count >= MAX_SLOTS_PER_PREFIX {
            let detail = "the relay is receiving too many large requests without a login";
            return Err(ApiError::new(ErrorCode::Overloaded, detail).with_retry_after_ms(1000));
        }
        prefixes.push(prefix);
        Ok(UploadSlot { uploads: self.clone(), prefix, started_at: Instant::now() })
    }
}

impl Drop for UploadSlot {
    fn drop(&mut self) {
        let mut prefixes = self.uploads.0.lock();
        let index = prefixes.iter().position(|&prefix| prefix == self.prefix);
        prefixes.swap_remove(index.expect("each slot has an entry"));
    }
}

/// Covers a login and a registration, which therefore need no slot.
const MAX_SMALL_REQUEST_BYTES: usize = 32 << 10;
const MAX_SLOT_COUNT: usize = 128;
const MAX_SLOTS_PER_PREFIX: usize = 8;

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_requests_share_slots_that_one_address_cannot_exhaust() {
        let uploads = AnonymousUploads::default();
        let start_upload = |host: u8, byte_count| {
            let mut slot = None;
            uploads.check_progress(&mut slot, [192, 0, 2, host].into(), byte_count).map(|()| slot)
        };
        let start_large = |host| start_upload(host, MAX_SMALL_REQUEST_BYTES + 1);
        let mut slots = Vec::from_iter((0..=255).flat_map(|_| start_large(0)));
        assert_eq!(slots.len(), MAX_SLOTS_PER_PREFIX);
        slots.extend((1..=255).flat_map(start_large));
        assert_eq!(slots.len(), MAX_SLOT_COUNT);
        assert!(start_upload(0, MAX_SMALL_REQUEST_BYTES).is_ok());
        slots.remove(0);
        assert!(start_large(0).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn request_times_out_only_below_the_lowest_supported_bandwidth() {
        for (bytes_per_second, expected) in [(4000, Ok(())), (1, Err(ErrorCode::Unavailable))] {
            let (uploads, mut slot, mut result) = (AnonymousUploads::default(), None, Ok(()));
            for second in 1..200 {
                let byte_count = MAX_SMALL_REQUEST_BYTES + second * bytes_per_second;
                result = result.and(uploads.check_progress(&mut slot, [0; 4].into(), byte_count));
                tokio::time::advance(Duration::from_secs(1)).await;
            }
            assert_eq!(result.map_err(|error| error.code), expected);
        }
    }
}
