//! Runs one seed: starts devices, records their events, and checks the history once the faults end.

mod actions;
mod convergence;
mod groups;
mod revisions;

use std::collections::BTreeMap;
use std::fmt::{Display, Write};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use vireo_client::session::{Federation, SessionOptions};
use vireo_client::{Cursor, Entry, EntryKind};
use vireo_cluster::Cluster;
use vireo_protocol::SecretKey;

use crate::checker::{Summary, Violation};
use crate::device::{Device, EventSender};
use crate::groups::{GroupCall, parse_group_content};
use crate::history::{
    AccountRecord, DeviceRecord, FinalState, History, MessageRecord, Phase, Run, parse_content,
};
use crate::revisions::{Revision, find_plaintexts};
use crate::worker::{Command, Event, Origin};

pub struct Outcome {
    pub history: History,
    pub summary: Summary,
    pub violations: Vec<Violation>,
    /// Every action and event, for a failing seed.
    pub log: String,
}

/// The seed selects the actions. Their timing, and so their results, vary between runs.
pub async fn run_scenario(cluster: &Cluster, seed: u64) -> Outcome {
    let (event_sender, events) = mpsc::unbounded_channel();
    let mut scenario = Scenario {
        cluster,
        federation: Federation::new(cluster.federation().clone(), SessionOptions::default()),
        random: StdRng::seed_from_u64(seed),
        revision_random: StdRng::seed_from_u64(!seed),
        group_random: StdRng::seed_from_u64(seed | 1 << 62),
        started_at: Instant::now(),
        devices: Vec::new(),
        directory: TempDir::with_prefix("vireo-devices-").unwrap(),
        account_keys: Vec::new(),
        device_keys: BTreeMap::new(),
        exports: BTreeMap::new(),
        link_codes: BTreeMap::new(),
        backup_times: BTreeMap::new(),
        progress: BTreeMap::new(),
        event_sender,
        events,
        history: History::default(),
        summary: Summary::default(),
        log: String::new(),
    };
    let violations = scenario.run_phases().await.err().unwrap_or_default();
    for device in &mut scenario.devices {
        device.kill_process().await;
    }
    let Scenario { history, summary, mut log, .. } = scenario;
    for (account_index, account) in history.accounts.iter().enumerate() {
        for envelope in account.envelopes.iter().filter(|_| !violations.is_empty()) {
            let devices: Vec<_> = envelope.addressees.iter().map(|(device, _)| device).collect();
            let (cursor, key, message_index) =
                (envelope.cursor, envelope.key, envelope.message_index);
            writeln!(log, "account {account_index} holds {cursor:?}: {key}, message {message_index:?}, for {devices:?}").unwrap();
        }
    }
    Outcome { history, summary, violations, log }
}

struct Scenario<'a> {
    cluster: &'a Cluster,
    federation: Federation,
    random: StdRng,
    revision_random: StdRng,
    group_random: StdRng,
    started_at: Instant,
    devices: Vec<Device>,
    directory: TempDir,
    account_keys: Vec<SecretKey>,
    /// By device index: its key, and whether it has the account key.
    device_keys: BTreeMap<usize, (SecretKey, bool)>,
    /// By account index.
    exports: BTreeMap<usize, String>,
    /// By the index of a device that waits for an approval.
    link_codes: BTreeMap<usize, String>,
    /// By device index.
    backup_times: BTreeMap<usize, Duration>,
    /// By device index: the last cursor and outbox length that it has reported.
    progress: BTreeMap<usize, (Cursor, usize)>,
    event_sender: EventSender,
    events: mpsc::UnboundedReceiver<(usize, Option<Event>)>,
    history: History,
    summary: Summary,
    log: String,
}

impl Scenario<'_> {
    async fn run_phases(&mut self) -> Result<(), Vec<Violation>> {
        for account_index in 0..if self.random.random_bool(0.2) { 3 } else { 2 } {
            let url = self.choose_relay_url();
            self.add_device(account_index, Origin::Registration { url }).await;
            self.wait_until("a registration", |scenario| {
                scenario.devices[account_index].is_ready()
            })
            .await?;
        }
        self.create_groups().await?;
        self.run_actions().await;
        self.check_convergence().await
    }

    fn write_log(&mut self, device_index: usize, text: impl Display) {
        let account_index = self.history.devices[device_index].account_index;
        let time = self.started_at.elapsed().as_secs_f64();
        writeln!(self.log, "{time:7.3} account {account_index} device {device_index}: {text}")
            .unwrap();
    }

    async fn add_device(&mut self, account_index: usize, origin: Origin) {
        let device_index = self.devices.len();
        self.history.devices.push(DeviceRecord {
            account_index,
            is_linked: matches!(origin, Origin::Link { .. }),
            created_at: self.started_at.elapsed(),
            ..DeviceRecord::default()
        });
        self.devices.push(
            Device::create(self.directory.path().join(device_index.to_string()), origin).await,
        );
        self.start_device(device_index);
    }

    /// Starts the device's process unless it runs.
    fn start_device(&mut self, device_index: usize) {
        if self.devices[device_index].process.is_none() {
            self.write_log(device_index, "start");
            let restore_count = self.history.devices[device_index].lost_periods.len();
            self.devices[device_index]
                .start_process(self.history.runs.len(), self.event_sender.clone());
            self.history.runs.push(Run {
                device_index,
                started_at: self.started_at.elapsed(),
                restore_count,
                entries: Vec::new(),
            });
        }
    }

    async fn kill_device(&mut self, device_index: usize) {
        self.devices[device_index].kill_process().await;
        while let Ok((run_index, event)) = self.events.try_recv() {
            self.handle_event(run_index, event).await;
        }
        self.link_codes.remove(&device_index);
    }

    async fn send_command(&mut self, device_index: usize, command: Command) {
        if !matches!(command, Command::Synchronize | Command::Inspect(_)) {
            self.write_log(device_index, format_args!("{:.120}", format!("{command:?}")));
        }
        self.devices[device_index].send_command(&command).await;
    }

    async fn send_message(&mut self, device_index: usize, recipient_index: usize, phase: Phase) {
        let (message_index, issued_at) = (self.history.messages.len(), self.started_at.elapsed());
        self.history.messages.push(MessageRecord {
            device_index,
            recipient_index,
            phase,
            issued_at,
            accepted_at: None,
            saved_at: None,
            is_refused: false,
        });
        let recipient = self.history.accounts[recipient_index].id;
        self.send_command(
            device_index,
            Command::Send { message_index, recipient, is_large: message_index % 16 == 7 },
        )
        .await;
    }

    async fn handle_events_for(&mut self, duration: Duration) {
        let deadline = Instant::now() + duration;
        while let Ok(Some((run_index, event))) = timeout_at(deadline, self.events.recv()).await {
            self.handle_event(run_index, event).await;
        }
    }

    async fn wait_until(
        &mut self,
        goal: &str,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<(), Vec<Violation>> {
        let deadline = Instant::now() + TIMEOUT;
        while !condition(self) {
            let Ok(Some((run_index, event))) = timeout_at(deadline, self.events.recv()).await
            else {
                return Err(vec![Violation {
                    rule: "progress",
                    detail: format!("timeout after {TIMEOUT:?} waiting for {goal}"),
                }]);
            };
            self.handle_event(run_index, event).await;
        }
        Ok(())
    }

    async fn handle_event(&mut self, run_index: usize, event: Option<Event>) {
        let (device_index, now) =
            (self.history.runs[run_index].device_index, self.started_at.elapsed());
        if let Some(text) = event.as_ref().and_then(describe_event) {
            self.write_log(device_index, text);
        }
        let history = &mut self.history;
        let process = self.devices[device_index]
            .process
            .as_mut()
            .filter(|process| process.run_index == run_index);
        match (event, process) {
            (None, Some(_)) => {
                history.unexpected_errors.push(format!("device {device_index} exited"))
            }
            (Some(Event::StartFailed), Some(_)) => self.devices[device_index].process = None,
            (Some(Event::Finished), Some(process)) => process.running_command_count -= 1,
            (Some(Event::LinkCode(code)), Some(_)) => {
                self.link_codes.insert(device_index, code);
                self.approve_link(device_index).await;
            }
            (None | Some(Event::StartFailed | Event::Finished | Event::LinkCode(_)), None) => {}
            (Some(Event::Ready(id, device, cursor)), process) => {
                process.into_iter().for_each(|process| process.is_ready = true);
                let record = &mut history.devices[device_index];
                if record.id.replace(device).is_none() {
                    record.first_incarnation = cursor.incarnation;
                }
                record.ready_at.get_or_insert(now);
                let (account_key, device_key) = self.devices[device_index].load_keys();
                self.device_keys.insert(device_index, (device_key, account_key.is_some()));
                self.link_codes.remove(&device_index);
                if record.account_index == history.accounts.len() {
                    history.accounts.push(AccountRecord {
                        id,
                        incarnation: 1,
                        first_recovery_at: None,
                        envelopes: Vec::new(),
                        has_unreadable_archive: false,
                    });
                    self.account_keys.extend(account_key);
                }
            }
            (Some(Event::Refused(index)), _) => history.messages[index].is_refused = true,
            (Some(Event::Text(_)), _) => {}
            (Some(Event::Entry(entry)), _) => history.runs[run_index].entries.push((now, entry)),
            (Some(Event::Accepted(index)), _) => history.messages[index].accepted_at = Some(now),
            (Some(Event::Saved(index, key)), _) => {
                history.messages[index].saved_at = Some(now);
                history.message_indexes.insert(key, index);
            }
            (Some(Event::Identified(index, key)), _) => {
                _ = history.message_indexes.insert(key, index)
            }
            (Some(Event::Revoked(id)), _) => {
                for device in history.devices.iter_mut().filter(|device| device.id == Some(id)) {
                    device.revoked_at.get_or_insert(now);
                }
            }
            (Some(Event::Exported(export)), _) => {
                _ = self.exports.insert(history.devices[device_index].account_index, export)
            }
            (Some(Event::Synchronized { cursor, outbox_count }), _) => {
                history.devices[device_index].acknowledgements.push((now, cursor));
                self.progress.insert(device_index, (cursor, outbox_count));
            }
            (Some(Event::Inspected { entries, sent, revised, groups }), _) => {
                let plaintexts = find_plaintexts(&self.devices[device_index].read_profile_files());
                history.devices[device_index].final_state =
                    Some(FinalState { entries, sent, revised, plaintexts, groups })
            }
            (Some(Event::GroupCallReturned(call, group)), _) => match (call, group) {
                (GroupCall::Create(_), Some(group)) => history.groups.ids.push(group),
                (GroupCall::Send(_, index), Some(_)) => {
                    history.groups.messages[index].saved_at = Some(now)
                }
                (GroupCall::Add(..), Some(_)) => history.groups.is_guest_added = true,
                (GroupCall::Remove(..), _) | (_, None) => {}
            },
            (Some(Event::Revised(index, revision, id)), _) => {
                let message = &mut history.revised_messages[index];
                message.id = message.id.or(id);
                if let Revision::Delete { issued_at, .. } = revision {
                    message.deletions.push((device_index, issued_at));
                }
            }
            (Some(Event::Error { code, detail }), _) => {
                if !EXPECTED_ERROR_CODES.contains(&code.as_str()) {
                    history
                        .unexpected_errors
                        .push(format!("device {device_index}: {code}: {detail}"));
                }
            }
        }
    }
}

fn describe_event(event: &Event) -> Option<String> {
    match event {
        Event::Entry(Entry { cursor: Cursor { incarnation, position }, kind, .. }) => {
            Some(match kind {
                EntryKind::Message { key, content, group: Some(_), .. } => {
                    format!(
                        "{incarnation}:{position} group message {:?} {key}",
                        parse_group_content(content)
                    )
                }
                EntryKind::Message { key, content, .. } => {
                    format!("{incarnation}:{position} Message {:?} {key}", parse_content(content))
                }
                _ => format!("{incarnation}:{position} {:.400}", format!("{kind:?}")),
            })
        }
        Event::Ready(..)
        | Event::Accepted(_)
        | Event::Saved(..)
        | Event::Revised(..)
        | Event::GroupCallReturned(..)
        | Event::Revoked(_)
        | Event::Error { .. }
        | Event::StartFailed => Some(format!("{event:?}")),
        Event::Text(line) => {
            Some(line.clone()).filter(|line| !["", "running 1 test"].contains(&line.as_str()))
        }
        _ => None,
    }
}

/// What revoked devices and concurrent changes of one account cause.
const EXPECTED_ERROR_CODES: [&str; 3] = ["unauthorized", "route_conflict", "invalid_argument"];
/// It only ends a failing seed, so it allows for a busy machine.
const TIMEOUT: Duration = Duration::from_secs(90);
