//! Requests that are sent once. The caller repeats one whose connection is lost.

use std::collections::VecDeque;

use vireo_protocol::Request;
use vireo_reliability::PendingRequests;

use super::connection::Reply;
use crate::Error;
use crate::platform::time::Instant;

#[derive(Default)]
pub(super) struct CallQueue {
    /// Holds one entry for each waiting caller.
    unsent: VecDeque<(Box<Request>, Reply)>,
    /// The transmission time and the caller of each request id.
    unanswered: PendingRequests<(Instant, Reply)>,
}

impl CallQueue {
    pub fn push_call(&mut self, request: Box<Request>, reply: Reply) {
        if self.unsent.len() == self.unsent.capacity() {
            self.unsent.retain(|(_, reply)| !reply.is_closed());
        }
        self.unsent.push_back((request, reply));
    }

    /// Passes the requests that may be sent to `transmit`, which returns the id of each.
    pub fn poll_transmit(&mut self, now: Instant, mut transmit: impl FnMut(Request) -> u64) {
        while self.unanswered.len() < MAX_UNANSWERED_CALLS
            && let Some((request, reply)) = self.unsent.pop_front()
        {
            if !reply.is_closed() {
                self.unanswered.insert_with_id(transmit(*request), (now, reply));
            }
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Returns the transmission time of the oldest unanswered request.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.unanswered.iter().next().map(|(_, (time, _))| *time)
    }

    pub fn take_reply(&mut self, request_id: u64) -> Option<Reply> {
        self.unanswered.remove(request_id).map(|(_, reply)| reply)
    }

    pub fn fail_unsent(&mut self, error: &Error) {
        for (_, reply) in self.unsent.drain(..) {
            let _ = reply.send(Err(error.clone()));
        }
    }

    pub fn fail_unanswered(&mut self) {
        for (_, reply) in self.unanswered.drain() {
            let _ = reply.send(Err(Error::Unreachable("the connection was lost".to_owned())));
        }
    }
}

const MAX_UNANSWERED_CALLS: usize = 256;
