//! Passes the lease to a process that starts without the directory; see `docs/restarts.md`.

use std::sync::atomic::Ordering::SeqCst;

use vireo_lease::SavedLease;
use vireo_protocol::{Blob, RelayId, decode, encode};
use vireo_storage::{MAX_RESUMPTION_DELAY, RestartRecord};

use super::{Lease, Shared};

pub(super) struct LeaseRecord {
    record: RestartRecord<Option<SavedLease>>,
    /// What the previous process has left.
    previous: Option<SavedLease>,
    is_resumable: bool,
}

impl LeaseRecord {
    pub fn open(relay: RelayId) -> Self {
        let record = RestartRecord::new(format!("lease-{relay}"));
        let previous = record.take_value(MAX_RESUMPTION_DELAY).flatten();
        Self { record, previous, is_resumable: true }
    }
}

impl Lease {
    /// Continues the lease and the boot of the previous process, and returns whether it can.
    pub fn resume_lease(&self) -> bool {
        let previous = self.0.record.lock().previous.take();
        previous.is_some_and(|saved| self.continue_boot(saved))
    }

    /// Returns the lease on a clock that is at most `offset_ms` ahead of this machine's.
    pub fn export_lease(&self, offset_ms: i64) -> Option<Blob> {
        let state = self.0.record.lock();
        Some(encode(&self.copy_lease(&state)?.change_clock(offset_ms)).into())
    }

    /// Like [`Self::resume_lease`], for an exported `lease`. This machine's clock is at most
    /// `offset_ms` ahead of that one's.
    pub fn resume_exported_lease(&self, lease: &[u8], offset_ms: i64) -> bool {
        self.import_lease(lease, offset_ms).is_some_and(|saved| self.continue_boot(saved))
    }

    /// Likewise, on a follower without a lease, for one that its leader has exported.
    pub fn adopt_exported_lease(&self, lease: &[u8], offset_ms: i64) -> bool {
        let Shared { host, replica, holder, clock, .. } = &*self.0;
        let is_adopted = self.import_lease(lease, offset_ms).is_some_and(|saved| {
            let mut holder = holder.write();
            !clock.has_held_lease()
                && holder.adopt_lease(saved, &mut replica.database().reader(), clock, host)
        });
        self.0.extended.notify_waiters();
        is_adopted
    }

    /// Returns whether this process has had a lease, which may have ended.
    pub fn has_held_lease(&self) -> bool {
        self.0.clock.has_held_lease()
    }

    fn import_lease(&self, lease: &[u8], offset_ms: i64) -> Option<SavedLease> {
        let saved: SavedLease = decode(lease).ok()?;
        Some(saved.change_clock(offset_ms).limit_by_wall_clock(&self.0.host))
    }

    fn copy_lease(&self, state: &LeaseRecord) -> Option<SavedLease> {
        (state.is_resumable && self.is_valid())
            .then(|| self.0.holder.read().save_lease(&self.0.clock))
    }

    fn continue_boot(&self, saved: SavedLease) -> bool {
        let Shared { host, replica, holder, clock, continues_boot, .. } = &*self.0;
        let is_resumed =
            holder.write().resume_lease(saved, &mut replica.database().reader(), clock, host);
        continues_boot.store(is_resumed, SeqCst);
        self.0.extended.notify_waiters();
        is_resumed
    }

    /// Call it once a second, and whenever the lease becomes invalid.
    pub(super) fn save_lease(&self) {
        let mut state = self.0.record.lock();
        let saved = self.copy_lease(&state);
        state.record.store_value(&saved);
    }

    pub(super) fn set_resumable(&self, is_resumable: bool) {
        self.0.record.lock().is_resumable = is_resumable;
        self.save_lease();
    }
}
