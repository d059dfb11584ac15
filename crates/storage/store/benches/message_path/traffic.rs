//! Row accesses with the key layout, value sizes and order of a relay's message path.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::LogNormal;
use rand_distr::weighted::WeightedAliasIndex;
use vireo_state::Keyspace::{MessageKeys, Queues, Records, Timelines};
use vireo_state::{ScanLimit, State};
use vireo_storage::Writer;

const SLOT_COUNT: u8 = 16;
const CONTACT_COUNT: u64 = 12;
const ENVELOPE_BYTES: usize = 900;
/// Sent messages of one writer that await their verdict.
const UNRESOLVED_COUNT: usize = 64;
/// One received message in this many is followed by a read of the last timeline entries.
const TIMELINE_READ_INTERVAL: u64 = 50;

pub struct Traffic {
    random: SmallRng,
    slots: Vec<u8>,
    activity: WeightedAliasIndex<f64>,
    message_count: u64,
    unresolved: VecDeque<SentMessage>,
}

/// The keys of the rows that a sent message changes.
struct SentMessage {
    header: Vec<u8>,
    flow: Vec<u8>,
    key_record: Vec<u8>,
    outbox: Vec<u8>,
    queue: Vec<u8>,
}

impl Traffic {
    pub fn new(writer_index: u8, writer_count: u8, account_count: usize) -> Self {
        let mut random = SmallRng::seed_from_u64(writer_index.into());
        let distribution = LogNormal::new(0.0, 1.5).expect("sigma is positive");
        let weights = (&mut random).sample_iter(distribution);
        let weights = weights.take(account_count / usize::from(writer_count)).collect();
        Self {
            random,
            slots: (0..SLOT_COUNT).filter(|slot| slot % writer_count == writer_index).collect(),
            activity: WeightedAliasIndex::new(weights).expect("each writer has an account"),
            message_count: 0,
            unresolved: VecDeque::new(),
        }
    }

    pub fn run_exchange(&mut self, writer: &mut Writer) -> Result<()> {
        self.message_count += 1;
        self.submit_message(writer)?;
        if self.unresolved.len() > UNRESOLVED_COUNT
            && let Some(message) = self.unresolved.pop_front()
        {
            self.resolve_message(writer, &message)?;
        }
        self.deliver_message(writer)
    }

    fn submit_message(&mut self, writer: &mut Writer) -> Result<()> {
        let (account, contact) = self.load_account(writer)?;
        let key = [self.message_count, self.random.random()].map(u64::to_be_bytes).concat();
        let message = SentMessage {
            header: [&account[..], &[0]].concat(),
            key_record: [&account[..], &[7], &key].concat(),
            flow: [&account[..], &[8], &contact].concat(),
            outbox: [&account[..], &[10], &contact, &key].concat(),
            queue: [&[account[0], 2], &[contact[0] % 16; 32][..], &account, &contact, &key]
                .concat(),
        };
        writer.get(Records, &[&account[..], &[1]].concat())?;
        writer.insert(MessageKeys, &message.key_record, self.generate_value(14));
        writer.insert(Queues, &message.outbox, self.generate_value(ENVELOPE_BYTES));
        writer.insert(Queues, &message.queue, self.generate_value(32));
        self.update_sender(writer, &message);
        self.unresolved.push_back(message);
        Ok(())
    }

    fn resolve_message(&mut self, writer: &mut Writer, message: &SentMessage) -> Result<()> {
        ensure!(writer.get(MessageKeys, &message.key_record)?.is_some(), "a key record is lost");
        writer.put(MessageKeys, &message.key_record, self.generate_value(14));
        writer.delete(Queues, &message.outbox);
        writer.delete(Queues, &message.queue);
        self.update_sender(writer, message);
        Ok(())
    }

    /// The core caches these rows, and so writes them without a read.
    fn update_sender(&mut self, writer: &mut Writer, message: &SentMessage) {
        for key in [&[message.header[0], 0][..], &message.header, &message.flow] {
            self.write_record(writer, key, 0);
        }
        writer.set_savepoint();
    }

    fn deliver_message(&mut self, writer: &mut Writer) -> Result<()> {
        let (account, contact) = self.load_account(writer)?;
        self.increment_record(writer, &[&account[..], &[9], &contact].concat())?;
        self.write_record(writer, &[&account[..], &[0]].concat(), 0);
        let position = self.increment_record(writer, &[&account[..], &[4]].concat())?;
        let build_key = |position: u64| [&account[..], &[11], &position.to_be_bytes()].concat();
        writer.insert(Timelines, &build_key(position), self.generate_value(ENVELOPE_BYTES));
        if self.message_count.is_multiple_of(TIMELINE_READ_INTERVAL) {
            let expected_count = position.min(10);
            let (start, end) = (build_key(position + 1 - expected_count), build_key(position + 1));
            let rows = writer.scan(Timelines, &start, &end, ScanLimit::from_row_count(100))?;
            ensure!(rows.len() as u64 == expected_count, "a timeline entry is lost");
        }
        Ok(())
    }

    /// Draws an account and reads its entry. Returns its key prefix and one of its contacts.
    fn load_account(&mut self, writer: &mut Writer) -> Result<([u8; 8], [u8; 64])> {
        let index = self.random.sample(&self.activity);
        let slot = self.slots[index % self.slots.len()];
        let account = u64::from(slot) << 56 | 1 << 55 | index as u64;
        let id: [u8; 32] = SmallRng::seed_from_u64(account).random();
        let entry_key = [&[slot, 1], &id[..]].concat();
        if writer.get(Records, &entry_key)?.is_none() {
            writer.insert(Records, &entry_key, self.generate_value(210));
            let devices_key = [&account.to_be_bytes()[..], &[1]].concat();
            writer.insert(Records, &devices_key, self.generate_value(170));
        }
        let contact_seed = account ^ self.random.random_range(1..=CONTACT_COUNT) << 32;
        Ok((account.to_be_bytes(), SmallRng::seed_from_u64(contact_seed).random()))
    }

    /// Rewrites a 48-byte record that starts with a counter, and returns the new count.
    fn increment_record(&mut self, writer: &mut Writer, key: &[u8]) -> Result<u64> {
        let count = writer.get(Records, key)?.map_or(0, |mut value| value.get_u64()) + 1;
        self.write_record(writer, key, count);
        Ok(count)
    }

    fn write_record(&mut self, writer: &mut Writer, key: &[u8], count: u64) {
        let fields = [count, self.message_count, self.random.random(), 0, 0, 0];
        writer.put(Records, key, fields.map(u64::to_be_bytes).concat().into());
    }

    fn generate_value(&mut self, length: usize) -> Bytes {
        let mut value = vec![0; length];
        self.random.fill_bytes(&mut value);
        value.into()
    }
}
