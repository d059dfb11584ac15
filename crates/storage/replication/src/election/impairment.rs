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
    /// A damaged store fails reads, and cannot be sent as a snapshot.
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
    loop {
        sleep(CHECK_INTERVAL).await;
        let impairment = Impairment::from_node(node);
        let successor = find_successor(node, running, impairment).await;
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

/// Returns the least impaired voter that answers, if its impairment is below `own_impairment`.
async fn find_successor(
    node: &Node,
    running: &RunningNode,
    own_impairment: Impairment,
) -> Option<Member> {
    if own_impairment == Impairment::default() {
        return None;
    }
    let (metrics, mut voters) = (running.get_metrics(), list_members(&running.get_membership()));
    voters.retain(|member| {
        member.role == Role::Voter
            && member.node_id != running.key.node_id
            && running.is_responsive(&metrics, member.node_id)
    });
    let answers = join_all(voters.into_iter().map(|voter| async move {
        Some((node.connector.fetch_impairment(&voter.address).await.ok()?, voter))
    }));
    let (impairment, voter) = answers.await.into_iter().flatten().min_by_key(|answer| answer.0)?;
    (impairment < own_impairment).then_some(voter)
}

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The nodes notice a common fault, or its end, up to a second apart.
const REQUIRED_CHECK_COUNT: u32 = 3;
