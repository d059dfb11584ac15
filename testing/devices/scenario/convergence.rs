//! Ends the faults, sends two more rounds of messages, and waits until the history is correct.

use std::time::Duration;

use tokio::time::Instant;
use vireo_client::session::{DeviceConfig, DeviceSession};
use vireo_client::{AccountInfo, Result};

use super::{Scenario, TIMEOUT};
use crate::checker::{Summary, Violation, check_history};
use crate::envelopes::{StoredEnvelope, read_archive, read_timeline};
use crate::groups::{COMMON_GROUP, GUEST_GROUP};
use crate::history::Phase;
use crate::proxy::LinkState;
use crate::worker::{Command, Origin};

/// Why a round has not ended with a correct history.
enum RoundError {
    /// A move, a recovery or a change of devices from the phase of faults has taken effect late.
    AccountChanged,
    Violated(Vec<Violation>),
}

impl From<Vec<Violation>> for RoundError {
    fn from(violations: Vec<Violation>) -> Self {
        Self::Violated(violations)
    }
}

impl Scenario<'_> {
    /// Wrong clocks stay wrong, and revoked devices keep running.
    pub(super) async fn check_convergence(&mut self) -> Result<(), Vec<Violation>> {
        for device_index in 0..self.devices.len() {
            self.write_log(device_index, "end of faults");
            self.devices[device_index].proxy.state.send_replace(LinkState::Fast);
            self.start_device(device_index);
        }
        let sessions: Vec<_> =
            (0..self.account_keys.len()).map(|index| self.start_account_session(index)).collect();
        loop {
            match self.run_rounds(&sessions).await {
                Ok(summary) => {
                    self.summary.add_summary(summary);
                    return Ok(());
                }
                Err(RoundError::Violated(violations)) => return Err(violations),
                Err(RoundError::AccountChanged) => {
                    self.history
                        .messages
                        .iter_mut()
                        .for_each(|message| message.phase = Phase::Faults);
                    self.history
                        .revised_messages
                        .iter_mut()
                        .for_each(|message| message.is_steady = false);
                    self.history
                        .groups
                        .messages
                        .iter_mut()
                        .for_each(|message| message.phase = Phase::Faults);
                }
            }
        }
    }

    async fn run_rounds(&mut self, sessions: &[DeviceSession]) -> Result<Summary, RoundError> {
        // A link whose approving device was killed or restored waits forever, and may stay listed.
        self.wait_until("the calls that create or open a profile", |scenario| {
            scenario.devices.iter().enumerate().all(|(index, device)| {
                device.process.is_none()
                    || device.is_ready()
                    || scenario.link_codes.contains_key(&index)
            })
        })
        .await?;
        for device_index in self.link_codes.keys().copied().collect::<Vec<_>>() {
            self.kill_device(device_index).await;
        }
        let accounts = fetch_accounts(sessions).await;
        let active: Vec<usize> = (0..self.devices.len())
            .filter(|index| {
                let device = &self.history.devices[*index];
                device.id.is_some_and(|id| accounts[device.account_index].devices.is_active(id))
            })
            .collect();
        for account_index in 0..accounts.len() {
            self.restart_needed_devices(account_index, &active)?;
        }
        self.revoke_unfinished_devices(&accounts, &active).await?;
        self.wait_for_correct_history(sessions, &accounts, &active).await?;
        for phase in [Phase::Repair, Phase::Steady] {
            for &device_index in &active {
                let account_index = self.history.devices[device_index].account_index;
                for recipient_index in (0..accounts.len()).filter(|index| *index != account_index) {
                    self.send_message(device_index, recipient_index, phase).await;
                }
                for group_index in [COMMON_GROUP, GUEST_GROUP] {
                    self.send_group_message(device_index, group_index, phase).await;
                }
            }
            if phase == Phase::Steady {
                self.send_steady_revisions(&active).await;
            }
            self.wait_for_correct_history(sessions, &accounts, &active).await?;
        }
        self.revise_steady_messages(&active).await;
        self.wait_for_correct_history(sessions, &accounts, &active).await
    }

    /// Until the delivery window ends, a sender waits for a listed device to read what others lack.
    async fn revoke_unfinished_devices(
        &mut self,
        accounts: &[AccountInfo],
        active: &[usize],
    ) -> Result<(), RoundError> {
        for &index in active {
            let devices = &self.history.devices;
            let mut listed = accounts[devices[index].account_index].devices.iter_active();
            let unfinished =
                listed.find(|listed| devices.iter().all(|device| device.id != Some(listed.id)));
            if let Some(device) = unfinished.filter(|_| self.device_keys[&index].1) {
                self.run_on_devices(&[index], Command::Revoke(device.id)).await?;
                return Err(RoundError::AccountChanged);
            }
        }
        Ok(())
    }

    /// Starts the stopped devices that are active or, if none is, those whose recovery has failed.
    fn restart_needed_devices(
        &mut self,
        account_index: usize,
        active: &[usize],
    ) -> Result<(), RoundError> {
        let mut indexes = self.list_devices(account_index);
        let has_active_device = indexes.iter().any(|index| active.contains(index));
        indexes.retain(|index| {
            let device = &self.devices[*index];
            let is_needed = active.contains(index)
                || !has_active_device && matches!(device.origin, Origin::Recovery { .. });
            device.process.is_none() && is_needed
        });
        indexes.iter().for_each(|index| self.start_device(*index));
        match (indexes.is_empty(), has_active_device) {
            (false, _) => Err(RoundError::AccountChanged),
            (true, true) => Ok(()),
            (true, false) => Err(vec![Violation {
                rule: "progress",
                detail: format!("account {account_index} has no usable device"),
            }]
            .into()),
        }
    }

    /// Histories only grow, so waiting cannot remove a violation other than a missing result.
    async fn wait_for_correct_history(
        &mut self,
        sessions: &[DeviceSession],
        accounts: &[AccountInfo],
        active: &[usize],
    ) -> Result<Summary, RoundError> {
        let started_at = Instant::now();
        loop {
            let previous = std::mem::take(&mut self.progress);
            self.run_on_devices(active, Command::Synchronize).await?;
            let is_idle = self.progress == previous
                && previous.values().all(|(_, outbox_count)| *outbox_count == 0);
            let is_overdue = started_at.elapsed() > TIMEOUT;
            if is_idle || is_overdue {
                let collected = self.collect_final_state(accounts, active).await?;
                let current = fetch_accounts(sessions).await;
                if current.iter().zip(accounts).any(|(current, info)| {
                    (current.route, &current.devices) != (info.route, &info.devices)
                }) {
                    return Err(RoundError::AccountChanged);
                }
                let (summary, mut violations) = check_history(&self.history);
                if !is_idle || self.progress.len() < active.len() || collected.is_err() {
                    let detail = format!(
                        "devices {active:?} went from {previous:?} to {:?}; reading the relays returned {collected:?}",
                        self.progress
                    );
                    violations.push(Violation { rule: "progress", detail });
                }
                if violations.is_empty() {
                    return Ok(summary);
                } else if is_overdue {
                    return Err(violations.into());
                }
            }
            self.handle_events_for(MIN_POLL_INTERVAL.max(started_at.elapsed() / 4)).await;
        }
    }

    async fn run_on_devices(
        &mut self,
        device_indexes: &[usize],
        command: Command,
    ) -> Result<(), Vec<Violation>> {
        for &device_index in device_indexes {
            self.send_command(device_index, command.clone()).await;
        }
        self.wait_for_commands().await
    }

    async fn wait_for_commands(&mut self) -> Result<(), Vec<Violation>> {
        for index in 0..self.devices.len() {
            let is_finished = |scenario: &Self| {
                scenario.devices[index]
                    .process
                    .as_ref()
                    .is_none_or(|process| process.running_command_count == 0)
            };
            self.wait_until(&format!("the calls of device {index}"), is_finished).await?;
        }
        Ok(())
    }

    /// Reads the profiles and the relays. The inner error is that of a request to a relay.
    async fn collect_final_state(
        &mut self,
        accounts: &[AccountInfo],
        active: &[usize],
    ) -> Result<Result<()>, Vec<Violation>> {
        self.history.devices.iter_mut().for_each(|device| device.final_state = None);
        self.run_on_devices(
            active,
            Command::Inspect(accounts.iter().map(|info| info.route.account).collect()),
        )
        .await?;
        for (account_index, info) in accounts.iter().enumerate() {
            if let Err(error) = self.collect_envelopes(account_index, info).await {
                return Ok(Err(error));
            }
        }
        Ok(Ok(()))
    }

    async fn collect_envelopes(&mut self, account_index: usize, info: &AccountInfo) -> Result<()> {
        // An archive does not change, so each is read once.
        for incarnation in self.history.accounts[account_index].incarnation..=info.route.incarnation
        {
            let envelopes = self.read_incarnation(account_index, info, incarnation).await?;
            let account = &mut self.history.accounts[account_index];
            account.incarnation = incarnation;
            account.has_unreadable_archive |= envelopes.is_none();
            account.add_envelopes(envelopes.unwrap_or_default());
        }
        Ok(())
    }

    /// Reads the current timeline before a revocation, because newer devices cannot read its start.
    pub(super) async fn record_timeline(&mut self, account_index: usize) {
        let session = self.start_account_session(account_index);
        loop {
            let info = fetch_accounts(std::slice::from_ref(&session)).await.remove(0);
            match self.read_incarnation(account_index, &info, info.route.incarnation).await {
                Ok(envelopes) => {
                    return self.history.accounts[account_index]
                        .add_envelopes(envelopes.unwrap_or_default());
                }
                Err(_) => self.handle_events_for(MIN_POLL_INTERVAL).await,
            }
        }
    }

    fn start_account_session(&self, account_index: usize) -> DeviceSession {
        let key = &self.account_keys[account_index];
        DeviceSession::start(
            &self.federation,
            DeviceConfig::new(key.to_id(), key.clone(), self.cluster.relays()[0].id, 0),
        )
    }

    async fn read_incarnation(
        &self,
        account_index: usize,
        info: &AccountInfo,
        incarnation: u64,
    ) -> Result<Option<Vec<StoredEnvelope>>> {
        // The device that was added first sees the most, and need not have been created first.
        let mut views = Vec::new();
        for device_index in self.list_devices(account_index) {
            let Some((key, _)) = self.device_keys.get(&device_index) else { continue };
            if incarnation < info.route.incarnation {
                for relay in self.cluster.relays() {
                    match read_archive(&self.federation, info.route, (relay.id, incarnation), key)
                        .await
                    {
                        Err(error) if !error.is_retryable() => {}
                        result => views.push(result?),
                    }
                }
            } else if info.devices.is_active(key.to_id()) {
                views.push(read_timeline(&self.federation, info.route, key).await?);
            }
        }
        Ok(views.into_iter().max_by_key(Vec::len))
    }
}

async fn fetch_accounts(sessions: &[DeviceSession]) -> Vec<AccountInfo> {
    let mut accounts = Vec::new();
    for session in sessions {
        accounts
            .push(*tokio::time::timeout(TIMEOUT, session.get_account()).await.unwrap().unwrap());
    }
    accounts
}

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(400);
