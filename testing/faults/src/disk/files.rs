//! Changes to the data directory of a stopped node.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use walkdir::WalkDir;

/// Flips one bit in each occurrence of `pattern` in the files below `directory`, and returns their count.
pub fn flip_bit_in_pattern(directory: &Path, pattern: &[u8]) -> Result<usize> {
    let mut occurrence_count = 0;
    for path in list_files(directory)? {
        let content = fs::read(&path)?;
        for offset in memchr::memmem::find_iter(&content, pattern) {
            flip_bit(&path, &content, offset + pattern.len() / 2, 0)?;
            occurrence_count += 1;
        }
    }
    Ok(occurrence_count)
}

/// Replaces `destination` with a recursive copy of `source`, to save or restore an old disk.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    erase_directory(destination)?;
    for entry in WalkDir::new(source).min_depth(1) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir(path)?;
        } else if entry.file_type().is_file() {
            fs::copy(entry.path(), path)?;
        }
    }
    Ok(())
}

/// Leaves `directory` existing and empty.
pub(crate) fn erase_directory(directory: &Path) -> Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)
            .with_context(|| format!("cannot erase {}", directory.display()))?;
    }
    Ok(fs::create_dir_all(directory)?)
}

/// Flips one bit of a uniformly chosen nonzero byte, which excludes preallocated space.
pub(crate) fn flip_random_bit(directory: &Path, seed: u64) -> Result<()> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut candidates = Vec::new();
    for path in list_files(directory)? {
        candidates.push((list_nonzero_offsets(&fs::read(&path)?).count(), path));
    }
    let (_, path) = candidates
        .choose_weighted(&mut random, |(byte_count, _)| *byte_count)
        .with_context(|| format!("{} holds no data", directory.display()))?;
    let content = fs::read(path)?;
    let offset = list_nonzero_offsets(&content).choose(&mut random);
    let offset =
        offset.with_context(|| format!("{} changed while its node was stopped", path.display()))?;
    flip_bit(path, &content, offset, random.random_range(0..8))
}

pub(crate) fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries: Vec<_> =
        WalkDir::new(directory).sort_by_file_name().into_iter().collect::<Result<_, _>>()?;
    Ok(entries
        .into_iter()
        .filter(|entry| entry.file_type().is_file())
        .map(|entry| entry.into_path())
        .collect())
}

fn list_nonzero_offsets(content: &[u8]) -> impl Iterator<Item = usize> {
    (0..content.len()).filter(|&offset| content[offset] != 0)
}

fn flip_bit(path: &Path, content: &[u8], offset: usize, bit_index: u8) -> Result<()> {
    let file = File::options().write(true).open(path)?;
    Ok(file.write_all_at(&[content[offset] ^ (1 << bit_index)], offset as u64)?)
}
