//! State that outlasts a process, but not a reboot.
//!
//! A record is a file on a memory file system, so no backup, copy or disk snapshot contains it. Its
//! owner updates it before each acknowledgement. A record may be absent at any time.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::marker::PhantomData;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Once};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The writer of one record. On a file system that it does not accept, it stores and reads nothing.
pub struct RestartRecord<T> {
    name: String,
    /// A test replaces it with a directory on a disk.
    mount_path: &'static str,
    requires_tmpfs: bool,
    /// Created by the first write, so that the previous value stays until then.
    file: Option<io::Result<File>>,
    value_type: PhantomData<fn(T)>,
}

impl<T: Serialize + DeserializeOwned> RestartRecord<T> {
    /// `name` is unique among this user's nodes. A change of the encoding of `T` needs a new one.
    /// The record requires tmpfs: a restored disk snapshot would bring back an outdated value.
    pub fn new(name: String) -> Self {
        static CLEANUP: Once = Once::new();
        CLEANUP.call_once(|| _ = remove_abandoned_files("", SCAN_INTERVAL, RETENTION));
        Self::from_name(name, true)
    }

    /// Like [`Self::new`], for a value that can only refuse a start, never permit one. An outdated
    /// value is then as safe as none, so the record accepts any file system.
    pub fn new_refusal_only(name: String) -> Self {
        Self { requires_tmpfs: false, ..Self::new(name) }
    }

    fn from_name(name: String, requires_tmpfs: bool) -> Self {
        let mount_path = MEMORY_FILE_SYSTEM;
        Self { name, mount_path, requires_tmpfs, file: None, value_type: PhantomData }
    }

    fn resolve_path(&self) -> io::Result<PathBuf> {
        if self.requires_tmpfs {
            check_memory_file_system(self.mount_path)?;
        }
        Ok(open_directory(self.mount_path)?.join(&self.name))
    }

    /// Returns the last value that any process has stored.
    pub fn read_value(&self) -> Option<(RecordTime, T)> {
        decode_value(&fs::read(self.resolve_path().ok()?).ok()?)
    }

    /// Removes the value of an owner that has ended, and returns it unless it is older than `max_age`.
    /// At most one caller gets each value.
    pub fn take_value(&self, max_age: Duration) -> Option<T> {
        let path = self.resolve_path().ok()?;
        let mut file = File::options().read(true).write(true).open(path).ok()?;
        file.try_lock().ok()?;
        let mut content = Vec::new();
        file.read_to_end(&mut content).and(file.set_len(0)).ok()?;
        let (time, value) = decode_value(&content)?;
        (time.measure_age() <= max_age).then_some(value)
    }

    /// Replaces the value. After the first call, the writes of any earlier owner have no effect.
    pub fn store_value(&mut self, value: &T) {
        if self.file.is_none() {
            self.file = Some(self.resolve_path().and_then(create_file).inspect_err(
                |error| tracing::info!(%error, "cannot keep a restart record in {MEMORY_FILE_SYSTEM}"),
            ));
        }
        if let Some(Ok(file)) = &self.file
            && file.write_all_at(&encode_value(value), 0).is_err()
        {
            // An outdated value would certify an old disk, so the caller must not continue.
            file.set_len(0).expect("truncating an open file in memory needs no resource");
        }
    }
}

/// The time of a write, as the uptime including suspend, the wall clock and [`read_unslewed_clock`], in milliseconds.
#[derive(Clone, Copy, Debug, Serialize, serde::Deserialize)]
pub struct RecordTime([u64; 3]);

impl RecordTime {
    /// Returns an upper bound of the time since the write. A virtual machine that is reverted with
    /// its memory has an old uptime, but sets its wall clock.
    pub fn measure_age(self) -> Duration {
        let now = Self::read_clocks();
        let ages_ms = self.0.iter().zip(now.0).map(|(then, now)| then.abs_diff(now));
        Duration::from_millis(1 + ages_ms.fold(0, u64::max))
    }

    fn read_clocks() -> Self {
        let times = [UPTIME_CLOCK, ClockId::Realtime, UNSLEWED_CLOCK].map(clock_gettime);
        Self(times.map(|time| time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000))
    }
}

/// Returns the time on a clock that includes suspend and never steps.
pub fn read_uptime_ms() -> u64 {
    let time = clock_gettime(UPTIME_CLOCK);
    time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
}

/// Removes the records whose names end with `suffix`, as a reboot does.
pub fn remove_restart_records(suffix: &str) -> io::Result<()> {
    for entry in fs::read_dir(open_directory(MEMORY_FILE_SYSTEM)?)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().ends_with(suffix)
            && let Err(error) = fs::remove_file(entry.path())
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(error);
        }
    }
    Ok(())
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut content = postcard::to_extend(&(RecordTime::read_clocks(), value), vec![0; 8])
        .expect("a record has a postcard encoding");
    let checksum = compute_checksum(&content[8..]);
    content[..8].copy_from_slice(&checksum.to_le_bytes());
    content
}

/// The rest of a longer value may follow.
fn decode_value<T: DeserializeOwned>(content: &[u8]) -> Option<(RecordTime, T)> {
    let (checksum, content) = content.split_first_chunk()?;
    let (value, rest) = postcard::take_from_bytes(content).ok()?;
    (compute_checksum(content.strip_suffix(rest)?) == u64::from_le_bytes(*checksum))
        .then_some(value)
}

fn compute_checksum(content: &[u8]) -> u64 {
    xxh3_64_with_seed(content, BOOT_SEED.unwrap_or(0))
}

fn create_file(path: PathBuf) -> io::Result<File> {
    // If the file remains, its creation fails.
    _ = fs::remove_file(&path);
    let file = File::create_new(path)?;
    file.lock()?;
    Ok(file)
}

/// Any user can create the directory first, so its owner and mode are checked.
fn open_directory(mount_path: &str) -> io::Result<PathBuf> {
    // Without a boot id, only the file system's type shows that a reboot removes the records.
    if BOOT_SEED.is_none() {
        check_memory_file_system(mount_path)?;
    }
    let user_id = rustix::process::geteuid().as_raw();
    let directory = Path::new(mount_path).join(format!("vireo-records-{user_id}"));
    match DirBuilder::new().mode(0o700).create(&directory) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let metadata = directory.symlink_metadata()?;
    if !metadata.is_dir() || metadata.uid() != user_id || metadata.mode() & 0o077 != 0 {
        let path = directory.display();
        return Err(io::Error::other(format!(
            "{path} is not a private directory of user {user_id}"
        )));
    }
    Ok(directory)
}

/// Seeds the checksums with the kernel's boot id. In a chroot, [`MEMORY_FILE_SYSTEM`] can be on a disk,
/// where an unsynced and outdated record would survive a reboot.
static BOOT_SEED: LazyLock<Option<u64>> =
    LazyLock::new(|| Some(xxh3_64(&fs::read("/proc/sys/kernel/random/boot_id").ok()?)));

fn check_memory_file_system(path: &str) -> io::Result<()> {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    match rustix::fs::statfs(path)?.f_type as u32 {
        TMPFS_MAGIC => Ok(()),
        magic => Err(io::Error::other(format!(
            "{path} has the file system type {magic:#x}, expected tmpfs"
        ))),
    }
}

/// Removes the records whose names end with `suffix` if their nodes have not run for `retention`. A running
/// owner holds the lock. Only one call in each `scan_interval` reads the files, which can be thousands.
fn remove_abandoned_files(
    suffix: &str,
    scan_interval: Duration,
    retention: Duration,
) -> io::Result<()> {
    // `RestartRecord::new` calls this function within its `Once`, so a second call would deadlock.
    let mut last_scan = RestartRecord::<()>::from_name(format!("last-scan{suffix}"), false);
    if last_scan.read_value().is_some_and(|(time, ())| time.measure_age() < scan_interval) {
        return Ok(());
    }
    last_scan.store_value(&());
    let uptime_ms = RecordTime::read_clocks().0[0];
    for path in
        fs::read_dir(open_directory(MEMORY_FILE_SYSTEM)?)?.flatten().map(|entry| entry.path())
    {
        if path.to_string_lossy().ends_with(suffix)
            && let Ok(content) = fs::read(&path)
            && let Ok((_, time)) = postcard::from_bytes::<([u8; 8], RecordTime)>(&content)
            && Duration::from_millis(uptime_ms.saturating_sub(time.0[0])) >= retention
            && File::open(&path).is_ok_and(|file| file.try_lock().is_ok())
        {
            _ = fs::remove_file(path);
        }
    }
    Ok(())
}

/// A clock that includes suspend and never steps.
#[cfg(target_os = "linux")]
pub const UPTIME_CLOCK: ClockId = ClockId::Boottime;
/// On macOS the monotonic clock includes suspend.
#[cfg(not(target_os = "linux"))]
pub const UPTIME_CLOCK: ClockId = ClockId::Monotonic;

/// Returns the time on a clock whose rate no time daemon changes. chrony slews the others by up to 8.3%.
pub fn read_unslewed_clock() -> Duration {
    let time = clock_gettime(UNSLEWED_CLOCK);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(target_os = "linux")]
const UNSLEWED_CLOCK: ClockId = ClockId::MonotonicRaw;
#[cfg(not(target_os = "linux"))]
const UNSLEWED_CLOCK: ClockId = ClockId::Monotonic;

/// For this long, a process that has ended counts as paused, and its successor may continue for it.
pub const MAX_RESUMPTION_DELAY: Duration = Duration::from_mins(1);

const MEMORY_FILE_SYSTEM: &str = "/dev/shm";
const SCAN_INTERVAL: Duration = Duration::from_hours(1);
const RETENTION: Duration = Duration::from_hours(7 * 24);

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn record_of_another_boot_is_ignored() {
        let mut content = encode_value(&7u8);
        assert!(decode_value::<u8>(&content).is_some());
        let checksum = xxh3_64_with_seed(&content[8..], 0);
        content[..8].copy_from_slice(&checksum.to_le_bytes());
        assert!(decode_value::<u8>(&content).is_none());
    }

    #[test]
    fn file_system_other_than_tmpfs_is_refused() {
        assert!(
            check_memory_file_system("/proc").unwrap_err().to_string().contains("expected tmpfs")
        );
    }

    #[test]
    fn only_a_refusal_only_record_is_read_from_a_disk() {
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        let mount_path: &str = directory.path().to_str().unwrap().to_owned().leak();
        check_memory_file_system(mount_path).expect_err("/var/tmp must be on a disk");
        let mut refusal_only =
            RestartRecord { mount_path, ..RestartRecord::new_refusal_only("test".into()) };
        refusal_only.store_value(&1_u8);
        refusal_only.file.take().unwrap().unwrap().unlock().unwrap();

        let mut record = RestartRecord::<u8> { mount_path, ..RestartRecord::new("test".into()) };
        assert!(record.read_value().is_none());
        assert_eq!(record.take_value(Duration::MAX), None);
        record.store_value(&2);
        assert_eq!(refusal_only.read_value().unwrap().1, 1);
    }

    #[test]
    fn value_of_the_last_owner_remains_until_the_machine_reboots() {
        let name = format!("test-{:016x}", rand::random::<u64>());
        let create_record = || RestartRecord::<String>::new(name.clone());
        let read_value = || create_record().read_value().map(|(_, value)| value);
        let (mut first, mut second) = (create_record(), create_record());
        assert_eq!(read_value(), None);
        first.store_value(&"a longer first value".into());
        first.store_value(&"first".into());
        assert_eq!(read_value().unwrap(), "first");

        second.store_value(&"second".into());
        first.store_value(&"outdated".into());
        drop((first, second));
        assert_eq!(read_value().unwrap(), "second");
        remove_restart_records(&name).unwrap();
        assert_eq!(read_value(), None);
    }

    #[test]
    fn value_is_taken_once_and_only_soon_after_its_owner_has_ended() {
        let name = format!("test-{:016x}", rand::random::<u64>());
        let create_record = || RestartRecord::<u8>::new(name.clone());
        for (max_age, expected) in [(Duration::MAX, Some(1)), (Duration::ZERO, None)] {
            let mut owner = create_record();
            owner.store_value(&1);
            assert_eq!(create_record().take_value(Duration::MAX), None);
            // Another test's child process can briefly share the descriptor, and so the lock.
            owner.file.unwrap().unwrap().unlock().unwrap();
            assert_eq!(create_record().take_value(max_age), expected);
            assert_eq!(create_record().take_value(Duration::MAX), None);
        }
        remove_restart_records(&name).unwrap();
    }

    #[test]
    fn abandoned_records_are_scanned_once_in_each_interval() {
        let suffix = format!("-{:016x}", rand::random::<u64>());
        let is_removed = |(scan_interval, retention)| {
            let mut record = RestartRecord::new(format!("test{suffix}"));
            record.store_value(&1_u8);
            record.file.take().unwrap().unwrap().unlock().unwrap();
            remove_abandoned_files(&suffix, scan_interval, retention).unwrap();
            record.read_value().is_none()
        };
        let zero = Duration::ZERO;
        let scans = [(SCAN_INTERVAL, zero), (SCAN_INTERVAL, zero), (zero, RETENTION), (zero, zero)];
        assert_eq!(scans.map(is_removed), [true, false, false, true]);
        remove_restart_records(&suffix).unwrap();
    }

    #[test]
    fn torn_value_is_ignored() {
        let content = encode_value(&"value");
        assert_eq!(decode_value::<String>(&content).unwrap().1, "value");
        for index in 0..content.len() {
            let mut changed = content.clone();
            changed[index] ^= 1;
            assert!(decode_value::<String>(&changed).is_none());
            assert!(decode_value::<String>(&content[..index]).is_none());
        }
    }
}
