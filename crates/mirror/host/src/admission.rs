//! Which clients may connect, and which segments they may write.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use vireo_protocol::directory::{Admission, Consistency};
use vireo_protocol::mirror::{MirrorRefusal, MirrorRegister, SegmentHandle};
use vireo_protocol::{Blob, MIRROR_PROTOCOLS, RelayId};
use vireo_transport::Accepted;

use crate::connection::serve_connection;
use crate::service::Service;

/// The volatile state of a relay that has a segment or a connection.
pub(crate) struct Client {
    /// Oldest first.
    pub connections: VecDeque<CancellationToken>,
    /// When it last trimmed a segment, or opened or closed a connection.
    pub active_at: Instant,
    /// Whether it has opened a segment since it last had no connection.
    pub is_writing: bool,
    /// What its writer has left for its next process.
    pub note: Option<Blob>,
    registration: Option<Registration>,
}

/// The directory's last answer about a relay.
#[derive(Clone, Copy)]
struct Registration {
    is_admitted: bool,
    epoch: u64,
    read_at: Instant,
}

impl Service {
    pub fn update_client<T>(&self, relay: RelayId, update: impl FnOnce(&mut Client) -> T) -> T {
        update(self.clients.borrow_mut().entry(relay).or_insert_with(|| Client {
            connections: VecDeque::new(),
            active_at: Instant::now(),
            is_writing: false,
            note: None,
            registration: None,
        }))
    }

    pub fn has_other_writer(&self, source: RelayId) -> bool {
        self.clients.borrow().iter().any(|(&relay, client)| client.is_writing && relay != source)
    }

    /// Notes that the register of `source` is likely to change.
    pub fn record_activity(&self, source: RelayId) {
        self.update_client(source, |client| client.active_at = Instant::now());
    }

    pub async fn admit_connection(self: Rc<Self>, accepted: Accepted) {
        let source = RelayId(accepted.peer_key);
        if !self.is_authorized(source).await {
            return tracing::debug!(relay = %source, "refused a mirror connection");
        }
        let is_old_release = MIRROR_PROTOCOLS.get_version(accepted.alpn_name()) < Some(4);
        let closing = CancellationToken::new();
        self.update_connections(source, |connections| {
            // The oldest connection may belong to a process that has lost power.
            if connections.len() >= MAX_SOURCE_CONNECTION_COUNT {
                connections[0].cancel();
            }
            connections.push_back(closing.clone());
        });
        tokio::select! {
            biased;
            () = closing.cancelled() => {}
            never = self.seal_resumed_segments(source), if is_old_release => match never {},
            result = serve_connection(&self, source, accepted.stream) => if let Err(error) = result {
                tracing::debug!(relay = %source, "closed a mirror connection: {error:#}");
            },
        }
        self.update_connections(source, |_| closing.cancel());
    }

    /// A source of release ae6e30d leaves a resumed segment only when it is sealed, and needs the
    /// directory for that.
    async fn seal_resumed_segments(&self, source: RelayId) -> Infallible {
        while self.disk.borrow().rules.has_resumed_segment(source) {
            sleep(MAX_REGISTRATION_AGE).await;
            if self.read_register(source, Consistency::Linearizable).await.is_some() {
                self.disk.borrow_mut().rules.seal_resumed_segments(source);
            }
        }
        std::future::pending().await
    }

    /// Returns the register of `relay`, if the directory answers. Closes the relay's connections
    /// unless it is admitted.
    pub async fn read_register(
        &self,
        relay: RelayId,
        consistency: Consistency,
    ) -> Option<MirrorRegister> {
        let was_revoked = self.get_registration(relay).is_some_and(|known| !known.is_admitted);
        let directory = self.shared.options.directory.clone();
        let read = async move {
            let answer = directory.read_mirror_register(relay, consistency).await.ok()?;
            // A lagging node neither refuses a new relay nor undoes a revocation.
            let is_revoked = !matches!(answer, Some((Admission::Admitted, _)));
            if consistency == Consistency::Stale && is_revoked != was_revoked {
                return directory
                    .read_mirror_register(relay, Consistency::Linearizable)
                    .await
                    .ok()?;
            }
            answer
        };
        let read_at = Instant::now();
        let (admission, register) = self.shared.runtime.spawn(read).await.ok()??;
        let (is_admitted, epoch) = (admission == Admission::Admitted, register.epoch);
        self.update_client(relay, |client| {
            if client.registration.is_none_or(|known| known.read_at <= read_at) {
                client.registration = Some(Registration { is_admitted, epoch, read_at });
                if !is_admitted {
                    client.connections.iter().for_each(CancellationToken::cancel);
                    self.disk.borrow_mut().rules.close_segments(relay);
                }
            }
        });
        Some(register)
    }

    /// Refuses a new segment whose epoch the register is not about to reach, because a mirror could
    /// never delete it.
    pub async fn check_epoch(
        &self,
        source: RelayId,
        handle: SegmentHandle,
    ) -> Result<(), MirrorRefusal> {
        let is_accepted = || {
            let disk = self.disk.borrow();
            let catalog = disk.rules.catalog();
            catalog.get_epoch((source, handle.id)) >= Some(handle.epoch) || {
                let known_epoch = self.get_registration(source).map(|known| known.epoch);
                let known_epoch = known_epoch.or_else(|| catalog.find_last_epoch(source));
                known_epoch >= Some(handle.epoch.saturating_sub(MAX_EPOCH_LEAD))
            }
        };
        if is_accepted() {
            return Ok(());
        }
        self.read_register(source, Consistency::Linearizable).await;
        let detail =
            format!("epoch {} is more than {MAX_EPOCH_LEAD} above the register's", handle.epoch);
        is_accepted().then_some(()).ok_or(MirrorRefusal::Invalid(detail))
    }

    /// A restart forgets revocations, so a source can harm its older segments only once the
    /// directory has confirmed its admission.
    pub async fn check_admission(&self, source: RelayId) -> Result<(), MirrorRefusal> {
        self.refresh_registration(source, self.get_registration(source).is_none()).await;
        match self.get_registration(source) {
            Some(Registration { is_admitted: true, .. }) => Ok(()),
            _ => Err(MirrorRefusal::Invalid(
                "the directory does not confirm the relay's admission".into(),
            )),
        }
    }

    /// A relay whose data is here can connect during an outage of the directory.
    async fn is_authorized(&self, source: RelayId) -> bool {
        let permit = self.authorizations.try_acquire();
        if !(self.shared.options.is_allowed)(source) {
            return permit.is_ok() && self.is_exporter(source).await;
        }
        let has_data = self.disk.borrow().rules.catalog().has_source(source);
        if permit.is_ok() {
            self.refresh_registration(source, !has_data).await;
        }
        self.get_registration(source).map_or(has_data, |known| known.is_admitted)
    }

    /// Reads the register unless the last read is recent. Waits only briefly, unless `is_required`.
    async fn refresh_registration(&self, relay: RelayId, is_required: bool) {
        let age = self.get_registration(relay).map(|known| known.read_at.elapsed());
        if age.is_none_or(|age| age >= MAX_REGISTRATION_AGE) {
            let duration = if is_required { Duration::MAX } else { DIRECTORY_TIMEOUT };
            let _ = timeout(duration, self.read_register(relay, Consistency::Stale)).await;
        }
    }

    fn get_registration(&self, relay: RelayId) -> Option<Registration> {
        self.clients.borrow().get(&relay)?.registration
    }

    fn update_connections(
        &self,
        source: RelayId,
        update: impl FnOnce(&mut VecDeque<CancellationToken>),
    ) {
        self.update_client(source, |client| {
            update(&mut client.connections);
            client.connections.retain(|connection| !connection.is_cancelled());
            client.is_writing &= !client.connections.is_empty();
        });
        self.record_activity(source);
    }
}

/// Appends, maintenance and a probe, and the same again during a switch. A restore adds five.
const MAX_SOURCE_CONNECTION_COUNT: usize = 11;
/// A source is one epoch ahead at most. The margin spares a switch the read of the register.
const MAX_EPOCH_LEAD: u64 = 16;
const MAX_REGISTRATION_AGE: Duration = Duration::from_secs(1);
/// Below the time after which a start turns to another mirror.
const DIRECTORY_TIMEOUT: Duration = Duration::from_millis(400);
