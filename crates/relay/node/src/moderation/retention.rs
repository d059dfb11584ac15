//! The daily pass over all accounts, which erases closed ones and trims inactive ones.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use vireo_core::{AdminQuery, AdminResponse, get_partition_index};
use vireo_protocol::{AccountId, ApiError, Timestamp};
use vireo_state::{Key, prefixes};
use vireo_storage::{Urgency, Writer};

use crate::Leader;
use crate::api::Backend;

/// Stored, so that restarts neither repeat nor prevent a pass.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Pass {
    started_at: Timestamp,
    /// The last account that an incomplete pass has reached.
    cursor: Option<AccountId>,
}

impl Leader {
    pub(crate) async fn run_retention_passes(self: Arc<Self>) {
        let mut writer = self.commit_queue.create_writer();
        let mut pass = PASS.read(&mut writer).ok().flatten().unwrap_or_default();
        loop {
            let config = self.relay.create_core_config();
            let retention = (config.inactive_account_retention.unwrap_or(Duration::MAX))
                .min(config.closed_account_retention);
            let interval = (retention / 30).clamp(MIN_INTERVAL, MAX_INTERVAL);
            let changed = self.moderation.settings_changed.notified();
            if timeout(interval.min(CHECK_INTERVAL), changed).await.is_ok() {
                continue;
            }
            let Ok(now) = self.relay.get_time() else { continue };
            if pass.cursor.is_none() {
                if (pass.started_at..pass.started_at + interval).contains(&now) {
                    continue;
                }
                pass.started_at = now;
            }
            self.moderation.reports.lock().remove_old_reports(now);
            if let Err(error) = self.continue_pass(&mut pass, &mut writer).await {
                tracing::debug!(%error, "the pass over the accounts is interrupted");
                pass.started_at = Timestamp::default();
            }
        }
    }

    async fn continue_pass(&self, pass: &mut Pass, writer: &mut Writer) -> Result<(), ApiError> {
        let count = self.partition_count();
        let mut index = pass.cursor.map_or(0, |account| get_partition_index(account, count));
        let mut page_count = 0;
        while index < count {
            self.relay.get_info()?;
            let query = AdminQuery::ApplyRetention { after: pass.cursor };
            let AdminResponse::Cursor(Some(cursor)) = self.query_partition(index, query).await?
            else {
                index += 1;
                continue;
            };
            (pass.cursor, page_count) = (Some(cursor), page_count + 1);
            if page_count % PAGES_PER_COMMIT == 0 {
                store_pass(writer, pass);
            }
            sleep(PAGE_INTERVAL).await;
        }
        if pass.cursor.take().is_some() {
            store_pass(writer, pass);
        }
        Ok(())
    }
}

fn store_pass(writer: &mut Writer, pass: &Pass) {
    PASS.write(writer, pass);
    writer.commit_with(Urgency::Lazy, drop);
}

const PASS: Key<Pass> = Key::new(prefixes::relay::RETENTION_PASS);
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_hours(24);
/// Also keeps a pass from starting while the caches are cold.
const CHECK_INTERVAL: Duration = Duration::from_mins(1);
/// About 300 accounts a second, and so four hours for 4.5 million.
const PAGE_INTERVAL: Duration = Duration::from_millis(25);
const PAGES_PER_COMMIT: u64 = 256;
