//! Compares writers with `MemoryState` under random operations, checkpoints and restarts.

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use vireo_state::key_layout::{STORAGE_ID_BYTES, get_table_prefix};
use vireo_state::{Keyspace, MemoryState, ScanLimit, State};
use vireo_storage::{Store, Urgency, Writer};

use crate::support::{CONFIG, Rows, read_all_rows};

/// The number of first key bytes that each writer owns.
const PREFIX_COUNT: u8 = 3;

struct Model {
    first_prefix: u8,
    random: StdRng,
    expected: MemoryState,
}

#[test]
fn concurrent_writers_match_the_reference_state() {
    let directory = TempDir::new().unwrap();
    let mut models = [0, 1, 2].map(|index: u8| Model {
        first_prefix: index * PREFIX_COUNT,
        random: StdRng::seed_from_u64(index.into()),
        expected: MemoryState::default(),
    });
    for _ in 0..3 {
        let store = Store::open(directory.path(), &CONFIG).unwrap();
        assert_eq!(read_all_rows(store.database()).unwrap(), collect_expected_rows(&models));
        std::thread::scope(|scope| {
            for model in &mut models {
                let mut writer = store.commit_queue().create_writer();
                scope.spawn(move || {
                    (0..20_000).for_each(|_| model.run_operation(&mut writer));
                    model.expected.sync();
                    writer.commit(Urgency::Immediate).wait().unwrap();
                });
            }
        });
        assert_eq!(read_all_rows(store.database()).unwrap(), collect_expected_rows(&models));
        assert!(store.database().collect_statistics().checkpoint_count >= 5);
    }
}

fn collect_expected_rows(models: &[Model]) -> Rows {
    let mut rows = Rows::new();
    for keyspace in Keyspace::ALL {
        for (key, value) in models.iter().flat_map(|model| model.expected.rows(keyspace)) {
            rows.insert((keyspace, key.clone()), value.clone());
        }
    }
    rows
}

impl Model {
    fn run_operation(&mut self, writer: &mut Writer) {
        let keyspace = Keyspace::ALL[self.random.random_range(0..Keyspace::ALL.len())];
        let (key, mut end) = (self.generate_key(), self.generate_key());
        if let Some(prefix) = get_table_prefix(&key).filter(|_| self.random.random()) {
            let table = prefix[STORAGE_ID_BYTES] + self.random.random_range(1..3);
            end = [&prefix[..STORAGE_ID_BYTES], &[table]].concat();
        }
        let value = Bytes::from(vec![self.random.random(); self.random.random_range(0..700)]);
        let limit = ScanLimit {
            row_count: self.random.random_range(1..100),
            byte_count: self.random.random_range(1..50_000),
        };
        let is_absent = !self.expected.rows(keyspace).contains_key(&key[..]);
        let mut states: [&mut dyn State; 2] = [writer, &mut self.expected];
        let mut run_on_both = |operation: &dyn Fn(&mut dyn State)| {
            states.iter_mut().for_each(|state| operation(*state));
        };
        match self.random.random_range(0..1000) {
            0..250 if is_absent => {
                run_on_both(&|state| state.insert(keyspace, &key, value.clone()))
            }
            0..400 => run_on_both(&|state| state.put(keyspace, &key, value.clone())),
            400..650 => run_on_both(&|state| state.delete(keyspace, &key)),
            650..720 => run_on_both(&|state| state.set_savepoint()),
            720..740 => run_on_both(&|state| state.roll_back()),
            740..930 => assert_eq!(writer.get(keyspace, &key), self.expected.get(keyspace, &key)),
            930..970 => assert_eq!(
                writer.scan(keyspace, &key, &end, limit),
                self.expected.scan(keyspace, &key, &end, limit)
            ),
            970..995 => {
                self.expected.sync();
                writer.commit_with(Urgency::Lazy, Result::unwrap);
            }
            _ => {
                self.expected.sync();
                writer.commit(Urgency::Immediate).wait().unwrap();
            }
        }
    }

    /// Keys collide often, are prefixes of each other, and differ before or after their 16th byte.
    fn generate_key(&mut self) -> Vec<u8> {
        let mut key = vec![self.first_prefix + self.random.random_range(0..PREFIX_COUNT)];
        if self.random.random() {
            // A row of one of 16 accounts, in one of two tables.
            let (account, table) =
                (self.random.random_range(0..16), self.random.random_range(7..9));
            key.extend([0x80, 0, 0, 0, 0, 0, account, table]);
        } else {
            key.resize([1, 15][self.random.random_range(0..2)], 0);
        }
        for _ in 0..self.random.random_range(0..5) {
            key.push(self.random.random_range(0..3));
        }
        key
    }
}
