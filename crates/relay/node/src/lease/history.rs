//! The store's record of every receipt that the relay can have issued.
//!
//! The rows commit in order with all other state. A store that contains a receipt's row therefore
//! contains every commit that was durable before the receipt was issued.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vireo_protocol::{Receipt, RelayId, decode, encode};
use vireo_replication::{Replica, Term};
use vireo_state::{Keyspace, ReadError, State};
use vireo_storage::{Database, Reader, Urgency, Writer};

use crate::lease::LeaseError;

/// The writer of the history during one term.
pub(crate) struct History {
    writer: Writer,
    database: Database,
    head: Head,
    /// The database's group count if nothing has been committed since `head`.
    idle_group_count: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Head {
    receipt: Receipt,
    is_replicated: bool,
}

impl History {
    /// Durably starts a boot. A replication group keeps one boot through all of its terms, so that
    /// a failover does not need the directory.
    pub async fn start_boot(
        relay: RelayId,
        replica: &Replica,
        term: &Term,
    ) -> Result<Self, LeaseError> {
        let database = replica.database().clone();
        let is_replicated = replica.subscribe_status().borrow().is_replicated;
        let head = match read_row::<Head>(&database.reader(), &HEAD_KEY)? {
            Some(head) if head.receipt.relay != relay => {
                return Err(LeaseError::OtherRelay {
                    stored: head.receipt.relay,
                    configured: relay,
                });
            }
            Some(head) if head.is_replicated && is_replicated => head,
            previous => {
                let durable_index = previous.map_or(0, |head| head.receipt.durable_index) + 1;
                let boot_id = rand::random_range(..MAX_JSON_INTEGER);
                Head { receipt: Receipt { relay, boot_id, durable_index }, is_replicated }
            }
        };
        let writer = term.commit_queue().create_writer();
        let mut history = Self { writer, database, head, idle_group_count: 0 };
        history.commit_head().await?;
        Ok(history)
    }

    pub fn get_receipt(&self) -> Receipt {
        self.head.receipt
    }

    /// Durably raises the index and returns true, unless nothing was committed since the last call.
    pub async fn advance_index(&mut self) -> Result<bool, LeaseError> {
        if self.database.applied_group_count() == self.idle_group_count {
            return Ok(false);
        }
        self.head.receipt.durable_index += 1;
        self.commit_head().await.map(|()| true)
    }

    /// Records `evidence` and fails, unless the history contains it.
    ///
    /// The record makes every later start fail too. Its commit fails on a former leader, whose
    /// history lacks the receipts of its successor without having been rolled back.
    pub async fn confirm_rollback(&mut self, evidence: Receipt) -> Result<(), LeaseError> {
        if contains_receipt(&self.database.reader(), &evidence)? {
            return Ok(());
        }
        self.write_row(&EVIDENCE_KEY, &evidence);
        self.writer.commit(Urgency::Immediate).await?;
        Err(LeaseError::Rollback(evidence))
    }

    /// Lets a later start find the directory after every node in the federation file has left it.
    pub fn save_directory_addresses(&mut self, addresses: Vec<String>) -> Result<(), LeaseError> {
        if read_directory_addresses(&self.database.reader())? != addresses {
            self.write_row(&DIRECTORY_ADDRESSES_KEY, &addresses);
            self.writer.commit_with(Urgency::Lazy, drop);
        }
        Ok(())
    }

    async fn commit_head(&mut self) -> Result<(), LeaseError> {
        let head = self.head;
        self.idle_group_count = self.database.applied_group_count() + 1;
        self.write_row(&HEAD_KEY, &head);
        self.write_row(&build_boot_key(head.receipt.boot_id), &head.receipt.durable_index);
        Ok(self.writer.commit(Urgency::Lazy).await?)
    }

    fn write_row(&mut self, key: &[u8], value: &impl Serialize) {
        self.writer.put(Keyspace::Records, key, encode(value).into());
    }
}

pub(crate) fn contains_receipt(reader: &Reader, receipt: &Receipt) -> Result<bool, ReadError> {
    let last_index = read_row::<u64>(reader, &build_boot_key(receipt.boot_id))?;
    Ok(last_index.is_some_and(|last_index| receipt.durable_index <= last_index))
}

pub(crate) fn check_no_rollback(reader: &Reader) -> Result<(), LeaseError> {
    read_row(reader, &EVIDENCE_KEY)?.map_or(Ok(()), |evidence| Err(LeaseError::Rollback(evidence)))
}

pub(crate) fn read_directory_addresses(reader: &Reader) -> Result<Vec<String>, ReadError> {
    Ok(read_row(reader, &DIRECTORY_ADDRESSES_KEY)?.unwrap_or_default())
}

fn read_row<T: DeserializeOwned>(reader: &Reader, key: &[u8]) -> Result<Option<T>, ReadError> {
    let value = reader.get(Keyspace::Records, key)?;
    value
        .map(|value| decode(&value).map_err(|error| ReadError::Damaged(error.to_string())))
        .transpose()
}

/// The row holds the boot's last index. It is never deleted, because a device keeps a receipt for
/// any length of time; each start adds about 20 bytes.
fn build_boot_key(boot_id: u64) -> Vec<u8> {
    [&[KEY_PREFIX, b'b'][..], &boot_id.to_be_bytes()].concat()
}

const KEY_PREFIX: u8 = 0xf8;
const HEAD_KEY: [u8; 2] = [KEY_PREFIX, b'h'];
const EVIDENCE_KEY: [u8; 2] = [KEY_PREFIX, b'e'];
const DIRECTORY_ADDRESSES_KEY: [u8; 2] = [KEY_PREFIX, b'd'];
/// Devices keep receipts as JSON.
const MAX_JSON_INTEGER: u64 = (1 << 53) - 1;
