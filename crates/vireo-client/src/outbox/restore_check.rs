//! Detects that the outbox is that of a restored backup, whose messages may have been read already.
//!
//! They are sent again, because some may not have been sent, but not to a device added since.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use rusqlite::Connection;
use vireo_protocol::{AccountId, MessageKey};

use crate::Result;
use crate::client::Context;
use crate::profile::outbox::RowId;
use crate::profile::properties::Property;
use crate::profile::sql::Statements;

/// The last queued message for each recipient, as the client found them when it opened the profile.
pub(super) struct RestoreCheck(Vec<([u8; 32], RowId)>);

impl RestoreCheck {
    /// Returns `None` if no message is queued.
    pub fn load(database: &Connection) -> Result<Option<Self>> {
        let sql = "SELECT recipient, max(id) FROM outbox_queued CROSS JOIN outbox USING (id)
                   WHERE job IS NULL GROUP BY recipient";
        let rows = database.query_rows(sql, [])?;
        Ok((!rows.is_empty()).then_some(Self(rows)))
    }

    /// Retries until it succeeds.
    pub async fn run(self, context: Arc<Context>) {
        while let Err(error) = self.mark_restored_rows(&context).await {
            tracing::debug!(%error, "cannot compare the outbox with the home's last keys");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Marks the rows of each flow in which the home has a key that this profile has not sealed.
    async fn mark_restored_rows(&self, context: &Context) -> Result<()> {
        let flows: Vec<_> = stream::iter(self.0.clone())
            .map(|(recipient, last_id)| async move {
                let result = context.session.get_last_key(AccountId(recipient)).await;
                result.map(|saved_key| (recipient, last_id, saved_key))
            })
            .buffer_unordered(MAX_CONCURRENT_REQUESTS)
            .try_collect()
            .await?;
        let update = context.profile.write(move |database| {
            let last_key = MessageKey::load(database)?.unwrap_or_default();
            for (recipient, last_id, saved_key) in flows {
                database.execute_cached(
                    "UPDATE outbox_queued SET addressee_key = ?4
                     WHERE recipient = ?1 AND id <= ?2 AND addressee_key IS NULL AND ?3 > (
                         SELECT coalesce(max(last_key), zeroblob(16)) FROM outgoing_flows
                         WHERE recipient IN (?1, x''))
                     AND (SELECT job IS NULL FROM outbox WHERE id = outbox_queued.id)",
                    (recipient, last_id, saved_key.0, last_key.0),
                )?;
            }
            Ok(())
        });
        update.await
    }
}

const MAX_CONCURRENT_REQUESTS: usize = 512;
const RETRY_DELAY: Duration = Duration::from_secs(2);
