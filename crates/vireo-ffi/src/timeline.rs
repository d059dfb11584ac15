//! The calls for the timeline and its stored history.

use parking_lot::Mutex;
use vireo_client::Cursor;

use crate::handle::ClientHandle;
use crate::records::Entry;
use crate::{Client, Result};

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Starts reading the entries after `after`, or from the start.
    #[uniffi::method(default(after = None))]
    async fn open_timeline(&self, after: Option<Cursor>) -> Result<Timeline> {
        // This starts to store new entries.
        self.0
            .run_call(|client| async move {
                drop(client.stream_timeline(after));
                Ok(())
            })
            .await?;
        Ok(Timeline { client: self.0.clone(), cursor: Mutex::new(after) })
    }

    /// Stores every entry that the home has now, and returns the cursor of the last.
    async fn synchronize(&self) -> Result<Cursor> {
        self.0.run_call(|client| async move { Ok(client.synchronize().await?) }).await
    }

    /// Reads one page of the stored entries after `after`, without the network. Empty at the end.
    #[uniffi::method(default(after = None))]
    async fn read_history(&self, after: Option<Cursor>) -> Result<Vec<Entry>> {
        self.0
            .run_call(|client| async move {
                Ok(client.read_history(after).await?.into_iter().map(Entry::from).collect())
            })
            .await
    }

    /// Deletes the stored entries up to `through` permanently.
    async fn delete_history(&self, through: Cursor) -> Result<()> {
        self.0
            .run_call(|client| async move { Ok(client.delete_history(through).await.map(drop)?) })
            .await
    }
}

/// Every entry after a cursor, once and in order.
#[derive(uniffi::Object)]
struct Timeline {
    client: ClientHandle,
    /// The last entry that has been returned.
    cursor: Mutex<Option<Cursor>>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Timeline {
    /// Waits for the next entry, and returns it with those that are available at once. In Python,
    /// a cancelled call skips no entry.
    async fn next_entries(&self) -> Result<Vec<Entry>> {
        loop {
            let after = *self.cursor.lock();
            let read = self.client.run_call(|client| async move {
                Ok(client.stream_timeline(after).next_entries().await?)
            });
            let entries = read.await?;
            // No suspension point may follow the update. A concurrent call may have returned these.
            let mut cursor = self.cursor.lock();
            if *cursor == after {
                *cursor = entries.last().map(|entry| entry.cursor);
                return Ok(entries.into_iter().map(Entry::from).collect());
            }
        }
    }
}
