//! An exporter's conversion of an image: no change of its files or of its description causes a panic.
#![no_main]

mod edit;

use bytes::Bytes;
use edit::{Edit, apply_edit};
use vireo_protocol::{decode, encode};
use vireo_storage::{
    Database, ImageOrigin, PAGE_BYTES, PageRange, PartialFiles, StoreConfig, StoreError,
};

libfuzzer_sys::fuzz_target!(|input: (Vec<(u8, Edit)>, &[u8])| {
    let (edits, batch) = input;
    let directory = tempfile::tempdir().unwrap();
    let database = Database::open(directory.path(), &StoreConfig { memory_mib: Some(1) }).unwrap();
    if database.apply(1, &Bytes::copy_from_slice(batch), Bytes::new()).is_err() {
        return;
    }
    database.write_checkpoint().unwrap();
    let original = database.open_image().unwrap();
    let mut contents = vec![Vec::new(); original.image.files.len()];
    for (index, content) in contents.iter_mut().enumerate() {
        let append_chunk = |chunk: &[u8]| {
            content.extend_from_slice(chunk);
            Ok::<_, StoreError>(())
        };
        original.read_file(index, PAGE_BYTES, append_chunk).unwrap();
    }
    contents.push(encode(&original.image));
    for (index, edit) in &edits {
        let index = usize::from(*index) % contents.len();
        contents[index] = apply_edit(&contents[index], edit);
    }
    let Ok(image) = decode(&contents.pop().unwrap()) else { return };
    let write_pages = |files: &PartialFiles, ranges: Vec<PageRange>| {
        ranges.into_iter().try_for_each(|range| {
            let mut content = contents.get(range.file_index).cloned().unwrap_or_default();
            content.resize(range.pages.end.min(MAX_PAGE_COUNT) as usize * PAGE_BYTES, 0);
            files.write_pages(range.file_index, 0, &content)
        })
    };
    let result =
        database.install_image(&image, ImageOrigin::Untrusted, write_pages, 1, std::iter::empty());
    assert!(result.is_ok() || !edits.is_empty(), "{result:?}");
});

const MAX_PAGE_COUNT: u64 = 128;
