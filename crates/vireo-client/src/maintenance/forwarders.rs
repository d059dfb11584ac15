//! Stores some relays that forward directory requests, so that a device finds its account after
//! a restart although the home that it knows is down or lies.

use std::sync::Arc;
use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{RelayDescriptor, Signed, Timestamp};

use crate::Result;
use crate::context::Context;
use crate::platform::time::sleep;
use crate::profile::properties::Property;

#[derive(Serialize, Deserialize)]
struct Forwarders {
    descriptors: Vec<Signed<RelayDescriptor>>,
    fetched_at: Timestamp,
}

impl Property for Forwarders {
    const NAME: &'static str = "forwarders";
}

pub(crate) fn load_forwarders(database: &Connection) -> Result<Vec<Signed<RelayDescriptor>>> {
    Ok(Forwarders::load(database)?.map(|stored| stored.descriptors).unwrap_or_default())
}

impl Context {
    pub async fn run_forwarder_updates(self: Arc<Self>) {
        while self.federation.options().forward_directory_requests {
            if let Err(error) = self.update_forwarders_if_due().await {
                tracing::debug!(%error, "cannot list the relays that forward directory requests");
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    #[allow(clippy::disallowed_methods, reason = "a home must not control when this is due")]
    async fn update_forwarders_if_due(&self) -> Result<()> {
        let (stored, now) = (self.profile.read(Forwarders::load).await?, Timestamp::now());
        let age = stored.map(|stored| Duration::from_millis(now.0.abs_diff(stored.fetched_at.0)));
        if age.is_some_and(|age| age < UPDATE_INTERVAL) {
            return Ok(());
        }
        let descriptors = self.federation.sample_forwarders().await?;
        for descriptor in &descriptors {
            self.federation.add_descriptor(descriptor.clone())?;
        }
        let forwarders = Forwarders { descriptors, fetched_at: now };
        self.profile.write(move |database| forwarders.store(database)).await
    }
}

const UPDATE_INTERVAL: Duration = Duration::from_hours(24);
const POLL_INTERVAL: Duration = Duration::from_secs(120);
