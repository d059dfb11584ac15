//! A sweep over the sessions in time order, which samples senders among the online accounts.

use super::population::{AccountIndex, DeviceIndex, Population};
use super::presence::{Presence, Session};
use super::weights::WeightTree;
use crate::random::Generator;
use crate::time::Time;

/// Activity weights become integers in this unit, so that removing one restores the exact sum.
const WEIGHT_SCALE: f32 = 65_536.0;
/// Keeps the sum over 2^24 online accounts within 64 bits.
const MAX_WEIGHT: u64 = 1 << 40;

/// The devices that are scheduled online at one time.
pub struct OnlineSet<'a> {
    population: &'a Population,
    /// Remaining session starts and ends, latest first.
    transitions: Vec<(Time, &'a Session)>,
    /// By account, one bit for each online device.
    device_masks: Vec<u32>,
    /// One bit for each account with an online device. Unlike `device_masks`, it fits the cache.
    online_accounts: Vec<u64>,
    /// Sorted accounts of the sender cohort that have a session.
    senders: Vec<AccountIndex>,
    /// The weights of `senders`; an offline account has weight 0.
    weights: WeightTree,
}

impl<'a> OnlineSet<'a> {
    /// Creates the set before any session has started.
    pub fn new(population: &'a Population, presence: &'a Presence, sender_cohort: usize) -> Self {
        let sessions = presence.sessions.iter();
        let mut transitions: Vec<_> = sessions
            .clone()
            .flat_map(|session| [(session.start, session), (session.end, session)])
            .collect();
        transitions.sort_by_key(|&(time, _)| std::cmp::Reverse(time));
        let mut senders: Vec<_> = sessions.map(|session| session.account).collect();
        senders.dedup();
        senders.retain(|&account| population.get_cohort_index(account) == sender_cohort);
        Self {
            population,
            transitions,
            device_masks: vec![0; population.cohort_indices.len()],
            online_accounts: vec![0; population.cohort_indices.len().div_ceil(64)],
            weights: WeightTree::new(senders.len()),
            senders,
        }
    }

    /// Applies all session starts and ends up to and including `time`.
    pub fn advance_to(&mut self, time: Time) {
        while let Some((_, session)) = self.transitions.pop_if(|next| next.0 <= time) {
            let account = session.account;
            let was_online = self.is_online(account);
            self.device_masks[account as usize] ^=
                1 << (session.device - self.population.get_devices(account).start);
            if was_online == (self.device_masks[account as usize] != 0) {
                continue;
            }
            self.online_accounts[account as usize / 64] ^= 1 << (account % 64);
            if let Ok(index) = self.senders.binary_search(&account) {
                let weight = self.population.activity_weights[account as usize] * WEIGHT_SCALE;
                let weight = (weight as u64).clamp(1, MAX_WEIGHT);
                self.weights
                    .add_weight(index, if was_online { weight.wrapping_neg() } else { weight });
            }
        }
    }

    /// Returns whether `account` has an online device.
    pub fn is_online(&self, account: AccountIndex) -> bool {
        self.online_accounts[account as usize / 64] & (1 << (account % 64)) != 0
    }

    /// Samples an online sender by activity weight, then one of its online devices uniformly.
    pub fn sample_sender(&self, generator: &mut Generator) -> Option<(AccountIndex, DeviceIndex)> {
        let account = self.senders[self.weights.sample_index(generator)?];
        let mut mask = self.device_masks[account as usize];
        for _ in 0..generator.sample_index(mask.count_ones() as usize) {
            mask &= mask - 1;
        }
        Some((account, self.population.get_devices(account).start + mask.trailing_zeros()))
    }
}
