//! Reads single pages of packs from a mirror, and authenticates them.

use std::ops::Range;

use vireo_mirror_rules::{IntegrityError, PackDirectory, PackId, PackLabel, Part, SegmentCopy};
use vireo_protocol::mirror::{
    MAX_READ_PAGE_COUNT, MirrorRequest, MirrorResponse, PAGE_BYTES, PageRead, SegmentId,
};

use crate::MirrorSource;
use crate::client::{Connection, MirrorError};

const _: () = assert!(PAGE_BYTES == vireo_storage::PAGE_BYTES);

/// Where one mirror holds a pack.
#[derive(Clone, Copy)]
pub(crate) struct PackLocation {
    pub segment: SegmentId,
    part_id: u64,
    pub id: PackId,
    pub page_count: u64,
}

impl PackLocation {
    pub fn new(copy: &SegmentCopy, part: &Part, label: &PackLabel) -> Self {
        Self { segment: copy.segment, part_id: part.id, id: label.id, page_count: label.page_count }
    }
}

impl MirrorSource {
    /// Reads `ranges` of pages with pipelined requests. Calls `visit`, in order, with the index of a
    /// range, the number of its pages that earlier calls had, and the next pages.
    pub(crate) async fn read_pages(
        &self,
        connection: &mut Connection,
        ranges: &[(PackLocation, Range<u64>)],
        is_urgent: bool,
        mut visit: impl FnMut(usize, u64, &[u8]) -> Result<(), MirrorError>,
    ) -> Result<(), MirrorError> {
        let frames = divide_into_frames(ranges);
        let Connection { requests, responses, .. } = connection;
        let send = async {
            for frame in &frames {
                let create_read = |(index, pages): &(usize, Range<u64>)| {
                    let PackLocation { segment, part_id, .. } = ranges[*index].0;
                    let page_count = (pages.end - pages.start) as u32;
                    PageRead { segment, part_id, first_page: pages.start, page_count }
                };
                let reads = frame.iter().map(create_read).collect();
                requests.send(MirrorRequest::ReadPages { reads, is_urgent }).await?;
            }
            Ok(())
        };
        let receive = async {
            let mut content = Vec::new();
            for frame in &frames {
                let MirrorResponse::Blocks(blocks) = responses.receive().await? else {
                    return Err(MirrorError::UnexpectedResponse);
                };
                let mut blocks = blocks.iter();
                for (index, pages) in frame {
                    let (pack, range) = &ranges[*index];
                    let cipher = self.get_read_cipher(pack.segment);
                    content.clear();
                    for page in pages.clone() {
                        let block = blocks.next().ok_or(IntegrityError::Missing(page))?;
                        cipher.decrypt_page(pack.id, page, block, &mut content)?;
                    }
                    visit(*index, pages.start - range.start, &content)?;
                }
            }
            Ok(())
        };
        tokio::try_join!(send, receive).map(drop)
    }

    /// Returns the directory of each of `packs`.
    pub(crate) async fn read_directories(
        &self,
        connection: &mut Connection,
        packs: &[PackLocation],
    ) -> Result<Vec<PackDirectory>, MirrorError> {
        let ranges = Vec::from_iter(packs.iter().map(|&pack| (pack, 0..1)));
        let mut directories = Vec::new();
        let decode_page = |index: usize, _, page: &[u8]| {
            let directory = PackDirectory::from_page(page)
                .filter(|directory| directory.count_pages() == packs[index].page_count);
            directories.push(directory.ok_or(IntegrityError::Changed(0))?);
            Ok(())
        };
        self.read_pages(connection, &ranges, false, decode_page).await?;
        Ok(directories)
    }
}

/// Returns, for each request, the index and the pages of each piece of `ranges`.
fn divide_into_frames(ranges: &[(PackLocation, Range<u64>)]) -> Vec<Vec<(usize, Range<u64>)>> {
    let (mut frames, mut free_count) = (Vec::<Vec<_>>::new(), 0);
    for (index, (_, range)) in ranges.iter().enumerate() {
        let mut start = range.start;
        while start < range.end {
            if free_count == 0 {
                frames.push(Vec::new());
                free_count = MAX_READ_PAGE_COUNT as u64;
            }
            let count = free_count.min(range.end - start);
            frames.last_mut().expect("a frame has room").push((index, start..start + count));
            (start, free_count) = (start + count, free_count - count);
        }
    }
    frames
}
