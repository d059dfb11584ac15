//! Bulk transfers: checkpoint parts that arrive, and reads. Their file I/O runs on other threads.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::sync::Arc;

use futures_util::SinkExt;
use tokio::task::{JoinHandle, spawn_blocking};
use vireo_mirror_rules::{FileExtent, SegmentKey};
use vireo_protocol::mirror::{
    Block, MAX_READ_PAGE_COUNT, MirrorRefusal, MirrorResponse, PageRead, ReadRange, SegmentHandle,
    SegmentId, StoredPart,
};
use vireo_protocol::{Blob, RelayId};

use crate::block_file::{
    BlockReader, FILE_PREFIX, encode_block, get_file_path, get_page_stride, read_pages,
};
use crate::connection::{Connection, sum_block_bytes};
use crate::service::Service;

/// An incomplete part. Dropping it releases its quota, and its file unless it was finished.
pub(crate) struct Upload<'a> {
    service: &'a Service,
    source: RelayId,
    extent: FileExtent,
    output: Arc<File>,
    /// These run while the next frames arrive.
    pending_write: Option<FileTask>,
    pending_sync: Option<FileTask>,
    is_finished: bool,
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        let mut sizes = self.service.upload_bytes.borrow_mut();
        sizes.entry(self.source).and_modify(|total| *total -= self.extent.byte_count);
        sizes.retain(|_, total| *total > 0);
        if !self.is_finished {
            self.service.disk.borrow_mut().abandon_file(self.extent);
        }
    }
}

impl<'a> Connection<'a> {
    pub async fn write_part(
        &mut self,
        handle: SegmentHandle,
        blocks: Vec<Block>,
    ) -> anyhow::Result<()> {
        // A part never takes the last room, without which the source could not even serve reads.
        let stored_bytes =
            self.service.disk.borrow().rules.source_bytes().get(&self.source).copied();
        let reserve_bytes = stored_bytes.unwrap_or(0) / 32;
        self.service.check_quota(self.source, sum_block_bytes(&blocks)? + reserve_bytes)?;
        let mut upload = self.take_upload(handle)?;
        let mut bytes = Vec::with_capacity(sum_block_bytes(&blocks)? as usize);
        blocks.into_iter().for_each(|block| encode_block(&block, &mut bytes));
        let (offset, byte_count) = (upload.extent.byte_count, bytes.len() as u64);
        upload.extent.byte_count += byte_count;
        *self.service.upload_bytes.borrow_mut().entry(upload.source).or_default() += byte_count;
        let is_sync_due =
            (offset + byte_count) / SYNC_INTERVAL_BYTES > offset / SYNC_INTERVAL_BYTES;
        let output = upload.output.clone();
        finish_task(&mut upload.pending_write).await?;
        if is_sync_due {
            finish_task(&mut upload.pending_sync).await?;
            let output = output.clone();
            upload.pending_sync = Some(spawn_blocking(move || output.sync_data()));
        }
        upload.pending_write = Some(spawn_blocking(move || (&*output).write_all(&bytes)));
        self.upload = Some(upload);
        self.limit_bulk_transfer(byte_count).await
    }

    pub async fn finish_part(&mut self, handle: SegmentHandle, label: Blob) -> anyhow::Result<()> {
        let mut upload = self.take_upload(handle)?;
        finish_task(&mut upload.pending_write).await?;
        finish_task(&mut upload.pending_sync).await?;
        let (output, directory) = (upload.output.clone(), self.service.directory.clone());
        spawn_blocking(move || output.sync_all().and_then(|()| File::open(directory)?.sync_all()))
            .await??;
        let part =
            StoredPart { id: upload.extent.file, byte_count: upload.extent.byte_count, label };
        self.service.disk.borrow_mut().rules.add_part(self.source, handle, part)?;
        upload.is_finished = true;
        Ok(())
    }

    fn take_upload(&mut self, handle: SegmentHandle) -> anyhow::Result<Upload<'a>> {
        if let Some(upload) = self.upload.take() {
            return Ok(upload);
        }
        let service = self.service;
        let file = service.disk.borrow_mut().rules.allocate_file(self.source, handle)?;
        let output = Arc::new(File::create(get_file_path(&service.directory, file))?);
        Ok(Upload {
            service,
            source: self.source,
            extent: FileExtent { file, byte_count: 0 },
            output,
            pending_write: None,
            pending_sync: None,
            is_finished: false,
        })
    }

    pub async fn read_pages(
        &mut self,
        reads: Vec<PageRead>,
        is_urgent: bool,
    ) -> anyhow::Result<MirrorResponse> {
        let (service, source, stride) = (self.service, self.source, get_page_stride());
        let page_count: u64 = reads.iter().map(|read| u64::from(read.page_count)).sum();
        if page_count > MAX_READ_PAGE_COUNT as u64 || reads.iter().any(|read| read.page_count == 0)
        {
            let detail = format!(
                "each read needs a page, and all have {page_count}, expected at most {MAX_READ_PAGE_COUNT}"
            );
            return Err(MirrorRefusal::Invalid(detail).into());
        }
        let find_extent = |read: &PageRead| {
            let disk = service.disk.borrow();
            let extent = disk
                .rules
                .catalog()
                .find_files((source, read.segment), ReadRange::Part(read.part_id))?
                .pop()?;
            let end = read.first_page.checked_add(read.page_count.into())?;
            (end <= extent.byte_count / stride).then_some(((source, read.segment), extent))
        };
        let extents: Vec<_> =
            reads.iter().map(find_extent).collect::<Option<_>>().ok_or(MirrorRefusal::NotFound)?;
        match is_urgent {
            true => self.limit_urgent_transfer(page_count * stride).await?,
            false => self.limit_bulk_transfer(page_count * stride).await?,
        }
        let directory = service.directory.clone();
        let blocks = spawn_blocking(move || read_pages(&directory, &reads)).await?;
        let convert_error = |(index, error): (usize, _)| {
            service.handle_read_error(extents[index].0, extents[index].1, error)
        };
        Ok(MirrorResponse::Blocks(blocks.map_err(convert_error)?))
    }

    pub async fn send_range(&mut self, segment: SegmentId, range: ReadRange) -> anyhow::Result<()> {
        let (service, key) = (self.service, (self.source, segment));
        let extents = service.disk.borrow().rules.catalog().find_files(key, range);
        for extent in extents.ok_or(MirrorRefusal::NotFound)? {
            let send_blocks = async |mut blocks: Vec<Block>| {
                if let ReadRange::Log { first_index, last_index } = range {
                    blocks.retain(|block| (first_index..=last_index).contains(&block.header.index));
                }
                let byte_count = blocks.iter().map(Block::get_max_encoded_length).sum::<usize>();
                self.frames.send(MirrorResponse::Blocks(blocks)).await?;
                self.limit_bulk_transfer(byte_count as u64).await
            };
            service.read_file(key, extent, send_blocks).await?;
        }
        Ok(())
    }
}

impl Service {
    /// Passes the checked blocks of a file to `visit`. Damage marks the segment `key`.
    pub async fn read_file(
        &self,
        key: SegmentKey,
        extent: FileExtent,
        mut visit: impl AsyncFnMut(Vec<Block>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let start_read =
            |mut reader: BlockReader| spawn_blocking(move || (reader.read_blocks(), reader));
        let convert_error = |error| self.handle_read_error(key, extent, error);
        let mut read = start_read(self.disk.borrow_mut().open_reader(extent)?);
        loop {
            let (blocks, reader) = read.await?;
            let blocks = blocks.map_err(convert_error)?;
            if blocks.is_empty() {
                return Ok(());
            }
            read = start_read(reader);
            visit(blocks).await?;
        }
    }

    fn handle_read_error(
        &self,
        key: SegmentKey,
        extent: FileExtent,
        error: io::Error,
    ) -> anyhow::Error {
        let rules = &mut self.disk.borrow_mut().rules;
        if !rules.catalog().has_file(key, extent.file) {
            return MirrorRefusal::NotFound.into();
        } else if !matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) {
            return error.into();
        }
        let detail = format!("file {FILE_PREFIX}{}: {error}", extent.file);
        if rules.mark_damaged(key) {
            self.shared.status.lock().damage_count += 1;
            tracing::error!(relay = %key.0, detail, "mirrored data is damaged; its relay replaces it");
        }
        MirrorRefusal::Damaged(detail).into()
    }
}

type FileTask = JoinHandle<io::Result<()>>;

async fn finish_task(task: &mut Option<FileTask>) -> anyhow::Result<()> {
    if let Some(task) = task.take() {
        task.await??;
    }
    Ok(())
}

/// Twice this bounds the dirty pages behind which a sync of the journal may have to wait.
const SYNC_INTERVAL_BYTES: u64 = 4 << 20;
