//! The format of a mirror's data files: `length: u32, checksum: u64, block`, repeated.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use vireo_mirror_rules::FileExtent;
use vireo_protocol::mirror::{Block, FRAME_BLOCK_BYTES, MAX_MIRROR_FRAME_BYTES};
use vireo_protocol::{decode, encode};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const FILE_PREFIX: &str = "blocks-";

pub(crate) fn get_file_path(directory: &Path, file: u64) -> PathBuf {
    directory.join(format!("{FILE_PREFIX}{file}"))
}

/// Appends the stored form of `block` to `output`.
pub(crate) fn encode_block(block: &Block, output: &mut Vec<u8>) {
    let encoded = encode(block);
    output.extend((encoded.len() as u32).to_le_bytes());
    output.extend(xxh3_64(&encoded).to_le_bytes());
    output.extend(encoded);
}

/// By offset: the parts of a file that are not written yet.
pub(crate) type BufferedRanges = BTreeMap<u64, Vec<u8>>;

/// Reads and checks the blocks of one file.
pub(crate) struct BlockReader {
    input: BufReader<FileInput>,
    extent: FileExtent,
    offset: u64,
}

impl BlockReader {
    pub fn new(directory: &Path, extent: FileExtent, buffers: BufferedRanges) -> Self {
        let path = get_file_path(directory, extent.file);
        let input = FileInput { path, file: None, buffers, offset: 0 };
        Self { input: BufReader::with_capacity(64 << 10, input), extent, offset: 0 }
    }

    /// Returns the next blocks, up to one frame of them, and none at the end of the extent.
    pub fn read_blocks(&mut self) -> io::Result<Vec<Block>> {
        let end_offset = self.extent.byte_count.min(self.offset + FRAME_BLOCK_BYTES as u64);
        let mut blocks = Vec::new();
        while self.offset < end_offset {
            blocks.push(self.read_block().map_err(|error| {
                let cause = match error.kind() {
                    ErrorKind::UnexpectedEof => "the file is truncated".to_owned(),
                    ErrorKind::NotFound => "the file is missing".to_owned(),
                    // A failure to open it, such as for lack of descriptors, is no damage.
                    _ if self.input.get_ref().file.is_none() => return error,
                    _ => error.to_string(),
                };
                io::Error::new(
                    ErrorKind::InvalidData,
                    format!("at offset {}: {cause}", self.offset),
                )
            })?);
        }
        Ok(blocks)
    }

    fn read_block(&mut self) -> io::Result<Block> {
        let (mut length, mut checksum) = ([0; 4], [0; 8]);
        self.input.read_exact(&mut length)?;
        self.input.read_exact(&mut checksum)?;
        let mut encoded =
            vec![0; (u32::from_le_bytes(length) as usize).min(MAX_MIRROR_FRAME_BYTES)];
        self.input.read_exact(&mut encoded)?;
        if xxh3_64(&encoded).to_le_bytes() != checksum {
            return Err(io::Error::other("checksum mismatch"));
        }
        self.offset += (length.len() + checksum.len() + encoded.len()) as u64;
        decode(&encoded).map_err(io::Error::other)
    }
}

/// A file as it will be once `buffers` are written.
struct FileInput {
    path: PathBuf,
    /// Opened by the first read outside `buffers`.
    file: Option<File>,
    buffers: BufferedRanges,
    offset: u64,
}

impl Read for FileInput {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let previous = self.buffers.range(..=self.offset).next_back();
        let buffered =
            previous.and_then(|(start, buffer)| buffer.get((self.offset - start) as usize..));
        let mut byte_count = buffered.unwrap_or_default().read(output)?;
        if byte_count == 0 {
            let next_start =
                self.buffers.range(self.offset..).next().map_or(u64::MAX, |next| *next.0);
            let length = (next_start - self.offset).min(output.len() as u64) as usize;
            let file = self.file.take().map_or_else(|| File::open(&self.path), Ok)?;
            byte_count = self.file.insert(file).read_at(&mut output[..length], self.offset)?;
        }
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}
