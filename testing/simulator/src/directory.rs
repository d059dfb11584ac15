//! The directory's registers, without its consensus.

use std::collections::{BTreeMap, BTreeSet};

use vireo_core::{Input, LookupResult};
use vireo_directory_core::{RegisterConditions, apply_register_operation};
use vireo_protocol::{AccountId, FleetRecord, Register, RegisterOperation, RelayId, Route};

use crate::fixtures::commit_route;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Registers {
    values: BTreeMap<AccountId, Register>,
    pub closing_relays: BTreeSet<RelayId>,
    /// The record with which each relay has joined a fleet.
    pub fleets: BTreeMap<RelayId, FleetRecord>,
    pub mutant: Option<DirectoryMutant>,
}

/// Disables one of the directory's conditions for a standby route, by falsifying its input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum DirectoryMutant {
    /// The source need not be closing.
    OpenSource,
    /// The destination may be closing.
    ClosingDestination,
    /// A claim may be pending.
    PendingClaim,
    /// The release may have been voided.
    VoidRelease,
    /// The source's fleet need not list the destination.
    UnlistedDestination,
    /// The destination's fleet need not list the source.
    UnlistedSource,
    /// Their records may be of different fleets.
    OtherFleet,
}

impl Registers {
    pub fn get(&self, account: AccountId) -> Option<Register> {
        self.values.get(&account).copied()
    }

    pub fn get_route(&self, account: AccountId) -> Option<Route> {
        self.values.get(&account).map(|register| register.route.route)
    }

    pub fn look_up_route(&self, account: AccountId) -> LookupResult {
        self.get(account)
            .map_or(LookupResult::NotFound, |register| LookupResult::Found(register.route))
    }

    /// Records a value that the directory has committed.
    pub fn record_value(&mut self, register: Register) {
        self.values.insert(register.route.account, register);
    }

    /// Executes the production transition while no lease ends, and returns the response.
    pub fn execute_operation(&mut self, caller: RelayId, operation: &RegisterOperation) -> Input {
        let account = operation.account();
        let mut current = self.get(account);
        let mut conditions = RegisterConditions::default();
        if let (Some(current), RegisterOperation::CommitMove { route, release }) =
            (&mut current, operation)
            && route.standby
        {
            conditions.is_home_closing = self.closing_relays.contains(&current.route.home);
            conditions.is_caller_closing = self.closing_relays.contains(&caller);
            let home = current.route.home;
            let mut records =
                self.fleets.get(&home).cloned().zip(self.fleets.get(&caller).cloned());
            if let Some((source, destination)) = &mut records {
                match self.mutant {
                    Some(DirectoryMutant::UnlistedDestination) => source.cells.push(caller),
                    Some(DirectoryMutant::UnlistedSource) => destination.cells.push(home),
                    Some(DirectoryMutant::OtherFleet) => destination.fleet = source.fleet,
                    _ => {}
                }
                conditions.is_same_fleet = source.is_shared_with(home, destination, caller);
            }
            match self.mutant {
                Some(DirectoryMutant::OpenSource) => conditions.is_home_closing = true,
                Some(DirectoryMutant::ClosingDestination) => conditions.is_caller_closing = false,
                Some(DirectoryMutant::PendingClaim) => current.claim = None,
                Some(DirectoryMutant::VoidRelease) => current.fence_epoch = release.fence_epoch,
                _ => {}
            }
        }
        let changed =
            apply_register_operation(current.as_ref(), caller, operation, conditions, commit_route);
        self.values.extend(changed.map(|register| (account, register)));
        Input::Register { account, register: self.get(account) }
    }
}
