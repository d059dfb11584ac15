//! Ends the pending repairs before the account is closed, after which it gets no resend.

use std::time::Duration;

use crate::platform::time::{Instant, sleep};
use crate::profile::sql::Statements;
use crate::repair::Repairs;
use crate::repair::requester::list_senders;
use crate::{Client, RepairFailure, Result};

impl Client {
    /// Reads the timeline, and reports each unreadable message to both accounts unless its resend
    /// arrives in time.
    pub(crate) async fn finish_repairs(&self) -> Result<()> {
        let context = &self.context;
        let (mut min_pending_count, mut progressed_at) = (usize::MAX, Instant::now());
        while progressed_at.elapsed() < REPORT_TIMEOUT && !context.fetch_account().await?.closed {
            self.synchronize().await?;
            let sql = "SELECT count(*) FROM repairs";
            let rows = context.profile.read(|database| database.query_rows(sql, [])).await?;
            let [(pending_count @ 1..,)] = rows[..] else { break };
            if pending_count < min_pending_count {
                (min_pending_count, progressed_at) = (pending_count, Instant::now());
            } else if progressed_at.elapsed() > RESEND_TIMEOUT {
                let (own, now) =
                    (context.to_recipient(), context.session.wait_for_relay_time().await?);
                let end = context.profile.write(move |database| {
                    list_senders(database)?.into_iter().try_for_each(|sender| {
                        Repairs { database, own, now }
                            .end_repairs(sender, RepairFailure::Undeliverable)
                    })
                });
                end.await?;
                context.outbox_wakeup.notify_one();
            }
            sleep(POLL_INTERVAL).await;
        }
        context.wait_for_saved_replies().await
    }
}

/// Both count from the last decrease of the number of pending repairs.
const RESEND_TIMEOUT: Duration = Duration::from_secs(3);
/// A home that saves no report must not prevent the closure.
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
