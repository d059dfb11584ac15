//! The relays that depend on a mirror.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vireo_directory_client::DirectoryClient;
use vireo_protocol::RelayId;
use vireo_protocol::directory::{Consistency, ReadClaimDelay};
use vireo_protocol::mirror::{MirrorAddress, Segment};
use vireo_protocol::takeover::{ReadTakeover, TakeoverPhase};

/// Returns the relays that commit to the mirror, or are down and have data there that no takeover has moved.
///
/// A running relay leaves a mirror that has stopped or drains, which `should_wait` waits for.
pub(crate) async fn list_dependent_relays(
    client: &DirectoryClient,
    is_mirror: impl Fn(&MirrorAddress) -> bool,
    ignored_relays: &[RelayId],
    should_wait: bool,
) -> Result<Vec<RelayId>> {
    let start_time = Instant::now();
    let mut relays = Vec::from_iter(client.list_relays().await?.iter().map(|record| record.relay));
    relays.retain(|relay| !ignored_relays.contains(relay));
    loop {
        let reads = stream::iter(relays).map(async |relay| {
            anyhow::Ok(is_dependent(client, relay, &is_mirror).await?.then_some(relay))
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

async fn is_dependent(
    client: &DirectoryClient,
    relay: RelayId,
    is_mirror: impl Fn(&MirrorAddress) -> bool,
) -> Result<bool> {
    let register = client.read_mirror_register(relay, Consistency::Linearizable).await?;
    let segments = register.map(|(_, register)| register.segments).unwrap_or_default();
    let lists_mirror =
        |segment: &Segment| segment.mirrors.iter().any(|listed| is_mirror(&listed.address));
    if !segments.iter().any(lists_mirror) {
        return Ok(false);
    }
    let takeover = client.execute_request(ReadTakeover(relay)).await?;
    // A running relay has its own disk, and can list a former mirror indefinitely. The directory
    // counts silence only at intervals, but defers claims at once.
    let has_left =
        segments.last().is_some_and(|last| !last.mirrors.is_empty() && !lists_mirror(last))
            && (takeover.phase, takeover.silence_ms) == (TakeoverPhase::Inactive, 0)
            && client.execute_request(ReadClaimDelay(relay)).await? == 0;
    Ok(!has_left && takeover.phase != TakeoverPhase::Complete)
}

const SWITCH_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_READ_COUNT: usize = 64;
