//! Waiting for blocked links, with one timer for all connections of a proxy.

use std::time::Duration;

use tokio::{sync::watch, time::sleep};

use super::link_table::{Link, LinkTable};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct LinkWatcher {
    pub(crate) table: LinkTable,
    block_generation: watch::Sender<i64>,
}

impl LinkWatcher {
    pub(crate) fn new(table: LinkTable) -> Self {
        Self { table, block_generation: watch::Sender::new(0) }
    }

    /// Wakes the waiting connections whenever another process has changed a block count.
    pub(crate) async fn poll_table(&self) -> ! {
        loop {
            let generation = self.table.get_block_generation();
            self.block_generation
                .send_if_modified(|known| std::mem::replace(known, generation) != generation);
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) async fn wait_until_unblocked(&self, link: Link) {
        let mut changes = self.block_generation.subscribe();
        changes.wait_for(|_| !self.table.is_blocked(link)).await.expect("`self` is the sender");
    }
}
