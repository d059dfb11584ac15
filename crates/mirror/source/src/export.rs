//! An exporter's restore of another relay's store.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{anyhow, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use vireo_mirror_rules::{Adoption, Cipher, ExportSeal, MaskKey};
use vireo_protocol::mirror::{
    LogPosition, MirrorAddress, MirrorRegister, MirrorRequest, MirrorResponse, Segment, SegmentId,
};
use vireo_protocol::takeover::{
    ExportAssignment, ExportProgress, ReadFallbackExporters, ReportExport,
};
use vireo_protocol::{Blob, RelayId};

use crate::client::MirrorError;
use crate::local::StoreHandle;
use crate::restore::{RestoreError, Restorer};
use crate::{MirrorSource, SourceOptions};

/// What a [`MirrorSource`] needs to read the data of another relay.
pub(crate) struct ExportAccess {
    pub relay: RelayId,
    /// The socket of the exporter's own mirror, which may be unable to reach its public address.
    pub own_socket: SocketAddr,
    keys: HashMap<SegmentId, Blob>,
}

/// Seals the mirrors of the relay that `assignment` names, and restores its store into the empty
/// database of `options`, whose other fields are the exporter's own. The caller checks the receipt.
pub async fn restore_export(
    options: SourceOptions,
    own_socket: SocketAddr,
    assignment: &ExportAssignment,
) -> anyhow::Result<()> {
    let ExportAssignment { takeover, register, .. } = assignment;
    let mut source = Arc::into_inner(MirrorSource::new(options)).expect("the source is not shared");
    let keys = source.unmask_keys(assignment).await?;
    let lacks_key = register
        .segments
        .iter()
        .any(|segment| segment.has_masked_key() && !keys.contains_key(&segment.id));
    source.export = Some(ExportAccess { relay: takeover.relay, own_socket, keys });
    let base = match takeover.base {
        Some(base) => base,
        None => {
            let base = source.seal_for_export(assignment).await?;
            let report = ReportExport(takeover.to_id(), ExportProgress::Sealed(base));
            source.options.directory.execute_request(report).await?.base.unwrap_or(base)
        }
    };
    let adoption = Adoption { base, mirrored: base, writer_id: 0 };
    let mut register = register.clone();
    for segment in &mut register.segments {
        segment.mirrors.retain(|mirror| !takeover.lost_mirrors.contains(&mirror.address));
    }
    let mut store = StoreHandle::open(source.options.database.clone()).await?;
    match Restorer::new(&Arc::new(source))
        .restore_store(&mut store, &register, None, adoption, &[], false)
        .await
    {
        Err(RestoreError::Unreachable(failures)) => {
            Err(create_silence_error(&Vec::from_iter(failures.into_iter().map(|item| item.0))))
        }
        // Without its key, a segment looks damaged.
        Err(RestoreError::Read(..) | RestoreError::Incomplete(_)) if lacks_key => bail!(
            "the exporter lacks the key of a segment that the copy may need. Start the relay, or name \
             one of its fallback exporters with `vireo directory take-over --exporter`"
        ),
        result => Ok(result?),
    }
}

impl MirrorSource {
    /// Returns the cipher with which this source reads `segment`.
    pub(crate) fn get_read_cipher(&self, segment: SegmentId) -> Cipher {
        // An exporter's own key authenticates nothing in a segment whose key was not deposited.
        let key = self.export.as_ref().and_then(|export| export.keys.get(&segment));
        key.and_then(|key| Cipher::from_deposited_key(key, &self.options.key))
            .unwrap_or_else(|| Cipher::derive(&self.options.key, segment))
    }

    /// Returns the deposited keys, without the masked ones unless this relay has made an offer.
    async fn unmask_keys(
        &self,
        ExportAssignment { takeover, register, deposit, .. }: &ExportAssignment,
    ) -> anyhow::Result<HashMap<SegmentId, Blob>> {
        let SourceOptions { key: own_key, directory, .. } = &self.options;
        let mut keys = HashMap::from_iter(deposit.keys.iter().cloned());
        let offers = directory.execute_request(ReadFallbackExporters(takeover.relay)).await?;
        let mask_key =
            offers.iter().find_map(|offer| MaskKey::decrypt(&offer.encrypted_mask_key, own_key));
        for segment in register.segments.iter().filter(|segment| segment.has_masked_key()) {
            if let Some((key, mask_key)) = keys.remove(&segment.id).zip(mask_key) {
                keys.insert(segment.id, mask_key.apply_mask(segment, &key));
            }
        }
        Ok(keys)
    }

    async fn seal_for_export(&self, assignment: &ExportAssignment) -> anyhow::Result<LogPosition> {
        let Some(segment) = assignment.register.segments.last() else {
            bail!("the relay has no mirror")
        };
        let mut seal = ExportSeal::new(segment.clone(), &assignment.deposit.tails);
        let mut answers = FuturesUnordered::new();
        for (index, mirror) in segment.mirrors.iter().enumerate() {
            if assignment.takeover.lost_mirrors.contains(&mirror.address) {
                seal.declare_lost(index);
                continue;
            }
            answers.push(async move {
                (index, self.seal_mirror(&assignment.register, segment, &mirror.address).await)
            });
        }
        let mut silent_mirrors = Vec::new();
        loop {
            if let Some(base) = seal.choose_base(assignment.takeover.is_disk_lost) {
                return Ok(base);
            }
            match answers.next().await {
                Some((index, Ok((boot_id, tail)))) => {
                    seal.handle_sealed(index, Some(boot_id), tail)
                }
                Some((index, Err(_))) => {
                    silent_mirrors.push(segment.mirrors[index].address.clone())
                }
                None if !silent_mirrors.is_empty() => {
                    return Err(create_silence_error(&silent_mirrors));
                }
                None => bail!(
                    "a mirror has restarted or is lost, so only the relay's disk can prove that the \
                     copy is complete. If that disk will never return, run `vireo directory \
                     declare-lost --disk`"
                ),
            }
        }
    }

    /// Returns the mirror's boot id and tail. A connection does not outlast a boot.
    async fn seal_mirror(
        &self,
        register: &MirrorRegister,
        segment: &Segment,
        mirror: &MirrorAddress,
    ) -> Result<(u64, Option<LogPosition>), MirrorError> {
        let mut connection = self.connect_to_copy(register, mirror).await?;
        let MirrorResponse::Offer(offer) = connection.call(MirrorRequest::GetOffer).await? else {
            return Err(MirrorError::UnexpectedResponse);
        };
        let summaries =
            connection.fetch_segments(MirrorRequest::Seal { epoch: segment.epoch }).await?;
        let summary = summaries.iter().find(|summary| summary.id == segment.id);
        Ok((offer.boot_id, summary.and_then(|summary| summary.tail)))
    }
}

fn create_silence_error(mirrors: &[MirrorAddress]) -> anyhow::Error {
    let mut names: Vec<_> = mirrors.iter().map(ToString::to_string).collect();
    names.sort();
    anyhow!(
        "the exporter is waiting for {}. If it will never return, run `vireo directory declare-lost \
         --mirror ADDRESS`",
        names.join(" and ")
    )
}
