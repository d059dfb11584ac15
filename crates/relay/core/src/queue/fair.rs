//! The inputs that are never refused: in order within an account, and round robin among accounts.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use vireo_protocol::AccountId;

use super::{Batch, shrink_drained_queue};
use crate::Input;
use crate::unordered_map::UnorderedMap;

pub(super) struct FairQueue<C> {
    /// Newer than those of `accounts`. They are sorted by account only if they exceed a batch.
    arrivals: VecDeque<(Input, C)>,
    accounts: UnorderedMap<Option<AccountId>, VecDeque<(Input, C)>>,
    turns: VecDeque<Option<AccountId>>,
    input_count: usize,
}

impl<C> Default for FairQueue<C> {
    fn default() -> Self {
        Self {
            arrivals: VecDeque::new(),
            accounts: UnorderedMap::default(),
            turns: VecDeque::new(),
            input_count: 0,
        }
    }
}

impl<C> FairQueue<C> {
    pub fn count_inputs(&self) -> usize {
        self.input_count
    }

    pub fn push_input(&mut self, input: Input, completion: C) {
        self.arrivals.push_back((input, completion));
        self.input_count += 1;
    }

    /// Adds up to `max_count` inputs to `batch`.
    pub fn take_inputs(&mut self, max_count: usize, batch: &mut Batch<C>) {
        let mut remaining_count = self.input_count.min(max_count);
        self.input_count -= remaining_count;
        if self.input_count == 0 && self.turns.is_empty() {
            batch.extend(self.arrivals.drain(..));
            return shrink_drained_queue(&mut self.arrivals);
        }
        for item in self.arrivals.drain(..) {
            let account = item.0.account();
            let inputs = self.accounts.entry(account).or_insert_with(|| {
                self.turns.push_back(account);
                VecDeque::with_capacity(1)
            });
            inputs.push_back(item);
        }
        while remaining_count > 0 {
            let account = self.turns.pop_front().expect("an account has the remaining inputs");
            let Entry::Occupied(mut entry) = self.accounts.entry(account) else {
                unreachable!("an account with a turn has inputs")
            };
            let turn_count = entry.get().len().min(remaining_count).min(MAX_TURN_INPUTS);
            batch.extend(entry.get_mut().drain(..turn_count));
            remaining_count -= turn_count;
            if entry.get().is_empty() {
                entry.remove();
            } else {
                self.turns.push_back(account);
            }
        }
        shrink_drained_queue(&mut self.arrivals);
        shrink_drained_queue(&mut self.turns);
        self.accounts.shrink_if_sparse();
    }
}

/// Only an account that gets far more than the others falls behind them.
pub(super) const MAX_TURN_INPUTS: usize = 64;
