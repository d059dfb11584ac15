//! The controlling side of the library in `preload/`.

use std::{
    ffi::OsString,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::Ordering,
};

use anyhow::{Result, ensure};

use super::{
    files::list_files,
    interface::{
        CONTROL_DIRECTORY_VARIABLE, DATA_DIRECTORY_VARIABLE, FAULT_COUNT_MASK, PROCESS_ID_SHIFT,
        SETTING_COUNT, SETTINGS_FILE_NAME, Setting, get_undo_log_path,
    },
};
use crate::shared_counters::SharedCounters;

/// Writes the shared object into `directory` and returns its path.
pub(crate) fn install_library(directory: &Path) -> Result<PathBuf> {
    let path = directory.canonicalize()?.join("preload.so");
    ensure!(
        !path.to_string_lossy().contains([' ', ':']),
        "LD_PRELOAD cannot name {path:?}: it contains a space or colon"
    );
    fs::write(&path, include_bytes!(concat!(env!("OUT_DIR"), "/preload.so")))?;
    Ok(path)
}

/// The fault settings and undo logs of one node.
pub(crate) struct PreloadControl {
    data_directory: PathBuf,
    control_directory: PathBuf,
    settings: SharedCounters,
}

impl PreloadControl {
    pub(crate) fn create(data_directory: &Path, control_directory: &Path) -> Result<Self> {
        fs::create_dir_all(data_directory)?;
        fs::create_dir_all(control_directory)?;
        Ok(Self {
            data_directory: data_directory.canonicalize()?,
            control_directory: control_directory.canonicalize()?,
            settings: SharedCounters::create(
                &control_directory.join(SETTINGS_FILE_NAME),
                SETTING_COUNT,
            )?,
        })
    }

    /// Returns the environment variables that put a process under this control.
    pub(crate) fn build_environment(&self, library: &Path) -> Vec<(OsString, OsString)> {
        vec![
            ("LD_PRELOAD".into(), library.into()),
            (DATA_DIRECTORY_VARIABLE.into(), self.data_directory.clone().into()),
            (CONTROL_DIRECTORY_VARIABLE.into(), self.control_directory.clone().into()),
        ]
    }

    pub(crate) fn add_to_setting(&self, setting: Setting, delta: i64) {
        self.settings[setting as usize].fetch_add(delta, Ordering::SeqCst);
    }

    /// Starts a countdown, or cancels it with 0. Returns whether the previous one killed a process.
    pub(crate) fn set_crash_countdown(&self, crash_point: usize) -> bool {
        let countdown = &self.settings[Setting::CrashCountdown as usize];
        countdown.swap(crash_point as i64, Ordering::SeqCst) < 0
    }

    pub(crate) fn has_reached_crash_point(&self) -> bool {
        self.settings[Setting::CrashCountdown as usize].load(Ordering::SeqCst) < 0
    }

    /// Returns and clears the id of the latest process that got the error of `setting`.
    pub(crate) fn take_failed_process_id(&self, setting: Setting) -> Option<u32> {
        let value = self.settings[setting as usize].fetch_and(FAULT_COUNT_MASK, Ordering::SeqCst);
        Some((value >> PROCESS_ID_SHIFT) as u32).filter(|process_id| *process_id != 0)
    }

    /// Restores each file to its content at its last sync. The process must have exited.
    pub(crate) fn discard_unsynced_writes(&self) -> Result<()> {
        for (path, undo_log_path) in self.list_undo_logs()? {
            let file = File::options().write(true).open(path)?;
            let undo_log = fs::read(&undo_log_path)?;
            let mut length = file.metadata()?.len();
            for record in parse_undo_log(&mut undo_log.as_slice()).iter().rev() {
                file.write_all_at(record.overwritten_bytes, record.offset)?;
                length = length.min(record.file_length);
            }
            file.set_len(length)?;
            fs::remove_file(undo_log_path)?;
        }
        Ok(())
    }

    /// Removes a partial record that a killed process left, so that its successor can append.
    pub(crate) fn truncate_partial_records(&self) -> Result<()> {
        for (_, undo_log_path) in self.list_undo_logs()? {
            let undo_log = fs::read(&undo_log_path)?;
            let mut remainder = undo_log.as_slice();
            parse_undo_log(&mut remainder);
            File::options()
                .write(true)
                .open(undo_log_path)?
                .set_len((undo_log.len() - remainder.len()) as u64)?;
        }
        Ok(())
    }

    /// Returns the path of each file that has unsynced writes, with the path of its undo log.
    fn list_undo_logs(&self) -> Result<Vec<(PathBuf, PathBuf)>> {
        let mut undo_logs = Vec::new();
        for path in list_files(&self.data_directory)? {
            let undo_log_path = get_undo_log_path(&self.control_directory, &path.metadata()?);
            if undo_log_path.exists() {
                undo_logs.push((path, undo_log_path));
            }
        }
        Ok(undo_logs)
    }
}

struct UndoRecord<'a> {
    file_length: u64,
    offset: u64,
    overwritten_bytes: &'a [u8],
}

/// Consumes the complete records of `input`. The write of a partial record was never performed.
fn parse_undo_log<'a>(input: &mut &'a [u8]) -> Vec<UndoRecord<'a>> {
    let parse_record = || {
        let (file_length, remainder) = input.split_first_chunk()?;
        let (offset, remainder) = remainder.split_first_chunk()?;
        let (length, remainder) = remainder.split_first_chunk()?;
        let (overwritten_bytes, remainder) =
            remainder.split_at_checked(u64::from_le_bytes(*length) as usize)?;
        *input = remainder;
        Some(UndoRecord {
            file_length: u64::from_le_bytes(*file_length),
            offset: u64::from_le_bytes(*offset),
            overwritten_bytes,
        })
    };
    std::iter::from_fn(parse_record).collect()
}

#[cfg(test)]
mod tests {
    use std::{
        process::{Command, Output},
        time::{Duration, Instant, UNIX_EPOCH},
    };

    use super::*;

    struct Fixture {
        root: tempfile::TempDir,
        library: PathBuf,
        control: PreloadControl,
    }

    impl Fixture {
        fn new() -> Self {
            let root = tempfile::tempdir().unwrap();
            let control =
                PreloadControl::create(&root.path().join("data"), &root.path().join("control"))
                    .unwrap();
            Self { library: install_library(root.path()).unwrap(), root, control }
        }

        fn run_script(&self, script: &str) -> Output {
            let mut command = Command::new("sh");
            command.args(["-ec", script]).current_dir(&self.root).env("LC_ALL", "C");
            command.envs(self.control.build_environment(&self.library)).output().unwrap()
        }

        fn read_file(&self, path: &str) -> String {
            fs::read_to_string(self.root.path().join(path)).unwrap()
        }
    }

    #[test]
    fn power_loss_discards_exactly_the_unsynced_writes() {
        let fixture = Fixture::new();
        fixture.run_script(
            "printf abcdef | dd of=data/old conv=fsync
             printf B | dd of=data/old bs=1 seek=1 conv=notrunc,fdatasync
             printf XXXX | dd of=data/old bs=4 seek=1 conv=notrunc
             printf YYY | dd of=data/old bs=3 seek=1 conv=notrunc
             printf Z >> data/old
             mv data/old data/renamed
             printf unsynced > data/new
             printf unsynced > outside",
        );
        assert_eq!(fixture.read_file("data/renamed"), "aBcYYYXXZ");
        fixture.control.discard_unsynced_writes().unwrap();
        assert_eq!(fixture.read_file("data/renamed"), "aBcdef");
        assert_eq!(fixture.read_file("data/new"), "");
        assert_eq!(fixture.read_file("outside"), "unsynced");
    }

    #[test]
    fn partial_undo_record_does_not_hide_later_records() {
        let fixture = Fixture::new();
        fixture.run_script("printf abc | dd of=data/file conv=fsync; printf d >> data/file");
        let (_, path) = fixture.control.list_undo_logs().unwrap().remove(0);
        fs::write(&path, [fs::read(&path).unwrap(), vec![0xff; 20]].concat()).unwrap();
        fixture.control.truncate_partial_records().unwrap();
        fixture.run_script("printf X | dd of=data/file conv=notrunc");
        assert_eq!(fixture.read_file("data/file"), "Xbcd");
        fixture.control.discard_unsynced_writes().unwrap();
        assert_eq!(fixture.read_file("data/file"), "abc");
    }

    #[test]
    fn disk_errors_last_while_their_setting_is_nonzero_and_record_the_process() {
        let fixture = Fixture::new();
        let script = "printf $$; exec dd if=/dev/zero count=1 of=data/file conv=fsync";
        for (setting, expected) in
            [(Setting::DiskFull, "No space left"), (Setting::SyncFailure, "Input/output error")]
        {
            fixture.control.add_to_setting(setting, 1);
            let output = fixture.run_script(script);
            assert!(String::from_utf8(output.stderr).unwrap().contains(expected));
            fixture.control.add_to_setting(setting, -1);
            assert!(fixture.run_script(script).status.success());
            let process_id = String::from_utf8(output.stdout).unwrap().parse().unwrap();
            assert_eq!(fixture.control.take_failed_process_id(setting), Some(process_id));
            assert_eq!(fixture.control.take_failed_process_id(setting), None);
        }
    }

    #[test]
    fn process_is_killed_before_the_chosen_sync_or_removal() {
        for crash_point in 1..=4 {
            let fixture = Fixture::new();
            fixture.run_script("mkdir data/directory; touch data/file outside");
            fixture.control.set_crash_countdown(crash_point);
            let output = fixture.run_script(
                "rm outside; sync data/file; printf a; rm data/file; printf b
                 rmdir data/directory; printf c",
            );
            assert_eq!(output.stdout, b"abc"[..crash_point - 1]);
            assert_eq!(fixture.control.set_crash_countdown(0), crash_point < 4);
        }
    }

    #[test]
    fn sync_takes_at_least_the_delay() {
        let fixture = Fixture::new();
        fixture.control.add_to_setting(Setting::SyncDelayUs, 300_000);
        let start_time = Instant::now();
        assert!(fixture.run_script("printf a | dd of=data/file conv=fsync").status.success());
        assert!(start_time.elapsed() >= Duration::from_millis(300));
    }

    #[test]
    fn clock_offset_steps_the_wall_clock() {
        let fixture = Fixture::new();
        fixture.control.add_to_setting(Setting::ClockOffsetMs, -3_600_500);
        let get_expected_ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() - 3_600_500;
        let earliest_ms = get_expected_ms();
        let output = String::from_utf8(fixture.run_script("date +%s%3N").stdout).unwrap();
        assert!((earliest_ms..=get_expected_ms()).contains(&output.trim().parse().unwrap()));
    }
}
