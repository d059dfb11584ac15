//! Counts the redirects of each message, independently of the routing state that limits them.

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use quick_cache::unsync::Cache;
use vireo_protocol::{FlowId, MessageKey, RouteRank};

pub(crate) struct RedirectCounts {
    /// The highest count since the process started.
    pub max_count: Gauge,
    /// The recent redirects by message and by the rank of the route that they supplied.
    counts: Mutex<Cache<(FlowId, MessageKey, RouteRank), i64>>,
}

impl Default for RedirectCounts {
    fn default() -> Self {
        Self { max_count: Gauge::default(), counts: Mutex::new(Cache::new(MAX_RECENT_REDIRECTS)) }
    }
}

impl RedirectCounts {
    pub fn add_redirect(&self, flow: FlowId, key: MessageKey, rank: RouteRank) {
        let (mut counts, redirect) = (self.counts.lock(), (flow, key, rank));
        let count = counts.get(&redirect).map_or(1, |count| count + 1);
        counts.insert(redirect, count);
        self.max_count.set(count.max(self.max_count.get()));
    }
}

/// About 1 MiB.
const MAX_RECENT_REDIRECTS: usize = 4096;

#[cfg(test)]
mod tests {
    use vireo_protocol::{AccountId, DeviceId};

    use super::*;

    #[test]
    fn only_the_same_message_and_route_version_raise_the_maximum() {
        let counts = RedirectCounts::default();
        let redirects = [(1, 1, 2), (2, 1, 2), (1, 2, 2), (1, 1, 3), (1, 1, 2), (3, 1, 2)];
        let maxima = redirects.map(|(sender, key, route_version)| {
            let flow = FlowId {
                sender: AccountId([sender; 32]),
                device: DeviceId([0; 32]),
                recipient: AccountId([0; 32]),
            };
            counts.add_redirect(flow, MessageKey([key; 16]), route_version.into());
            counts.max_count.get()
        });
        assert_eq!(maxima, [1, 1, 1, 1, 2, 2]);
    }
}
