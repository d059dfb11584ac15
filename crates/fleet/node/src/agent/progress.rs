//! Tells a node that copies its store from one that crashes repeatedly or lacks space.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// The largest size of a new node's files, and when they reached it.
#[derive(Default)]
pub(super) struct CopyProgress(Option<(u64, Instant)>);

impl CopyProgress {
    /// Returns for how long `data_directory` has not exceeded its largest size. A copy that fails and
    /// starts again therefore makes no progress.
    pub fn measure_stall(&mut self, data_directory: &Path, now: Instant) -> Duration {
        let byte_count = count_allocated_bytes(data_directory);
        self.0.take_if(|(largest_count, _)| byte_count >= *largest_count + MIN_PROGRESS_BYTES);
        now - self.0.get_or_insert((byte_count, now)).1
    }
}

/// The files of a snapshot are sparse until their pages arrive.
fn count_allocated_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| count_allocated_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.blocks() * 512),
    }
}

const MIN_PROGRESS_BYTES: u64 = 1 << 20;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_largest_size_ends_a_stall() {
        let (directory, start_time) = (tempfile::tempdir().unwrap(), Instant::now());
        let path = directory.path().join("snapshot");
        let mut progress = CopyProgress::default();
        for (time_s, size_mib, expected_s) in
            [(0, 0, 0), (5, 0, 5), (6, 4, 0), (7, 0, 1), (8, 4, 2), (9, 8, 0)]
        {
            let bytes = Vec::from_iter(
                (0..size_mib << 17).flat_map(|_| rand::random::<u64>().to_ne_bytes()),
            );
            fs::write(&path, bytes).unwrap();
            fs::File::options().write(true).open(&path).unwrap().set_len(64 << 20).unwrap();
            let now = start_time + Duration::from_secs(time_s);
            assert_eq!(progress.measure_stall(directory.path(), now).as_secs(), expected_s);
        }
    }
}
