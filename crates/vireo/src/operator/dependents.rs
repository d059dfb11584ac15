//! The relays that depend on a mirror.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vireo_directory_client::DirectoryClient;
use vireo_protocol::RelayId;
use vireo_protocol::directory::{Admission, Consistency, ReadRelay};
use vireo_protocol::mirror::{MirrorAddress, Segment};
use vireo_protocol::takeover::{ReadFallbackExporters, ReadTakeover, TakeoverPhase};

/// Returns the relays whose register lists the mirror, or whose takeover needs `exporter`, unless
/// a takeover has moved their data.
///
/// A running relay leaves a mirror that has stopped or drains, and drops its segments once the other
/// copies are complete without them. `should_wait` waits up to `SWITCH_TIMEOUT` for that.
pub(crate) async fn list_dependent_relays(
    client: &DirectoryClient,
    is_mirror: impl Fn(&MirrorAddress) -> bool,
    exporter: Option<RelayId>,
    ignored_relays: &[RelayId],
    should_wait: bool,
) -> Result<Vec<RelayId>> {
    let start_time = Instant::now();
    let mut relays = Vec::from_iter(client.list_relays().await?.iter().map(|record| record.relay));
    relays.retain(|relay| !ignored_relays.contains(relay));
    loop {
        let reads = stream::iter(relays).map(async |relay| {
            anyhow::Ok(is_dependent(client, relay, &is_mirror, exporter).await?.then_some(relay))
        });
        let results: Vec<_> = reads.buffered(MAX_CONCURRENT_READ_COUNT).try_collect().await?;
        relays = results.into_iter().flatten().collect();
        if relays.is_empty() || !should_wait || start_time.elapsed() > SWITCH_TIMEOUT {
            return Ok(relays);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Joins the ids of `relays` with `separator`.
pub(crate) fn join_relay_ids(relays: &[RelayId], separator: &str) -> String {
    Vec::from_iter(relays.iter().map(ToString::to_string)).join(separator)
}

/// Returns the clause that limits the advice to delete the files of a mirror of `relays`.
pub(crate) fn describe_needed_mirror(relays: &[RelayId]) -> String {
    match relays {
        [] => String::new(),
        _ => format!(
            ", but keep mirror/ until each of these relays is `protected` by another mirror: {}",
            join_relay_ids(relays, ", ")
        ),
    }
}

async fn is_dependent(
    client: &DirectoryClient,
    relay: RelayId,
    is_mirror: impl Fn(&MirrorAddress) -> bool,
    exporter: Option<RelayId>,
) -> Result<bool> {
    let register = client.read_mirror_register(relay, Consistency::Linearizable).await?;
    let segments = register.map(|(_, register)| register.segments).unwrap_or_default();
    let lists_mirror = |segment: &Segment| segment.iterate_addresses().any(&is_mirror);
    if segments.is_empty() {
        return Ok(false);
    }
    let takeover = client.execute_request(ReadTakeover(relay)).await?;
    let mut exporters = Vec::from_iter(takeover.exporter);
    // A silent relay cannot replace the only relays that can read its copy.
    if takeover.silence_ms > 0 && segments.iter().any(Segment::has_masked_key) {
        for offer in client.execute_request(ReadFallbackExporters(relay)).await? {
            let request =
                ReadRelay { relay: offer.exporter, consistency: Consistency::Linearizable };
            let record = client.execute_request(request).await?;
            if record.is_some_and(|record| record.admission == Admission::Admitted) {
                exporters.push(offer.exporter);
            }
        }
    }
    let needs_exporter = exporter.is_some_and(|exporter| exporters == [exporter]);
    Ok((needs_exporter || segments.iter().any(lists_mirror))
        && takeover.phase != TakeoverPhase::Complete)
}

const SWITCH_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_READ_COUNT: usize = 64;
