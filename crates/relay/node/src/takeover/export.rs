//! One export: restores a temporary copy of another relay's store, and drains it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{bail, ensure};
use parking_lot::RwLock;
use tempfile::TempDir;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};
use vireo_core::Input;
use vireo_mirror_source::{MirrorConfig, SourceOptions, restore_export};
use vireo_protocol::PeerMessage;
use vireo_protocol::directory::FinishExportReport;
use vireo_protocol::takeover::{
    EPOCHS_PER_GENERATION, ExportProgress, ReadExport, ReportExport, SetExportConsent, TakeoverId,
};
use vireo_replication::{Replica, ReplicaOptions};
use vireo_storage::Database;

use super::departures::commit_departures;
use super::partition::ExportPartitions;
use super::{BLOCKLIST, SUCCESSORS};
use crate::Leader;
use crate::directory_repair::{report_recovery_records, report_routes};
use crate::drain::{DrainHost, DrainProgress, DrainState, drain_all_accounts};

/// The exports of one term.
#[derive(Default)]
pub(crate) struct Exports {
    running: RwLock<Vec<std::sync::Weak<ExportPartitions>>>,
    /// Held during a restore, which bounds their memory and their connections to each mirror.
    restore_lock: Mutex<()>,
}

impl Exports {
    /// Gives each export the messages of a move's destination. Only the one that hosts the account
    /// acts on them.
    pub fn copy_input(&self, input: &Input) {
        if let Input::Peer { message: PeerMessage::Pull(_) | PeerMessage::RouteUpdate(_), .. } =
            input
        {
            for partitions in self.running.read().iter().filter_map(|weak| weak.upgrade()) {
                partitions.try_send_input(input.clone());
            }
        }
    }
}

impl Leader {
    pub(super) fn get_export_directory(&self) -> PathBuf {
        self.relay.config.data_directory.join(crate::EXPORT_DIRECTORY_NAME)
    }

    /// Repeats the export until it is complete.
    pub(super) async fn run_export(self: Arc<Self>, id: TakeoverId) {
        tracing::info!(relay = %id.relay, "exporting the accounts of a relay that is taken over");
        let mut last_reason = String::new();
        loop {
            let start_time = Instant::now();
            let Err(error) = self.try_export(id).await else {
                return tracing::info!(relay = %id.relay, duration = ?start_time.elapsed(), "the export is complete");
            };
            let reason = format!("{error:#}");
            if std::mem::replace(&mut last_reason, reason.clone()) != reason {
                tracing::warn!(relay = %id.relay, reason, "the export cannot continue yet");
            }
            let _ = self.report_progress(id, ExportProgress::Waiting(reason)).await;
            sleep(start_time.elapsed().clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
        }
    }

    async fn try_export(self: &Arc<Self>, id: TakeoverId) -> anyhow::Result<()> {
        if self.relay.settings.blocklist.contains(&id.relay) {
            let refusal = SetExportConsent { relay: id.relay, has_consent: false };
            self.relay.directory.execute_request(refusal).await?;
            bail!(
                "the relay is in the exporter's peers.blocklist; name another with `vireo directory \
                 take-over --exporter`"
            );
        }
        tokio::fs::create_dir_all(self.get_export_directory()).await?;
        let directory = TempDir::new_in(self.get_export_directory())?;
        let wait_for_full_disk = async {
            while self.relay.has_disk_space.load(Relaxed) {
                sleep(DISK_CHECK_INTERVAL).await;
            }
        };
        let replica = tokio::select! {
            replica = self.restore_replica(id, directory.path().to_owned()) => replica?,
            () = wait_for_full_disk => bail!("the exporter's disk has no room for the store"),
        };
        let blocklist = BLOCKLIST.read(&mut replica.database().reader())?.unwrap_or_default();
        let successors = SUCCESSORS.read(&mut replica.database().reader())?.unwrap_or_default();
        let (partitions, mut tasks) = ExportPartitions::start(
            self.clone(),
            id,
            blocklist,
            successors,
            replica.wait_for_term().await?.commit_queue(),
        );
        let result = tokio::select! {
            result = self.drain_export(id, &partitions, replica.database()) => result,
            error = replica.wait_for_failure() => Err(error.into()),
            Some(Err(error)) = tasks.join_next() => Err(error.into()),
        };
        tasks.shutdown().await;
        replica.shut_down().await;
        result
    }

    async fn restore_replica(&self, id: TakeoverId, directory: PathBuf) -> anyhow::Result<Replica> {
        let _guard = self.exports.restore_lock.lock().await;
        let (relay, config) = (&self.relay, &self.relay.config);
        let assignment = relay.directory.execute_request(ReadExport(id)).await?;
        let (path, store_config) = (directory.clone(), config.storage.clone());
        let open_database = move || Database::open(&path, &store_config);
        let options = SourceOptions {
            data_directory: directory.clone(),
            config: MirrorConfig::default(),
            key: relay.key.clone(),
            database: tokio::task::spawn_blocking(open_database).await??,
            directory: relay.directory.clone(),
            descriptors: relay.descriptors.clone(),
            dial_policy: config.peers.to_dial_policy(),
            own_address: config.peers.address.clone(),
            allow_same_machine: config.peers.allow_same_machine_mirror,
            blocklist: Default::default(),
        };
        restore_export(options, config.peers.listen, &assignment).await?;
        let options = ReplicaOptions {
            data_directory: directory,
            store: config.storage.clone(),
            replication: None,
            seed: relay.key.to_seed(),
            member_keys: None,
            source_address: None,
            service_addresses: Vec::new(),
        };
        let replica = Replica::open_with_migrations(options, crate::relay::MIGRATIONS).await?;
        if let Some(receipt) = &assignment.receipt {
            ensure!(
                vireo_lease::contains_receipt(&mut replica.database().reader(), receipt)?,
                "the mirrors' copy is older than the relay's last receipt. Start the relay from its \
                 own disk, or start a mirror that has the later commits; see docs/takeover.md"
            );
        }
        Ok(replica)
    }

    async fn drain_export(
        &self,
        id: TakeoverId,
        partitions: &Arc<ExportPartitions>,
        database: &Database,
    ) -> anyhow::Result<()> {
        let (host, directory) = (&**partitions, &self.relay.directory);
        let generation = u64::from(id.epoch) / EPOCHS_PER_GENERATION;
        let save_routes = || self.relay.save_exported_routes(id.relay, generation, host);
        if let Some(generation @ 1..) =
            directory.get_receipt().map(|receipt| receipt.get_generation())
        {
            report_routes(host, directory).await?;
            report_recovery_records(database, directory).await?;
            crate::addresses::report_addresses(database, directory).await?;
            // A directory of release ae6e30d does not know the request. After any other failure
            // during a repair, the next step fails too.
            if let Ok(true) = directory.execute_request(FinishExportReport { id, generation }).await
            {
                return std::future::pending().await;
            }
        }
        let start_time = Instant::now();
        commit_departures(host, id.relay, directory, Input::Departure).await?;
        let scan_interval = (start_time.elapsed() * SCAN_PAUSE_FACTOR).max(MIN_SCAN_INTERVAL);
        let account_count = host.collect_statistics().await?.account_count;
        self.report_progress(id, ExportProgress::Exporting(account_count)).await?;
        // Each destination has reported to the repair, or is lost.
        if generation > 0 && self.relay.report_lost_destinations(id.relay).await? {
            commit_departures(host, id.relay, directory, Input::Departure).await?;
        }
        self.exports.running.write().retain(|weak| weak.strong_count() > 0);
        self.exports.running.write().push(Arc::downgrade(partitions));
        let (sender, mut counts) = watch::channel((account_count, DrainState::Running));
        let report_counts = async {
            while counts.changed().await.is_ok() {
                let (count, state) = *counts.borrow_and_update();
                let mut result = self.report_progress(id, ExportProgress::Exporting(count)).await;
                if result.is_ok() && state == DrainState::Stalled {
                    result = self
                        .report_progress(id, ExportProgress::Waiting(STALL_REASON.into()))
                        .await;
                }
                if result.is_err() {
                    sleep(MIN_RETRY_DELAY).await;
                    counts.mark_changed();
                }
            }
        };
        // A recovery does not involve the exporter, which finds it only by comparing routes.
        let find_recoveries = async {
            let mut saved_count = None;
            loop {
                sleep(scan_interval).await;
                let _ = commit_departures(host, id.relay, directory, Input::Departure).await;
                // The last call below reports a failure.
                if let Ok(statistics) = host.collect_statistics().await
                    && saved_count != Some(statistics.account_count)
                    && save_routes().await.is_ok()
                {
                    saved_count = Some(statistics.account_count);
                }
            }
        };
        let set_count = |progress: DrainProgress| {
            let update = (progress.remaining_count, progress.state);
            sender.send_if_modified(|last| std::mem::replace(last, update) != update);
        };
        tokio::select! {
            result = drain_all_accounts(host, set_count) => result?,
            () = report_counts => unreachable!("the sender outlives the receiver"),
            () = find_recoveries => {}
        }
        save_routes().await?;
        self.report_progress(id, ExportProgress::Complete).await
    }

    async fn report_progress(
        &self,
        id: TakeoverId,
        progress: ExportProgress,
    ) -> anyhow::Result<()> {
        self.relay.directory.execute_request(ReportExport(id, progress)).await?;
        Ok(())
    }
}

const STALL_REASON: &str = "no remaining account has a standby policy that allows an open, unblocked \
    relay which admits it. Their users can run `vireo account move`, and the operators of other \
    relays can set admission.drains = true";
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(5);
const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The scans for recovered accounts take at most a twentieth of the time.
const SCAN_PAUSE_FACTOR: u32 = 20;
const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(5);
