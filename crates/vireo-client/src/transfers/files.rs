//! Files as the source and the sink of a transfer.

use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use vireo_protocol::Digest;
use vireo_protocol::attachment::count_chunks;

use super::TransferOptions;
use super::storage::{AttachmentSink, AttachmentSource, convert_io_error, hash_chunks};
use crate::crypto::chunks::hash_file;
use crate::profile::run_blocking;
use crate::{Attachment, Error, Result};

pub(crate) struct FileSource {
    file: OpenFile,
    initial_metadata: Metadata,
}

impl FileSource {
    pub async fn open(path: &Path) -> Result<Self> {
        let path = path.to_owned();
        let open = move || {
            // Opening a pipe would block.
            check_regular_file(&fs::metadata(&path).map_err(add_path("read", &path))?, &path)?;
            let file = OpenFile::new(File::open(&path).map_err(add_path("read", &path))?, path);
            Ok(Self { initial_metadata: file.read_metadata()?, file })
        };
        run_blocking(move || open().map_err(convert_io_error)).await
    }
}

impl AttachmentSource for FileSource {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.initial_metadata.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn has_changed(&self) -> io::Result<bool> {
        let get_version = |metadata: &Metadata| (metadata.len(), metadata.modified().ok());
        Ok(get_version(&self.file.read_metadata()?) != get_version(&self.initial_metadata))
    }
}

/// Writes a partial file beside the output, and renames it once it is verified.
pub(crate) struct FileSink {
    partial: OpenFile,
    output_path: PathBuf,
    overwrite: bool,
}

impl FileSink {
    /// Returns `None` if the file at `output_path` has the attachment's content already.
    pub async fn open(
        attachment: &Attachment,
        output_path: &Path,
        options: &TransferOptions,
    ) -> Result<Option<Self>> {
        let path = output_path.to_owned();
        if let Some(metadata) = run_blocking(move || Ok(fs::metadata(path).ok())).await? {
            check_regular_file(&metadata, output_path).map_err(convert_io_error)?;
            if metadata.len() == attachment.length
                && has_content(output_path, attachment, options).await?
            {
                return Ok(None);
            } else if metadata.len() > 0 && !options.overwrite {
                return Err(Error::FileExists(output_path.to_owned()));
            }
        }
        // Only a download of this attachment to this output continues the file.
        let output_name = output_path.file_name().unwrap_or_default().as_encoded_bytes();
        let digest = Digest::compute(&[&attachment.id().0, output_name]);
        let number = u64::from_be_bytes(std::array::from_fn(|index| digest.0[index]));
        let path = output_path.with_file_name(format!("vireo-{number:016x}.part"));
        let (output_path, overwrite) = (output_path.to_owned(), options.overwrite);
        let open = move || {
            let file =
                File::options().read(true).write(true).create(true).truncate(false).open(&path);
            let file = file.map_err(add_path("write", &output_path))?;
            if let Err(fs::TryLockError::WouldBlock) = file.try_lock() {
                return Err(io::Error::other(format!(
                    "another call is downloading to {output_path:?}"
                )));
            }
            Ok(Some(Self { partial: OpenFile::new(file, path), output_path, overwrite }))
        };
        run_blocking(move || open().map_err(convert_io_error)).await
    }
}

impl AttachmentSource for FileSink {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.partial.read_metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.partial.read_at(offset, buffer)
    }
}

impl AttachmentSink for FileSink {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.partial.file.lock();
        let result = file.seek(SeekFrom::End(0)).and_then(|offset| {
            file.write_all(bytes)?;
            let is_sync_due =
                offset % SYNC_INTERVAL_BYTES + bytes.len() as u64 >= SYNC_INTERVAL_BYTES;
            if is_sync_due { file.sync_data() } else { Ok(()) }
        });
        result.map_err(add_path("write", &self.partial.path))
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.partial.file.lock().set_len(length).map_err(add_path("write", &self.partial.path))
    }

    fn commit(&self) -> io::Result<()> {
        let Self { partial, output_path, overwrite } = self;
        partial.file.lock().sync_data().map_err(add_path("write", output_path))?;
        // The output may have been created during the download. Unlike a rename, a link replaces no file.
        let result = if !overwrite && fs::hard_link(&partial.path, output_path).is_ok() {
            fs::remove_file(&partial.path)
        } else if !overwrite && fs::metadata(output_path).is_ok_and(|metadata| metadata.len() > 0) {
            return Err(io::Error::other(Error::FileExists(output_path.clone())));
        } else {
            fs::rename(&partial.path, output_path)
        };
        result.map_err(add_path("write", output_path))?;
        // Not every system can sync a directory. A lost rename leaves a partial file that needs no download.
        let directory = std::path::absolute(output_path)?.with_file_name("");
        drop(File::open(directory).and_then(|directory| directory.sync_all()));
        Ok(())
    }
}

impl Drop for FileSink {
    fn drop(&mut self) {
        if self.get_length().is_ok_and(|length| length == 0) {
            drop(fs::remove_file(&self.partial.path));
        }
    }
}

/// Adds its path to each error.
struct OpenFile {
    file: Mutex<File>,
    path: PathBuf,
}

impl OpenFile {
    fn new(file: File, path: PathBuf) -> Self {
        Self { file: Mutex::new(file), path }
    }

    fn read_metadata(&self) -> io::Result<Metadata> {
        self.file.lock().metadata().map_err(add_path("read", &self.path))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut file = self.file.lock();
        let result = file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(buffer));
        result.map_err(add_path("read", &self.path))
    }
}

async fn has_content(
    path: &Path,
    attachment: &Attachment,
    options: &TransferOptions,
) -> Result<bool> {
    let (source, length) = (Arc::new(FileSource::open(path).await?), attachment.length);
    let chunk_digests = hash_chunks(&source, length, count_chunks(length), options).await?;
    Ok(hash_file(length, &chunk_digests) == attachment.digest)
}

fn check_regular_file(metadata: &Metadata, path: &Path) -> io::Result<()> {
    match metadata.is_file() {
        true => Ok(()),
        false => Err(io::Error::other(format!("{path:?} is not a regular file"))),
    }
}

fn add_path(action: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot {action} {path:?}: {error}"))
}

/// One sync of a whole large file would delay every other commit on its disk, such as the profile's.
const SYNC_INTERVAL_BYTES: u64 = 16 << 20;
