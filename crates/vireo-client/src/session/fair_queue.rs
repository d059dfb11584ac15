//! The order in which unsent submissions leave. No I/O.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use vireo_protocol::AccountId;

/// Keeps the order for each recipient. A recipient with few unfinished bytes is *sparse*, as in
/// RFC 8290, and goes first. The others form the *backlog* and are served round robin.
pub(super) struct FairQueue<T> {
    sparse: VecDeque<T>,
    backlogged_recipients: VecDeque<AccountId>,
    flows: HashMap<AccountId, Flow<T>>,
    item_count: usize,
}

/// The part of a [`FairQueue`] that held an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    Sparse,
    Backlog,
}

struct Flow<T> {
    backlog: VecDeque<T>,
    unfinished_bytes: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (sparse, backlogged_recipients, flows) = Default::default();
        Self { sparse, backlogged_recipients, flows, item_count: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn item_count(&self) -> usize {
        self.item_count
    }

    /// `byte_count` is positive, and counts for `recipient` until [`Self::finish_item`].
    pub fn push_item(&mut self, recipient: AccountId, byte_count: usize, item: T) {
        let create_flow = || Flow { backlog: VecDeque::new(), unfinished_bytes: 0 };
        let flow = self.flows.entry(recipient).or_insert_with(create_flow);
        flow.unfinished_bytes += byte_count;
        self.item_count += 1;
        if flow.backlog.is_empty() {
            if flow.unfinished_bytes <= MAX_SPARSE_BYTES {
                return self.sparse.push_back(item);
            }
            self.backlogged_recipients.push_back(recipient);
        }
        flow.backlog.push_back(item);
    }

    pub fn pop_item(&mut self, is_backlog_allowed: bool) -> Option<(T, Class)> {
        let next = match self.sparse.pop_front() {
            Some(item) => (item, Class::Sparse),
            None if is_backlog_allowed => (self.pop_backlog()?, Class::Backlog),
            None => return None,
        };
        self.item_count -= 1;
        Some(next)
    }

    /// Returns false only if no item for `recipient` is queued.
    pub fn may_hold_item(&self, recipient: AccountId) -> bool {
        let flow = self.flows.get(&recipient);
        flow.is_some_and(|flow| !flow.backlog.is_empty() || !self.sparse.is_empty())
    }

    pub fn finish_item(&mut self, recipient: AccountId, byte_count: usize) {
        if let Entry::Occupied(mut flow) = self.flows.entry(recipient) {
            flow.get_mut().unfinished_bytes -= byte_count;
            if flow.get().unfinished_bytes == 0 {
                flow.remove();
            }
        }
    }

    fn pop_backlog(&mut self) -> Option<T> {
        let recipient = self.backlogged_recipients.pop_front()?;
        let backlog = &mut self.flows.get_mut(&recipient)?.backlog;
        self.backlogged_recipients.extend((backlog.len() > 1).then_some(recipient));
        backlog.pop_front()
    }
}

const MAX_SPARSE_BYTES: usize = 16 * 1024;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sparse_items_go_first_and_never_overtake_their_own_recipient() {
        let mut queue = FairQueue::default();
        let items = [(0, 99_000), (0, 10), (0, 99_000), (1, 99_000), (2, 10)];
        for (index, (recipient, byte_count)) in items.into_iter().enumerate() {
            queue.push_item(AccountId([recipient; 32]), byte_count, index);
        }
        assert_eq!(
            [queue.pop_item(false), queue.pop_item(false)],
            [Some((4, Class::Sparse)), None]
        );
        let backlog: Vec<_> = std::iter::from_fn(|| Some(queue.pop_item(true)?.0)).collect();
        assert_eq!(backlog, [0, 3, 1, 2]);
        for (recipient, byte_count) in items {
            queue.finish_item(AccountId([recipient; 32]), byte_count);
        }
        assert!(queue.flows.is_empty());
    }
}
