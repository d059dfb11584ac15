//! Accounts, their devices, initial homes and cohorts.

use std::ops::Range;

use anyhow::{Result, ensure};

use crate::random::Generator;
use crate::workload::Workload;

/// Index of an account. The accounts of one initial home are consecutive.
pub type AccountIndex = u32;
/// Index of a device. The devices of one account are consecutive, and a replacement device
/// keeps the index.
pub type DeviceIndex = u32;

/// All accounts of a run.
pub struct Population {
    /// First account of each relay, followed by the account count.
    first_accounts: Vec<AccountIndex>,
    /// First device of each account, followed by the device count.
    first_devices: Vec<DeviceIndex>,
    /// Activity weight by account.
    pub activity_weights: Vec<f32>,
    /// Cohort index by account. The cohort `default` has the last index.
    pub cohort_indices: Vec<u8>,
    /// Sorted members by cohort index.
    pub cohort_members: Vec<Vec<AccountIndex>>,
}

impl Population {
    /// Generates the population. Fails if a cohort needs more accounts than its relays hold.
    pub fn generate(workload: &Workload) -> Result<Self> {
        let first_accounts = distribute_accounts(workload);
        let default_cohort = workload.cohorts.len() as u8;
        let mut cohort_indices = vec![default_cohort; workload.accounts.count as usize];
        let list_unassigned = |cohort_indices: &[u8], accounts: Range<AccountIndex>| -> Vec<_> {
            accounts.filter(|&account| cohort_indices[account as usize] == default_cohort).collect()
        };
        let mut cohort_members = Vec::new();
        for (index, cohort) in workload.cohorts.iter().enumerate() {
            let relays = workload.resolve_relay_range(cohort.relay_range);
            let accounts = first_accounts[relays.start]..first_accounts[relays.end];
            let candidates = list_unassigned(&cohort_indices, accounts);
            let count = cohort.account_count.unwrap_or_else(|| {
                round_fraction(candidates.len(), cohort.account_fraction.unwrap_or_default())
            });
            ensure!(
                count <= candidates.len(),
                "cohort {:?}: account_count is {count}, but relay_range holds {} unassigned accounts",
                cohort.name,
                candidates.len()
            );
            let members = Generator::for_table(workload.seed, "cohorts", index)
                .sample_subset(candidates, count);
            for &account in &members {
                cohort_indices[account as usize] = index as u8;
            }
            cohort_members.push(members);
        }
        cohort_members.push(list_unassigned(&cohort_indices, 0..workload.accounts.count));

        let mut generator = Generator::for_table(workload.seed, "accounts", 0);
        let mut first_devices = vec![0];
        let mut activity_weights = Vec::with_capacity(cohort_indices.len());
        let mut device_count = 0;
        for &cohort_index in &cohort_indices {
            let sampled =
                generator.sample_weighted(&workload.accounts.device_count_weights, |pair| pair.1).0;
            let cohort = workload.cohorts.get(usize::from(cohort_index));
            device_count +=
                u32::from(cohort.and_then(|cohort| cohort.device_count).unwrap_or(sampled));
            first_devices.push(device_count);
            activity_weights
                .push(generator.sample_log_normal(workload.accounts.activity_sigma) as f32);
        }
        Ok(Self { first_accounts, first_devices, activity_weights, cohort_indices, cohort_members })
    }

    /// Returns the index of the relay on which `account` is created.
    pub fn get_initial_home(&self, account: AccountIndex) -> usize {
        self.first_accounts.partition_point(|&first| first <= account) - 1
    }

    /// Returns the accounts created on `relay`.
    pub fn get_accounts(&self, relay: usize) -> Range<AccountIndex> {
        self.first_accounts[relay]..self.first_accounts[relay + 1]
    }

    /// Returns the devices of `account`.
    pub fn get_devices(&self, account: AccountIndex) -> Range<DeviceIndex> {
        self.first_devices[account as usize]..self.first_devices[account as usize + 1]
    }

    /// Returns the account that owns `device`.
    pub fn get_account(&self, device: DeviceIndex) -> AccountIndex {
        self.first_devices.partition_point(|&first| first <= device) as AccountIndex - 1
    }

    /// Returns the index of the cohort of `account`.
    pub fn get_cohort_index(&self, account: AccountIndex) -> usize {
        usize::from(self.cohort_indices[account as usize])
    }
}

/// Returns `fraction` of `count`, rounded to the nearest integer.
pub fn round_fraction(count: usize, fraction: f64) -> usize {
    (count as f64 * fraction).round() as usize
}

fn distribute_accounts(workload: &Workload) -> Vec<AccountIndex> {
    let mut cumulative = 0.0;
    let ends = workload.get_relay_shares().into_iter().map(|share| {
        cumulative += share;
        round_fraction(workload.accounts.count as usize, cumulative) as AccountIndex
    });
    std::iter::once(0).chain(ends).collect()
}
