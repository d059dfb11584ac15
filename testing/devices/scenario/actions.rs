//! The random actions and faults. None waits for its result, so they overlap.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Scenario;
use crate::history::{Phase, Run};
use crate::proxy::LinkState;
use crate::worker::{Command, Origin};

#[derive(Clone, Copy, Debug)]
enum Action {
    Send,
    Synchronize,
    Kill,
    Restart,
    Backup,
    Restore,
    StepClock,
    ChangeLink,
    Link,
    Import,
    Revoke,
    Move,
    Recover,
    RecoverFromKey,
    FetchArchive,
}

const ACTION_WEIGHTS: [(Action, u32); 15] = [
    (Action::Send, 80),
    (Action::Synchronize, 8),
    (Action::Kill, 8),
    (Action::Restart, 8),
    (Action::Backup, 6),
    (Action::Restore, 16),
    (Action::StepClock, 10),
    (Action::ChangeLink, 14),
    (Action::Link, 8),
    (Action::Import, 5),
    (Action::Revoke, 6),
    (Action::Move, 3),
    (Action::Recover, 5),
    (Action::RecoverFromKey, 2),
    (Action::FetchArchive, 4),
];

const CLOCK_OFFSETS_MINUTES: [i64; 8] = [0, 0, -20, 20, -60, 60, -400 * 1440, 400 * 1440];

const LINK_STATES: [LinkState; 6] = [
    LinkState::Fast,
    LinkState::Fast,
    LinkState::Silent,
    LinkState::Slow { round_trip: Duration::from_millis(300), kbit_s: 128 },
    LinkState::Slow { round_trip: Duration::from_millis(100), kbit_s: 32 },
    LinkState::Slow { round_trip: Duration::from_secs(2), kbit_s: 2000 },
];

const ACTION_COUNT: usize = 50;
const MAX_DEVICES: usize = 7;

impl Scenario<'_> {
    pub(super) async fn run_actions(&mut self) {
        // Each seed omits some kinds of faults, so that the others meet more often.
        // Hashing passphrases costs more than all other actions together.
        let has_exports = self.random.random_bool(0.3);
        let weights = ACTION_WEIGHTS.map(|(action, weight)| {
            let is_enabled = match action {
                Action::Send => true,
                Action::Import | Action::RecoverFromKey => has_exports,
                _ => self.random.random_bool(0.75),
            };
            (action, if is_enabled { weight } else { 0 })
        });
        self.run_action(Action::Link, 0, 0).await;
        for _ in 0..ACTION_COUNT {
            let action =
                weights.choose_weighted(&mut self.random, |(_, weight)| *weight).unwrap().0;
            // Each step draws the same number of values, whatever the state of the devices.
            let [device_choice, choice] =
                self.random.random::<[u32; 2]>().map(|value| value as usize);
            let delay_ms = *[0, 2, 10, 50, 200, 600].choose(&mut self.random).unwrap();
            self.run_action(action, device_choice % self.devices.len(), choice).await;
            self.run_random_revision().await;
            self.run_random_group_call().await;
            self.handle_events_for(Duration::from_millis(delay_ms)).await;
        }
    }

    /// `choice` selects the action's argument.
    async fn run_action(&mut self, action: Action, device_index: usize, choice: usize) {
        let url = self.choose_relay_url();
        if !matches!(
            action,
            Action::Kill
                | Action::Restore
                | Action::StepClock
                | Action::ChangeLink
                | Action::Import
                | Action::RecoverFromKey
        ) {
            self.start_device(device_index);
        }
        if self.apply_action(action, device_index, choice, url).await.is_some() {
            self.write_log(device_index, format_args!("action {action:?}"));
            self.summary.add_count(format!("actions: {action:?}"), 1);
        } else if self.link_codes.contains_key(&device_index) {
            // The approving device may have been killed or restored.
            self.approve_link(device_index).await;
        }
    }

    /// Returns `None` if the action does not apply to the device in its current state.
    async fn apply_action(
        &mut self,
        action: Action,
        device_index: usize,
        choice: usize,
        url: String,
    ) -> Option<()> {
        let account_index = self.history.devices[device_index].account_index;
        let has_account_key = self.device_keys.get(&device_index).map(|(_, has_key)| *has_key);
        let has_capacity = self.devices.len() < MAX_DEVICES;
        match (action, has_account_key) {
            (Action::Kill, _) => self.kill_device(device_index).await,
            (Action::Restart, _) => {
                self.kill_device(device_index).await;
                self.start_device(device_index);
            }
            (Action::StepClock, _) => self.devices[device_index]
                .set_clock_offset(select_item(&CLOCK_OFFSETS_MINUTES, choice)? * 60_000),
            (Action::ChangeLink, _) => {
                let state = select_item(&LINK_STATES, choice)?;
                self.write_log(device_index, format_args!("{state:?}"));
                self.devices[device_index].proxy.state.send_replace(state);
            }
            (Action::Send, Some(_)) => {
                let account_count = self.history.accounts.len();
                // One message in 16 goes to the sender's own account.
                let offset = if choice % 32 < 2 { 0 } else { 1 + choice % (account_count - 1) };
                self.send_message(
                    device_index,
                    (account_index + offset) % account_count,
                    Phase::Faults,
                )
                .await;
            }
            (Action::Synchronize, Some(_)) => {
                self.send_command(device_index, Command::Synchronize).await
            }
            (Action::FetchArchive, Some(_)) => {
                self.send_command(device_index, Command::FetchArchive(url)).await
            }
            (Action::Backup, Some(_)) => self.create_backup(device_index),
            (Action::Restore, Some(_)) => {
                let Some(&backup_time) = self.backup_times.get(&device_index) else {
                    self.create_backup(device_index);
                    return None;
                };
                self.kill_device(device_index).await;
                self.record_stored_history(device_index);
                self.devices[device_index].restore_backup();
                self.history.devices[device_index]
                    .lost_periods
                    .push(backup_time..self.started_at.elapsed());
                self.start_device(device_index);
            }
            (Action::Link, _) if has_capacity => {
                let account = self.history.accounts[account_index].id;
                self.add_device(account_index, Origin::Link { url, account }).await;
            }
            (Action::Import, _) if has_capacity => {
                let export = self.export_key(account_index).await?;
                self.add_device(account_index, Origin::Import { export }).await;
            }
            (Action::RecoverFromKey, _) if has_capacity => {
                let export = self.export_key(account_index).await?;
                self.add_device(account_index, Origin::Recovery { url, export }).await;
            }
            (Action::Revoke, Some(true)) => {
                let others = self
                    .list_devices(account_index)
                    .into_iter()
                    .filter(|index| *index != device_index);
                let ids: Vec<_> =
                    others.filter_map(|index| self.history.devices[index].id).collect();
                let device = select_item(&ids, choice)?;
                for record in
                    self.history.devices.iter_mut().filter(|record| record.id == Some(device))
                {
                    record.revocation_requested_at.get_or_insert(self.started_at.elapsed());
                }
                self.record_timeline(account_index).await;
                self.send_command(device_index, Command::Revoke(device)).await;
            }
            (Action::Move, Some(true)) => self.send_command(device_index, Command::Move(url)).await,
            (Action::Recover, Some(true)) => {
                self.history.accounts[account_index]
                    .first_recovery_at
                    .get_or_insert(self.started_at.elapsed());
                self.send_command(device_index, Command::Recover(url)).await;
            }
            _ => return None,
        }
        Some(())
    }

    pub(super) fn choose_relay_url(&mut self) -> String {
        self.cluster.relays().choose(&mut self.random).unwrap().url.clone()
    }

    pub(super) fn list_devices(&self, account_index: usize) -> Vec<usize> {
        (0..self.devices.len())
            .filter(|index| self.history.devices[*index].account_index == account_index)
            .collect()
    }

    pub(super) async fn approve_link(&mut self, device_index: usize) {
        if let Some(approver_index) =
            self.find_key_holder(self.history.devices[device_index].account_index)
        {
            let code = self.link_codes[&device_index].clone();
            self.send_command(
                approver_index,
                Command::Approve { code, share_account_key: device_index != 4 },
            )
            .await;
        }
    }

    /// Records also the entries that the killed process had stored and not printed yet.
    fn record_stored_history(&mut self, device_index: usize) {
        let (now, entries) = (self.started_at.elapsed(), self.devices[device_index].load_history());
        self.history.runs.push(Run {
            device_index,
            started_at: now,
            restore_count: self.history.devices[device_index].lost_periods.len(),
            entries: entries.into_iter().map(|entry| (now, entry)).collect(),
        });
    }

    fn create_backup(&mut self, device_index: usize) {
        self.write_log(device_index, "backup");
        self.backup_times.insert(device_index, self.started_at.elapsed());
        self.devices[device_index].create_backup();
    }

    /// Exports the key on first use, because hashing the passphrase is the most expensive call.
    async fn export_key(&mut self, account_index: usize) -> Option<String> {
        if !self.exports.contains_key(&account_index) {
            self.send_command(self.find_key_holder(account_index)?, Command::Export).await;
            // After a timeout, the unfinished command fails the seed.
            self.wait_until("an export", |scenario| scenario.exports.contains_key(&account_index))
                .await
                .ok()?;
        }
        self.exports.get(&account_index).cloned()
    }

    fn find_key_holder(&self, account_index: usize) -> Option<usize> {
        self.list_devices(account_index).into_iter().rfind(|index| {
            self.devices[*index].is_ready()
                && self.device_keys[index].1
                && self.history.devices[*index].revoked_at.is_none()
        })
    }
}

fn select_item<T: Copy>(items: &[T], choice: usize) -> Option<T> {
    Some(items[choice.checked_rem(items.len())?])
}
