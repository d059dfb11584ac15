//! The format of a mirror's data files: `length: u32, checksum: u64, block`, repeated.
//!
//! Since format 2, zeros may fill the page before a block.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use vireo_mirror_rules::{BlockLayout, FileExtent};
use vireo_protocol::mirror::{Block, FRAME_BLOCK_BYTES, MAX_MIRROR_FRAME_BYTES};
use vireo_protocol::{decode, encode};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const FILE_PREFIX: &str = "blocks-";
const PREFIX_BYTES: usize = 12;

pub(crate) fn get_file_path(directory: &Path, file: u64) -> PathBuf {
    directory.join(format!("{FILE_PREFIX}{file}"))
}

/// Appends the stored form of `block` to `output`.
pub(crate) fn encode_block(block: &Block, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend([0; PREFIX_BYTES]);
    // The encoding of the block, without a temporary copy of its ciphertext.
    output.extend(encode(&(block.header, block.ciphertext.len())));
    output.extend_from_slice(&block.ciphertext);
    let (prefix, encoded) = output[start..].split_at_mut(PREFIX_BYTES);
    prefix[..4].copy_from_slice(&(encoded.len() as u32).to_le_bytes());
    prefix[4..].copy_from_slice(&xxh3_64(encoded).to_le_bytes());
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

    /// Creates a reader of the direct blocks that follow `extent`.
    pub fn after_extent(directory: &Path, extent: FileExtent) -> Self {
        let mut reader = Self::new(directory, extent, BufferedRanges::new());
        reader.offset = BlockLayout::align_offset(extent.byte_count);
        reader.input.get_mut().offset = reader.offset;
        reader
    }

    /// Returns the next blocks, up to one frame of them, and none at the end of the extent.
    pub fn read_blocks(&mut self) -> io::Result<Vec<Block>> {
        let end_offset = self.extent.byte_count.min(self.offset + FRAME_BLOCK_BYTES as u64);
        let mut blocks = Vec::new();
        while self.offset < end_offset {
            let (block, _) = self.read_block().map_err(|error| {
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
            })?;
            blocks.push(block);
        }
        Ok(blocks)
    }

    /// Returns the next block and its location, whatever the extent.
    pub fn read_block(&mut self) -> io::Result<(Block, Range<u64>)> {
        let (mut length, mut checksum) = ([0; 4], [0; 8]);
        self.input.read_exact(&mut length)?;
        let padding_bytes = BlockLayout::align_offset(self.offset) - self.offset;
        if length == [0; 4] && padding_bytes > 0 {
            io::copy(&mut (&mut self.input).take(padding_bytes - 4), &mut io::sink())?;
            self.offset += padding_bytes;
            self.input.read_exact(&mut length)?;
        }
        self.input.read_exact(&mut checksum)?;
        let mut encoded =
            vec![0; (u32::from_le_bytes(length) as usize).min(MAX_MIRROR_FRAME_BYTES)];
        self.input.read_exact(&mut encoded)?;
        if xxh3_64(&encoded).to_le_bytes() != checksum {
            return Err(io::Error::new(ErrorKind::InvalidData, "checksum mismatch"));
        }
        let start = self.offset;
        self.offset += (PREFIX_BYTES + encoded.len()) as u64;
        Ok((decode(&encoded).map_err(io::Error::other)?, start..self.offset))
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
