//! Overlaps the CPU's cache misses of a batch's messages, which their handlers would take in turn.

use vireo_protocol::{AccountRequest, FlowId, PeerMessage};

use crate::Input;
use crate::account::AccountCache;
use crate::sender::Scheduler;
use crate::store::{OutboxId, Table};

/// Loads the cached account and flow of each submit, delivery and verdict among `inputs`.
///
/// Each pass needs the memory that the previous one has requested.
pub(crate) fn prefetch_flows(accounts: &mut AccountCache, scheduler: &Scheduler, inputs: &[Input]) {
    let mut flows = Vec::with_capacity(inputs.len());
    flows.extend(inputs.iter().filter_map(|input| {
        let (flow, step) = find_flow(input)?;
        let account = if step == Step::Deliver { flow.recipient } else { flow.sender };
        Some((accounts.prefetch_account(account)?, flow, step))
    }));
    let get_table = |step| match step {
        Step::Deliver => Table::FlowRecords,
        Step::Submit | Step::Verdict => Table::OutgoingFlows,
    };
    for &(index, flow, step) in &flows {
        accounts.prefetch_tags(index, get_table(step));
        if step == Step::Verdict {
            scheduler.prefetch_flow(OutboxId { storage: accounts.get_storage(index), flow });
        }
    }
    for (index, flow, step) in flows {
        let storage = accounts.get_storage(index);
        match step {
            Step::Deliver => {
                accounts.prefetch_row(index, get_table(step), &storage.flow_record_key(flow))
            }
            Step::Submit | Step::Verdict => accounts.prefetch_row(
                index,
                get_table(step),
                &OutboxId { storage, flow }.flow_key(),
            ),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Submit,
    Deliver,
    Verdict,
}

fn find_flow(input: &Input) -> Option<(FlowId, Step)> {
    match input {
        Input::Request { request: AccountRequest::Submit(submit), .. } => {
            Some((submit.envelope.message.flow, Step::Submit))
        }
        Input::Peer { message: PeerMessage::FlowRequest(request), .. } => {
            Some((request.flow(), Step::Deliver))
        }
        Input::Peer { message: PeerMessage::FlowReply(reply), .. } => {
            Some((reply.flow, Step::Verdict))
        }
        _ => None,
    }
}
