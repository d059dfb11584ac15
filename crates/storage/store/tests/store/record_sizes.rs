//! Records are compact, and their sizes do not let a mirror test guesses about other users' rows.

use tempfile::TempDir;
use vireo_state::prefixes::AccountTable;
use vireo_state::{Key, State};
use vireo_storage::{CommitQueue, Database, Urgency, Writer};

use crate::support::CONFIG;

/// The rows that one received message changes.
#[derive(Clone)]
struct Delivery {
    recipient: u8,
    /// The account id and the device id.
    sender: [u8; 64],
    ciphertext: Vec<u8>,
}

impl Delivery {
    fn new(recipient: u8, sender_seed: u8) -> Self {
        let sender = std::array::from_fn(|index| sender_seed + index as u8);
        Self { recipient, sender, ciphertext: vec![0xee; 64] }
    }

    fn build_key(&self, table: AccountTable) -> Key<()> {
        Key::for_account([1, 0x80, 0, 0, 0, 0, 0, self.recipient], table)
    }

    fn build_timeline_key(&self) -> Key<()> {
        self.build_key(AccountTable::Timeline).join(&1234_u64.to_be_bytes())
    }

    fn build_header(&self) -> Vec<u8> {
        (0..64).map(|index| 255 - self.recipient - index).collect()
    }

    fn write_rows(&self, writer: &mut Writer) {
        writer.set_savepoint();
        for (key, value) in [
            (self.build_timeline_key(), [&self.sender[..], &self.ciphertext].concat()),
            (self.build_key(AccountTable::FlowRecords).join(&self.sender), vec![1; 34]),
            (self.build_key(AccountTable::Header), self.build_header()),
        ] {
            writer.put(key.keyspace(), &key, value.into());
        }
    }
}

/// Returns the length of the plain rows and of the record.
fn measure_commit(deliveries: &[&Delivery]) -> (usize, usize) {
    let directory = TempDir::new().unwrap();
    let database = Database::open(directory.path(), &CONFIG).unwrap();
    let queue = CommitQueue::new(&database);
    let mut writer = queue.create_writer();
    deliveries.iter().for_each(|delivery| delivery.write_rows(&mut writer));
    let plain_length = writer.uncommitted_bytes();
    drop(writer.commit(Urgency::Immediate));
    (plain_length, queue.take_group().unwrap().payload().len())
}

#[test]
fn record_omits_repeated_ids_and_the_overwritten_row_of_a_flow() {
    let delivery = Delivery::new(1, 10);
    let (plain_length, record_length) = measure_commit(&[&delivery]);
    assert!(record_length <= plain_length - 60, "{record_length} of {plain_length} bytes");
    assert!(measure_commit(&[&delivery, &delivery]).1 < 2 * record_length - 34);
}

#[test]
fn record_size_does_not_confirm_a_guessed_recipient_sender_or_row() {
    let target = Delivery::new(1, 10);
    let expected = measure_commit(&[&target, &Delivery::new(2, 100)]);
    let to_same_recipient = Delivery::new(1, 100);
    assert_eq!(measure_commit(&[&target, &to_same_recipient]), expected);
    assert_eq!(measure_commit(&[&to_same_recipient, &target]), expected);
    for guess in [&target.sender[..], &target.build_header(), &target.build_timeline_key()] {
        let mut probe = to_same_recipient.clone();
        probe.ciphertext[..guess.len()].copy_from_slice(guess);
        assert_eq!(measure_commit(&[&target, &probe]), expected);
    }
}
