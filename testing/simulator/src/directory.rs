//! The directory's registers, without its consensus.

use std::collections::BTreeMap;

use vireo_core::{Input, LookupResult};
use vireo_directory_core::apply_register_operation;
use vireo_protocol::{AccountId, Register, RegisterOperation, RelayId, Route};

use crate::fixtures::commit_route;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Registers(BTreeMap<AccountId, Register>);

impl Registers {
    pub fn get(&self, account: AccountId) -> Option<Register> {
        self.0.get(&account).copied()
    }

    pub fn get_route(&self, account: AccountId) -> Option<Route> {
        self.0.get(&account).map(|register| register.route.route)
    }

    pub fn look_up_route(&self, account: AccountId) -> LookupResult {
        self.get(account)
            .map_or(LookupResult::NotFound, |register| LookupResult::Found(register.route))
    }

    /// Records a value that the directory has committed.
    pub fn record_value(&mut self, register: Register) {
        self.0.insert(register.route.account, register);
    }

    /// Executes the production transition while no lease ends, and returns the response.
    pub fn execute_operation(&mut self, caller: RelayId, operation: &RegisterOperation) -> Input {
        let account = operation.account();
        let changed =
            apply_register_operation(self.0.get(&account), caller, operation, false, commit_route);
        self.0.extend(changed.map(|register| (account, register)));
        Input::Register { account, register: self.get(account) }
    }
}
