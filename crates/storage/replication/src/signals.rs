//! The values that a replica and its user exchange.

use std::sync::atomic::{AtomicBool, AtomicU8};

use tokio::sync::watch;

use crate::{ReplicationError, Status, Term};

#[derive(Default)]
pub(crate) struct Signals {
    pub status: watch::Sender<Status>,
    pub term: watch::Sender<Option<Term>>,
    /// Notified after entries of the Raft log are applied.
    pub applied: watch::Sender<()>,
    /// See [`crate::Replica::set_impairment`].
    pub impairment: AtomicU8,
    /// Whether this node leads with a damaged store, and no other voter has an intact one.
    pub has_no_intact_voter: AtomicBool,
    /// Why the replica has stopped.
    pub stop_reason: tokio::sync::SetOnce<ReplicationError>,
}

impl Signals {
    /// Notifies subscribers only if `update` changes the status.
    pub fn update_status(&self, update: impl FnOnce(&mut Status)) {
        self.status.send_if_modified(|status| {
            let previous = status.clone();
            update(status);
            *status != previous
        });
    }

    pub fn start_term(&self, term: Term) {
        self.update_status(|status| (status.is_leader, status.is_ready) = (true, true));
        self.term.send_replace(Some(term));
    }

    pub fn end_term(&self) {
        let term = self.term.send_replace(None);
        self.update_status(|status| status.is_leader = false);
        if let Some(term) = term {
            term.signal_end();
        }
    }

    /// Records `reason`, unless the replica has already stopped.
    pub fn record_stop(&self, reason: ReplicationError) {
        _ = self.stop_reason.set(reason);
        self.update_status(|status| status.is_ready = false);
        self.end_term();
    }
}
