//! The tag keys of the devices. A real device has those of its contacts from earlier days, so the
//! setup fetches them. It lacks the key of a new contact's home, so the load phase drops some.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use vireo_protocol::ErrorCode;

use super::driver::Driver;
use crate::schedule::{AccountIndex, DeviceIndex};

/// Every this many messages, a device lacks the key of the recipient's home. That home then verifies
/// the signature, and the device requests the key through its own home.
pub const MISSING_KEY_INTERVAL: usize = 20;
/// Requests in flight for each shard.
const CONCURRENCY: usize = 256;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Five minutes, like the other operations of the setup.
const MAX_ATTEMPT_COUNT: usize = 3000;

/// Gives each sending device the keys of its own initial home and of those of its recipients.
pub async fn fetch_tag_keys(driver: &Driver) -> Result<()> {
    let population = &driver.schedule.population;
    let mut recipients = BTreeMap::<(usize, DeviceIndex), BTreeSet<AccountIndex>>::new();
    for message in &driver.schedule.outgoing {
        let homes = [population.get_account(message.device), message.recipient]
            .map(|account| population.get_initial_home(account));
        recipients.entry((homes[0], message.device)).or_default();
        recipients.entry((homes[1], message.device)).or_default().insert(message.recipient);
    }
    // Each shard starts at another relay, and has few connections at a time.
    let mut requests = Vec::from_iter(recipients);
    let first_index = requests.len() * driver.schedule.shard.index / driver.schedule.shard.count;
    requests.rotate_left(first_index);
    let fetches = requests
        .into_iter()
        .map(|((relay_index, device), accounts)| fetch_key(driver, relay_index, device, accounts));
    let results = stream::iter(fetches).buffer_unordered(CONCURRENCY);
    results.try_collect().await.context("cannot fetch the tag keys")
}

async fn fetch_key(
    driver: &Driver,
    relay_index: usize,
    device: DeviceIndex,
    recipients: BTreeSet<AccountIndex>,
) -> Result<()> {
    let Driver { identities, federation, .. } = driver;
    let (relay, device_key) =
        (identities.relays[relay_index], identities.derive_device_key(device, 0));
    let mut attempt_count = 0;
    let key = loop {
        attempt_count += 1;
        match federation.fetch_tag_key(relay, &device_key).await {
            // A relay of protocol version 3 does not know the request.
            Err(error) if error.is_refusal(ErrorCode::InvalidRequest) => return Ok(()),
            Err(error) if error.is_retryable() && attempt_count < MAX_ATTEMPT_COUNT => {
                tokio::time::sleep(RETRY_DELAY).await
            }
            result => break result?,
        }
    };
    let cache = driver.access_device(device, |state| state.tag_keys.clone());
    cache.insert_key(relay, key);
    for recipient in recipients {
        cache.insert_home(identities.get_account_id(recipient), relay);
    }
    Ok(())
}
