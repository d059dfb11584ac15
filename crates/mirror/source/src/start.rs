//! The start of a writer. A crash, an old disk and an empty disk take the same path.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};
use vireo_mirror_rules::{
    Adoption, Cipher, LocalLog, Record, RegisterOutcome, Source, Startup, create_writer_id,
};
use vireo_protocol::mirror::{
    LogPosition, MAX_SEGMENT_COUNT, MirrorAddress, MirrorKind, MirrorOperation,
    MirrorOperationResult, MirrorRegister, MirrorRequest, Segment, SegmentId, SegmentSummary,
};
use vireo_protocol::takeover::TakeoverPhase;
use vireo_protocol::{Receipt, Signed};
use vireo_storage::CommitLog;

use crate::client::{Connection, MirrorError};
use crate::local::LocalStore;
use crate::restore::RefusedCopies;
use crate::survey::OpenMirror;
use crate::transfer::encrypt_frames;
use crate::{MirrorSource, RETRY_BACKOFF, SourceError, SourceNode, run_blocking};

/// A writer whose store holds every confirmed commit.
pub(crate) struct Writer {
    pub log: CommitLog,
    pub rules: Source,
    pub register: MirrorRegister,
    /// The mirrors of the register's last segment; none if the relay is not mirrored yet.
    pub mirrors: Vec<OpenMirror>,
}

/// Why an attempt to start has ended.
pub(crate) enum StartError {
    /// The cause may end by itself.
    Wait(String),
    Fatal(SourceError),
}

impl<E: Into<SourceError>> From<E> for StartError {
    fn from(error: E) -> Self {
        Self::Fatal(error.into())
    }
}

/// The state that the attempts of one start share.
pub(crate) struct Start<'a, N> {
    pub source: &'a MirrorSource,
    node: &'a N,
    /// `None` only while a blocking task uses it.
    pub store: Option<LocalStore>,
    pub refused_copies: RefusedCopies,
    /// Whether this start has tried to replace a store with damaged tables.
    has_tried_repair: bool,
    conflict_start: Option<Instant>,
}

impl MirrorSource {
    pub(crate) async fn start_writer(&self, node: &impl SourceNode) -> Result<Writer, SourceError> {
        let mut start = Start::open(self, node).await?;
        node.prepare_start()
            .or_else(|error| if start.needs_repair() { Ok(()) } else { Err(error) })?;
        let mut failure_count = 0;
        let (rules, register, mirrors) = loop {
            let needed_repair = start.needs_repair();
            match start.run_attempt().await {
                Ok(result) => break result,
                Err(StartError::Wait(reason)) => self.set_wait_reason(reason),
                Err(StartError::Fatal(_)) if start.needs_repair() && !needed_repair => {}
                Err(StartError::Fatal(error)) => return Err(error),
            }
            sleep(RETRY_BACKOFF.compute_delay(failure_count)).await;
            failure_count += 1;
        };
        self.progress.lock().lost_mirrors.clear();
        let LocalStore { log, database, .. } = start.store.expect(STORE_INVARIANT);
        run_blocking(move || database.remove_damaged_files()).await?;
        Ok(Writer { log: log?, rules, register, mirrors })
    }
}

impl<'a, N> Start<'a, N> {
    /// Replays the local log.
    pub async fn open(source: &'a MirrorSource, node: &'a N) -> Result<Self, SourceError> {
        let database = source.options.database.clone();
        let store = Some(run_blocking(|| LocalStore::open(database)).await?);
        Ok(Start {
            source,
            node,
            store,
            refused_copies: RefusedCopies::default(),
            has_tried_repair: false,
            conflict_start: None,
        })
    }

    /// Sends a `Seal` or a `ListSegments`. Returns `None` if the mirror is declared lost.
    pub async fn fetch_segments(
        &self,
        mirror: &MirrorAddress,
        request: MirrorRequest,
    ) -> Result<Option<(Connection, Vec<SegmentSummary>)>, MirrorError> {
        if self.source.progress.lock().lost_mirrors.contains(mirror) {
            return Ok(None);
        }
        let mut connection = self.source.connect(mirror).await?;
        let summaries = connection.fetch_segments(request).await?;
        Ok(Some((connection, summaries)))
    }

    pub fn wait_for_mirrors(&self, failures: Vec<(MirrorAddress, MirrorError)>) -> StartError {
        let mut causes: Vec<_> =
            failures.iter().map(|(mirror, error)| format!("{mirror} ({error})")).collect();
        causes.sort();
        self.source.progress.lock().silent_mirrors =
            failures.into_iter().map(|(mirror, _)| mirror).collect();
        StartError::Wait(format!(
            "the relay is waiting for {}, which may hold saved messages that the data directory \
             lacks. If it will never return, run `vireo admin mirror declare-lost --yes`",
            causes.join(" and ")
        ))
    }

    pub async fn run_on_store<T: Send + 'static>(
        &mut self,
        operation: impl FnOnce(&mut LocalStore) -> T + Send + 'static,
    ) -> T {
        let mut store = self.store.take().expect(STORE_INVARIANT);
        let (result, store) = run_blocking(move || (operation(&mut store), store)).await;
        self.store = Some(store);
        result
    }
}

impl<N: SourceNode> Start<'_, N> {
    async fn run_attempt(
        &mut self,
    ) -> Result<(Source, MirrorRegister, Vec<OpenMirror>), StartError> {
        let (mut register, receipt) = self.read_register().await?;
        let Some(last_segment) = register.segments.last() else {
            self.get_store().log.as_ref().map_err(Clone::clone)?;
            self.check_receipt(receipt)?;
            let tail = match self.get_store().read_tail() {
                Some(local) => local.tail,
                None => self.run_on_store(LocalStore::start_chain).await?,
            };
            let writer_id = create_writer_id(register.epoch, rand::random());
            let rules = Source::without_segment(writer_id, register.epoch, tail);
            if rules.is_unmirrored() {
                return Ok((rules, register, Vec::new()));
            }
            return self.register_segment(rules, &register, Some(Vec::new())).await;
        };
        let local = self.get_store().read_tail().unwrap_or(UNKNOWN_LOG);
        let startup = self.seal_segment(last_segment, local).await?;
        let adoption = startup.choose_log(local).expect("the segment is sealed");
        if adoption.needs_restore(local) && startup.is_in_segment(local) {
            let operation = MirrorOperation::RaiseEpoch { epoch: register.epoch };
            let raised = self.source.call_directory(operation).await?;
            self.handle_takeover_phase(raised.takeover_phase);
            if raised.register.segments.last() != Some(last_segment) {
                return Err(StartError::Wait(REGISTER_CHANGED.into()));
            }
            register = raised.register;
        }
        self.adopt_log(&register, local, adoption).await?;
        self.check_receipt(receipt)?;
        let records =
            self.get_store().list_records(&self.source.chain_key, adoption.mirrored, adoption.base);
        let writer_id = create_writer_id(register.epoch + 1, rand::random());
        let records = records.filter(|_| register.segments.len() < MAX_SEGMENT_COUNT);
        self.register_segment(Source::new(writer_id, register.epoch, adoption), &register, records)
            .await
    }

    async fn read_register(
        &mut self,
    ) -> Result<(MirrorRegister, Option<Signed<Receipt>>), StartError> {
        let MirrorOperationResult { register, receipt, has_running_copy, takeover_phase } =
            self.source.call_directory(MirrorOperation::Read).await?;
        self.handle_takeover_phase(takeover_phase);
        if has_running_copy {
            if self.conflict_start.get_or_insert_with(Instant::now).elapsed() > CONFLICT_TIMEOUT {
                return Err(SourceError::RunningCopy.into());
            }
            return Err(StartError::Wait(
                "another process has just renewed this relay's lease".into(),
            ));
        }
        self.conflict_start = None;
        let epoch = match (self.get_store().read_tail(), receipt) {
            // The directory has been rolled back, so its register must not roll back the relay.
            (Some(local), _) => {
                Some(local.get_writer_epoch()).filter(|&epoch| epoch > register.epoch)
            }
            // The relay last served without mirrors, and stopped before it had cleared its register.
            (None, Some(receipt)) if !register.segments.is_empty() && !self.is_damaged() => {
                self.node.contains_receipt(receipt)?.then_some(register.epoch)
            }
            (None, _) => None,
        };
        if let Some(epoch) = epoch {
            self.check_receipt(receipt)?;
            tracing::warn!("the mirror register is older than the data directory, and is replaced");
            let result = self.source.call_directory(MirrorOperation::Clear { epoch }).await?;
            return Ok((result.register, result.receipt));
        }
        Ok((register, receipt))
    }

    /// If both this disk and a mirror's evidently lack the segment, only the operator may accept
    /// the loss.
    async fn seal_segment(
        &self,
        segment: &Segment,
        local: LocalLog,
    ) -> Result<Startup, StartError> {
        let mut startup = Startup::new(segment.clone());
        let mut answers = FuturesUnordered::new();
        for (index, mirror) in segment.mirrors.iter().enumerate() {
            let request = MirrorRequest::Seal { epoch: segment.epoch };
            answers
                .push(async move { (index, self.fetch_segments(&mirror.address, request).await) });
        }
        let mut failures = Vec::new();
        while !startup.is_sealed() {
            match answers.next().await {
                Some((index, Ok(None))) => startup.handle_sealed(index, None),
                Some((index, Ok(Some((_, summaries))))) => {
                    match summaries.into_iter().find(|summary| summary.id == segment.id) {
                        None if !startup.is_in_segment(local) => {
                            let error = MirrorError::Unsuitable("it has lost its copy".into());
                            failures.push((segment.mirrors[index].address.clone(), error));
                        }
                        summary => startup.handle_sealed(index, summary.and_then(|item| item.tail)),
                    }
                }
                Some((index, Err(error))) => {
                    failures.push((segment.mirrors[index].address.clone(), error))
                }
                None => return Err(self.wait_for_mirrors(failures)),
            }
        }
        self.source
            .progress
            .lock()
            .silent_mirrors
            .retain(|silent| segment.mirrors.iter().all(|mirror| mirror.address != *silent));
        Ok(startup)
    }

    /// Makes the store end at the adopted base, and replaces what is damaged in it.
    async fn adopt_log(
        &mut self,
        register: &MirrorRegister,
        local: LocalLog,
        adoption: Adoption,
    ) -> Result<(), StartError> {
        if adoption.needs_restore(local) {
            let prefix = Some(local.tail).filter(|_| local != UNKNOWN_LOG && !self.needs_repair());
            self.restore_store(register, prefix, adoption).await?;
        } else if self.needs_repair() {
            self.has_tried_repair = true;
            // The undamaged rows are current, so the relay serves them if it cannot do better.
            match self.restore_store(register, None, adoption).await {
                Err(
                    StartError::Wait(reason) | StartError::Fatal(SourceError::Unrestorable(reason)),
                ) => {
                    tracing::error!(reason, "cannot repair the damaged store from a mirror");
                }
                Err(StartError::Fatal(SourceError::Store(error))) => {
                    self.source.options.database.check_failure()?;
                    tracing::error!(%error, "cannot repair the damaged store from a mirror");
                }
                result => result?,
            }
        }
        if self.get_store().log.is_err() {
            self.run_on_store(|store| store.update_without_log(|_| Ok(()))).await?;
        }
        self.source.progress.lock().silent_mirrors.clear();
        Ok(())
    }

    /// Appends the writer's first segment. Its mirrors first get `records`, which are on the local
    /// disk only, or a checkpoint if the log no longer has those.
    async fn register_segment(
        &self,
        mut rules: Source,
        register: &MirrorRegister,
        records: Option<Vec<Record>>,
    ) -> Result<(Source, MirrorRegister, Vec<OpenMirror>), StartError> {
        let (source, id) = (self.source, SegmentId(rand::random()));
        let opening =
            source.open_mirrors(id, rules.next_epoch(), self.list_candidates(register), OPEN_DELAY);
        let mut mirrors = opening.await.map_err(StartError::Wait)?;
        let copies = mirrors.iter_mut().map(|mirror| self.copy_base(mirror, records.as_deref()));
        let copies = try_join_all(copies);
        copies.await.map_err(|error| match error {
            MirrorError::Store(error) => error.into(),
            error => StartError::Wait(format!("cannot copy the last commits to a mirror: {error}")),
        })?;
        rules.handle_base_copied();
        let segment_mirrors = mirrors.iter().map(OpenMirror::to_segment_mirror).collect();
        let segment = rules.propose_segment(id, segment_mirrors, source.options.config.quorum);
        let segment = segment.expect("the base is copied, and nothing else is proposed");
        let operation = source.create_append(segment, records.is_none());
        let register = source.call_directory(operation).await?.register;
        match rules.handle_register(&register) {
            RegisterOutcome::Activated => Ok((rules, register, mirrors)),
            _ => Err(StartError::Wait(REGISTER_CHANGED.into())),
        }
    }

    /// The previous mirrors come first, because they need no backfill.
    fn list_candidates(&self, register: &MirrorRegister) -> Vec<MirrorAddress> {
        let options = &self.source.options;
        let segment = register.segments.iter().rfind(|segment| !segment.mirrors.is_empty());
        let previous = segment.into_iter().flat_map(|segment| &segment.mirrors);
        let mut candidates: Vec<_> = previous.map(|mirror| mirror.address.clone()).collect();
        candidates.retain(|mirror| match mirror.kind {
            MirrorKind::Standalone => {
                options.config.standalone.iter().any(|item| item.address == mirror.address)
            }
            _ => !options.blocklist.contains(&mirror.key),
        });
        self.source.update_candidates();
        let mut others = self.source.placement.lock().list_replacements(&candidates);
        others.retain(|other| !candidates.contains(other));
        [candidates, others].concat()
    }

    async fn copy_base(
        &self,
        mirror: &mut OpenMirror,
        records: Option<&[Record]>,
    ) -> Result<(), MirrorError> {
        let OpenMirror { connection, handle, .. } = mirror;
        match records {
            Some([]) => {}
            Some(records) => {
                for blocks in
                    encrypt_frames(&Cipher::derive(&self.source.options.key, handle.id), records)
                {
                    connection.append_blocks(*handle, blocks).await?;
                }
            }
            None => {
                self.source.set_wait_reason(format!(
                    "the relay is copying its store to {}",
                    mirror.address
                ));
                let database = self.source.options.database.clone();
                run_blocking(move || database.write_checkpoint()).await?;
                let mut next_key = Some(Vec::new());
                while let Some(start_key) = next_key {
                    next_key = self.source.upload_part(connection, *handle, start_key).await?;
                }
            }
        }
        Ok(())
    }

    /// A later takeover makes this attempt's proposal fail.
    fn handle_takeover_phase(&self, phase: TakeoverPhase) {
        if phase != TakeoverPhase::Inactive {
            self.node.suspend_service();
        }
    }

    fn check_receipt(&self, receipt: Option<Signed<Receipt>>) -> Result<(), SourceError> {
        match receipt {
            Some(receipt) if !self.node.contains_receipt(receipt)? => {
                Err(SourceError::Rollback(receipt.record))
            }
            _ => Ok(()),
        }
    }

    fn get_store(&self) -> &LocalStore {
        self.store.as_ref().expect(STORE_INVARIANT)
    }

    fn is_damaged(&self) -> bool {
        self.source.options.database.has_found_damage()
    }

    fn needs_repair(&self) -> bool {
        !self.has_tried_repair && self.is_damaged()
    }
}

/// Stands for a store without a readable position. It equals no base and has no writer.
const UNKNOWN_LOG: LocalLog =
    LocalLog { tail: LogPosition { index: 0, hash: u128::MAX }, writer_id: 0 };
const REGISTER_CHANGED: &str = "the mirror register changed during the start";
const STORE_INVARIANT: &str = "run_on_store returns the store, unless the start is dropped";
/// After a power loss the directory needs 2.5 s to notice that the previous process has ended.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than in a switch, because any mirror but the previous one needs a backfill.
const OPEN_DELAY: Duration = Duration::from_secs(1);
