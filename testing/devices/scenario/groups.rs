//! Creates the groups, writes to them, and adds and removes the guest.

use rand::Rng;

use super::Scenario;
use crate::checker::Violation;
use crate::groups::{
    COMMON_GROUP, GUEST_ACCOUNT, GUEST_GROUP, GroupCall, GroupMessage, HOST_ACCOUNT,
};
use crate::history::Phase;
use crate::worker::Command;

impl Scenario<'_> {
    /// Each account has one device, with the account's index.
    pub(super) async fn create_groups(&mut self) -> Result<(), Vec<Violation>> {
        let accounts = Vec::from_iter(self.history.accounts.iter().map(|account| account.id));
        for (index, owner, members) in [
            (COMMON_GROUP, 0, &accounts[..]),
            (GUEST_GROUP, HOST_ACCOUNT, &accounts[HOST_ACCOUNT..]),
        ] {
            self.send_command(owner, Command::Group(GroupCall::Create(members.to_vec()))).await;
            self.wait_until("a group", |scenario| scenario.history.groups.ids.len() > index)
                .await?;
        }
        Ok(())
    }

    /// Uses its own generator, so that a seed selects the same other actions with and without it.
    pub(super) async fn run_random_group_call(&mut self) {
        let [action, device_choice] =
            self.group_random.random::<[u32; 2]>().map(|value| value as usize);
        let device_index = device_choice % self.devices.len();
        if !self.devices[device_index].is_ready() {
            return;
        }
        let is_host = self.history.devices[device_index].account_index == HOST_ACCOUNT;
        let (groups, guest) = (&mut self.history.groups, self.history.accounts[GUEST_ACCOUNT].id);
        let call = match action % 10 {
            0..3 => {
                return self.send_group_message(device_index, COMMON_GROUP, Phase::Faults).await;
            }
            3..6 => return self.send_group_message(device_index, GUEST_GROUP, Phase::Faults).await,
            6.. if is_host && groups.addition_issued_at.is_none() => {
                groups.addition_issued_at = Some(self.started_at.elapsed());
                GroupCall::Add(groups.ids[GUEST_GROUP], guest)
            }
            8.. if is_host && groups.is_guest_added => {
                GroupCall::Remove(groups.ids[GUEST_GROUP], guest)
            }
            _ => return,
        };
        self.send_command(device_index, Command::Group(call)).await;
    }

    pub(super) async fn send_group_message(
        &mut self,
        device_index: usize,
        group_index: usize,
        phase: Phase,
    ) {
        let Some(process) = &self.devices[device_index].process else { return };
        let (groups, issued_at) = (&mut self.history.groups, self.started_at.elapsed());
        let call = GroupCall::Send(groups.ids[group_index], groups.messages.len());
        groups.messages.push(GroupMessage {
            group_index,
            run_index: process.run_index,
            phase,
            issued_at,
            saved_at: None,
        });
        self.send_command(device_index, Command::Group(call)).await;
    }
}
