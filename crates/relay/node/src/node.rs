//! Start-up, the sequence of leadership terms, and shutdown.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::api::{Backend, ServerOptions};
use anyhow::Context;
use axum::Router;
use tokio::task::{JoinError, JoinSet};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use vireo_metrics::Registry;
use vireo_mirror_host::NodeNeeds;
use vireo_protocol::node_query::NODE_QUERY_PROTOCOL;
use vireo_protocol::{ApiError, ErrorCode, MIRROR_PROTOCOLS};
use vireo_transport::{Identity, LINK_MONITOR, Listener, bind_tcp_listener};

use crate::link::accept_links;
use crate::relay::{create_no_lease_error, create_not_leader_error};
use crate::{Leader, Relay, RelayConfig};

/// Runs a node until `shutdown` is cancelled or the node fails. Its admin API includes `admin_routes`.
pub async fn run(
    config: RelayConfig,
    admin_routes: Router,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let _link_monitor = AbortOnDropHandle::new(tokio::spawn(LINK_MONITOR.run()));
    let Some(result) = shutdown.run_until_cancelled(Relay::open(config)).await else {
        return Ok(());
    };
    let (relay, log) = result.map(|(relay, log)| (Arc::new(relay), log))?;
    let mut services = start_services(&relay, admin_routes)?;
    // Not among the services, because it commits until the replica shuts down.
    let mut mirrors = AbortOnDropHandle::new(tokio::spawn(relay.clone().run_mirrors(log)));
    tracing::info!(relay = %relay.id, url = relay.config.api.url, "started");
    let result = tokio::select! {
        () = shutdown.cancelled() => Ok(()),
        error = relay.replica.wait_for_failure() => Err(error.into()),
        result = run_terms(&relay) => result,
        Err(error) = async { (&mut mirrors).await? } => Err(error),
        Some(result) = services.join_next() => result?,
    };
    if relay.replica.database().get_partial_files().is_some() {
        exit_after_timeout(i32::from(result.is_err()));
    }
    stop_leader(&relay, &ApiError::new(ErrorCode::Unavailable, "the node is shutting down")).await;
    if result.is_ok() {
        relay.lease.publish_final_receipt().await;
    }
    services.shutdown().await;
    tokio::join!(relay.replica.shut_down(), relay.save_route_cache());
    relay.evidence.save_evidence().await;
    relay.event_loops.stop().await;
    result
}

/// Bounds a shutdown during a restore. A read of a missing page can neither fail nor be cancelled.
fn exit_after_timeout(exit_code: i32) {
    std::thread::spawn(move || {
        std::thread::sleep(RESTORE_SHUTDOWN_TIMEOUT);
        tracing::warn!("exiting without the requests that wait for the mirror");
        std::process::exit(exit_code);
    });
}

fn start_services(
    relay: &Arc<Relay>,
    admin_routes: Router,
) -> anyhow::Result<JoinSet<anyhow::Result<()>>> {
    let config = &relay.config;
    let mut services = JoinSet::new();
    let identity = Identity::from_seed(&relay.key.to_seed());
    let listener = Listener::bind_protocols(
        config.peers.listen,
        &identity,
        &[&[vireo_protocol::PEER_PROTOCOL, NODE_QUERY_PROTOCOL][..], &MIRROR_PROTOCOLS.0].concat(),
    )
    .context("peers.listen")?;
    let links = accept_links(relay.clone(), listener);
    services.spawn(async {
        links.await;
        Ok(())
    });
    let options = ServerOptions {
        api: config.api.clone(),
        settings: relay.settings.clone(),
        dial_policy: config.peers.to_dial_policy(),
        data_directory: config.data_directory.clone(),
        relay_key: relay.key.clone(),
        directory: relay.directory.clone(),
        descriptors: relay.descriptors.clone(),
    };
    services.spawn(crate::api::serve(options, relay.clone()));
    let registry = Arc::new(relay.build_registry());
    services.spawn(serve_admin_api(relay.clone(), registry.clone(), admin_routes));
    if let Some(address) = config.metrics.listen {
        let listener = bind_tcp_listener(address).context("metrics.listen")?;
        let relay = relay.clone();
        services.spawn(async {
            Ok(vireo_metrics::serve_metrics(listener, registry, move || {
                check_readiness(&relay)?;
                Ok(relay.get_mirror_status().and_then(|status| status.describe_restore()))
            })
            .await?)
        });
    }
    services.spawn(renew_lease(relay.clone()));
    services.spawn(monitor_disk(relay.clone()));
    services.spawn(relay.clone().publish_descriptor_during_start());
    services.spawn(crate::replication::report_impairment(relay.clone()));
    let copies = relay.clone().maintain_route_copies();
    services.spawn(async { match copies.await {} });
    services.spawn(relay.clone().follow_fleet_file());
    let first_lease = relay.clone().fetch_first_lease();
    services.spawn(async { match first_lease.await {} });
    let witness = relay.clone();
    services.spawn(async move { witness.witness_directory().await });
    let relay = relay.clone();
    services.spawn(async move { relay.follow_changes().await });
    Ok(services)
}

async fn serve_admin_api(
    relay: Arc<Relay>,
    registry: Arc<Registry>,
    routes: Router,
) -> anyhow::Result<()> {
    let replication_routes = crate::replication::build_routes(relay.replica.clone());
    let extra_routes = routes
        .merge(relay.drain.build_routes())
        .merge(crate::moderation::build_routes(relay.clone()))
        .merge(crate::settings::build_routes(relay.clone()))
        .merge(replication_routes)
        .merge(crate::fleet::build_routes(relay.clone()))
        .merge(crate::mirror::build_routes(relay.clone()));
    let RelayConfig { admin, data_directory, .. } = &relay.config;
    crate::admin::serve(admin, data_directory, relay.clone(), registry, extra_routes).await
}

async fn run_terms(relay: &Arc<Relay>) -> anyhow::Result<()> {
    let mut terms = relay.lease.subscribe_terms();
    loop {
        terms.changed().await?;
        let Some(leadership) = terms.borrow_and_update().clone() else { continue };
        let (leader, mut tasks) = Leader::start(relay.clone(), leadership.commit_queue());
        relay.leader.store(Some(leader));
        relay.info_changed.notify_waiters();
        tokio::select! {
            () = leadership.wait_for_end() => {}
            Some(error) = wait_for_task_failure(&mut tasks) => return Err(error).context("a task of the relay failed"),
        }
        stop_leader(relay, &create_not_leader_error()).await;
    }
}

/// Skips the tasks that finish normally, such as a partition whose term is ending.
async fn wait_for_task_failure(tasks: &mut JoinSet<()>) -> Option<JoinError> {
    loop {
        if let Err(error) = tasks.join_next().await? {
            return Some(error);
        }
    }
}

async fn stop_leader(relay: &Relay, reason: &ApiError) {
    let leader = relay.leader.swap(None);
    relay.sessions.close_all(reason);
    if let Some(leader) = leader {
        leader.stop_tasks().await;
    }
    relay.metrics.set_statistics(None);
}

async fn renew_lease(relay: Arc<Relay>) -> anyhow::Result<()> {
    let record_claims = |claims| {
        let leader = relay.get_leader();
        async move {
            match leader {
                Ok(leader) => leader.record_claims(claims).await,
                Err(_) => false,
            }
        }
    };
    let error = relay.lease.run(record_claims).await;
    Err(error).context(format!(
        "cannot serve from data_directory {}",
        relay.config.data_directory.display()
    ))
}

async fn monitor_disk(relay: Arc<Relay>) -> anyhow::Result<()> {
    loop {
        let statistics = relay.replica.database().collect_statistics();
        // Deleted rows free their space only after a checkpoint, which must therefore fit.
        let reserved_bytes = vireo_storage::compute_reserved_bytes(statistics.disk_bytes)
            .max(statistics.unflushed_bytes);
        let (missing_bytes, is_closing) = (statistics.missing_bytes, relay.is_closing());
        relay.mirroring.host.set_node_needs(NodeNeeds {
            reserved_bytes,
            missing_bytes,
            is_closing,
        });
        relay
            .free_disk_bytes
            .store(statistics.available_bytes.saturating_sub(reserved_bytes), Relaxed);
        let has_disk_space = statistics.available_bytes >= reserved_bytes;
        if relay.has_disk_space.swap(has_disk_space, Relaxed) && !has_disk_space {
            tracing::error!(
                statistics.available_bytes,
                reserved_bytes,
                "the disk is nearly full; new messages are refused"
            );
        }
        tokio::time::sleep(DISK_CHECK_INTERVAL).await;
    }
}

/// A follower is ready once it has caught up and holds a lease;
/// a leader once others can find it and it serves.
fn check_readiness(relay: &Relay) -> Result<(), String> {
    relay.check_mirrors()?;
    let status = relay.replica.subscribe_status().borrow().clone();
    status.check_readiness().map_err(|error| error.to_string())?;
    if status.is_replicated && !status.is_leader {
        if relay.lease.is_valid() { Ok(()) } else { Err(relay.describe_missing_lease()) }
    } else {
        relay.check_serving()
    }
}

impl Relay {
    fn describe_missing_lease(&self) -> String {
        if let Some(takeover) = &self.lease.subscribe_takeovers().borrow().own {
            return match takeover.phase.is_taken_over() {
true => "the relay is taken over; it returns once it runs as a group, or as a single node with `mirror.enabled = true`",
false => "the relay is looking for accounts that have left, after a takeover or a directory repair",
}.into();
        }
        self.lease
            .get_last_error()
            .map_or(create_no_lease_error().detail, |error| error.to_string())
    }

    fn check_mirrors(&self) -> Result<(), String> {
        self.get_mirror_status().map_or(Ok(()), |status| status.check_committing())
    }

    /// Tells the operator why devices and peers cannot use this node.
    pub(crate) fn check_serving(&self) -> Result<(), String> {
        self.check_components().map_err(|cause| match self.check_not_revoked() {
            Ok(()) => cause,
            Err(revocation) => format!("{revocation}: {cause}"),
        })
    }

    fn check_components(&self) -> Result<(), String> {
        self.check_mirrors()?;
        self.get_leader().map_err(|error| error.detail)?;
        self.get_serving_leader().map_err(|_| self.describe_missing_lease())?;
        self.lease.check_committing()?;
        self.get_info().map_err(|error| error.detail)?;
        // A leader that is elected during a directory outage uses the descriptor of its predecessor.
        let is_listed = self.descriptors.get_cached(self.id).is_some_and(|descriptor| {
            descriptor.client_urls.contains(&self.config.api.url)
                && descriptor.peer_addresses.contains(&self.config.peers.address)
        });
        if !is_listed && !self.is_descriptor_published.load(Relaxed) {
            return Err("the relay's descriptor is not yet in the directory".into());
        }
        Ok(())
    }
}

const RESTORE_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(500);
