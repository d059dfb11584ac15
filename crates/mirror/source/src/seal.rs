//! A start's wait for the mirrors of the last segment, and the operator's declarations of loss.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::timeout;
use vireo_mirror_rules::{LocalState, Startup};
use vireo_protocol::mirror::{
    MirrorAddress, MirrorRegister, MirrorRequest, SegmentId, SegmentSummary,
};

use crate::MirrorSource;
use crate::client::MirrorError;
use crate::start::StartError;

/// The mirrors of the register's last segment that a start depends on, by their index in it.
#[derive(Default)]
pub(crate) struct AwaitedMirrors {
    segment: Option<SegmentId>,
    awaited: BTreeMap<usize, MirrorAddress>,
    declared_lost: BTreeMap<usize, MirrorAddress>,
    /// Mirrors that may hold segments which a restored directory has lost, and do not answer.
    unanswered: Vec<MirrorAddress>,
    /// Those of them that are declared lost.
    ignored: Vec<MirrorAddress>,
}

impl MirrorSource {
    /// Lets a start continue without the last segment's records on the mirrors that it is waiting
    /// for, and returns those. It has no effect if a record is known to have been confirmed.
    pub fn declare_awaited_mirrors_lost(&self) -> Vec<MirrorAddress> {
        let mut addresses = Vec::new();
        self.awaited_mirrors.send_if_modified(|mirrors| {
            addresses.extend(mirrors.awaited.values().cloned());
            mirrors.declared_lost.append(&mut mirrors.awaited);
            addresses.extend(mirrors.unanswered.iter().cloned());
            mirrors.ignored.append(&mut mirrors.unanswered);
            !addresses.is_empty()
        });
        addresses
    }

    /// Returns a future that resolves at the first declaration after this call.
    pub(crate) fn wait_for_declaration(&self) -> impl Future<Output = ()> + use<> {
        let mut declarations = self.awaited_mirrors.subscribe();
        async move { _ = declarations.changed().await }
    }

    /// Passes the declarations about the last segment to `startup`, and forgets any others.
    pub(crate) fn apply_declared_losses(&self, startup: &mut Startup) {
        let segment = startup.register().segments.last().map(|segment| segment.id);
        self.update_awaited_mirrors(|mirrors| {
            if mirrors.segment != segment {
                *mirrors = AwaitedMirrors { segment, ..AwaitedMirrors::default() };
            }
            mirrors.declared_lost.keys().for_each(|&index| startup.handle_declared_loss(index));
        });
    }

    /// Replaces the mirrors that a declaration covers. Call it only once the start depends on them:
    /// each attempt briefly awaits running mirrors too.
    pub(crate) fn set_awaited_mirrors(&self, startup: &Startup, local: LocalState) {
        self.update_awaited_mirrors(|mirrors| {
            (mirrors.awaited, mirrors.unanswered) = (list_awaited(startup, local), Vec::new());
        });
    }

    /// Stops awaiting the mirrors on which `startup` no longer depends.
    pub(crate) fn remove_answered_mirrors(&self, startup: &Startup, local: LocalState) {
        let indexes = startup.list_awaited_mirrors(local);
        self.update_awaited_mirrors(|mirrors| {
            mirrors.awaited.retain(|index, _| indexes.contains(index));
        });
    }

    /// Awaits only the first of `failures` whose mirror is not declared lost, and returns it.
    pub(crate) fn await_unanswered_mirror(
        &self,
        mut failures: Vec<(MirrorAddress, MirrorError)>,
    ) -> Option<(MirrorAddress, MirrorError)> {
        self.update_awaited_mirrors(|mirrors| {
            let lost = mirrors.declared_lost.values().chain(&mirrors.ignored);
            failures.retain(|(mirror, _)| lost.clone().all(|lost| lost != mirror));
            mirrors.unanswered = Vec::from_iter(failures.first().map(|item| item.0.clone()));
            if !failures.is_empty() {
                mirrors.awaited.clear();
            }
        });
        failures.into_iter().next()
    }

    pub(crate) fn list_declared_losses(&self) -> Vec<MirrorAddress> {
        self.awaited_mirrors.borrow().declared_lost.values().cloned().collect()
    }

    /// Returns whether there were any.
    pub(crate) fn withdraw_declared_losses(&self) -> bool {
        let has_declaration = !self.awaited_mirrors.borrow().declared_lost.is_empty();
        self.update_awaited_mirrors(|mirrors| mirrors.declared_lost.clear());
        has_declaration
    }

    /// Only a declaration notifies the receivers.
    fn update_awaited_mirrors(&self, update: impl FnOnce(&mut AwaitedMirrors)) {
        self.awaited_mirrors.send_if_modified(|mirrors| {
            update(mirrors);
            false
        });
    }
}

type SealResult = Result<Vec<SegmentSummary>, MirrorError>;

/// The seals of one attempt. None is sent before the first [`Self::receive_answer`].
pub(crate) struct Seals<'a> {
    source: &'a MirrorSource,
    answers: FuturesUnordered<BoxFuture<'a, (usize, SealResult)>>,
    /// Why a mirror that has answered or failed would still be awaited.
    causes: BTreeMap<usize, String>,
}

impl<'a> Seals<'a> {
    pub fn new(source: &'a MirrorSource, register: &MirrorRegister) -> Self {
        let answers = FuturesUnordered::new();
        if let Some(segment) = register.segments.last() {
            for (index, mirror) in segment.mirrors.iter().cloned().enumerate() {
                let request = MirrorRequest::Seal { epoch: segment.epoch };
                let register = register.clone();
                let seal = async move {
                    source
                        .connect_to_copy(&register, &mirror.address)
                        .await?
                        .fetch_segments(request)
                        .await
                };
                answers.push(seal.map(move |result| (index, result)).boxed());
            }
        }
        Self { source, answers, causes: BTreeMap::new() }
    }

    /// Passes the next answer to `startup`, or returns without one after `REPORT_INTERVAL`, so that
    /// a mirror that never completes its answer is reported and can be declared lost.
    pub async fn receive_answer(
        &mut self,
        startup: &mut Startup,
        local: LocalState,
    ) -> Result<(), StartError> {
        match timeout(REPORT_INTERVAL, self.answers.next()).await {
            Ok(Some((index, Ok(summaries)))) => {
                startup.handle_sealed(index, &summaries);
                self.causes.insert(index, "it has lost its copy of the last commits".into());
            }
            Ok(Some((index, Err(error)))) => _ = self.causes.insert(index, error.to_string()),
            Ok(None) => return Err(StartError::Wait(self.begin_wait(startup, local))),
            Err(_) => self.source.set_wait_reason(self.begin_wait(startup, local)),
        }
        Ok(())
    }

    /// Lets the operator declare the awaited mirrors lost, and returns the reason that names them.
    fn begin_wait(&self, startup: &Startup, local: LocalState) -> String {
        self.source.set_awaited_mirrors(startup, local);
        let describe_mirror = |(index, mirror)| match self.causes.get(&index) {
            Some(cause) => format!("{mirror} ({cause})"),
            None => format!("{mirror} ({})", MirrorError::Silent),
        };
        let mirrors: Vec<_> =
            list_awaited(startup, local).into_iter().map(describe_mirror).collect();
        let options = describe_options(startup, local);
        format!("the relay is waiting for {}. {options}", mirrors.join(" and "))
    }
}

/// Tells the operator of a waiting start what it risks. It names `declare-lost` only where that can
/// succeed.
pub(crate) fn describe_options(startup: &Startup, local: LocalState) -> String {
    let awaited_count = startup.list_awaited_mirrors(local).len();
    let segments = startup.register().segments.iter();
    let copy_count: usize = segments.map(|segment| segment.mirrors.len()).sum();
    let state = match local.has_receipt {
        true => "A mirror may hold saved messages that the data directory lacks",
        false => {
            "The data directory is empty, old or damaged, so the mirrors have the only copy: ask \
             their operators to bring them back, and check that data_directory is mounted"
        }
    };
    match awaited_count > 0 && (local.has_receipt || copy_count > awaited_count) {
        true => format!(
            "{state}. If its last commits will never return, `vireo admin mirror declare-lost \
             --yes` continues without those"
        ),
        false => state.to_owned(),
    }
}

fn list_awaited(startup: &Startup, local: LocalState) -> BTreeMap<usize, MirrorAddress> {
    let Some(segment) = startup.register().segments.last() else { return BTreeMap::new() };
    let indexes = startup.list_awaited_mirrors(local).into_iter();
    indexes.map(|index| (index, segment.mirrors[index].address.clone())).collect()
}

const REPORT_INTERVAL: Duration = Duration::from_secs(2);
