//! Decides which nodes of a relay a connection attempt dials, and when.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use vireo_protocol::RelayDescriptor;

use super::RelayUrl;
use super::transport::race_attempts;
use crate::platform::time::timeout;

/// The nodes that an attempt may dial.
#[derive(Clone, Copy)]
pub(super) enum NodeChoice<'a> {
    Any,
    /// All but one that has failed.
    Except(&'a RelayUrl),
    /// The one that another node has named as the leader.
    Named(&'a RelayUrl),
}

impl<'a> NodeChoice<'a> {
    /// Returns the node that probably leads, and the others.
    pub fn order_urls(
        self,
        urls: &'a [RelayUrl],
        last_leader_url: Option<&'a RelayUrl>,
    ) -> (Option<&'a RelayUrl>, Vec<&'a RelayUrl>) {
        let excluded_url = match self {
            Self::Any => None,
            Self::Except(url) => Some(url),
            Self::Named(url) => return (Some(url), Vec::new()),
        };
        let allowed_urls = urls.iter().filter(|&url| Some(url) != excluded_url);
        let (first_urls, other_urls): (Vec<_>, _) =
            allowed_urls.partition(|&url| Some(url) == last_leader_url);
        (first_urls.first().copied(), other_urls)
    }
}

/// Returns the valid `client_urls`, each pinned to the relay's id.
pub(super) fn parse_client_urls(descriptor: &RelayDescriptor) -> Vec<RelayUrl> {
    let parse_url = |text: &String| {
        let mut url: RelayUrl = text.parse().ok()?;
        url.relay = Some(descriptor.relay);
        Some(url)
    };
    descriptor.client_urls.iter().filter_map(parse_url).collect()
}

/// Starts `others` once `first` has failed or taken [`HEAD_START`], so that a busy leader does not
/// triple the handshakes. Returns the first success or the last error, or `None` without an attempt.
pub(super) async fn race_after_head_start<T, E, Attempt: Future<Output = Result<T, E>>>(
    first: Option<Attempt>,
    others: Vec<Attempt>,
) -> Option<Result<T, E>> {
    let others = pin!(race_attempts(others));
    let Some(mut first) = first.map(Box::pin) else { return others.await };
    let result = match timeout(HEAD_START, &mut first).await {
        Ok(result) => Either::Left((result, others)),
        Err(_) => select(first, others).await,
    };
    match result {
        Either::Left((Ok(value), _)) | Either::Right((Some(Ok(value)), _)) => Some(Ok(value)),
        Either::Left((error, others)) => others.await.or(Some(error)),
        Either::Right((_, first)) => Some(first.await),
    }
}

const HEAD_START: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn other_nodes_are_dialed_after_a_failure_or_the_head_start() {
        let run_attempt = |(delay_ms, result): (u64, Result<u8, u8>)| async move {
            sleep(Duration::from_millis(delay_ms)).await;
            result
        };
        for (first, other, expected) in [
            ((900, Ok(1)), Some((10, Ok(2))), (Ok(1), 900)),
            ((20, Err(1)), Some((10, Ok(2))), (Ok(2), 30)),
            ((5000, Ok(1)), Some((10, Ok(2))), (Ok(2), 1010)),
            ((5000, Ok(1)), Some((10, Err(2))), (Ok(1), 5000)),
            ((1005, Err(1)), Some((10, Err(2))), (Err(2), 1010)),
            ((20, Err(1)), None, (Err(1), 20)),
        ] {
            let (start_time, others) = (Instant::now(), Vec::from_iter(other.map(run_attempt)));
            let result = race_after_head_start(Some(run_attempt(first)), others).await;
            assert_eq!((result.unwrap(), start_time.elapsed().as_millis()), expected);
        }
    }
}
