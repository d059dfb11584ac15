//! The operator's stored suspensions, blocks and limits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vireo_core::{Restriction, Restrictions};
use vireo_protocol::limits::MAX_REASON_BYTES;
use vireo_protocol::{AccountId, ApiError, RelayId, Timestamp};
use vireo_state::{Key, prefixes};
use vireo_storage::Writer;

use super::activity::{Limits, SenderLimits};
use super::load_rows;
use crate::api::RateLimitConfig;

/// A rule in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// Its effect.
    pub rule: Rule,
    /// The operator's note. No user sees it.
    pub reason: String,
    /// When it was made.
    pub created_at: Timestamp,
}

/// An id has at most one rule of each kind. Variant order is part of the storage format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// The account can send only to itself.
    Suspend {
        /// The account.
        account: AccountId,
        /// Whether its untransmitted messages expire.
        #[serde(default)]
        cancels_queue: bool,
    },
    /// The messages from and to the account expire.
    BlockAccount(AccountId),
    /// The messages from and to each account of the relay expire.
    BlockRelay(RelayId),
    /// The account has its own limits.
    Limit {
        /// The account.
        account: AccountId,
        /// Each that is present replaces the relay's.
        #[serde(default)]
        limits: SenderLimits,
    },
}

impl Rule {
    fn to_key(self) -> RuleKey {
        match self {
            Self::Suspend { account, .. } => (0, account.0),
            Self::BlockAccount(account) => (1, account.0),
            Self::BlockRelay(relay) => (2, relay.0),
            Self::Limit { account, .. } => (3, account.0),
        }
    }
}

/// The kind and the id.
type RuleKey = (u8, [u8; 32]);

pub(super) struct Decisions {
    by_key: BTreeMap<RuleKey, Decision>,
    pub writer: Writer,
}

impl Decisions {
    pub fn load(mut writer: Writer) -> Self {
        let decisions = load_rows(&mut writer, DECISIONS, "suspensions, blocks and limits");
        let by_key = decisions.into_iter().map(|decision| (decision.rule.to_key(), decision));
        Self { by_key: by_key.collect(), writer }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Decision> {
        self.by_key.values()
    }

    /// Replaces the decision of the same kind and id.
    pub fn insert_decision(&mut self, decision: Decision) -> Result<(), ApiError> {
        let key = decision.rule.to_key();
        ApiError::check_limit("reason length", decision.reason.len(), MAX_REASON_BYTES)?;
        let count = self.by_key.len() + usize::from(!self.by_key.contains_key(&key));
        ApiError::check_limit("the count of suspensions, blocks and limits", count, MAX_DECISIONS)?;
        build_row_key(key).write(&mut self.writer, &decision);
        self.by_key.insert(key, decision);
        Ok(())
    }

    /// Removes and returns the decision of the same kind and id as `rule`.
    pub fn remove_decision(&mut self, rule: Rule) -> Option<Decision> {
        build_row_key(rule.to_key()).delete(&mut self.writer);
        self.by_key.remove(&rule.to_key())
    }

    pub fn collect_restrictions(&self) -> Restrictions {
        let convert_rule = |decision: &Decision| match decision.rule {
            Rule::Suspend { account, cancels_queue } => [
                Some(Restriction::Suspended(account)),
                cancels_queue.then_some(Restriction::QueueCancelled(account)),
            ],
            Rule::BlockAccount(account) => [Some(Restriction::AccountBlocked(account)), None],
            Rule::BlockRelay(relay) => [Some(Restriction::RelayBlocked(relay)), None],
            Rule::Limit { .. } => [None, None],
        };
        self.iter().flat_map(convert_rule).flatten().collect()
    }

    pub fn collect_limits(&self, config: &RateLimitConfig) -> Limits {
        let new_recipients_per_hour = config.new_recipients_per_hour.filter(|_| config.enabled);
        let by_account = self.iter().filter_map(|decision| match decision.rule {
            Rule::Limit { account, limits } => Some((account, limits)),
            _ => None,
        });
        Limits {
            new_recipients_per_hour: new_recipients_per_hour.map(u32::from),
            by_account: by_account.collect(),
        }
    }
}

fn build_row_key((kind, id): RuleKey) -> Key<Decision> {
    DECISIONS.join(&[kind]).join(&id)
}

const DECISIONS: Key<Decision> = Key::new(prefixes::relay::RESTRICTIONS);
/// They are all in memory, and each change copies them in about 10 ms.
const MAX_DECISIONS: usize = 100_000;
