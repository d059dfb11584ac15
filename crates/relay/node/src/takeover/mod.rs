//! Both roles of a relay in a takeover: exporter of another relay, and the relay that returns.
//! See `docs/takeover.md`.

mod departures;
mod export;
mod exported_routes;
mod partition;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use vireo_core::Input;
use vireo_directory_client::DirectoryError;
use vireo_protocol::directory::{ListUnreportedRelays, ReportLeaseGap};
use vireo_protocol::takeover::{FinishReturn, Takeover, TakeoverPhase};
use vireo_protocol::{ErrorCode, RelayId};
use vireo_state::{Key, prefixes};
use vireo_storage::Writer;

use self::departures::{commit_departures, create_register_input};
pub(crate) use self::export::Exports;
use crate::Leader;
use crate::drain::LeaderDrainHost;

impl Leader {
    /// Runs the exports that the lease renewals list.
    pub(crate) async fn supervise_exports(self: Arc<Self>) {
        let leader = self.clone();
        // It stores the settings for an exporter, and fails only if the term ends.
        self.spawn_task(async move { _ = leader.apply_settings().await });
        let mut notices = self.relay.lease.subscribe_takeovers();
        // Exports start from the mirrors again, because this disk may have been rolled back.
        let _ = tokio::fs::remove_dir_all(self.get_export_directory()).await;
        let mut tasks = HashMap::new();
        while notices.changed().await.is_ok() {
            let ids = notices.borrow_and_update().exports.clone();
            tasks.retain(|id, _| ids.contains(id));
            for id in ids {
                tasks.entry(id).or_insert_with(|| {
                    AbortOnDropHandle::new(tokio::spawn(self.clone().run_export(id)))
                });
            }
        }
    }

    /// An exporter has this relay's store, but not its configuration.
    pub(crate) fn write_export_settings(&self, writer: &mut Writer) {
        let successors = &self.relay.settings.get_config().drain.successors;
        for (key, relays) in [(BLOCKLIST, &self.list_blocked_relays()), (SUCCESSORS, successors)] {
            if key.read(writer).map(Option::unwrap_or_default).as_ref() != Ok(relays) {
                key.write(writer, relays);
            }
        }
    }

    /// Makes this relay start again once it is taken over, and serve again once it has committed the
    /// departures.
    pub(crate) async fn supervise_return(self: Arc<Self>) {
        let (relay, mut finished_epoch) = (&self.relay, None);
        let mut notices = relay.lease.subscribe_takeovers();
        while notices.changed().await.is_ok() {
            let takeover = notices.borrow_and_update().own.clone();
            match takeover {
                Some(takeover) if takeover.phase != TakeoverPhase::Returning => {
                    if let Some(source) = &relay.mirroring.source {
                        source.handle_takeover(takeover.register_epoch);
                    }
                }
                takeover => {
                    let epoch = takeover.as_ref().map(|takeover| takeover.epoch);
                    if epoch > finished_epoch || relay.lease.get_suspension().is_some() {
                        let start_time = Instant::now();
                        match self.finish_return(takeover.as_deref()).await {
                            Ok(()) => finished_epoch = epoch,
                            Err(error) => {
                                tracing::warn!("cannot return from the takeover yet: {error:#}");
                                // A refusal can last for days, and each attempt reads all accounts.
                                if let Some(DirectoryError::Refused(error)) = error.downcast_ref()
                                    && error.code == ErrorCode::InvalidRequest
                                {
                                    sleep((start_time.elapsed() * 20).min(MAX_RETURN_DELAY)).await;
                                }
                            }
                        }
                    }
                }
            }
        }
    }

    async fn finish_return(self: &Arc<Self>, takeover: Option<&Takeover>) -> anyhow::Result<()> {
        let relay = &self.relay;
        let suspension = relay.lease.get_suspension();
        let (create_input, cause): (fn(_) -> _, _) =
            match takeover.is_some_and(Takeover::follows_repair) {
                true => (create_register_input, "the directory was repaired"),
                false => (Input::Departure, "the relay was taken over"),
            };
        let departed_count =
            commit_departures(&LeaderDrainHost(self), relay.id, &relay.directory, create_input)
                .await?;
        if let Some(&Takeover { epoch, .. }) = takeover {
            // Only a valid lease proves that no claim or takeover is among the lost decisions.
            if !relay.lease.is_valid()
                && relay.evidence.has_seen_repair()
                && !relay.directory.execute_request(ListUnreportedRelays).await?.relays.is_empty()
            {
                relay.directory.execute_request(ReportLeaseGap).await?;
            }
            relay.directory.execute_request(FinishReturn { epoch }).await?;
        }
        // The directory may refuse the return, and the earlier lease may still be valid.
        if let Some(suspension) = suspension {
            relay.lease.end_suspension(suspension);
        }
        tracing::warn!(departed_count, "{cause}; the relay serves the remaining accounts");
        Ok(())
    }
}

const MAX_RETURN_DELAY: Duration = Duration::from_secs(20);
const BLOCKLIST: Key<Vec<RelayId>> = Key::new(prefixes::relay::BLOCKLIST);
const SUCCESSORS: Key<Vec<RelayId>> = Key::new(prefixes::relay::SUCCESSORS);
