//! Ranks the destinations of a drain, by asking each whether it is open.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use vireo_protocol::RelayId;
use vireo_protocol::node_query::{DrainAdmission, NodeAnswer, NodeQuery};

use super::DrainHost;
use super::scheduler::Tier;
use crate::Leader;

pub(super) struct Survey {
    entries: HashMap<RelayId, Entry>,
    queries: JoinSet<(RelayId, Tier)>,
    started_at: Option<Instant>,
}

struct Entry {
    /// None until the first query has ended.
    tier: Option<Tier>,
    next_query_at: Instant,
}

impl Survey {
    pub fn new() -> Self {
        Self { entries: HashMap::new(), queries: JoinSet::new(), started_at: None }
    }

    pub fn is_version_3(&self, relay: RelayId) -> bool {
        self.entries.get(&relay).is_some_and(|entry| entry.tier == Some(Tier::Unknown))
    }

    /// Returns the tier of each of `relays`, or none while a better one may be about to answer.
    pub fn rank_relays(
        &mut self,
        host: &impl DrainHost,
        relays: Vec<RelayId>,
        successors: &[RelayId],
        now: Instant,
    ) -> Option<Vec<(RelayId, Tier)>> {
        while let Some(Ok((relay, tier))) = self.queries.try_join_next() {
            let entry = self.entries.get_mut(&relay).expect("each query has an entry");
            if tier == Tier::Silent {
                entry.tier.get_or_insert(tier);
            } else {
                (entry.tier, entry.next_query_at) = (Some(tier), now + QUERY_INTERVAL);
            }
        }
        let mut is_complete = true;
        let rank_relay = |relay: RelayId| {
            let entry =
                self.entries.entry(relay).or_insert(Entry { tier: None, next_query_at: now });
            if entry.next_query_at <= now {
                entry.next_query_at = now + QUERY_TIMEOUT;
                let query = host.query_tier(relay);
                self.queries.spawn(async move { (relay, query.await) });
            }
            is_complete &= entry.tier.is_some();
            match entry.tier.unwrap_or(Tier::Silent) {
                tier if tier != Tier::Refusing && successors.contains(&relay) => {
                    (relay, Tier::Successor)
                }
                tier => (relay, tier),
            }
        };
        let ranks = Vec::from_iter(relays.into_iter().map(rank_relay));
        let has_open_relay = ranks.iter().any(|(_, tier)| *tier <= Tier::Open);
        let timeout = if has_open_relay { SLOW_ANSWER_TIMEOUT } else { QUERY_TIMEOUT };
        let started_at = *self.started_at.get_or_insert(now);
        (is_complete || now >= started_at + timeout).then_some(ranks)
    }
}

impl Leader {
    /// Asks `destination` whether it takes the accounts of `home`.
    pub(crate) async fn query_tier(&self, home: RelayId, destination: RelayId) -> Tier {
        let descriptor = self.relay.descriptors.get_cached(destination);
        let admission = if destination == self.relay.id {
            self.get_drain_admission(home)
        } else if descriptor.is_some_and(|descriptor| !descriptor.protocol_versions.contains(&4)) {
            return Tier::Unknown;
        } else {
            let query = NodeQuery::ReadDrainAdmission { home };
            match self.relay.query_peer(destination, query, QUERY_TIMEOUT).await {
                Some(NodeAnswer::DrainAdmission(admission)) => admission,
                _ => return Tier::Silent,
            }
        };
        match admission {
            DrainAdmission::Open => Tier::Open,
            DrainAdmission::LastResort => Tier::LastResort,
            DrainAdmission::Refused => Tier::Refusing,
        }
    }
}

/// Also the interval at which a silent relay is asked again.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const QUERY_INTERVAL: Duration = Duration::from_mins(1);
/// How long the first offers wait for the other answers, once an open relay is known.
const SLOW_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
