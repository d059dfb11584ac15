//! Removes the accounts that have left a store without its knowledge.

use std::sync::Arc;

use anyhow::ensure;
use futures_util::future::try_join_all;
use vireo_core::{AccountState, AdminQuery, Input, MAX_ADMIN_ROWS};
use vireo_directory_client::DirectoryClient;
use vireo_protocol::directory::Consistency;
use vireo_protocol::{AccountId, ApiError, CommittedRoute, Register, RelayId};

use crate::drain::{DrainHost, LeaderDrainHost};
use crate::partition::{Completion, SharedQueue, wait_for_barriers};

/// The partitions of a returning relay or of an export.
pub(super) trait DepartureHost: DrainHost {
    /// Whether another relay has written the store, whose routes may then be forged.
    const IS_EXPORT: bool = true;

    fn get_input_queue(&self, index: usize) -> &Arc<SharedQueue>;

    /// Continues the arrival of `account`, which a relay with a lease does by a timer.
    fn resume_arrival(&self, _account: AccountId) {}

    /// Runs before the accounts of `routes` are removed.
    fn prepare_departures(
        &self,
        _routes: &[CommittedRoute],
    ) -> impl Future<Output = Result<(), ApiError>> + Send {
        async { Ok(()) }
    }
}

impl DepartureHost for LeaderDrainHost<'_> {
    const IS_EXPORT: bool = false;

    fn get_input_queue(&self, index: usize) -> &Arc<SharedQueue> {
        &self.0.input_queues[index]
    }

    async fn prepare_departures(&self, routes: &[CommittedRoute]) -> Result<(), ApiError> {
        self.0.invites.allow_returns(routes).await
    }
}

/// Like [`Input::Departure`], but keeps a read-only copy of an account that was not fenced.
pub(super) fn create_register_input(route: CommittedRoute) -> Input {
    Input::Register { account: route.account, register: Some(Register::new(route)) }
}

/// Compares every account of `home` with the directory. On success, each departure from before the
/// call is durable. Returns their number.
pub(super) async fn commit_departures(
    host: &impl DepartureHost,
    home: RelayId,
    directory: &DirectoryClient,
    create_input: fn(CommittedRoute) -> Input,
) -> anyhow::Result<usize> {
    let mut scans = Vec::new();
    for index in 0..host.partition_count() {
        scans.push(scan_partition(host, index, home, directory, create_input));
    }
    Ok(try_join_all(scans).await?.into_iter().sum())
}

async fn scan_partition<H: DepartureHost>(
    host: &H,
    index: usize,
    home: RelayId,
    directory: &DirectoryClient,
    create_input: fn(CommittedRoute) -> Input,
) -> anyhow::Result<usize> {
    let (mut after, mut departed_count, mut sent_routes) = (None, 0, Vec::new());
    loop {
        let query = AdminQuery::ListAccounts { after, limit: MAX_ADMIN_ROWS };
        let mut page = host.query_partition(index, query).await?.into_accounts()?;
        let Some(last_account) = page.last().map(|summary| summary.account) else {
            return Ok(departed_count);
        };
        for summary in page.iter().filter(|summary| summary.state == AccountState::Arriving) {
            host.resume_arrival(summary.account);
        }
        page.retain(|summary| summary.may_be_hosted());
        let accounts: Vec<_> = page.iter().map(|summary| summary.account).collect();
        let routes = directory.read_routes(&accounts, Consistency::Linearizable).await?;
        let mut departures = Vec::new();
        for (summary, route) in page.iter().zip(routes) {
            departures.extend(route.filter(|route| {
                summary.is_superseded_by(home, route) || (H::IS_EXPORT && route.home != home)
            }));
        }
        // A page is listed again until it is current, because damage makes a departure fail.
        if departures.is_empty() {
            after = Some(last_account);
        } else {
            ensure!(departures != sent_routes, "the rows of {} are damaged", departures[0].account);
            host.prepare_departures(&departures).await?;
            let queue = host.get_input_queue(index);
            for &route in &departures {
                queue.push_input(create_input(route), Completion::None);
            }
            ensure!(
                wait_for_barriers(std::slice::from_ref(queue)).await,
                "partition {index} has stopped"
            );
        }
        departed_count += departures.len();
        sent_routes = departures;
    }
}
