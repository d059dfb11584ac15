//! Keeps the evidence of the directory's decisions, and reports it to a directory that has lost
//! them. See `docs/directory-repair.md`.
//!
//! The evidence is in files beside the store, because a start needs the directory before it can
//! restore the store, and because a graceful stop changes the mirror register after its last commit.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use vireo_core::{
    AdminQuery, RecoveryRecord, SLOT_COUNT, read_recovery_records, read_stored_routes,
};
use vireo_directory_client::{DirectoryClient, DirectoryError, Witness};
use vireo_protocol::directory::*;
use vireo_protocol::{
    Blob, CommittedRoute, ErrorCode, FederationId, RelayId, Signed, Verify, encode,
};
use vireo_storage::{Database, Reader, StoreError, read_checked_file, write_checked_file};

use crate::Relay;
use crate::addresses::report_addresses;
use crate::drain::{DrainHost, LeaderDrainHost};

/// The evidence of this node, in memory and on disk.
pub(crate) struct EvidenceStore {
    pub witness: Arc<Witness>,
    data_directory: PathBuf,
    receipt_page: Mutex<Option<Signed<ReceiptPage>>>,
    /// The content of the files; locked while they are written.
    saved: Mutex<(DirectoryEvidence, Option<Signed<ReceiptPage>>)>,
    unreported_relays: Mutex<UnreportedRelays>,
    /// Notified when a fence waits for a newer value of `unreported_relays`.
    fence_held: Notify,
}

impl EvidenceStore {
    /// Starts without evidence if the files are unusable. The directory sends all of it again.
    pub fn open(data_directory: &Path, federation: FederationId) -> Arc<Self> {
        let evidence = read_evidence(data_directory, federation).unwrap_or_else(|error| {
            tracing::warn!("ignoring the stored evidence of the directory's decisions: {error:#}");
            DirectoryEvidence::default()
        });
        let receipt_page = read_receipt_page(data_directory, federation).unwrap_or_else(|error| {
            tracing::warn!("ignoring the stored receipts of other relays: {error:#}");
            None
        });
        Arc::new(Self {
            witness: Arc::new(Witness::new(evidence.clone())),
            data_directory: data_directory.to_owned(),
            receipt_page: Mutex::new(receipt_page.clone()),
            saved: Mutex::new((evidence, receipt_page)),
            unreported_relays: Mutex::default(),
            fence_held: Notify::new(),
        })
    }

    /// Writes what has changed. After a failure the relay continues, because others hold it too.
    pub async fn save_evidence(self: &Arc<Self>) {
        let store = self.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || store.write_files()).await {
            tracing::warn!(%error, "cannot save the evidence of the directory's decisions");
        }
    }

    /// Returns whether the directory has ever started a repair.
    pub fn has_seen_repair(&self) -> bool {
        self.witness.get_receipt().is_some_and(|receipt| receipt.get_generation() > 0)
    }

    /// See [`vireo_core::Host::may_lack_move`].
    pub fn may_lack_move(&self, fence_epoch: u64, destination: Option<RelayId>) -> bool {
        let may_lack_move = self.unreported_relays.lock().may_lack_move(fence_epoch, destination);
        if may_lack_move {
            self.fence_held.notify_one();
        }
        may_lack_move
    }

    /// The receipt is first, so that it covers the snapshots after any crash.
    fn write_files(&self) -> Result<(), StoreError> {
        let (saved, saved_page) = &mut *self.saved.lock();
        let evidence = self.witness.get_evidence();
        if let Some(receipt) = evidence.receipt.filter(|_| evidence.receipt != saved.receipt) {
            write_checked_file(&self.data_directory.join(RECEIPT_FILE_NAME), &receipt)?;
        }
        if evidence.snapshot_sequence != saved.snapshot_sequence {
            let snapshots = Vec::from_iter(evidence.snapshots.values());
            write_checked_file(&self.data_directory.join(SNAPSHOTS_FILE_NAME), &snapshots)?;
        }
        *saved = evidence;
        let page = self.receipt_page.lock().clone();
        if let Some(page) = page.filter(|page| Some(page) != saved_page.as_ref()) {
            write_checked_file(&self.data_directory.join(RECEIPT_PAGE_FILE_NAME), &page)?;
            *saved_page = Some(page);
        }
        Ok(())
    }
}

/// Returns the federation that has signed the stored receipt, if there is one.
pub(crate) fn read_evidence_federation(directory: &Path) -> Option<FederationId> {
    let receipt = read_checked_file::<Signed<DirectoryReceipt>>(&directory.join(RECEIPT_FILE_NAME));
    Some(receipt.ok()??.federation)
}

fn read_evidence(directory: &Path, federation: FederationId) -> anyhow::Result<DirectoryEvidence> {
    let mut evidence = DirectoryEvidence::default();
    let receipt = read_checked_file(&directory.join(RECEIPT_FILE_NAME))?;
    if receipt.is_some() {
        let snapshots = read_checked_file(&directory.join(SNAPSHOTS_FILE_NAME))?;
        evidence.add_records(receipt, snapshots.unwrap_or_default());
    }
    evidence.receipt.verify(federation)?;
    Ok(evidence)
}

fn read_receipt_page(
    directory: &Path,
    federation: FederationId,
) -> anyhow::Result<Option<Signed<ReceiptPage>>> {
    let page: Option<Signed<ReceiptPage>> =
        read_checked_file(&directory.join(RECEIPT_PAGE_FILE_NAME))?;
    Ok(page.verify(federation)?.into_inner())
}

impl Relay {
    /// Never returns. Followers run it too, because any node may hold the newest evidence.
    pub(crate) async fn witness_directory(&self) -> ! {
        let save_evidence = async {
            loop {
                let _ = timeout(MAX_SAVE_INTERVAL, self.evidence.witness.wait_for_decision()).await;
                self.evidence.save_evidence().await;
                sleep(MIN_SAVE_INTERVAL).await;
            }
        };
        tokio::select! {
            never = save_evidence => never,
            never = self.witness_receipts() => never,
            never = self.send_reports() => never,
            never = self.refresh_unreported_relays() => never,
        }
    }

    async fn refresh_unreported_relays(&self) -> ! {
        loop {
            self.evidence.fence_held.notified().await;
            // After a failure, the fence's next retry asks again.
            if let Ok(relays) = self.directory.execute_request(ListUnreportedRelays).await {
                *self.evidence.unreported_relays.lock() = relays;
            }
            sleep(REPORT_RETRY_DELAY).await;
        }
    }

    /// Each change of a stored receipt is a decision, so an idle federation needs no requests.
    async fn witness_receipts(&self) -> ! {
        let mut last_decision = None;
        loop {
            sleep(RECEIPT_PAGE_INTERVAL).await;
            let decision = self.evidence.witness.get_receipt();
            if decision != last_decision
                && let Ok(page) = self.directory.execute_request(ReadReceipts).await
            {
                *self.evidence.receipt_page.lock() = Some(page);
                last_decision = decision;
            }
        }
    }

    async fn send_reports(&self) -> ! {
        let mut requests = self.evidence.witness.subscribe_requested_report();
        let mut finished_report = None;
        loop {
            let report = tokio::select! {
                request = requests.wait_for(|report| *report > finished_report) => {
                    request.ok().and_then(|report| *report).expect("the witness is alive")
                }
                never = self.report_routes_early(finished_report) => match never {},
            };
            // A report of routes waits for a commit, which may need the directory.
            let result = tokio::select! {
                result = self.send_report(report) => result,
                _ = requests.wait_for(|requested| *requested > Some(report)) => continue,
            };
            match result {
                Ok(()) => {
                    tracing::warn!(stage = ?report.stage, "the directory has lost decisions; sent this relay's report for its repair");
                    finished_report = Some(report);
                }
                Err(error) => {
                    tracing::debug!("cannot report to the directory's repair yet: {error:#}");
                    sleep(REPORT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Lets the directory decide about this relay's accounts while the first stage of a repair waits
    /// for others. It is not worth a second scan if the next stage begins soon.
    async fn report_routes_early(&self, finished_report: Option<ReportId>) -> Infallible {
        if let Some(ReportId { generation, stage: RepairStage::Snapshots }) = finished_report {
            let (mut has_sent_routes, mut delay) = (false, EARLY_REPORT_DELAY);
            loop {
                sleep(std::mem::replace(&mut delay, REPORT_RETRY_DELAY)).await;
                let Ok(leader) = self.get_serving_leader() else { continue };
                has_sent_routes = has_sent_routes
                    || report_routes(&LeaderDrainHost(&leader), &self.directory).await.is_ok();
                let request = FinishEarlyReport { generation };
                if has_sent_routes && self.directory.execute_request(request).await.unwrap_or(false)
                {
                    break;
                }
            }
        }
        std::future::pending().await
    }

    async fn send_report(&self, report: ReportId) -> anyhow::Result<()> {
        match report.stage {
            RepairStage::Snapshots => self.report_snapshots().await?,
            RepairStage::Routes => {
                self.report_own_routes().await?;
                report_recovery_records(self.replica.database(), &self.directory).await?;
                report_addresses(self.replica.database(), &self.directory).await?;
                self.report_exported_routes(report.generation).await?
            }
        }
        Ok(self.directory.execute_request(FinishReport(report)).await?)
    }

    async fn report_snapshots(&self) -> anyhow::Result<()> {
        let (mut page, mut byte_count) = (Vec::new(), 0);
        for snapshot in self.evidence.witness.get_evidence().snapshots.into_values() {
            byte_count += encode(&snapshot).len();
            page.push(snapshot);
            if byte_count >= SNAPSHOT_PAGE_BYTES {
                self.directory.execute_request(RestoreSnapshots(std::mem::take(&mut page))).await?;
                byte_count = 0;
            }
        }
        // The stage ends only after this request, so a relay that has lost its disk omits it.
        if !page.is_empty() || self.replica.database().applied_index() > 0 {
            self.directory.execute_request(RestoreSnapshots(page)).await?;
        }
        let receipt_page = self.evidence.receipt_page.lock().clone();
        if let Some(receipt_page) = receipt_page {
            self.directory.execute_request(RestoreReceipts(receipt_page)).await?;
        }
        Ok(())
    }

    /// The directory accepts one report, so a store that is rolled back must not send it.
    async fn report_own_routes(&self) -> anyhow::Result<()> {
        let record = self.directory.read_relay(self.id, Consistency::Linearizable).await?;
        let is_revoked = record.is_some_and(|record| record.admission == Admission::Revoked);
        let leader = if is_revoked { None } else { Some(self.get_leader()?) };
        for &(relay, receipt) in &self.directory.execute_request(ReadReceipts).await?.receipts {
            let is_current = relay != self.id || self.lease.check_receipt(receipt);
            ensure!(is_current, "the store lacks the directory's receipt");
        }
        let Some(leader) = leader else { return self.report_stored_routes().await };
        self.publish_descriptor_without_lease().await?;
        // After the report, a start no longer searches for segments that the register lacks.
        if let Some(source) = &self.mirroring.source {
            ensure!(source.check_repaired_register().await?, "the mirror register is rolled back");
        }
        report_routes(&LeaderDrainHost(&leader), &self.directory).await
    }

    /// Needs no commit, which the mirrors of a revoked relay refuse.
    async fn report_stored_routes(&self) -> anyhow::Result<()> {
        report_stored_pages(self.replica.database(), read_stored_routes, |routes| async move {
            send_routes(&routes, &self.directory).await
        })
        .await
    }
}

/// Call it after the report of the routes in `database`, without which the directory stores no record.
pub(crate) async fn report_recovery_records(
    database: &Database,
    directory: &DirectoryClient,
) -> anyhow::Result<()> {
    let send_page = |records| {
        stream::iter(records)
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_RECORD_COUNT, |record| {
                send_recovery_record(record, directory)
            })
    };
    report_stored_pages(database, read_recovery_records, send_page).await
}

/// A former home may just have recorded an older list. The attempts are bounded, because an account
/// could otherwise stall the repair by recording a list each second.
async fn send_recovery_record(
    record: RecoveryRecord,
    directory: &DirectoryClient,
) -> Result<(), DirectoryError> {
    for _ in 0..MAX_LIST_ATTEMPT_COUNT {
        let result = match &record {
            RecoveryRecord::Devices(list) => {
                directory.execute_request(RecordDeviceList(list.clone())).await.map(drop)
            }
            RecoveryRecord::Closure(closure) => {
                directory.execute_request(RecordClosure(*closure)).await
            }
        };
        match result {
            Err(DirectoryError::Refused(error)) if error.code == ErrorCode::RateLimited => {
                sleep(LIST_RETRY_DELAY).await
            }
            Ok(()) | Err(DirectoryError::Refused(_)) => break,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

async fn report_stored_pages<T: Send + 'static, F: Future<Output = Result<(), DirectoryError>>>(
    database: &Database,
    read_page: PageReader<T>,
    send_page: impl Fn(Vec<T>) -> F,
) -> anyhow::Result<()> {
    for slot in 0..SLOT_COUNT as u8 {
        let mut next_cursor = Some(Blob::default());
        while let Some(cursor) = next_cursor {
            let mut reader = database.reader();
            let read_page = move || read_page(&mut reader, slot, &cursor);
            let (page, cursor) = tokio::task::spawn_blocking(read_page).await?;
            send_page(page).await?;
            next_cursor = cursor;
        }
    }
    Ok(())
}

type PageReader<T> = fn(&mut Reader, u8, &[u8]) -> (Vec<T>, Option<Blob>);

/// Sends the newest stored route of every account that `host` serves or has served.
pub(crate) async fn report_routes(
    host: &impl DrainHost,
    directory: &DirectoryClient,
) -> anyhow::Result<()> {
    let mut scans = Vec::new();
    for index in 0..host.partition_count() {
        scans.push(report_partition(host, index, directory));
    }
    try_join_all(scans).await.map(drop)
}

async fn report_partition(
    host: &impl DrainHost,
    index: usize,
    directory: &DirectoryClient,
) -> anyhow::Result<()> {
    let mut after = None;
    loop {
        let query = AdminQuery::ListRoutes { after };
        let (routes, cursor) = host.query_partition(index, query).await?.into_routes()?;
        send_routes(&routes, directory).await?;
        if cursor.is_none() {
            return Ok(());
        }
        after = cursor;
    }
}

pub(crate) async fn send_routes(
    routes: &[CommittedRoute],
    directory: &DirectoryClient,
) -> Result<(), DirectoryError> {
    let mut calls = Vec::new();
    for chunk in routes.chunks(MAX_RESTORED_ROUTE_COUNT) {
        calls.push(directory.execute_request(RestoreRoutes(chunk.to_vec())));
    }
    try_join_all(calls).await.map(drop)
}

/// The first stage ends within this time unless a relay is missing.
const EARLY_REPORT_DELAY: Duration = Duration::from_secs(4);
const MAX_CONCURRENT_RECORD_COUNT: usize = 64;
const MAX_LIST_ATTEMPT_COUNT: usize = 4;
/// The directory stores one list of an account in this time.
const LIST_RETRY_DELAY: Duration = Duration::from_secs(1);
const RECEIPT_PAGE_FILE_NAME: &str = "relay-receipts";
/// The interval of lease renewals, which replace the receipts.
const RECEIPT_PAGE_INTERVAL: Duration = Duration::from_secs(1);
const RECEIPT_FILE_NAME: &str = "directory-receipt";
const SNAPSHOTS_FILE_NAME: &str = "directory-snapshots";
/// Bounds the fsyncs of a relay on which accounts arrive and leave all the time.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// For receipts of decisions about other relays' accounts.
const MAX_SAVE_INTERVAL: Duration = Duration::from_mins(1);
const REPORT_RETRY_DELAY: Duration = Duration::from_millis(500);
