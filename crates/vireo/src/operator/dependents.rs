//! The relays that depend on a mirror.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vireo_directory_client::DirectoryClient;
use vireo_protocol::RelayId;
use vireo_protocol::directory::Consistency;
use vireo_protocol::mirror::{MirrorAddress, Segment};
use vireo_protocol::takeover::{ReadTakeover, TakeoverPhase};

/// Returns the relays whose register lists the mirror, unless a takeover has moved their data.
///
/// A running relay leaves a mirror that has stopped or drains, and drops its segments once the other
/// copies are complete without them. `should_wait` waits up to `SWITCH_TIMEOUT` for that.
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
) -> Result<bool> {
    let register = client.read_mirror_register(relay, Consistency::Linearizable).await?;
    let segments = register.map(|(_, register)| register.segments).unwrap_or_default();
    let lists_mirror =
        |segment: &Segment| segment.mirrors.iter().any(|listed| is_mirror(&listed.address));
    Ok(segments.iter().any(lists_mirror)
        && client.execute_request(ReadTakeover(relay)).await?.phase != TakeoverPhase::Complete)
}

const SWITCH_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_READ_COUNT: usize = 64;
