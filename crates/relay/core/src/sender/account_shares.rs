//! Each account's share of the live flows to one peer.
//!
//! A broadcast has one sender and a hot account one recipient, but thousands of flows. Beyond its
//! share, an account's flows use the backlog's link credit and its place in the peer's input queue.

use std::collections::hash_map::Entry;

use vireo_protocol::{AccountId, FlowId};

use crate::unordered_map::UnorderedMap;

/// For each account, the number of loaded flows of the class `Live` that it sends or receives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct AccountShares(UnorderedMap<AccountId, usize>);

impl AccountShares {
    /// Counts `flow` and returns true, unless its sender or its recipient has used its share.
    pub fn try_add_flow(&mut self, flow: FlowId) -> bool {
        let mut has_share = true;
        for account in [flow.sender, flow.recipient] {
            let flow_count = self.0.entry(account).or_default();
            *flow_count += 1;
            has_share &= *flow_count <= MAX_FLOWS_PER_ACCOUNT;
        }
        if !has_share {
            self.remove_flow(flow);
        }
        has_share
    }

    pub fn remove_flow(&mut self, flow: FlowId) {
        for account in [flow.sender, flow.recipient] {
            let Entry::Occupied(mut flow_count) = self.0.entry(account) else {
                unreachable!("the flow has been added")
            };
            *flow_count.get_mut() -= 1;
            if *flow_count.get() == 0 {
                flow_count.remove();
            }
        }
        self.0.shrink_if_sparse();
    }
}

/// For each peer and partition.
const MAX_FLOWS_PER_ACCOUNT: usize = 128;
