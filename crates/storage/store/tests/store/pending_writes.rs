//! Interleaves writes, commits, their application, checkpoints, new terms and crashes at random, and
//! compares every view of the store with a model. The test is the queue's consumer, as Raft is.

use std::collections::VecDeque;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use vireo_state::{Keyspace, ScanLimit, State};
use vireo_storage::{CommitQueue, Database, Group, StoreConfig, Urgency, Writer, append_put};

use crate::support::{NO_LIMIT, Rows, read_all_rows};

/// So large that only the test starts checkpoints.
const CONFIG: StoreConfig = StoreConfig { memory_mib: Some(64) };
/// The first key bytes of each writer. The first two writers share their shard.
const KEY_PREFIXES: [[u8; 2]; 3] = [[1, 0], [1, 1], [2, 0]];

type Write = ((Keyspace, Bytes), Option<Bytes>);

struct World {
    random: StdRng,
    directory: TempDir,
    /// `None` only during a restart.
    database: Option<Database>,
    queue: CommitQueue,
    writers: Vec<ModelWriter>,
    /// A writer of an earlier term, with the keys that it has written since.
    former_writer: Option<(Writer, Rows)>,
    /// The writes of the commits that are in no group yet.
    queued_commits: Vec<Vec<Write>>,
    groups: VecDeque<(Group, Vec<Write>)>,
    log: Vec<Bytes>,
    applied_rows: Rows,
}

struct ModelWriter {
    writer: Writer,
    /// The rows as of the last commit.
    committed_rows: Rows,
    uncommitted_writes: Vec<Write>,
    savepoint_count: usize,
}

#[test]
fn checkpoints_and_readers_have_exactly_the_applied_commits() {
    std::thread::scope(|scope| {
        for seed in 0..4 {
            scope.spawn(move || {
                let mut world = World::new(seed);
                (0..6000).for_each(|_| world.run_step());
                assert!(world.log.len() > 50, "seed {seed} applied {} groups", world.log.len());
            });
        }
    });
}

impl World {
    fn new(seed: u64) -> Self {
        let directory = TempDir::new().unwrap();
        let database = Database::open(directory.path(), &CONFIG).unwrap();
        let mut world = Self {
            random: StdRng::seed_from_u64(seed),
            queue: CommitQueue::new(&database),
            database: Some(database),
            directory,
            writers: Vec::new(),
            former_writer: None,
            queued_commits: Vec::new(),
            groups: VecDeque::new(),
            log: Vec::new(),
            applied_rows: Rows::new(),
        };
        world.start_term();
        world
    }

    fn get_database(&self) -> &Database {
        self.database.as_ref().unwrap()
    }

    fn run_step(&mut self) {
        let index = self.random.random_range(0..KEY_PREFIXES.len());
        let (keyspace, key) = self.generate_key(index);
        let value = Bytes::from(vec![self.random.random(); self.random.random_range(0..300)]);
        let model = &mut self.writers[index];
        match self.random.random_range(0..1000) {
            0..250 => model.write_row(keyspace, key, Some(value)),
            250..430 => model.write_row(keyspace, key, None),
            430..490 => model.set_savepoint(),
            490..520 => {
                model.writer.roll_back();
                model.uncommitted_writes.truncate(model.savepoint_count);
            }
            520..640 => {
                let expected = model.compute_rows().remove(&(keyspace, key.clone()));
                assert_eq!(model.writer.get(keyspace, &key), Ok(expected));
                let expected = self.applied_rows.get(&(keyspace, key.clone())).cloned();
                assert_eq!(self.get_database().reader().get(keyspace, &key), Ok(expected));
            }
            640..740 => self.check_scans(index, keyspace, &key),
            740..840 => self.queued_commits.push(model.commit_writes()),
            840..875 => self.take_group(),
            875..915 => self.apply_group(),
            915..980 => self.use_former_writer(keyspace, key, value),
            980..990 => self.check_checkpoint(),
            990..994 => self.replace_writer(index),
            994..998 => self.end_term(),
            _ => self.restart_database(),
        }
    }

    fn check_scans(&mut self, index: usize, keyspace: Keyspace, start: &Bytes) {
        let end = Bytes::from([&KEY_PREFIXES[index][..], &[0xff]].concat());
        let limit = ScanLimit::from_row_count(self.random.random_range(1..20));
        let select_rows = |rows: &Rows| {
            let rows = rows.range((keyspace, start.clone())..(keyspace, end.clone()));
            Ok(limit.collect_rows(rows.map(|((_, key), value)| (key.clone(), value.clone()))))
        };
        let model = &mut self.writers[index];
        let expected = select_rows(&model.compute_rows());
        assert_eq!(model.writer.scan(keyspace, start, &end, limit), expected);
        let reader = self.get_database().reader();
        assert_eq!(reader.scan(keyspace, start, &end, limit), select_rows(&self.applied_rows));
    }

    fn take_group(&mut self) {
        if !self.queued_commits.is_empty() {
            let writes = std::mem::take(&mut self.queued_commits).concat();
            self.groups.push_back((self.queue.take_group().unwrap(), writes));
        }
    }

    fn apply_group(&mut self) {
        let Some((group, writes)) = self.groups.pop_front() else { return };
        // Raft may read the entry from its log.
        self.apply_payload(Bytes::copy_from_slice(group.payload()), &writes);
        group.complete(Ok(()));
    }

    fn apply_payload(&mut self, payload: Bytes, writes: &[Write]) {
        self.log.push(payload.clone());
        self.get_database().apply(self.log.len() as u64, &payload, Bytes::new()).unwrap();
        apply_writes(&mut self.applied_rows, writes);
    }

    /// The checkpoint alone must have the applied rows. Its batches are plain.
    fn check_checkpoint(&mut self) {
        self.get_database().write_checkpoint().unwrap();
        let batches = self.get_database().read_checkpoint(&[]);
        assert_eq!(batches.position().index, self.log.len() as u64);
        let mut stored = batches.collect::<Result<Vec<_>, _>>().unwrap().concat();
        for ((keyspace, key), value) in &self.applied_rows {
            let mut row = Vec::new();
            append_put(&mut row, *keyspace, key, value);
            let offset = stored.windows(row.len()).position(|window| window == row).unwrap();
            stored.drain(offset..offset + row.len());
        }
        assert!(stored.is_empty(), "the checkpoint has further rows");
    }

    /// A new writer takes over the keys once the previous one's commits are applied.
    fn replace_writer(&mut self, index: usize) {
        self.writers[index] = ModelWriter::new(&self.queue, &self.writers[index].committed_rows);
        self.take_group();
        while !self.groups.is_empty() {
            self.apply_group();
        }
    }

    /// Some groups in flight commit after all, and another leader may write in between.
    fn end_term(&mut self) {
        let mut former = self.writers.swap_remove(0);
        let written_keys = Vec::from_iter(former.uncommitted_writes.iter().map(|it| it.0.clone()));
        let mut written_rows = former.compute_rows();
        written_rows.retain(|key, _| written_keys.contains(key));
        former.set_savepoint();
        self.former_writer = Some((former.writer, written_rows));

        let surviving_count = self.random.random_range(0..=self.groups.len());
        let groups = std::mem::take(&mut self.groups).into_iter().take(surviving_count);
        let entries =
            Vec::from_iter(groups.map(|(group, writes)| (group.payload().clone(), writes)));
        let attaches_first = self.random.random_bool(0.3);
        if attaches_first {
            drop(CommitQueue::new(self.get_database()));
        }
        entries.into_iter().for_each(|(payload, writes)| self.apply_payload(payload, &writes));
        for _ in 0..self.random.random_range(0..30) {
            let ((keyspace, key), mut payload) = (self.generate_key(0), Vec::new());
            append_put(&mut payload, keyspace, &key, b"other leader");
            self.apply_payload(payload.into(), &[((keyspace, key), Some("other leader".into()))]);
        }
        assert_eq!(read_all_rows(self.get_database()).unwrap(), self.applied_rows);
        self.start_term();
    }

    /// It still reads its own writes, and they reach nothing else.
    fn use_former_writer(&mut self, keyspace: Keyspace, key: Bytes, value: Bytes) {
        let Some((writer, written_rows)) = &mut self.former_writer else { return };
        writer.delete(keyspace, &key);
        writer.roll_back();
        writer.put(keyspace, &key, value.clone());
        writer.set_savepoint();
        written_rows.insert((keyspace, key), value);
        let scanned_rows = writer.scan(keyspace, &[], &[0xff], NO_LIMIT).unwrap();
        for ((_, key), value) in written_rows.iter().filter(|(key, _)| key.0 == keyspace) {
            assert_eq!(writer.get(keyspace, key), Ok(Some(value.clone())));
            assert!(scanned_rows.contains(&(key.clone(), value.clone())));
        }
        if self.random.random_bool(0.1) {
            writer.commit(Urgency::Immediate).wait().unwrap_err();
        }
    }

    /// Loses the memory, and replays the log.
    fn restart_database(&mut self) {
        (self.database, self.former_writer) = (None, None);
        self.groups.clear();
        let database = Database::open(self.directory.path(), &CONFIG).unwrap();
        for (index, payload) in (1..).zip(&self.log).skip(database.applied_index() as usize) {
            database.apply(index, payload, Bytes::new()).unwrap();
        }
        assert_eq!(read_all_rows(&database).unwrap(), self.applied_rows);
        self.database = Some(database);
        self.start_term();
    }

    fn start_term(&mut self) {
        self.queued_commits.clear();
        self.queue = CommitQueue::new(self.get_database());
        // A checkpoint may precede the first write of a term's writers.
        if self.random.random() {
            self.get_database().write_checkpoint().unwrap();
        }
        self.writers =
            KEY_PREFIXES.map(|_| ModelWriter::new(&self.queue, &self.applied_rows)).into();
    }

    /// Keys collide often, and differ before or after the bytes that sorting compares first.
    fn generate_key(&mut self, index: usize) -> (Keyspace, Bytes) {
        let mut key = Vec::from(KEY_PREFIXES[index]);
        key.resize([2, 16][self.random.random_range(0..2)], 0);
        key.extend((0..self.random.random_range(0..3)).map(|_| self.random.random_range(0..2)));
        ([Keyspace::Records, Keyspace::Queues][self.random.random_range(0..2)], key.into())
    }
}

impl ModelWriter {
    fn new(queue: &CommitQueue, rows: &Rows) -> Self {
        let (writer, committed_rows) = (queue.create_writer(), rows.clone());
        Self { writer, committed_rows, uncommitted_writes: Vec::new(), savepoint_count: 0 }
    }

    fn compute_rows(&self) -> Rows {
        let mut rows = self.committed_rows.clone();
        apply_writes(&mut rows, &self.uncommitted_writes);
        rows
    }

    fn write_row(&mut self, keyspace: Keyspace, key: Bytes, value: Option<Bytes>) {
        let is_present = self.compute_rows().contains_key(&(keyspace, key.clone()));
        match &value {
            None => self.writer.delete(keyspace, &key),
            Some(value) if is_present => self.writer.put_slice(keyspace, &key, value),
            Some(value) => self.writer.insert_slice(keyspace, &key, value),
        }
        self.uncommitted_writes.push(((keyspace, key), value));
    }

    fn set_savepoint(&mut self) {
        self.writer.set_savepoint();
        self.savepoint_count = self.uncommitted_writes.len();
    }

    fn commit_writes(&mut self) -> Vec<Write> {
        self.writer.commit_with(Urgency::Immediate, drop);
        (self.committed_rows, self.savepoint_count) = (self.compute_rows(), 0);
        std::mem::take(&mut self.uncommitted_writes)
    }
}

fn apply_writes(rows: &mut Rows, writes: &[Write]) {
    for (key, value) in writes.iter().cloned() {
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        };
    }
}
