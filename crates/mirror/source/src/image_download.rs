//! Restores an image: the pages without which the store cannot open first, and the others when a read
//! needs them or in the background.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;
use vireo_mirror_rules::{Coverage, IntegrityError};
use vireo_protocol::decode;
use vireo_protocol::mirror::{MirrorAddress, MirrorRefusal, MirrorRegister, PAGE_BYTES};
use vireo_storage::{Image, ImageFile, PageRange, PartialFiles, StoreError};

use crate::client::{Connection, MirrorError};
use crate::download::{DownloadError, takes_commits};
use crate::image_upload::describe_file;
use crate::pages::PackLocation;
use crate::{MirrorSource, RETRY_BACKOFF};

/// The packs of an image, each with the index of its mirror.
#[derive(Clone)]
pub(crate) struct ImagePacks {
    description: (usize, PackLocation),
    packs: Vec<(usize, PackLocation)>,
}

/// Where the files of an image are.
pub(crate) struct ImageDownload {
    source: Arc<MirrorSource>,
    register: MirrorRegister,
    mirrors: Vec<MirrorAddress>,
    /// For each file; `None` if it needs no page.
    locations: Vec<Option<FileLocation>>,
}

#[derive(Clone, Copy)]
struct FileLocation {
    mirror_index: usize,
    pack: PackLocation,
    first_page: u64,
}

/// One thread's connections. It has its own runtime, because a task of the node's may be waiting for a page.
struct Fetcher<'a> {
    download: &'a ImageDownload,
    files: &'a PartialFiles,
    connections: BTreeMap<usize, Connection>,
    runtime: Runtime,
    /// Whether reads wait for its pages.
    is_urgent: bool,
}

/// The pages that no thread has taken yet.
struct PageQueue(Mutex<VecDeque<PageRange>>);

impl ImagePacks {
    /// Returns `None` unless `coverage` needs an image.
    pub fn from_coverage(coverage: &Coverage) -> Option<Self> {
        let mut locations = coverage.iterate_packs().map(|(copy, part, label)| {
            (label.image.is_some(), (copy.mirror_index, PackLocation::new(copy, part, label)))
        });
        let packs = locations.clone().filter(|pack| !pack.0).map(|pack| pack.1).collect();
        Some(Self { description: locations.find(|pack| pack.0)?.1, packs })
    }
}

impl ImageDownload {
    /// Reads the description of the image and the directories of its packs.
    pub async fn open(
        source: &Arc<MirrorSource>,
        register: &MirrorRegister,
        connections: &mut [(MirrorAddress, Connection)],
        ImagePacks { description: (description_index, description), packs }: &ImagePacks,
    ) -> Result<(Image, Self), DownloadError> {
        let (mirror, connection) = &mut connections[*description_index];
        let mirror = mirror.clone();
        let convert_error = DownloadError::from_read(&mirror, description.segment);
        let image =
            read_description(source, connection, *description).await.map_err(convert_error)?;
        let download =
            Self::from_packs(source, register, connections, packs, image.files.iter().map(Some))
                .await?;
        Ok((image, download.ok_or_else(|| convert_error(IntegrityError::Missing(0).into()))?))
    }

    /// Reads the directories of `packs`, each with the index of its connection. Returns `None` unless they
    /// have all of `files`.
    pub async fn from_packs(
        source: &Arc<MirrorSource>,
        register: &MirrorRegister,
        connections: &mut [(MirrorAddress, Connection)],
        packs: &[(usize, PackLocation)],
        files: impl Iterator<Item = Option<&ImageFile>>,
    ) -> Result<Option<Self>, DownloadError> {
        let mut locations = HashMap::new();
        for (mirror_index, (mirror, connection)) in connections.iter_mut().enumerate() {
            let packs = Vec::from_iter(
                packs.iter().filter(|pack| pack.0 == mirror_index).map(|pack| pack.1),
            );
            let Some(first) = packs.first() else { continue };
            let directories = source.read_directories(connection, &packs).await;
            let directories =
                directories.map_err(DownloadError::from_read(mirror, first.segment))?;
            for (pack, directory) in packs.into_iter().zip(directories) {
                locations.extend(directory.iterate_files().map(|(file, first_page)| {
                    (file, FileLocation { mirror_index, pack, first_page })
                }));
            }
        }
        let locate_file = |file: Option<&ImageFile>| match file {
            Some(file) => locations.get(&describe_file(file)).copied().map(Some),
            None => Some(None),
        };
        let mirrors = connections.iter().map(|(mirror, _)| mirror.clone()).collect();
        let (source, register) = (source.clone(), register.clone());
        let locations = files.map(locate_file).collect::<Option<_>>();
        Ok(locations.map(|locations| Self { source, register, mirrors, locations }))
    }

    /// Writes the missing pages of `ranges` to `files`, and passes their sizes to `report_bytes`. It
    /// ends at the first error, and with `Ok(false)` once `stop` is cancelled. Blocks.
    pub fn fetch_pages(
        &self,
        files: &PartialFiles,
        ranges: Vec<PageRange>,
        stop: &CancellationToken,
        report_bytes: impl Fn(u64) + Sync,
    ) -> Result<bool, DownloadError> {
        let (queue, stop) = (PageQueue(Mutex::new(ranges.into())), stop.child_token());
        let run_fetcher = || {
            let mut fetcher = Fetcher::new(self, files)?;
            while let Some(batch) = queue.take_batch(files) {
                match fetcher.fetch_batch(&batch, &stop, || ()) {
                    Some(result) => result.inspect_err(|_| stop.cancel())?,
                    None => break,
                }
                report_bytes(count_pages(&batch) * PAGE_BYTES as u64);
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let threads = [(); FOREGROUND_THREAD_COUNT].map(|()| scope.spawn(run_fetcher));
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a fetcher has panicked"))
        })
        .map(|()| !stop.is_cancelled())
    }

    /// Starts the threads that complete `files` while the relay serves. A read of a missing page has no
    /// other correct result, so they retry until only a restart of the process can use another copy.
    pub fn start_threads(self: Arc<Self>, files: Arc<PartialFiles>) -> Result<(), StoreError> {
        let database = self.source.options.database.clone();
        let indexes =
            BTreeSet::from_iter(self.locations.iter().flatten().map(|file| file.mirror_index));
        let mirrors = indexes.into_iter().map(|index| self.mirrors[index].clone());
        self.source.progress.lock().page_sources =
            mirrors.filter(|mirror| !takes_commits(&self.register, mirror)).collect();
        for _ in 0..DEMAND_THREAD_COUNT {
            let (download, files) = (self.clone(), files.clone());
            database.spawn_thread("restore-demand", move || download.serve_requests(&files))?;
        }
        let copy_files = move || {
            let (start_time, queue) =
                (Instant::now(), PageQueue(Mutex::new(files.list_all_pages().into())));
            std::thread::scope(|scope| {
                let threads = [(); BACKGROUND_THREAD_COUNT]
                    .map(|()| scope.spawn(|| self.copy_pages(&files, &queue)));
                threads
                    .into_iter()
                    .try_for_each(|thread| thread.join().expect("a fetcher has panicked"))
            })?;
            files.finish()?;
            self.source.options.database.remove_damaged_files()?;
            let (bytes, duration) = (files.get_total_bytes(), start_time.elapsed());
            self.source.update_status(|status| {
                (status.restored_bytes, status.restore_total_bytes) = (bytes, bytes)
            });
            tracing::info!(bytes, ?duration, "the restore is complete");
            Ok(())
        };
        database.spawn_thread("restore-copy", copy_files).map(drop)
    }

    fn serve_requests(&self, files: &PartialFiles) -> Result<(), StoreError> {
        let (mut fetcher, mut failure_count) =
            (Fetcher { is_urgent: true, ..Fetcher::new(self, files)? }, 0);
        while files.get_missing_bytes() > 0 {
            // One unreadable page fails its whole batch.
            let max_count = if failure_count == 0 { MAX_REQUEST_COUNT } else { 1 };
            let requests = files.take_requests(max_count, COMPLETION_POLL_INTERVAL);
            let batch = Vec::from_iter(
                requests.iter().flat_map(|range| files.list_missing_pages(range.clone())),
            );
            if !batch.is_empty() && !fetcher.try_batch(&batch, &mut failure_count, || ())? {
                files.return_requests(requests);
                std::thread::sleep(RETRY_BACKOFF.compute_delay(failure_count));
            }
        }
        Ok(())
    }

    fn copy_pages(&self, files: &PartialFiles, queue: &PageQueue) -> Result<(), StoreError> {
        let (mut fetcher, mut failure_count) = (Fetcher::new(self, files)?, 0);
        let (start_time, mut saved_at) = (Instant::now(), Instant::now());
        let mut pacer = self.source.options.database.create_pacer();
        while let Some(batch) = queue.take_batch(files) {
            let pause = || {
                pacer.pause_if_due(|| BACKGROUND_LAG);
                if start_time.elapsed() < BACKLOG_DURATION {
                    pacer.yield_if_saturated();
                }
            };
            if !fetcher.try_batch(&batch, &mut failure_count, pause)? {
                queue.0.lock().extend(batch);
                std::thread::sleep(RETRY_BACKOFF.compute_delay(failure_count));
            } else if let Some(range) = batch.last() {
                // Bounds the dirty pages behind which a commit may have to wait.
                files.sync_file(range.file_index)?;
                if saved_at.elapsed() >= SAVE_INTERVAL {
                    files.save_progress()?;
                    saved_at = Instant::now();
                }
            }
        }
        Ok(())
    }
}

async fn read_description(
    source: &MirrorSource,
    connection: &mut Connection,
    pack: PackLocation,
) -> Result<Image, MirrorError> {
    let (pages, mut content) = (1..pack.page_count.min(MAX_DESCRIPTION_PAGE_COUNT), Vec::new());
    let append_pages = |_, _, pages: &[u8]| {
        content.extend_from_slice(pages);
        Ok(())
    };
    source.read_pages(connection, &[(pack, pages)], false, append_pages).await?;
    let image = content.split_first_chunk().and_then(|(length, content)| {
        decode(content.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?).ok()
    });
    Ok(image.ok_or(IntegrityError::Changed(1))?)
}

impl<'a> Fetcher<'a> {
    fn new(download: &'a ImageDownload, files: &'a PartialFiles) -> Result<Self, StoreError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let directory = &download.source.options.data_directory;
        let runtime =
            runtime.map_err(StoreError::from_io("start a runtime to restore", directory))?;
        Ok(Self { download, files, connections: BTreeMap::new(), runtime, is_urgent: false })
    }

    /// Returns whether `batch` is written, and reports why it is not. Fails if it is lost, and another mirror
    /// has a complete copy.
    fn try_batch(
        &mut self,
        batch: &[PageRange],
        failure_count: &mut u32,
        pause: impl FnMut(),
    ) -> Result<bool, StoreError> {
        let error = self.fetch_batch(batch, &CancellationToken::new(), pause).and_then(Result::err);
        *failure_count = if error.is_some() { *failure_count + 1 } else { 0 };
        let source = &self.download.source;
        source.set_restore_error(error.as_ref().map(ToString::to_string));
        if let Some(DownloadError::Read { mirror, segment, error }) = error
            && (error.is_damage() || error == MirrorRefusal::NotFound.into())
            && let Some(files) = source.options.database.get_partial_files()
            && std::ptr::eq(&*files, self.files)
            && self.runtime.block_on(source.has_other_copy(&[(*mirror).clone()].into()))
        {
            // The next start must not select the same pages.
            self.runtime.block_on(source.report_damage(&mirror, segment, error));
            let error = StoreError::InvalidSnapshot(format!(
                "{mirror} has lost pages that the restore needs; the next start restores from another mirror"
            ));
            return Err(error);
        }
        Ok(*failure_count == 0)
    }

    /// Returns `None` if `stop` is cancelled. It calls `pause` after each write. Blocks.
    fn fetch_batch(
        &mut self,
        batch: &[PageRange],
        stop: &CancellationToken,
        mut pause: impl FnMut(),
    ) -> Option<Result<(), DownloadError>> {
        let Self { download, files, connections, runtime, is_urgent } = self;
        let ImageDownload { source, register, mirrors, locations, .. } = download;
        let locate_file =
            |index: usize| locations[index].expect("a file with a missing page has a location");
        let fetch = async {
            for (mirror_index, mirror) in mirrors.iter().enumerate() {
                let is_on_mirror =
                    |range: &&PageRange| locate_file(range.file_index).mirror_index == mirror_index;
                let batch = Vec::from_iter(batch.iter().filter(is_on_mirror));
                let ranges = Vec::from_iter(batch.iter().map(|PageRange { file_index, pages }| {
                    let FileLocation { pack, first_page, .. } = locate_file(*file_index);
                    (pack, first_page + pages.start..first_page + pages.end)
                }));
                let Some((first_pack, _)) = ranges.first() else { continue };
                let write_pages = |index: usize, page_offset: u64, content: &[u8]| {
                    files.write_pages(
                        batch[index].file_index,
                        batch[index].pages.start + page_offset,
                        content,
                    )?;
                    pause();
                    Ok(())
                };
                let read = async {
                    let mut connection = match connections.remove(&mirror_index) {
                        Some(connection) => connection,
                        None => source.connect_to_copy(register, mirror).await?,
                    };
                    source.read_pages(&mut connection, &ranges, *is_urgent, write_pages).await?;
                    connections.insert(mirror_index, connection);
                    Ok(())
                };
                read.await.map_err(DownloadError::from_read(mirror, first_pack.segment))?;
            }
            Ok(())
        };
        runtime.block_on(stop.run_until_cancelled(fetch))
    }
}

impl PageQueue {
    /// Returns the next missing pages, or `None` if the queue has none.
    fn take_batch(&self, files: &PartialFiles) -> Option<Vec<PageRange>> {
        let (mut queue, mut batch, mut page_count) = (self.0.lock(), Vec::new(), 0);
        while page_count < BATCH_PAGE_COUNT
            && let Some(PageRange { file_index, pages }) = queue.pop_front()
        {
            let end = pages.end.min(pages.start + BATCH_PAGE_COUNT - page_count);
            if end < pages.end {
                queue.push_front(PageRange { file_index, pages: end..pages.end });
            }
            let length = batch.len();
            batch.extend(
                files.list_missing_pages(PageRange { file_index, pages: pages.start..end }),
            );
            page_count += count_pages(&batch[length..]);
        }
        (page_count > 0).then_some(batch)
    }
}

fn count_pages(ranges: &[PageRange]) -> u64 {
    ranges.iter().map(|range| range.pages.end - range.pages.start).sum()
}

/// Before the relay serves.
const FOREGROUND_THREAD_COUNT: usize = 3;
/// A read waits for a third of a round trip before its request is sent.
const DEMAND_THREAD_COUNT: usize = 3;
const BACKGROUND_THREAD_COUNT: usize = 2;
/// The background copy pauses half as long as a compaction, because most data has one copy until it ends.
const BACKGROUND_LAG: f64 = 0.5;
/// For this long, the backlog of the outage has precedence over the copy. Compactions need its pages later.
const BACKLOG_DURATION: Duration = Duration::from_secs(30);
/// 8 MiB, so that a thread reads 200 MB/s from a mirror that is 30 ms away.
const BATCH_PAGE_COUNT: u64 = 1024;
const MAX_REQUEST_COUNT: usize = 64;
/// 64 MiB, which describes 500,000 files.
const MAX_DESCRIPTION_PAGE_COUNT: u64 = 8192;
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// After a restart, the files that were completed in about this time are read again.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
