//! The controller's loop: observe the machines, decide, and send the steps to their agents.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::future::join_all;
use vireo_fleet_core::{Action, CONTROLLER_LEASE_DURATION, Layout, Plan, Step};
use vireo_protocol::{MachineId, compute_watch_closing_period};

use crate::api::{MachineSettings, Request};
use crate::{Fleet, FleetError, Survey};

/// Keeps the fleet as its plan says, and passes each executed step to `report_step`. Returns only if
/// another controller runs, or the files are an old copy.
pub async fn run_controller(fleet: &Fleet, report_step: impl Fn(&Plan, &Step)) -> Result<()> {
    let _lock = fleet.lock_command("run")?;
    fleet.read_config()?;
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let name = format!("process {} on {host} ({:08x})", std::process::id(), rand::random::<u32>());
    let mut controller = Controller {
        fleet,
        name,
        outage_starts: HashMap::new(),
        conflict_start: None,
        next_transfer_time: Instant::now(),
        deletion_times: HashMap::new(),
    };
    let mut last_error = None;
    loop {
        let result = controller.run_round(&report_step).await;
        let delay = if matches!(result, Ok(true)) { BUSY_ROUND_DELAY } else { IDLE_ROUND_DELAY };
        match result {
            Err(error) if error.is::<FleetError>() => return Err(error),
            Err(error) => {
                let text = format!("{error:#}");
                if last_error.replace(text.clone()).is_none_or(|last| last != text) {
                    tracing::warn!("{text}");
                }
            }
            Ok(_) => last_error = None,
        }
        tokio::time::sleep(delay).await;
    }
}

struct Controller<'a> {
    fleet: &'a Fleet,
    name: String,
    /// When each unreachable machine first failed to answer. A new controller counts from its start.
    outage_starts: HashMap<MachineId, Instant>,
    /// Since when another controller has held the lease of some machine.
    conflict_start: Option<Instant>,
    /// When the devices of the last cell whose leadership it transferred have had time to reconnect.
    next_transfer_time: Instant,
    /// When each node that has left its cell has closed its leader watches, by machine and cell index.
    deletion_times: HashMap<(usize, usize), Instant>,
}

impl Controller<'_> {
    /// Returns whether the round has changed anything.
    async fn run_round(&mut self, report_step: impl Fn(&Plan, &Step)) -> Result<bool> {
        let (plan, settings) = self.fleet.update_plan_and_settings(|_| Ok(()))?;
        let survey = self.fleet.agents.survey_machines(&plan.machines, Some(&self.name)).await;
        survey.check_revisions(&plan.machines, &plan)?;
        self.check_leases(&plan, &survey)?;
        if !plan.machines.is_empty() && !plan.has_majority(|index| survey.0[index].is_ok()) {
            // This controller may be the one that is cut off.
            self.outage_starts.clear();
            bail!(
                "only {} of {} machines are reachable, so nothing is changed; start the others, or run \
                 `vireo fleet remove-machine` for those that are lost",
                survey.list_reports().count(),
                plan.machines.len()
            );
        }
        self.record_outages(&plan, &survey);
        if self.configure_machines(&plan, &settings, &survey).await? {
            return Ok(true);
        }
        if !plan.is_stored_by_majority(&survey.list_revisions(&plan.machines, &plan)) {
            return Ok(false);
        }
        let observation =
            survey.to_observation(|index| self.outage_starts[&plan.machines[index].id].elapsed());
        let layout = Layout::new(&plan, &observation, settings.config.replacement_delay);
        let updated = layout.update_plan();
        if updated != plan {
            // After a concurrent command, the next round decides again.
            self.fleet.update_plan(|stored| {
                if *stored == plan {
                    *stored = updated;
                }
                Ok(())
            })?;
            return Ok(true);
        }
        let mut steps = layout.decide_steps();
        self.pace_steps(&layout, &mut steps);
        let results =
            join_all(steps.iter().map(|step| self.execute_step(&plan, &survey, step))).await;
        let executed = steps.iter().zip(&results).filter(|(_, result)| matches!(result, Ok(true)));
        let executed_count = executed.inspect(|(step, _)| report_step(&plan, step)).count();
        results.into_iter().try_for_each(|result| result.map(drop))?;
        Ok(executed_count > 0)
    }

    /// Postpones the steps that would make too many devices reconnect at once.
    fn pace_steps(&mut self, layout: &Layout, steps: &mut Vec<Step>) {
        let (now, mut deletion_times) = (Instant::now(), std::mem::take(&mut self.deletion_times));
        steps.retain(|step| {
            let node = layout.get_node(step.machine_index, step.cell_index);
            let connection_count = node.map_or(0, |node| node.connection_count);
            match step.action {
                Action::TransferLeadership { .. } if now < self.next_transfer_time => false,
                Action::TransferLeadership { .. } => {
                    let delay_s = connection_count as f64 / RECONNECTIONS_PER_SECOND;
                    self.next_transfer_time = now + Duration::from_secs_f64(delay_s);
                    true
                }
                Action::DeleteNode => {
                    let key = (step.machine_index, step.cell_index);
                    let period = compute_watch_closing_period(connection_count);
                    let time = deletion_times.remove(&key).unwrap_or(now + period);
                    self.deletion_times.insert(key, time);
                    now >= time || period < IDLE_ROUND_DELAY
                }
                _ => true,
            }
        });
    }

    /// Waits for the leases of a controller that has ended. Of two that run, the one with fewer leases ends.
    fn check_leases(&mut self, plan: &Plan, survey: &Survey) -> Result<()> {
        let (own, others): (Vec<_>, Vec<_>) =
            survey.list_reports().partition(|(_, report)| report.ticket.is_some());
        let Some(&(index, report)) = others.first() else {
            self.conflict_start = None;
            return Ok(());
        };
        let (address, holder) =
            (plan.machines[index].get_address(), report.controller.as_deref().unwrap_or_default());
        let detail = format!("{address} obeys another controller, {holder}");
        let duration = self.conflict_start.get_or_insert_with(Instant::now).elapsed();
        if duration > CONTROLLER_LEASE_DURATION + IDLE_ROUND_DELAY
            && (own.len(), &*self.name) < (others.len(), holder)
        {
            bail!(FleetError::InUse(format!("{detail}; a fleet needs only one `vireo fleet run`")));
        }
        bail!("{detail}; waiting in case that has ended")
    }

    fn record_outages(&mut self, plan: &Plan, survey: &Survey) {
        let mut previous = std::mem::take(&mut self.outage_starts);
        for (machine, result) in plan.machines.iter().zip(&survey.0) {
            match (result, previous.remove(&machine.id)) {
                (Err(error), start) => {
                    if start.is_none() {
                        tracing::warn!("a machine is unreachable: {error:#}");
                    }
                    self.outage_starts.insert(machine.id, start.unwrap_or_else(Instant::now));
                }
                (Ok(_), Some(_)) => tracing::info!("{} is reachable again", machine.get_address()),
                (Ok(_), None) => {}
            }
        }
    }

    /// Returns whether a machine has got a new revision, which outdates its report.
    async fn configure_machines(
        &self,
        plan: &Plan,
        settings: &MachineSettings,
        survey: &Survey,
    ) -> Result<bool> {
        let outdated =
            survey.list_reports().filter(|(_, report)| report.revision != plan.get_revision());
        let calls = outdated.filter_map(|(index, report)| {
            let (ticket, settings) = (report.ticket.clone()?, Box::new(settings.clone()));
            let request = Request::Configure { ticket, plan: plan.clone(), settings };
            Some(self.fleet.agents.send_request::<()>(&plan.machines[index], request, STEP_TIMEOUT))
        });
        let (successes, failures): (Vec<_>, Vec<_>) =
            join_all(calls).await.into_iter().partition(Result::is_ok);
        for error in failures.into_iter().filter_map(Result::err) {
            // A machine with a full disk must not stop the repairs of the others, but it stops new cells.
            if plan.cells.iter().any(|cell| !cell.is_founded) {
                return Err(error);
            }
            tracing::warn!("cannot configure a machine: {error:#}");
        }
        Ok(!successes.is_empty())
    }

    /// Returns false if the step was no longer due.
    async fn execute_step(&self, plan: &Plan, survey: &Survey, step: &Step) -> Result<bool> {
        let Step { machine_index, cell_index, action } = step.clone();
        let ticket = survey.0[machine_index].as_ref().ok().and_then(|report| report.ticket.clone());
        let (Some(ticket), Some(revision)) = (ticket, plan.get_revision()) else {
            return Ok(false);
        };
        let key_seed = match action {
            Action::CreateNode { .. } => {
                Some(self.fleet.read_cell_key(plan, cell_index)?.to_seed())
            }
            _ => None,
        };
        let request = Request::Execute { ticket, revision, cell_index, action, key_seed };
        self.fleet.agents.send_request(&plan.machines[machine_index], request, STEP_TIMEOUT).await
    }
}

/// Well below what a machine admits, so that its backlog has drained before the next transfer.
const RECONNECTIONS_PER_SECOND: f64 = 1200.0;
const IDLE_ROUND_DELAY: Duration = Duration::from_secs(1);
const BUSY_ROUND_DELAY: Duration = Duration::from_millis(200);
/// Above the time for which an agent waits for a node to exit.
const STEP_TIMEOUT: Duration = Duration::from_secs(40);
