//! A mirror's part in a takeover: it admits the exporter, and records the tails of silent sources.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use vireo_mirror_rules::MaskKey;
use vireo_protocol::directory::{Consistency, ReadRelay};
use vireo_protocol::mirror::{MirrorKind, MirrorRefusal, MirrorRegister, MirrorRequest};
use vireo_protocol::takeover::{ExportOffer, ReadTakeover, RecordTail, SetExportConsent};
use vireo_protocol::{RelayId, Signed};

use crate::connection::Connection;
use crate::service::Service;

impl Connection<'_> {
    /// Makes the connection act on the data of `relay`, if its client is that relay's exporter.
    pub async fn start_export(&mut self, relay: RelayId) -> Result<(), MirrorRefusal> {
        let takeover = self.service.call_directory(ReadTakeover(relay)).await;
        let takeover = takeover.filter(|takeover| takeover.exporter == Some(self.source));
        let detail =
            format!("the directory does not confirm the client as the exporter of {relay}");
        self.export_epoch = Some(takeover.ok_or(MirrorRefusal::Invalid(detail))?.register_epoch);
        self.source = relay;
        // A revocation that preceded the takeover takes effect before the exporter reads.
        self.service.read_register(relay, Consistency::Linearizable).await;
        Ok(())
    }

    /// Returns this relay's consent to export the client, unless this relay is closing.
    pub fn sign_export_offer(
        &self,
        mask_key: MaskKey,
    ) -> Result<Signed<ExportOffer>, MirrorRefusal> {
        let shared = &self.service.shared;
        if shared.options.kind != MirrorKind::Relay || shared.node_needs.lock().is_closing {
            return Err(MirrorRefusal::Invalid("the node is not a relay, or is closing".into()));
        }
        let key = &shared.options.key;
        let offer = ExportOffer {
            exporter: key.to_id(),
            relay: self.source,
            encrypted_mask_key: mask_key.encrypt(key),
        };
        Ok(key.sign(shared.options.directory.get_federation().id, offer))
    }

    /// Returns whether the client acts on its own data, and may use this mirror for that.
    pub fn may_write(&self) -> bool {
        self.export_epoch.is_none() && (self.service.shared.options.is_allowed)(self.source)
    }

    /// An exporter only reads, and cannot seal the segments of a relay that has returned.
    pub fn authorize_request(&self, request: &MirrorRequest) -> Result<(), MirrorRefusal> {
        match (self.export_epoch, request) {
            _ if self.may_write() => Ok(()),
            (None, MirrorRequest::Export(_)) => Ok(()),
            (
                Some(_),
                MirrorRequest::GetOffer
                | MirrorRequest::ListSegments
                | MirrorRequest::Read(..)
                | MirrorRequest::ReadPages { .. },
            ) => Ok(()),
            (Some(export_epoch), &MirrorRequest::Seal { epoch }) if epoch < export_epoch => Ok(()),
            _ => Err(MirrorRefusal::Invalid("an exporter cannot change the relay's data".into())),
        }
    }
}

/// Records the tail of each source that has no connection, once after each of its disconnections.
pub(crate) async fn record_silent_tails(service: &Service) -> Infallible {
    let mut handled_times = HashMap::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        let sources = service.disk.borrow().rules.catalog().list_sources();
        handled_times.retain(|source, _| sources.binary_search(source).is_ok());
        for source in sources {
            if let Some(time) = service.get_silence_start(source)
                && handled_times.get(&source) != Some(&time)
                && service.record_tail(source).await.is_some()
            {
                handled_times.insert(source, time);
            }
        }
    }
}

impl Service {
    /// Returns whether `client` recently was the exporter of a relay whose data is here.
    pub async fn is_exporter(&self, client: RelayId) -> bool {
        let sources = self.disk.borrow().rules.catalog().list_sources();
        for relay in sources {
            let record = self
                .call_directory(ReadRelay { relay, consistency: Consistency::Stale })
                .await
                .flatten();
            if record.is_some_and(|record| record.exporter == Some(client)) {
                return true;
            }
        }
        false
    }

    /// Tells the directory whether this relay would export `source`, if it stores a segment that
    /// `register` lists. Returns `None` if it must be repeated.
    pub async fn report_export_consent(
        &self,
        source: RelayId,
        register: &MirrorRegister,
    ) -> Option<()> {
        let options = &self.shared.options;
        let is_stored = |id| self.disk.borrow().rules.catalog().get_epoch((source, id)).is_some();
        if options.kind != MirrorKind::Relay
            || !register.segments.iter().any(|segment| is_stored(segment.id))
        {
            return Some(());
        }
        self.call_directory(SetExportConsent {
            relay: source,
            has_consent: (options.is_allowed)(source),
        })
        .await
    }

    /// Returns `None` if it must be repeated. A source needs the directory to continue after the
    /// seal, so nothing is sealed during an outage of the directory.
    async fn record_tail(&self, source: RelayId) -> Option<()> {
        let register = self.read_register(source, Consistency::Linearizable).await?;
        self.get_silence_start(source)?;
        let boot_id = self.disk.borrow().rules.boot_id();
        let Some(segment) = register.segments.last() else { return Some(()) };
        if segment.mirrors.iter().any(|mirror| mirror.boot_id == boot_id) {
            self.disk.borrow_mut().rules.seal_segments(source, segment.epoch);
            self.save_seals().ok()?;
            self.disk.borrow_mut().sync().ok()?;
            let summaries = self.disk.borrow().rules.catalog().list_segments(source);
            let summary = summaries.iter().find(|summary| summary.id == segment.id);
            let tail = summary.and_then(|summary| summary.tail);
            self.call_directory(RecordTail { relay: source, segment: segment.id, boot_id, tail })
                .await?;
            tracing::info!(relay = %source, "recorded the end of a silent relay's log");
        }
        Some(())
    }

    fn get_silence_start(&self, source: RelayId) -> Option<Instant> {
        self.update_client(source, |client| {
            let is_silent =
                client.connections.is_empty() && client.active_at.elapsed() >= SILENCE_TIMEOUT;
            is_silent.then_some(client.active_at)
        })
    }
}

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A running source replaces a mirror that it cannot reach within about a second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
