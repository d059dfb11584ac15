//! Omits the requests that only announce a commit while the next entries will announce it too.
//!
//! They were half of a busy leader's requests. openraft matches responses by log id, so to it an
//! omitted request is a lost one. See `journal/fleet-size.md`.

use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use openraft::raft::AppendEntriesRequest;
use tokio::time::{Instant, timeout_at};

use crate::types::Types;

/// If the last two requests with entries were less than [`MAX_DELAY`] apart, one without entries
/// waits until that time has passed again, and a later request replaces it.
pub(super) fn merge_commit_notices(
    requests: impl Stream<Item = AppendEntriesRequest<Types>> + Unpin,
) -> impl Stream<Item = AppendEntriesRequest<Types>> {
    stream::unfold(
        (requests.fuse(), [None::<Instant>; 2]),
        |(mut requests, mut times)| async move {
            let mut request = requests.next().await?;
            while request.entries.is_empty()
                && let [Some(previous_time), Some(last_time)] = times
                && last_time < previous_time + MAX_DELAY
                && let Ok(Some(next)) = timeout_at(last_time + MAX_DELAY, requests.next()).await
            {
                request = next;
            }
            if !request.entries.is_empty() {
                times = [times[1], Some(Instant::now())];
            }
            Some((request, (requests, times)))
        },
    )
}

/// Above the longest interval between the commit groups of a busy relay.
const MAX_DELAY: Duration = Duration::from_millis(25);

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;
    use tokio::time::sleep_until;

    use super::*;
    use crate::types::{Entry, LogId, Vote};

    /// `inputs` has the time of each request in ms, and whether it has an entry. Returns the input
    /// time and the output time of each request that is sent.
    async fn list_sent_times(inputs: &[(u64, bool)]) -> Vec<(u64, u128)> {
        let (start_time, vote) = (Instant::now(), Vote::new_committed(1, 1));
        let requests = stream::iter(inputs).then(|&(time_ms, has_entry)| async move {
            sleep_until(start_time + Duration::from_millis(time_ms)).await;
            let log_id = LogId::new(vote.leader_id, time_ms);
            let entries =
                Vec::from_iter(has_entry.then_some(Entry { log_id, payload: EntryPayload::Blank }));
            AppendEntriesRequest { vote, prev_log_id: None, entries, leader_commit: Some(log_id) }
        });
        merge_commit_notices(Box::pin(requests))
            .map(|request| (request.leader_commit.unwrap().index, start_time.elapsed().as_millis()))
            .collect()
            .await
    }

    #[tokio::test(start_paused = true)]
    async fn notice_is_replaced_or_delayed_only_while_entries_are_frequent() {
        let rare = [(0, true), (2, false), (30, true), (32, false), (40, true)];
        assert_eq!(list_sent_times(&rare).await, [(0, 0), (2, 2), (30, 30), (32, 32), (40, 40)]);
        let frequent =
            [(0, true), (5, true), (7, false), (10, true), (12, false), (14, false), (99, false)];
        assert_eq!(
            list_sent_times(&frequent).await,
            [(0, 0), (5, 5), (10, 10), (14, 35), (99, 99)]
        );
    }
}
