//! Performs the steps of a [`Startup`]. A crash, an old disk and an empty disk take the same path.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use vireo_mirror_rules::{
    Adoption, LocalState, Record, Source, StartStep, Startup, create_writer_id,
};
use vireo_protocol::mirror::{LogPosition, MirrorOperation, MirrorOperationResult, MirrorRegister};
use vireo_protocol::takeover::TakeoverPhase;
use vireo_protocol::{Receipt, Signed};
use vireo_storage::CommitLog;

use crate::first_segment::FirstSegment;
use crate::local::{LocalStore, StoreHandle};
use crate::restore::{RestoreError, Restorer};
use crate::seal::{Seals, describe_options};
use crate::survey::OpenMirror;
use crate::{MirrorSource, RETRY_BACKOFF, SourceError, SourceNode, SourceState, has_mirror};

/// A writer whose store holds every confirmed commit.
pub(crate) struct Writer {
    pub rules: Source,
    pub register: MirrorRegister,
    /// The mirrors of the register's last segment; none if the relay is not mirrored yet.
    pub mirrors: Vec<OpenMirror>,
}

/// Why an attempt to start has ended.
pub(crate) enum StartError {
    /// The cause may end by itself, or the operator can end it while the relay runs.
    Wait(String),
    Fatal(SourceError),
}

impl<E: Into<SourceError>> From<E> for StartError {
    fn from(error: E) -> Self {
        Self::Fatal(error.into())
    }
}

/// The state that the attempts of one start share.
struct Start<'a, N> {
    source: &'a Arc<MirrorSource>,
    node: &'a N,
    store: StoreHandle,
    restorer: Restorer<'a>,
    first_segment: FirstSegment<'a>,
    is_fenced: bool,
    /// Whether this start has tried to replace a store with damaged tables.
    has_tried_repair: bool,
    /// Whether this start has cleared a register that was rolled back, which must not stop the relay.
    has_replaced_old_register: bool,
    /// Whether the register may lack segments that the mirrors have.
    is_directory_restored: bool,
    conflict_start: Option<Instant>,
}

impl MirrorSource {
    /// Returns the log of a relay with `mirror.enabled = false`.
    ///
    /// Its first commit makes every other copy unusable. So unless it has made that already, the
    /// register must be empty first, and only `mirror.discard_copies` empties it.
    pub async fn open_unmirrored_log(
        self: &Arc<Self>,
        node: &impl SourceNode,
    ) -> Result<CommitLog, SourceError> {
        let mut start = Start::open(self, node).await?;
        let mut needs_start = !start.store.has_unmirrored_commits();
        if !needs_start && self.options.config.discard_copies {
            // The store may be a backup from before the relay was mirrored.
            node.prepare_start()?;
            needs_start = has_mirror(&self.options.directory).await?;
        }
        if needs_start {
            start.repeat_attempts().await?;
        }
        self.update_status(|status| status.state = SourceState::Stopped);
        Ok(start.store.into_log()?)
    }

    pub(crate) async fn start_writer(
        self: &Arc<Self>,
        node: &impl SourceNode,
    ) -> Result<(Writer, CommitLog), SourceError> {
        let mut start = Start::open(self, node).await?;
        let writer = match self.resume_writer(&mut start.store, node).await? {
            Some(writer) => writer,
            None => start.repeat_attempts().await?,
        };
        if start.store.database.get_partial_files().is_none() {
            start.store.run_blocking(|store| store.database.remove_damaged_files()).await?;
        }
        // Each term commits, so this holds until the first term with a mirror, across restarts.
        let awaits_first_copy = !start.has_replaced_old_register
            && start.store.read_head().is_some_and(|head| {
                let mut segments = writer.register.segments.iter();
                head.tail.index > 0 && segments.all(|segment| segment.writer_id != head.writer_id)
            });
        self.update_status(|status| status.awaits_first_copy = awaits_first_copy);
        Ok((writer, start.store.into_log()?))
    }
}

impl<'a, N: SourceNode> Start<'a, N> {
    async fn open(source: &'a Arc<MirrorSource>, node: &'a N) -> Result<Self, SourceError> {
        Ok(Self {
            source,
            node,
            store: StoreHandle::open(source.options.database.clone()).await?,
            restorer: Restorer::new(source),
            first_segment: FirstSegment::new(source),
            is_fenced: false,
            has_tried_repair: false,
            has_replaced_old_register: false,
            is_directory_restored: false,
            conflict_start: None,
        })
    }

    async fn repeat_attempts(&mut self) -> Result<Writer, SourceError> {
        self.node
            .prepare_start()
            .or_else(|error| if self.needs_repair() { Ok(()) } else { Err(error) })?;
        let mut failure_count = 0;
        loop {
            let needed_repair = self.needs_repair();
            match self.run_attempt().await {
                Ok(writer) => return Ok(writer),
                Err(StartError::Wait(reason)) => self.source.set_wait_reason(reason),
                Err(StartError::Fatal(_)) if self.needs_repair() && !needed_repair => {}
                Err(StartError::Fatal(error)) => return Err(error),
            }
            sleep(RETRY_BACKOFF.compute_delay(failure_count)).await;
            failure_count += 1;
        }
    }

    async fn run_attempt(&mut self) -> Result<Writer, StartError> {
        let (register, receipt) = self.read_register().await?;
        self.source.withdraw_register().await?;
        self.is_directory_restored |= self.node.is_directory_restored();
        let mut is_register_suspect = self.is_directory_restored;
        let log = self.store.read_head().unwrap_or_default();
        let needs_restore = is_register_suspect
            && (self.source.options.config.enabled || !register.segments.is_empty())
            && (log.tail.index == 0
                || receipt
                    .is_some_and(|item| matches!(self.node.contains_receipt(item), Ok(false))));
        // The seals would wait for a segment that the lost ones have replaced.
        if is_register_suspect {
            self.source.append_lost_segments(&register, log, needs_restore, false).await?;
        }
        let mut seals = Seals::new(self.source, &register);
        let mut startup = Startup::new(register, self.is_fenced);
        loop {
            self.source.apply_declared_losses(&mut startup);
            let has_receipt = receipt.map_or(Ok(true), |item| self.node.contains_receipt(item));
            let local = self.read_local_state(matches!(has_receipt, Ok(true)));
            self.source.remove_answered_mirrors(&startup, local);
            let epoch = startup.register().epoch;
            let step = startup.choose_step(local);
            if step != StartStep::Seal {
                if std::mem::take(&mut is_register_suspect) {
                    self.source
                        .append_lost_segments(startup.register(), log, needs_restore, true)
                        .await?;
                }
                self.source.set_awaited_mirrors(&startup, local);
            }
            match step {
                StartStep::Seal => seals.receive_answer(&mut startup, local).await?,
                StartStep::Fence => {
                    let result = self.call_directory(MirrorOperation::RaiseEpoch { epoch }).await?;
                    self.is_fenced = startup.handle_fence(result.register);
                    if !self.is_fenced {
                        return Err(StartError::Wait(REGISTER_CHANGED.into()));
                    }
                }
                StartStep::Restore { adoption, prefix } => {
                    // After a declared loss, the mirrors' copy may lack the receipt too.
                    let is_outdated =
                        matches!(has_receipt, Ok(false)) && !startup.has_declared_loss();
                    self.restore_store(&startup, local, prefix, adoption, is_outdated).await?
                }
                StartStep::Repair(adoption) => self.repair_store(&startup, adoption).await?,
                StartStep::Continue(adoption) => {
                    return self.continue_log(&startup, adoption).await;
                }
                StartStep::ContinueWithoutSegment | StartStep::ClearRegister { .. }
                    if self.store.database.get_partial_files().is_some() =>
                {
                    return Err(StartError::Wait(RESTORE_UNFINISHED.into()));
                }
                StartStep::ContinueWithoutSegment => return self.start_register(epoch).await,
                StartStep::ClearRegister { epoch: known_epoch } => {
                    self.has_replaced_old_register = known_epoch > epoch;
                    return self.clear_register(known_epoch).await;
                }
                StartStep::KeepBothCopies => {
                    self.source.withdraw_declared_losses();
                    return Err(StartError::Wait(COPIES_DIFFER.into()));
                }
                StartStep::ReportRollback => {
                    has_receipt?;
                    if self.source.withdraw_declared_losses() {
                        return Err(StartError::Wait(DECLARATION_REFUSED.into()));
                    }
                    self.store.log.as_ref().map_err(Clone::clone)?;
                    let receipt = receipt.expect("the store lacks the receipt");
                    return Err(SourceError::Rollback(receipt.record).into());
                }
            }
        }
    }

    async fn read_register(
        &mut self,
    ) -> Result<(MirrorRegister, Option<Signed<Receipt>>), StartError> {
        let MirrorOperationResult { register, receipt, has_running_copy, .. } =
            self.call_directory(MirrorOperation::Read).await?;
        let config = &self.source.options.config;
        if !config.enabled && !config.discard_copies && !register.segments.is_empty() {
            return Err(SourceError::StillMirrored.into());
        } else if has_running_copy {
            if self.conflict_start.get_or_insert_with(Instant::now).elapsed() > CONFLICT_TIMEOUT {
                return Err(SourceError::RunningCopy.into());
            }
            return Err(StartError::Wait(
                "another process has just renewed this relay's lease".into(),
            ));
        }
        self.conflict_start = None;
        Ok((register, receipt))
    }

    fn read_local_state(&self, has_receipt: bool) -> LocalState {
        LocalState {
            log: self.store.read_head(),
            has_unmirrored_commits: self.store.has_unmirrored_commits(),
            has_receipt,
            needs_repair: self.needs_repair(),
            has_lost_tail: self.store.log.is_err(),
        }
    }

    /// Also returns, with an incomplete store, if the operator declares a loss meanwhile.
    async fn restore_store(
        &mut self,
        startup: &Startup,
        local: LocalState,
        prefix: Option<LogPosition>,
        adoption: Adoption,
        is_outdated: bool,
    ) -> Result<(), StartError> {
        let (register, start_time) = (startup.register(), Instant::now());
        let declaration = self.source.wait_for_declaration();
        let restore = self.restorer.restore_store(
            &mut self.store,
            register,
            prefix,
            adoption,
            &[],
            is_outdated,
        );
        match restore.await {
            Ok(()) | Err(RestoreError::Interrupted) => Ok(()),
            Err(RestoreError::Fatal(error)) => Err(error.into()),
            // The earlier state may no longer exist, because newer parts have replaced it.
            Err(_) if startup.has_declared_loss() => {
                self.source.withdraw_declared_losses();
                Err(StartError::Wait(DECLARATION_REFUSED.into()))
            }
            Err(error) => {
                let reason = format!(
                    "the data directory cannot be restored yet: {error}. {}",
                    describe_options(startup, local)
                );
                if matches!(error, RestoreError::Read(..)) {
                    self.source.set_wait_reason(reason.clone());
                    let pause =
                        (start_time.elapsed() * 4).clamp(MIN_RESTORE_PAUSE, MAX_RESTORE_PAUSE);
                    let _ = timeout(pause, declaration).await;
                }
                Err(StartError::Wait(reason))
            }
        }
    }

    /// The undamaged rows are current, so the relay serves them if it cannot do better.
    async fn repair_store(
        &mut self,
        startup: &Startup,
        adoption: Adoption,
    ) -> Result<(), StartError> {
        self.has_tried_repair = true;
        let records = self.list_local_records(adoption).await.unwrap_or_default();
        let repair = self.restorer.restore_store(
            &mut self.store,
            startup.register(),
            None,
            adoption,
            &records,
            false,
        );
        if let Err(error) = repair.await {
            self.store.database.check_failure()?;
            tracing::error!(%error, "cannot repair the damaged store from a mirror");
        }
        Ok(())
    }

    async fn continue_log(
        &mut self,
        startup: &Startup,
        adoption: Adoption,
    ) -> Result<Writer, StartError> {
        let records = self.list_local_records(adoption).await;
        self.store.run_blocking(LocalStore::replace_damaged_log).await?;
        if !self.source.options.config.enabled {
            return self.clear_register(startup.register().epoch).await;
        }
        let rules = startup.create_source(adoption, rand::random());
        self.first_segment.register_segment(rules, startup.register(), records).await
    }

    /// Returns the records of `adoption` that are on the local disk only, if the log still has them.
    async fn list_local_records(&mut self, adoption: Adoption) -> Option<Vec<Record>> {
        let (chain_key, Adoption { mirrored, base, .. }) =
            (self.source.chain_key.clone(), adoption);
        self.store.run_blocking(move |store| store.list_records(&chain_key, mirrored, base)).await
    }

    /// Continues a log of which the register at `epoch` lists no copy.
    async fn start_register(&mut self, epoch: u64) -> Result<Writer, StartError> {
        let tail = self.store.run_blocking(LocalStore::continue_chain).await?;
        let rules = Source::without_segment(create_writer_id(epoch, rand::random()), epoch, tail);
        let register = MirrorRegister { epoch, segments: Vec::new() };
        if rules.is_unmirrored() || !self.source.options.config.enabled {
            return Ok(Writer { rules, register, mirrors: Vec::new() });
        }
        self.first_segment.register_segment(rules, &register, Some(Vec::new())).await
    }

    /// The next attempt continues from the resulting register.
    async fn clear_register(&self, epoch: u64) -> Result<Writer, StartError> {
        self.call_directory(MirrorOperation::Clear { epoch }).await?;
        Err(StartError::Wait(REGISTER_CLEARED.into()))
    }

    /// A takeover that starts after the call makes this attempt's proposal fail.
    async fn call_directory(
        &self,
        operation: MirrorOperation,
    ) -> Result<MirrorOperationResult, SourceError> {
        let result = self.source.call_directory(operation).await?;
        if result.takeover_phase != TakeoverPhase::Inactive {
            self.node.suspend_service();
        }
        Ok(result)
    }

    fn needs_repair(&self) -> bool {
        !self.has_tried_repair && self.store.database.has_found_damage()
    }
}

pub(crate) const REGISTER_CHANGED: &str = "the mirror register changed during the start";
const REGISTER_CLEARED: &str =
    "the data directory contains every commit of its mirrors, whose copies are discarded";
const RESTORE_UNFINISHED: &str =
    "the mirrors' copies are replaced once the restore has read all of them";
const COPIES_DIFFER: &str = "the data directory may hold saved messages that the available mirrors \
                             lack, so it is not replaced. To restore from them nevertheless, start \
                             with another, empty data_directory";
const DECLARATION_REFUSED: &str = "the mirror that was declared lost has the only copy of saved \
                                   messages, so the relay keeps waiting for it";
/// After a power loss the directory needs 2.5 s to notice that the previous process has ended.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(5);
/// Within these limits, failed downloads take a fifth of the time.
const MIN_RESTORE_PAUSE: Duration = Duration::from_secs(1);
const MAX_RESTORE_PAUSE: Duration = Duration::from_secs(30);
