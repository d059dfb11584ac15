//! After a restore of the directory, a start first returns the segments that only its mirrors know.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use vireo_directory_client::DirectoryError;
use vireo_mirror_rules::{LocalLog, StoredCopy, find_lost_segment};
use vireo_protocol::RelayId;
use vireo_protocol::directory::ListAbsentRelays;
use vireo_protocol::mirror::{
    MirrorAddress, MirrorKind, MirrorOperation, MirrorRegister, MirrorRequest, MirrorResponse,
    SegmentSummary,
};

use crate::MirrorSource;
use crate::client::MirrorError;
use crate::start::StartError;

impl MirrorSource {
    /// Ends the attempt if `register` lacks segments that continue `local`, after appending those.
    /// With `needs_answers`, so does a standalone mirror that does not answer.
    ///
    /// If the store `needs_restore`, every directory node must answer too, and so must the relays that
    /// last mirrored it or that the repair takes over. Otherwise no relay is asked, because an invented
    /// segment would block the start. An empty `register` is that of a new relay, unless the repair has lacked snapshots.
    pub(crate) async fn append_lost_segments(
        &self,
        register: &MirrorRegister,
        local: LocalLog,
        needs_restore: bool,
        needs_answers: bool,
    ) -> Result<(), StartError> {
        let absent_mirrors = match needs_restore {
            true => self
                .list_absent_mirrors()
                .await
                .map_err(|error| StartError::Wait(error.to_string()))?,
            false => None,
        };
        let needs_restore =
            needs_restore && (absent_mirrors.is_some() || !register.segments.is_empty());
        let federation = self.options.directory.get_federation();
        let standalone = self.options.config.standalone.iter();
        let standalone = standalone.map(|item| (MirrorKind::Standalone, item.id, &item.address));
        let nodes = federation.directory_addresses.iter().chain(&self.initial_directory_addresses);
        let nodes = nodes.map(|node| (MirrorKind::Directory, RelayId(federation.id.0), node));
        let mut mirrors = BTreeSet::from_iter(
            standalone.chain(nodes).map(|(kind, key, address)| MirrorAddress {
                kind,
                key,
                address: address.clone(),
            }),
        );
        let segment = register.segments.iter().rfind(|segment| !segment.mirrors.is_empty());
        let listed = segment.filter(|_| needs_restore).into_iter().flat_map(|item| &item.mirrors);
        let listed = listed.map(|mirror| mirror.address.clone());
        mirrors.extend(listed.filter(|mirror| mirror.kind == MirrorKind::Relay));
        mirrors
            .extend(absent_mirrors.into_iter().flatten().filter(|_| !register.segments.is_empty()));
        let requests = Vec::from_iter(mirrors.into_iter().map(|mirror| async move {
            (self.fetch_stored_copies(&mirror, register, local).await, mirror)
        }));
        let (mut copies, mut failures) = (Vec::new(), Vec::new());
        for (result, mirror) in join_all(requests).await {
            match result {
                Ok(stored) => copies.extend(stored),
                Err(_) if mirror.kind == MirrorKind::Directory && !needs_restore => {}
                Err(error) => failures.push((mirror, error)),
            }
        }
        copies.retain(|copy| copy.epoch <= register.epoch + MAX_LOST_EPOCH_COUNT);
        let mut next_segment = find_lost_segment(register, local, &copies);
        if !needs_answers && next_segment.is_none() {
            return Ok(());
        } else if let Some((mirror, error)) = self.await_unanswered_mirror(failures) {
            return Err(StartError::Wait(format!(
                "the directory was restored, and {mirror} ({error}) may hold saved messages that it \
                 does not list. Start that mirror with a current release. If its data is lost, run \
                 `vireo admin mirror declare-lost --yes`"
            )));
        } else if next_segment.is_none() {
            return Ok(());
        }
        let mut epoch = register.epoch;
        while let Some(segment) = next_segment {
            let operation = match segment.epoch == epoch + 1 {
                true => self.create_append(segment, false),
                false => MirrorOperation::RaiseEpoch { epoch },
            };
            let register = self.call_directory(operation).await?.register;
            (epoch, next_segment) = (register.epoch, find_lost_segment(&register, local, &copies));
        }
        Err(StartError::Wait("the relay has returned lost mirror segments to the directory".into()))
    }

    /// Returns the nodes of the other admitted relays in the answer to [`ListAbsentRelays`].
    async fn list_absent_mirrors(&self) -> Result<Option<Vec<MirrorAddress>>, DirectoryError> {
        let (directory, mut mirrors) = (&self.options.directory, Vec::new());
        let Some(relays) = directory.execute_request(ListAbsentRelays).await? else {
            return Ok(None);
        };
        let is_candidate = |relay: &RelayId| {
            *relay != self.options.key.to_id() && !self.options.blocklist.contains(relay)
        };
        for key in relays.into_iter().filter(is_candidate) {
            let descriptor = directory.get_descriptor(key).await?;
            let addresses = descriptor.into_iter().flat_map(|item| item.record.peer_addresses);
            mirrors.extend(addresses.map(|address| MirrorAddress {
                kind: MirrorKind::Relay,
                key,
                address,
            }));
        }
        Ok(Some(mirrors))
    }

    /// Requests the epochs only if the register may have lost a segment.
    async fn fetch_stored_copies(
        &self,
        mirror: &MirrorAddress,
        register: &MirrorRegister,
        local: LocalLog,
    ) -> Result<Vec<StoredCopy>, MirrorError> {
        let mut connection = match mirror.kind {
            MirrorKind::Relay => self.connect_to_copy(register, mirror).await?,
            _ => self.connect(mirror).await?,
        };
        let summaries = connection.fetch_segments(MirrorRequest::ListSegments).await?;
        let mut epochs = Vec::from_iter(register.segments.iter().map(|item| (item.id, item.epoch)));
        let may_be_lost = |summary: &SegmentSummary| {
            summary.tail.is_some_and(|tail| tail.index > local.tail.index)
                && epochs.iter().all(|&(id, _)| id != summary.id)
        };
        if summaries.iter().any(may_be_lost) {
            epochs = match connection.call(MirrorRequest::ListEpochs).await? {
                MirrorResponse::Epochs(epochs) => epochs,
                _ => return Err(MirrorError::UnexpectedResponse),
            };
        }
        let convert_summary = |summary: SegmentSummary| {
            let &(_, epoch) = epochs.iter().find(|&&(id, _)| id == summary.id)?;
            Some(StoredCopy { mirror: mirror.clone(), epoch, summary })
        };
        Ok(summaries.into_iter().filter_map(convert_summary).collect())
    }
}

/// Bounds the directory operations that a mirror's answer can cause.
const MAX_LOST_EPOCH_COUNT: u64 = 1 << 16;
