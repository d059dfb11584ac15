//! Both roles of a relay in a takeover: exporter of another relay, and the relay that returns.
//! See `docs/takeover.md`.

mod departures;
mod export;
mod partition;

use std::collections::HashMap;
use std::sync::Arc;

use tokio_util::task::AbortOnDropHandle;
use vireo_protocol::takeover::{FinishReturn, TakeoverPhase};

use self::departures::commit_departures;
pub(crate) use self::export::Exports;
use crate::Leader;
use crate::drain::LeaderDrainHost;

impl Leader {
    /// Runs the exports that the lease renewals list.
    pub(crate) async fn supervise_exports(self: Arc<Self>) {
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
                    let epoch = takeover.map(|takeover| takeover.epoch);
                    if epoch > finished_epoch || relay.lease.get_suspension().is_some() {
                        match self.finish_return(epoch).await {
                            Ok(()) => finished_epoch = epoch,
                            Err(error) => {
                                tracing::warn!("cannot return from the takeover yet: {error:#}")
                            }
                        }
                    }
                }
            }
        }
    }

    async fn finish_return(self: &Arc<Self>, epoch: Option<u32>) -> anyhow::Result<()> {
        let relay = &self.relay;
        let suspension = relay.lease.get_suspension();
        let departed_count =
            commit_departures(&LeaderDrainHost(self), relay.id, &relay.directory).await?;
        if let Some(suspension) = suspension {
            relay.lease.end_suspension(suspension);
        }
        if let Some(epoch) = epoch {
            relay.directory.execute_request(FinishReturn { epoch }).await?;
        }
        tracing::warn!(
            departed_count,
            "the relay was taken over, and serves the remaining accounts"
        );
        Ok(())
    }
}
