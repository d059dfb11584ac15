//! The format of a mirror's data files: `length: u32, checksum: u64, block`, repeated.
//!
//! Since format 2, zeros may fill the page before a block.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, fadvise};
use vireo_mirror_rules::{BlockLayout, FileExtent};
use vireo_protocol::mirror::{Block, FRAME_BLOCK_BYTES, MAX_MIRROR_FRAME_BYTES, PageRead};
use vireo_protocol::{decode, encode};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const FILE_PREFIX: &str = "blocks-";
const PREFIX_BYTES: usize = 12;
const TRUNCATED: &str = "the file is truncated";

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

/// Reads consecutive pages of parts. The kernel reads ahead for all of them, so that their disk reads overlap.
///
/// Returns the index of the read that has failed with its error.
pub(crate) fn read_pages(
    directory: &Path,
    reads: &[PageRead],
) -> Result<Vec<Block>, (usize, io::Error)> {
    let stride = get_page_stride();
    let open_file = |(index, read): (usize, &PageRead)| {
        let file =
            File::open(get_file_path(directory, read.part_id)).map_err(|error| (index, error))?;
        let length = NonZeroU64::new(u64::from(read.page_count) * stride);
        // This is only a hint, and the read reports any error.
        _ = fadvise(&file, read.first_page * stride, length, Advice::WillNeed);
        Ok(file)
    };
    let files: Vec<File> = reads.iter().enumerate().map(open_file).collect::<Result<_, _>>()?;
    let (mut blocks, mut buffer) = (Vec::new(), Vec::new());
    for (index, (read, file)) in reads.iter().zip(files).enumerate() {
        let create_error = |cause: String| {
            (
                index,
                io::Error::new(
                    ErrorKind::InvalidData,
                    format!("from page {}: {cause}", read.first_page),
                ),
            )
        };
        buffer.resize(read.page_count as usize * stride as usize, 0);
        file.read_exact_at(&mut buffer, read.first_page * stride).map_err(|error| {
            match error.kind() {
                ErrorKind::UnexpectedEof => create_error(TRUNCATED.to_owned()),
                _ => create_error(error.to_string()),
            }
        })?;
        for stored in buffer.chunks(stride as usize) {
            let (prefix, encoded) = stored.split_at(PREFIX_BYTES);
            let block = decode_block(&prefix[4..], encoded);
            blocks.push(block.map_err(|error| create_error(error.to_string()))?);
        }
    }
    Ok(blocks)
}

/// Returns the stored length of a page.
pub(crate) fn get_page_stride() -> u64 {
    (PREFIX_BYTES
        + encode(&(Block::from_page(Vec::new()).header, Block::PAGE_CIPHERTEXT_BYTES)).len()
        + Block::PAGE_CIPHERTEXT_BYTES) as u64
}

fn decode_block(checksum: &[u8], encoded: &[u8]) -> io::Result<Block> {
    if xxh3_64(encoded).to_le_bytes() != checksum {
        return Err(io::Error::new(ErrorKind::InvalidData, "checksum mismatch"));
    }
    decode(encoded).map_err(io::Error::other)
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
                    ErrorKind::UnexpectedEof => TRUNCATED.to_owned(),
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
        let block = decode_block(&checksum, &encoded)?;
        let start = self.offset;
        self.offset += (PREFIX_BYTES + encoded.len()) as u64;
        Ok((block, start..self.offset))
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
