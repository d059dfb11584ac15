//! Sends an image of the store to a mirror, one pack at a time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use vireo_mirror_rules::{
    Cipher, ImagePlan, PackDirectory, PackFile, PackId, PackLabel, PackReuse, PartLabel,
    SegmentCopy, StoredPack,
};
use vireo_protocol::encode;
use vireo_protocol::mirror::{
    Block, FRAME_BLOCK_BYTES, MirrorAddress, MirrorRequest, PAGE_BYTES, SegmentHandle,
};
use vireo_storage::{FORMAT_VERSION, ImageFile, OpenImage};

use crate::client::{Connection, MirrorError};
use crate::pages::PackLocation;
use crate::{MirrorSource, run_blocking};

/// An image that one mirror has in part.
pub(crate) struct ImageUpload {
    image: Arc<OpenImage>,
    /// The packs that the mirror has for this image. They must not be trimmed.
    pub pack_ids: Vec<PackId>,
    /// The packs to send, as indexes of the image's files.
    new_packs: VecDeque<Vec<usize>>,
    expired_index: u64,
    /// The size of the files that the plan found missing.
    pub unsent_bytes: u64,
    /// The size of this process's commits up to the image.
    pub flushed_bytes: u64,
}

impl ImageUpload {
    /// Returns the index of the image's last commit.
    pub fn get_index(&self) -> u64 {
        self.image.image.index
    }
}

/// The directories of the packs of one mirror.
pub(crate) type DirectoryCache = BTreeMap<PackId, PackDirectory>;

impl MirrorSource {
    /// Plans the upload of the last checkpoint to the mirror with `copies`. It reuses no pack of a
    /// segment before `min_epoch`.
    pub(crate) async fn plan_image(
        &self,
        connection: &mut Connection,
        mirror: &MirrorAddress,
        copies: &[SegmentCopy],
        min_epoch: u64,
        cache: &mut DirectoryCache,
    ) -> Result<ImageUpload, MirrorError> {
        let packs = copies.iter().flat_map(|copy| {
            copy.parts.iter().filter_map(move |part| Some((copy, part, part.label.pack.as_ref()?)))
        });
        let packs = Vec::from_iter(packs.filter(|(_, _, label)| label.image.is_none()));
        let mut previous_cache = std::mem::take(cache);
        cache.extend(
            packs.iter().filter_map(|(_, _, label)| previous_cache.remove_entry(&label.id)),
        );
        let unknown = packs.iter().filter(|(_, _, label)| !cache.contains_key(&label.id));
        let unknown = Vec::from_iter(
            unknown.map(|&(copy, part, label)| PackLocation::new(copy, part, label)),
        );
        for packs in unknown.chunk_by(|first, second| first.segment == second.segment) {
            match self.read_directories(connection, packs).await {
                Ok(directories) => cache.extend(packs.iter().map(|pack| pack.id).zip(directories)),
                Err(error) => {
                    return Err(self.report_damage(mirror, packs[0].segment, error).await);
                }
            }
        }

        let database = self.options.database.clone();
        // Read first, so that the image lacks the files which that purge has removed.
        let expired_index = database.get_expired_index();
        let reuse = match database.get_partial_files() {
            Some(_) => PackReuse::All,
            None => PackReuse::Efficient { min_epoch, expired_index },
        };
        let image = Arc::new(run_blocking(move || database.open_image()).await?);
        let files = image.image.files.iter();
        let files =
            Vec::from_iter(files.map(|file| (describe_file(file), file.get_lifetime_class())));
        let stored_packs = Vec::from_iter(packs.iter().map(|&(copy, _, label)| StoredPack {
            epoch: copy.epoch,
            label,
            directory: &cache[&label.id],
        }));
        let ImagePlan { reused_packs, new_packs } =
            ImagePlan::compute(&files, &stored_packs, reuse);
        let page_counts = new_packs.iter().flatten().map(|&index| files[index].0.page_count);
        Ok(ImageUpload {
            unsent_bytes: page_counts.sum::<u64>() * PAGE_BYTES as u64,
            flushed_bytes: image.flushed_bytes,
            image,
            pack_ids: reused_packs,
            new_packs: new_packs.into(),
            expired_index,
        })
    }

    /// Sends the next pack of `upload`, and returns whether that has completed the image. `lag` is the
    /// argument of its pacer.
    pub(crate) async fn upload_pack(
        &self,
        connection: &mut Connection,
        handle: SegmentHandle,
        upload: &mut ImageUpload,
        lag: f64,
    ) -> Result<bool, MirrorError> {
        let (image, file_indexes) = (upload.image.clone(), upload.new_packs.front().cloned());
        let description = file_indexes.is_none().then(|| encode_description(&image));
        let files =
            file_indexes.iter().flatten().map(|&index| describe_file(&image.image.files[index]));
        let directory = PackDirectory(
            files.chain(description.as_deref().map(PackFile::from_content)).collect(),
        );
        let (id, index, database) =
            (directory.compute_id(), image.image.index, self.options.database.clone());
        let label = PartLabel {
            format_version: FORMAT_VERSION,
            index,
            log_index: Some(index),
            store_bytes: database.collect_statistics().disk_bytes,
            pack: Some(PackLabel {
                id,
                page_count: directory.count_pages(),
                expired_index: upload.expired_index,
                image: description.is_some().then(|| upload.pack_ids.clone()),
            }),
            ..PartLabel::default()
        };
        let cipher = Cipher::derive(&self.options.key, handle.id);
        self.send_part(connection, move |send_request| {
            let mut pacer = database.create_pacer();
            let mut encoder = PageEncoder { cipher: &cipher, id, page_count: 0, frame: Vec::new() };
            let mut add_pages = |content: &[u8]| {
                for page in content.chunks(PAGE_BYTES) {
                    if let Some(blocks) = encoder.add_page(page) {
                        pacer.pause_if_due(|| lag);
                        send_request(MirrorRequest::WritePart { handle, blocks })?;
                    }
                }
                Ok::<_, MirrorError>(())
            };
            add_pages(&directory.to_page())?;
            for index in file_indexes.into_iter().flatten() {
                image.read_file(index, FRAME_BLOCK_BYTES, &mut add_pages)?;
            }
            add_pages(&description.unwrap_or_default())?;
            send_request(MirrorRequest::WritePart { handle, blocks: encoder.frame })?;
            send_request(MirrorRequest::FinishPart { handle, label: cipher.encrypt_value(&label) })
        })
        .await?;
        upload.pack_ids.push(id);
        Ok(upload.new_packs.pop_front().is_none())
    }
}

/// Encrypts the pages of one pack.
struct PageEncoder<'a> {
    cipher: &'a Cipher,
    id: PackId,
    page_count: u64,
    frame: Vec<Block>,
}

impl PageEncoder<'_> {
    /// Returns the frame that `page` completes.
    fn add_page(&mut self, page: &[u8]) -> Option<Vec<Block>> {
        self.frame.push(self.cipher.encrypt_page(self.id, self.page_count, page));
        self.page_count += 1;
        (self.frame.len() * PAGE_BYTES >= FRAME_BLOCK_BYTES)
            .then(|| std::mem::take(&mut self.frame))
    }
}

pub(crate) fn describe_file(file: &ImageFile) -> PackFile {
    PackFile { content_id: file.compute_content_id(), page_count: file.count_pages() }
}

/// The length precedes the encoding, because zeros follow it.
fn encode_description(image: &OpenImage) -> Vec<u8> {
    let content = encode(&image.image);
    [&(content.len() as u64).to_le_bytes()[..], &content].concat()
}
