//! The subscription of an online device.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use vireo_client::session::Push;
use vireo_protocol::{Cursor, Event, TimelineEntry};

use super::connection::Connection;
use super::driver::Driver;
use crate::payload::{compute_content_hash, read_message_id};
use crate::records::{Content, Observation};
use crate::schedule::DeviceIndex;

/// Entries that the adapter may read ahead without a download limit.
const SUBSCRIPTION_CAPACITY: usize = 256;
/// A download limit tolerates this much timer inaccuracy without lowering the rate.
const DOWNLOAD_BURST: Duration = Duration::from_millis(5);

/// Reads a device's timeline until it is dropped.
pub type Reader = AbortOnDropHandle<()>;

impl Driver {
    /// Subscribes `device` from its last position. With `caught_up`, the download limit applies
    /// only after the device has read the stored entries and notified it.
    pub fn start_reader(
        self: &Arc<Self>,
        device: DeviceIndex,
        caught_up: Option<oneshot::Sender<()>>,
    ) {
        let task = tokio::spawn(read_pushes(self.get_connection(device), caught_up));
        self.readers.lock().insert(device, AbortOnDropHandle::new(task));
    }

    /// Returns the last position that `device` has observed.
    pub fn get_cursor(&self, device: DeviceIndex) -> Cursor {
        let position =
            self.records.lock().get_observations(device).last().map_or(0, |entry| entry.position);
        Cursor { incarnation: 1, position }
    }

    /// Records that `device` has received `entry` now.
    pub fn record_entry(&self, device: DeviceIndex, entry: &TimelineEntry) {
        let content = match &entry.event {
            Event::Message(envelope) => Content::Message {
                id: read_message_id(&envelope.message.ciphertext),
                key: envelope.message.key,
                content_hash: compute_content_hash(
                    &envelope.message.flow,
                    &envelope.message.ciphertext,
                ),
            },
            &Event::Expired { key, .. } => Content::Expired { key },
            Event::Unknown { .. } | Event::Reset => Content::Recovery,
        };
        let observation =
            Observation { time: self.get_clock().now(), position: entry.position, content };
        self.records.lock().devices.entry(device).or_default().observations.push(observation);
    }
}

async fn read_pushes(connection: Arc<Connection>, mut caught_up: Option<oneshot::Sender<()>>) {
    let Connection { driver, device, session, .. } = &*connection;
    let cohort = driver.schedule.get_cohort(driver.schedule.population.get_account(*device));
    let download_kbit_s = cohort.and_then(|cohort| cohort.download_kbit_s);
    let mut cursor = driver.get_cursor(*device);
    let mut pushes = session
        .subscribe(cursor, if download_kbit_s.is_some() { 1 } else { SUBSCRIPTION_CAPACITY });
    let mut stored_position = u64::MAX;
    let mut downloaded_at = Instant::now();
    while let Some(push) = pushes.recv().await {
        match push {
            Push::Started { last_position, .. } => stored_position = last_position,
            Push::Entry(entry) => {
                if let (Some(rate), Event::Message(envelope), None) =
                    (download_kbit_s, &entry.event, &caught_up)
                {
                    let Ok(transfer_time) =
                        Duration::try_from_secs_f64(envelope.byte_count() as f64 / (125.0 * rate))
                    else {
                        // A rate of 0: the device stays subscribed and never reads.
                        return std::future::pending().await;
                    };
                    downloaded_at =
                        downloaded_at.max(Instant::now() - DOWNLOAD_BURST) + transfer_time;
                    sleep_until(downloaded_at).await;
                }
                driver.record_entry(*device, &entry);
                cursor.position = entry.position;
                if pushes.is_empty() || download_kbit_s.is_some() {
                    session.acknowledge(cursor);
                }
            }
        }
        if let Some(sender) = caught_up.take_if(|_| cursor.position >= stored_position) {
            // The receiver is gone only if setup has failed.
            let _ = sender.send(());
        }
    }
}
