//! The inputs that wait for rows to be loaded.

use std::collections::BTreeSet;

use vireo_protocol::{AccountId, Verified};

use super::is_control_input;
use crate::{CacheMiss, Input};

/// The inputs that have missed the cache, and those that must not overtake them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ParkedInputs<C> {
    inputs: Vec<(Verified<Input>, C)>,
    accounts: BTreeSet<AccountId>,
    has_control_input: bool,
}

impl<C> Default for ParkedInputs<C> {
    fn default() -> Self {
        Self { inputs: Vec::new(), accounts: BTreeSet::new(), has_control_input: false }
    }
}

impl<C> ParkedInputs<C> {
    /// Passes `input` to `handle` and returns `completion`, or parks both.
    pub fn handle_input(
        &mut self,
        input: Verified<Input>,
        completion: C,
        handle: impl FnOnce(&Verified<Input>) -> Result<(), CacheMiss>,
    ) -> Option<C> {
        let is_blocked = match &*input {
            _ if self.inputs.is_empty() => false,
            Input::Barrier { .. } => self.has_control_input,
            input => input.account().is_some_and(|account| self.accounts.contains(&account)),
        };
        if !is_blocked && handle(&input).is_ok() {
            return Some(completion);
        }
        // A chunk may wait for a restore, which must not delay its owner's messages.
        self.accounts.extend(input.account().filter(|_| !matches!(*input, Input::GetChunk { .. })));
        self.has_control_input |= is_control_input(&input);
        self.inputs.push((input, completion));
        None
    }

    /// Returns every input, to be passed to [`Self::handle_input`] again before any newer one.
    pub fn take_inputs(&mut self) -> Vec<(Verified<Input>, C)> {
        std::mem::take(self).inputs
    }

    /// Returns whether no input is parked.
    pub fn is_empty(&self) -> bool {
        self.inputs.is_empty()
    }

    /// Returns whether the runtime must take no further batch from its queue.
    pub fn is_full(&self) -> bool {
        self.inputs.len() >= MAX_PARKED_INPUTS
    }
}

/// Exceeded by at most one batch.
const MAX_PARKED_INPUTS: usize = 1024;
