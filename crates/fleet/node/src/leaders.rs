//! Sends requests to the leaders of the cells, and follows their elections.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use vireo_fleet_core::{Layout, Plan};
use vireo_protocol::ErrorCode;

use crate::{AgentClient, CommandOutput};

/// A client of the leaders of one plan's cells.
pub struct Leaders<'a> {
    agents: &'a AgentClient,
    plan: &'a Plan,
    /// Locked during a survey, which all waiting requests share.
    last_survey: tokio::sync::Mutex<Option<(Instant, HashMap<usize, Term>)>>,
}

/// A leader that serves.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Term {
    machine_index: usize,
    number: u64,
    account_count: u64,
}

impl<'a> Leaders<'a> {
    /// Creates the client without connecting.
    pub fn new(agents: &'a AgentClient, plan: &'a Plan) -> Self {
        Self { agents, plan, last_survey: Default::default() }
    }

    /// Returns the indices of the cells that serve.
    pub fn list_cells(&self) -> Vec<usize> {
        (0..self.plan.cells.len()).filter(|&index| self.plan.cells[index].is_serving()).collect()
    }

    /// Returns a cell's number of accounts in the last survey.
    pub async fn count_accounts(&self, cell_index: usize) -> Result<u64> {
        Ok(self.wait_for_leader(cell_index).await?.account_count)
    }

    /// Calls the admin API, with `POST` if there is a `body`. The request must be repeatable.
    pub async fn call_leader<T: DeserializeOwned>(
        &self,
        cell_index: usize,
        path: &str,
        body: Option<serde_json::Value>,
    ) -> Result<T> {
        let start_time = Instant::now();
        loop {
            let leader = &self.plan.machines[self.wait_for_leader(cell_index).await?.machine_index];
            let error = match self.agents.call_node(leader, cell_index, path, body.clone()).await {
                Ok(Err(error)) if error.code == ErrorCode::Unavailable => error.into(),
                Ok(result) => return Ok(result?),
                Err(error) => error,
            };
            if start_time.elapsed() > RETRY_TIMEOUT {
                return Err(error.context(format!("cell {cell_index}")));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            self.find_leader(cell_index, Some(Instant::now())).await;
        }
    }

    /// Runs `vireo admin` with `arguments`. A failure has no code unless that has `--json`, so it is
    /// repeated only if the term has ended meanwhile.
    pub async fn run_admin_command(
        &self,
        cell_index: usize,
        arguments: &[String],
    ) -> Result<CommandOutput> {
        let start_time = Instant::now();
        loop {
            let term = self.wait_for_leader(cell_index).await?;
            let leader = &self.plan.machines[term.machine_index];
            let result =
                self.agents.run_admin_command(leader, cell_index, arguments.to_vec()).await;
            if result.as_ref().is_ok_and(|output| output.is_success)
                || start_time.elapsed() > RETRY_TIMEOUT
            {
                return result;
            }
            let current = self.find_leader(cell_index, Some(Instant::now())).await;
            if current.is_some_and(|current| current.number == term.number) {
                return result;
            }
        }
    }

    async fn wait_for_leader(&self, cell_index: usize) -> Result<Term> {
        let (start_time, mut term) = (Instant::now(), self.find_leader(cell_index, None).await);
        while term.is_none() && start_time.elapsed() < ELECTION_TIMEOUT {
            let earliest_time = Instant::now();
            tokio::time::sleep(POLL_INTERVAL).await;
            term = self.find_leader(cell_index, Some(earliest_time)).await;
        }
        term.with_context(|| {
            format!("cell {cell_index} has had no reachable leader for {ELECTION_TIMEOUT:?}")
        })
    }

    /// Uses the last survey, unless that has started before `earliest_time`.
    async fn find_leader(&self, cell_index: usize, earliest_time: Option<Instant>) -> Option<Term> {
        let mut last_survey = self.last_survey.lock().await;
        if last_survey.as_ref().is_none_or(|(time, _)| Some(*time) < earliest_time) {
            let start_time = Instant::now();
            let observation = self
                .agents
                .survey_machines(&self.plan.machines, None)
                .await
                .to_observation(|_| Duration::ZERO);
            let layout = Layout::new(self.plan, &observation, Duration::MAX);
            let terms = layout.cells.iter().enumerate().filter_map(|(index, cell)| {
                let (machine_index, number) =
                    (cell.as_ref()?.get_leader_index()?, cell.as_ref()?.group.term);
                let account_count = layout.get_node(machine_index, index)?.account_count?;
                Some((index, Term { machine_index, number, account_count }))
            });
            *last_survey = Some((start_time, terms.collect()));
        }
        last_survey.as_ref()?.1.get(&cell_index).copied()
    }
}

const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
