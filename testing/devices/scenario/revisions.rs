//! Sends, edits and deletes the revised messages.

use rand::Rng;

use super::Scenario;
use crate::revisions::{RevisedMessage, Revision};
use crate::worker::Command;

impl Scenario<'_> {
    /// Uses its own generator, so that a seed selects the same other actions with and without it.
    pub(super) async fn run_random_revision(&mut self) {
        let [action, device_choice, choice] =
            self.revision_random.random::<[u32; 3]>().map(|value| value as usize);
        let device_index = device_choice % self.devices.len();
        if !self.devices[device_index].is_ready() {
            return;
        }
        let account_index = self.history.devices[device_index].account_index;
        let messages = self.history.revised_messages.iter().enumerate();
        let own =
            Vec::from_iter(messages.filter(|(_, message)| message.account_index == account_index));
        let index = choice.checked_rem(own.len()).map(|choice| own[choice].0);
        match (action % 12, index) {
            (0..3, _) => {
                let recipient_index = choice % self.history.accounts.len();
                self.send_revised_message(device_index, recipient_index, action % 12 == 0, false)
                    .await;
            }
            (3..5, Some(index)) => self.edit_message(device_index, index).await,
            (5, Some(index)) => self.delete_message(device_index, index).await,
            _ => {}
        }
    }

    /// Has each account's first device send one message to edit, one to delete and one that disappears.
    pub(super) async fn send_steady_revisions(&mut self, active: &[usize]) {
        let account_count = self.history.accounts.len();
        for account_index in 0..account_count {
            let device_index =
                self.list_devices(account_index).into_iter().find(|index| active.contains(index));
            for has_lifetime in [false, false, true] {
                let recipient_index = (account_index + 1) % account_count;
                self.send_revised_message(
                    device_index.unwrap(),
                    recipient_index,
                    has_lifetime,
                    true,
                )
                .await;
            }
        }
    }

    /// Edits and deletes those messages on each account's last device.
    pub(super) async fn revise_steady_messages(&mut self, active: &[usize]) {
        for (index, message) in self.history.revised_messages.clone().into_iter().enumerate() {
            if message.is_steady && !message.has_lifetime {
                let mut devices = self.list_devices(message.account_index).into_iter();
                let device_index = devices.rfind(|index| active.contains(index)).unwrap();
                match index % 2 {
                    0 => self.edit_message(device_index, index).await,
                    _ => self.delete_message(device_index, index).await,
                }
            }
        }
    }

    async fn send_revised_message(
        &mut self,
        device_index: usize,
        recipient_index: usize,
        has_lifetime: bool,
        is_steady: bool,
    ) {
        let index = self.history.revised_messages.len();
        self.history.revised_messages.push(RevisedMessage {
            account_index: self.history.devices[device_index].account_index,
            recipient_index,
            has_lifetime,
            is_steady,
            id: None,
            last_version: 0,
            is_deletion_issued: false,
            deletions: Vec::new(),
        });
        let recipient = self.history.accounts[recipient_index].id;
        self.send_command(
            device_index,
            Command::Revise(index, Revision::Send { recipient, has_lifetime }),
        )
        .await;
    }

    async fn edit_message(&mut self, device_index: usize, index: usize) {
        let message = &mut self.history.revised_messages[index];
        let Some(id) = message.id else { return };
        message.last_version += 1;
        let revision = Revision::Edit { id, version: message.last_version };
        self.send_command(device_index, Command::Revise(index, revision)).await;
    }

    async fn delete_message(&mut self, device_index: usize, index: usize) {
        let message = &mut self.history.revised_messages[index];
        let Some(id) = message.id else { return };
        message.is_deletion_issued = true;
        let revision = Revision::Delete { id, issued_at: self.started_at.elapsed() };
        self.send_command(device_index, Command::Revise(index, revision)).await;
    }
}
