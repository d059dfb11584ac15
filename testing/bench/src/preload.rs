//! Loads the `[aging]` records of a workload into the store of relay 0.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use vireo_faults::{Fault, Target, Testbed};
use vireo_protocol::account_rows::{FlowRecord, Header, KeyRecord};
use vireo_protocol::{AccountId, CommittedRoute, MessageKey, MessageStatus, Timestamp};
use vireo_state::prefixes::{self, AccountTable};
use vireo_state::{Key, ScanLimit};
use vireo_storage::{Store, StoreConfig, Urgency, Writer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::workload::{Preload, Workload};

const COMMIT_BYTES: usize = 256 << 10;
const START_TIMEOUT: Duration = Duration::from_secs(120);

/// Derives the preloaded records of any account, so that the audit needs no copy of them.
#[derive(Clone, Copy)]
pub struct PreloadedHistory {
    preload: Preload,
    delivery_window: Duration,
    end_time: Timestamp,
}

impl PreloadedHistory {
    /// Returns the history that ends at `end_time`, if the workload has one.
    pub fn new(workload: &Workload, end_time: Timestamp) -> Option<Self> {
        let delivery_window = Duration::from_secs_f64(workload.relays.delivery_window_s);
        workload.aging.map(|preload| Self { preload, delivery_window, end_time })
    }

    /// Stops relay 0, writes the history of each of its accounts, and starts it again.
    pub async fn load_into(self, testbed: &Testbed) -> Result<()> {
        let [node] = &testbed.cluster().relays()[0].nodes[..] else {
            bail!("[aging] needs a single-node relay 0")
        };
        ensure!(node.is_local, "[aging] cannot be combined with --hosts");
        let crash = testbed.inject_fault(Fault::ProcessKill, &[Target::Relay(0)]).await?;
        let directory = node.data_directory.clone();
        tokio::task::spawn_blocking(move || self.write_records(&directory)).await??;
        testbed.remove_fault(crash).await?;
        node.wait_until_ready(START_TIMEOUT).await
    }

    /// Returns one of the preloaded keys of `account`, if it has any.
    pub fn choose_key(&self, account: AccountId) -> Option<MessageKey> {
        let key_count = self.preload.key_count_per_account;
        let index = xxh3_64_with_seed(&account.0, 0).checked_rem(key_count.into())?;
        Some(self.derive_key(account, index as u32, key_count).0)
    }

    fn write_records(&self, directory: &Path) -> Result<()> {
        let Preload { key_count_per_account: key_count, flow_count_per_account: flow_count } =
            self.preload;
        let store = Store::open(directory, &StoreConfig::default())?;
        let mut writer = store.commit_queue().create_writer();
        let accounts = list_hosted_accounts(&mut writer)?;
        let mut tickets = std::collections::VecDeque::new();
        for &(storage_id, account) in &accounts {
            self.write_history(&mut writer, storage_id.to_be_bytes(), account)?;
            if writer.uncommitted_bytes() >= COMMIT_BYTES {
                tickets.push_back(writer.commit(Urgency::Immediate));
                // Two pending commits keep the log busy and the writer's overlay small.
                tickets
                    .drain(..tickets.len().saturating_sub(2))
                    .try_for_each(|ticket| ticket.wait())?;
            }
        }
        writer.commit(Urgency::Immediate).wait()?;
        let statistics = store.into_database()?.collect_statistics();
        let [record_bytes, key_bytes, ..] = statistics.keyspace_disk_bytes;
        let [total_key_count, total_flow_count] =
            [key_count, flow_count].map(|count| accounts.len() * count as usize);
        eprintln!(
            "{total_key_count} key records take {key_bytes} bytes; {total_flow_count} flow records and the accounts take {record_bytes} bytes"
        );
        Ok(())
    }

    /// Records the keys and flows of `account` as delivered. No collection timer is armed, because
    /// the run ends before the first deadline.
    fn write_history(
        &self,
        writer: &mut Writer,
        storage_id: [u8; 8],
        account: AccountId,
    ) -> Result<()> {
        let Preload { key_count_per_account: key_count, flow_count_per_account: flow_count } =
            self.preload;
        let header_key: Key<Header> = Key::for_account(storage_id, AccountTable::Header);
        let mut header = header_key.read(writer)?.unwrap_or_default();
        for index in 0..key_count {
            let (key, mut random) = self.derive_key(account, index, key_count);
            let record = KeyRecord {
                digest: random.random(),
                status: MessageStatus::Delivered,
                retain_until: None,
            };
            Key::for_account(storage_id, AccountTable::KeyRecords)
                .join(&key.0)
                .write(writer, &record);
            header.highest_key = header.highest_key.max(key);
        }
        for index in 0..flow_count {
            let (delivered_through, mut random) = self.derive_key(account, index, flow_count);
            let sender_and_device: [u8; 64] = random.random();
            let record = FlowRecord {
                delivered_through,
                sender_route_rank: 1.into(),
                ..FlowRecord::default()
            };
            Key::for_account(storage_id, AccountTable::FlowRecords)
                .join(&sender_and_device)
                .write(writer, &record);
            header.flow_record_count += 1;
        }
        header_key.write(writer, &header);
        Ok(())
    }

    /// Returns key `index` of `count` keys that span half a window, and a generator for its record.
    fn derive_key(&self, account: AccountId, index: u32, count: u32) -> (MessageKey, SmallRng) {
        let mut random = SmallRng::seed_from_u64(xxh3_64_with_seed(&account.0, index.into()));
        let age = self.delivery_window / 2 / count * (count - index);
        let timestamp = Timestamp(self.end_time.0.saturating_sub(age.as_millis() as u64));
        (MessageKey::new(timestamp, random.random()), random)
    }
}

/// Returns the storage id and the id of each hosted account, in the order of their rows.
fn list_hosted_accounts(writer: &mut Writer) -> Result<Vec<(u64, AccountId)>> {
    let mut accounts = Vec::new();
    for slot in 0..=i8::MAX as u8 {
        let entries: Key<()> = Key::for_slot(slot, prefixes::slot::ACCOUNT_ENTRIES);
        for (_, value) in entries.scan(writer, &[], ScanLimit::from_row_count(usize::MAX))?.rows {
            // An entry starts with the route and the storage id of the hosted copy.
            let (hosting, _): (Option<(CommittedRoute, u64)>, _) =
                postcard::take_from_bytes(&value)?;
            accounts.extend(hosting.map(|(route, storage_id)| (storage_id, route.account)));
        }
    }
    accounts.sort_unstable();
    Ok(accounts)
}
