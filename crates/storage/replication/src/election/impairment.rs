//! Moves leadership from a node that cannot serve fully to a voter that can.
//!
//! Raft elects by the log alone. A transfer goes only to a less impaired voter, so a group whose
//! nodes are all impaired keeps its leader.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::damaged_snapshot::{VoterStore, may_send_damaged_snapshot};
use crate::membership::transfer_leadership;
use crate::node::Node;
use crate::running::RunningNode;
use crate::status::list_members;
use crate::{Member, Role};

/// How badly a node would serve as the leader. The default is the lowest, that of a healthy node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Impairment {
    /// See [`crate::Replica::set_impairment`].
    level: u8,
    /// A damaged store fails reads, and is sent as a snapshot only if no voter has an intact one.
    is_damaged: bool,
}

impl Impairment {
    pub fn from_node(node: &Node) -> Self {
        let level = node.signals.impairment.load(Relaxed);
        Self { level, is_damaged: node.database.has_found_damage() }
    }
}

/// Runs while this node leads.
pub(crate) async fn resign_while_impaired(node: &Node, running: &RunningNode) -> Infallible {
    let mut check_count = 0;
    node.signals.has_no_intact_voter.store(false, Relaxed);
    loop {
        sleep(CHECK_INTERVAL).await;
        let impairment = Impairment::from_node(node);
        let mut voters = Vec::new();
        if impairment != Impairment::default() {
            voters = query_voters(node, running).await;
        }
        let has_no_intact_voter =
            impairment.is_damaged && may_send_damaged_snapshot(voters.iter().map(Voter::get_store));
        node.signals.has_no_intact_voter.store(has_no_intact_voter, Relaxed);
        let successor = select_successor(voters, impairment);
        check_count = if successor.is_some() { check_count + 1 } else { 0 };
        if let Some(Member { node_id, address, .. }) = successor
            && check_count == REQUIRED_CHECK_COUNT
        {
            check_count = 0;
            tracing::warn!(?impairment, address, "transferring leadership to a healthier voter");
            let transfer = timeout(running.request_timeout, transfer_leadership(running, node_id));
            if let Ok(Err(error)) = transfer.await {
                tracing::warn!(%error, "cannot transfer leadership");
            }
        }
    }
}

/// Another voter, and what it has answered.
struct Voter {
    member: Member,
    /// Whether it replicates, but lacks committed entries that the leader's log no longer has.
    needs_snapshot: bool,
    impairment: Option<Impairment>,
}

impl Voter {
    fn get_store(&self) -> VoterStore {
        match self.impairment {
            Some(Impairment { is_damaged: true, .. }) => VoterStore::Damaged,
            None if self.needs_snapshot => VoterStore::Outdated,
            _ => VoterStore::PossiblyIntact,
        }
    }
}

async fn query_voters(node: &Node, running: &RunningNode) -> Vec<Voter> {
    let (metrics, mut voters) = (running.get_metrics(), list_members(&running.get_membership()));
    voters.retain(|member| member.role == Role::Voter && member.node_id != running.key.node_id);
    let query_voter = async |member: Member| {
        if !running.is_responsive(&metrics, member.node_id) {
            return Voter { member, needs_snapshot: false, impairment: None };
        }
        let matched = metrics.replication.as_ref().and_then(|ids| *ids.get(&member.node_id)?);
        let impairment = node.connector.fetch_impairment(&member.address).await.ok();
        Voter {
            member,
            needs_snapshot: impairment.is_none() && matched < metrics.purged,
            impairment,
        }
    };
    join_all(voters.into_iter().map(query_voter)).await
}

/// Returns the least impaired voter that has answered, if its impairment is below `own_impairment`.
fn select_successor(voters: Vec<Voter>, own_impairment: Impairment) -> Option<Member> {
    let answers = voters.into_iter().filter_map(|voter| Some((voter.impairment?, voter.member)));
    let (impairment, member) = answers.min_by_key(|answer| answer.0)?;
    (impairment < own_impairment).then_some(member)
}

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The nodes notice a common fault, or its end, up to a second apart.
const REQUIRED_CHECK_COUNT: u32 = 3;
