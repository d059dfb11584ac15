//! A mirror's background work: saving the catalog, deleting unlisted data, and checking its files.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use vireo_protocol::RelayId;
use vireo_protocol::directory::Consistency;

use crate::disk::ignore_full_disk;
use crate::service::Service;
use crate::takeover::record_silent_tails;

/// Runs until the disk fails.
pub(crate) async fn run_maintenance(service: &Service) -> anyhow::Result<Infallible> {
    tokio::select! {
        result = maintain_files(service) => result,
        never = poll_registers(service) => Ok(never),
        never = check_files(service) => Ok(never),
        never = record_silent_tails(service) => Ok(never),
    }
}

async fn maintain_files(service: &Service) -> anyhow::Result<Infallible> {
    loop {
        let _ = timeout(STATUS_INTERVAL, service.disk_changed.notified()).await;
        service.disk.borrow_mut().update_journal()?;
        if service.disk.borrow().needs_new_catalog() {
            save_catalog(service).await?;
        }
        let unlisted = service.disk.borrow().list_unlisted_files();
        if !unlisted.files.is_empty() {
            let removed = spawn_blocking(|| unlisted.remove_files()).await?;
            service.disk.borrow_mut().record_removal(&removed);
        }
        service.update_status();
    }
}

/// A full disk postpones it, because a restart of the mirror would interrupt every restore.
async fn save_catalog(service: &Service) -> anyhow::Result<()> {
    let update = ignore_full_disk(service.disk.borrow_mut().prepare_catalog())?;
    if let Some(update) = update
        && let Some(update) = ignore_full_disk(spawn_blocking(|| update.save()).await?)?
    {
        service.disk.borrow_mut().purge_journal(&update)?;
    }
    Ok(())
}

/// Reads each source's register at intervals that grow with the time since its last activity, and
/// deletes what it no longer lists for this mirror.
async fn poll_registers(service: &Service) -> Infallible {
    let (mut read_times, mut reported_epochs) = (HashMap::new(), HashMap::new());
    let own_key = service.shared.options.key.to_id();
    loop {
        sleep(MIN_REGISTER_INTERVAL).await;
        let sources = service.disk.borrow().rules.catalog().list_sources();
        let is_source = |relay: &RelayId| sources.binary_search(relay).is_ok();
        read_times.retain(|relay, _| is_source(relay));
        reported_epochs.retain(|relay, _| is_source(relay));
        service
            .clients
            .borrow_mut()
            .retain(|relay, client| is_source(relay) || !client.connections.is_empty());
        for source in sources {
            let now = Instant::now();
            let interval = service.update_client(source, |client| {
                let is_connected = !client.connections.is_empty();
                let limit = if is_connected { MAX_REVOCATION_DELAY } else { MAX_REGISTER_INTERVAL };
                ((now - client.active_at) / 2).min(limit)
            });
            if read_times.get(&source).is_none_or(|&read_at| now - read_at >= interval)
                && let Some(register) = service.read_register(source, Consistency::Stale).await
            {
                read_times.insert(source, now);
                service.disk.borrow_mut().rules.delete_unlisted(source, &register);
                service.disk.borrow_mut().rules.delete_released(source, &register, own_key);
                if reported_epochs.get(&source) != Some(&register.epoch)
                    && service.report_export_consent(source, &register).await.is_some()
                {
                    reported_epochs.insert(source, register.epoch);
                }
            }
        }
    }
}

/// Reads every file again and again, so that damage is found before a restore needs the file.
async fn check_files(service: &Service) -> Infallible {
    loop {
        sleep(MIN_CHECK_INTERVAL).await;
        let files: Vec<_> = service.disk.borrow().rules.catalog().iterate_files().collect();
        for (key, extent) in files {
            let mut read_start = Instant::now();
            let pause = async |blocks| {
                drop(blocks);
                sleep((read_start.elapsed() * CHECK_PAUSE_FACTOR).min(MAX_CHECK_PAUSE)).await;
                read_start = Instant::now();
                Ok(())
            };
            // Damage is recorded, and the file may have been deleted meanwhile.
            let _ = service.read_file(key, extent, pause).await;
        }
    }
}

const STATUS_INTERVAL: Duration = Duration::from_secs(1);
const MIN_REGISTER_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REGISTER_INTERVAL: Duration = Duration::from_mins(5);
/// The longest interval for a connected source, which a revocation disconnects.
const MAX_REVOCATION_DELAY: Duration = Duration::from_secs(5);
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The check takes about a five-hundredth of a core and of the disk's time.
const CHECK_PAUSE_FACTOR: u32 = 500;
/// A busy machine still checks 20 GB a day.
const MAX_CHECK_PAUSE: Duration = Duration::from_secs(2);
