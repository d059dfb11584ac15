//! Replacing a device by one with a new identity.

use std::sync::Arc;

use vireo_protocol::{AccountRequest, Device, ErrorCode};

use super::connection::Connection;
use super::driver::Driver;
use super::pacer::apply_action;
use crate::schedule::DeviceIndex;

/// Adds the next generation of `device`, hands it the schedule and the read position, and revokes
/// the previous one when its pending sends have finished.
pub async fn replace_device(driver: Arc<Driver>, device: DeviceIndex) {
    if let Err(error) = add_and_revoke(&driver, device).await {
        driver.records.lock().add_failure(format!("replace device: {error}"));
    }
}

async fn add_and_revoke(driver: &Arc<Driver>, device: DeviceIndex) -> vireo_client::Result<()> {
    let retired = driver.get_connection(device);
    let generation = driver.access_device(device, |state| state.generation) + 1;
    let successor = driver.identities.derive_device(device, generation);
    update_devices(&retired, |devices| {
        devices.retain(|listed| listed.id != successor.id);
        devices.push(successor);
    })
    .await?;

    driver.access_device(device, |state| {
        (state.generation, state.connection) = (generation, Default::default());
        state.tag_keys = Default::default();
    });
    if driver.readers.lock().remove(&device).is_some() {
        driver.start_reader(device, None);
    }
    let actions = driver.deferred_actions.lock().remove(&device);
    actions.into_iter().flatten().for_each(|action| apply_action(driver, device, action));

    let (retired_id, closed) = (retired.device_id, retired.closed.clone());
    drop(retired);
    closed.cancelled().await;
    let revoke = |devices: &mut Vec<Device>| {
        devices.iter_mut().for_each(|listed| listed.revoked |= listed.id == retired_id)
    };
    update_devices(&driver.get_connection(device), revoke).await
}

/// Applies the idempotent `edit` to the account's device list, again after each conflict.
async fn update_devices(
    connection: &Connection,
    edit: impl Fn(&mut Vec<Device>),
) -> vireo_client::Result<()> {
    let Connection { driver, device, session, .. } = connection;
    let account_key =
        driver.identities.derive_account_key(driver.schedule.population.get_account(*device));
    loop {
        let mut list = session.get_account().await?.devices.record;
        list.version += 1;
        edit(&mut list.devices);
        match session
            .update_account(AccountRequest::SetDevices(
                account_key.sign(driver.federation.id(), list),
            ))
            .await
        {
            Err(error) if error.is_refusal(ErrorCode::DeviceListConflict) => {}
            result => return result,
        }
    }
}
