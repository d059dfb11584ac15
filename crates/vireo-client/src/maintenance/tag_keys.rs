//! Keeps the device's tag keys in the profile, so that a later process requests none again.

use std::sync::Arc;
use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::DeviceId;

use crate::Result;
use crate::context::Context;
use crate::platform::time::sleep;
use crate::profile::properties::Property;
use crate::session::{TagKeyCache, TagKeys};

/// Returns the stored keys, unless they are those of a device that the profile has replaced.
pub(crate) fn load_tag_keys(database: &Connection, device: DeviceId) -> Result<TagKeyCache> {
    let stored = StoredTagKeys::load(database)?.filter(|stored| stored.device == device);
    Ok(TagKeyCache::new(stored.map(|stored| stored.keys).unwrap_or_default()))
}

impl Context {
    pub async fn run_tag_key_storage(self: Arc<Self>) {
        loop {
            self.tag_keys.wait_for_change().await;
            sleep(STORE_DELAY).await;
            self.store_tag_keys().await;
        }
    }

    /// A key that is not stored, or that another process overwrites, is requested again.
    pub async fn store_tag_keys(&self) {
        let Some(keys) = self.tag_keys.take_changed_keys() else { return };
        let stored = StoredTagKeys { device: self.device_key.to_id(), keys };
        if let Err(error) = self.profile.write(move |database| stored.store(database)).await {
            tracing::debug!(%error, "cannot store the tag keys");
        }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredTagKeys {
    device: DeviceId,
    keys: TagKeys,
}

impl Property for StoredTagKeys {
    const NAME: &'static str = "tag_keys";
}

/// The keys of a burst of first messages share one write.
const STORE_DELAY: Duration = Duration::from_secs(5);
