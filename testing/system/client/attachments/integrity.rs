//! A changed file, modified chunks and a failing output never give a wrong result.

use std::future::poll_fn;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::Poll;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use bytes::Bytes;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use vireo_client::{
    Attachment, AttachmentSink, AttachmentSource, Error, MemorySink, TransferOptions,
};
use vireo_protocol::attachment::{ChunkQuery, create_attachment, get_chunk, put_chunk};
use vireo_protocol::encode;

use super::super::groups::create_clients;
use super::{CHUNK_BYTES, download_content, generate_content, interrupt_transfer, upload_content};
use crate::support::{TestFederation, apply_timeout};

#[tokio::test]
async fn changed_file_fails_its_upload_and_gets_another_key() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_client("alice", 0).await;
    let (path, length) = (federation.root_directory().join("file"), 100 * CHUNK_BYTES as u64);
    let file = std::fs::File::create(&path).unwrap();
    let modify_without_trace = |offset| {
        let modified_at = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(b"changed", offset).and_then(|()| file.set_modified(modified_at))
    };
    let changes: [&dyn Fn() -> io::Result<()>; 4] = [
        &|| modify_without_trace(length - 7),
        &|| file.set_len(length / 2),
        &|| file.set_len(length + 1),
        &|| file.write_all_at(b"uploaded already", 0),
    ];
    for change in changes {
        std::fs::write(&path, generate_content(length as usize)).unwrap();
        let upload = async |options: &_| alice.upload_attachment_with(&path, options).await;
        let error = interrupt_transfer(upload, async { change().unwrap() }).await.unwrap_err();
        assert_eq!(error.to_code(), "attachment_changed", "{error}");
    }

    // With one idempotency key, the salt is the same.
    let mut options = TransferOptions::default();
    options.idempotency_key = Some("key".to_owned());
    let first = alice.upload_attachment_with(&path, &options).await.unwrap();
    modify_without_trace(length - 7).unwrap();
    let second = alice.upload_attachment_with(&path, &options).await.unwrap();
    assert_ne!(encode(&first)[32..64], encode(&second)[32..64]);
    assert!(download_content(&alice, &second).await.unwrap() == std::fs::read(&path).unwrap());
}

#[tokio::test]
async fn swapped_truncated_or_forged_chunks_never_reach_the_output() {
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    let attachment = upload_content(&alice, &generate_content(3 * CHUNK_BYTES)).await.unwrap();
    let (session, id) = (federation.start_device_session("alice"), attachment.id());
    let mut chunks = Vec::new();
    for index in 0..3 {
        let query = ChunkQuery { owner: alice.account(), id, index };
        chunks.push(session.attempt_call(get_chunk(query)).await.unwrap());
    }
    // A stored chunk cannot be replaced.
    session.attempt_call(put_chunk(id, 0, chunks[1].clone()).into()).await.unwrap();
    download_content(&bob, &attachment).await.unwrap();

    // Each recipient has the key.
    let key =
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &encode(&attachment)[32..64]).unwrap());
    let forge_last_chunk = |length| {
        let (mut chunk, nonce) = (vec![0; length], [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2]);
        key.seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::from(id.0),
            &mut chunk,
        )
        .unwrap();
        chunk.into()
    };
    let [first, second, third] = chunks.try_into().unwrap();
    let directory = federation.root_directory().join("downloads");
    std::fs::create_dir(&directory).unwrap();
    for (chunks, expected) in [
        (vec![second.clone(), first.clone(), third.clone()], "chunk 0"),
        (vec![first.clone(), second.clone(), third.slice(..100).into()], "chunk 2"),
        (vec![first.clone(), second.clone(), forge_last_chunk(100)], "chunk 2"),
        (vec![first.clone(), second.clone()], "deleted"),
        (vec![first, second, forge_last_chunk(CHUNK_BYTES)], "digest"),
    ] {
        alice.delete_attachment(id).await.unwrap();
        let length = chunks.iter().map(|chunk| chunk.len() as u64 - 16).sum();
        session.attempt_call(create_attachment(id, length).into()).await.unwrap();
        for (index, chunk) in (0..).zip(chunks) {
            session.attempt_call(put_chunk(id, index, chunk).into()).await.unwrap();
        }
        let error = apply_timeout(bob.download_attachment(&attachment, directory.join("file")))
            .await
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert!(!directory.join("file").exists());
    }
    assert_eq!(directory.read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn download_resumes_after_a_full_disk_and_repairs_a_damaged_partial_file() {
    #[derive(Default)]
    struct SmallDisk {
        content: MemorySink,
        capacity: AtomicU64,
        written_bytes: AtomicU64,
    }
    impl AttachmentSource for SmallDisk {
        fn get_length(&self) -> io::Result<u64> {
            self.content.get_length()
        }

        fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            self.content.read_at(offset, buffer)
        }
    }
    impl AttachmentSink for SmallDisk {
        fn append(&self, bytes: &[u8]) -> io::Result<()> {
            let length =
                bytes.len().min((self.capacity.load(Relaxed) - self.get_length()?) as usize);
            self.written_bytes.fetch_add(length as u64, Relaxed);
            self.content.append(&bytes[..length])?;
            if length < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        }

        fn truncate(&self, length: u64) -> io::Result<()> {
            self.content.truncate(length)
        }
    }
    let federation = TestFederation::start(1).await;
    let alice = federation.create_client("alice", 0).await;
    let content = generate_content(100 * CHUNK_BYTES);
    let attachment = upload_content(&alice, &content).await.unwrap();
    let (disk, options) = (Arc::new(SmallDisk::default()), TransferOptions::default());
    disk.capacity.store(50 * CHUNK_BYTES as u64 + 7, Relaxed);
    let result = alice.download_attachment_to(&attachment, disk.clone(), &options).await;
    assert!(matches!(result, Err(Error::File(_))), "{result:?}");
    disk.capacity.store(1 << 30, Relaxed);
    alice.download_attachment_to(&attachment, disk.clone(), &options).await.unwrap();
    assert!(disk.content.take_bytes() == content);
    assert_eq!(disk.written_bytes.load(Relaxed), content.len() as u64 + 7);

    let directory = federation.root_directory().join("downloads");
    std::fs::create_dir(&directory).unwrap();
    let path = directory.join("file");
    let options = TransferOptions::default();
    let (download, mut progress) = (
        alice.download_attachment_with(&attachment, &path, &options),
        options.progress.subscribe(),
    );
    tokio::select! {
        biased;
        _ = progress.wait_for(|progress| progress.transferred_bytes > 0) => {}
        result = download => panic!("{result:?}"),
    }
    let partial_path = directory.read_dir().unwrap().next().unwrap().unwrap().path();
    let mut partial_file = std::fs::File::options().write(true).open(partial_path).unwrap();
    // A write of the cancelled call may still hold the lock.
    partial_file.lock().unwrap();
    let error = alice.download_attachment(&attachment, &path).await.unwrap_err();
    assert!(error.to_string().contains("another call"), "{error}");
    partial_file.write_all(b"damaged").and_then(|()| partial_file.unlock()).unwrap();
    alice.download_attachment(&attachment, &path).await.unwrap();
    assert!(std::fs::read(&path).unwrap() == content);
    assert_eq!(directory.read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn name_from_a_modified_client_chooses_no_path() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_client("alice", 0).await;
    let mut descriptor = encode(&upload_content(&alice, &"content".into()).await.unwrap());
    let name_offset = descriptor.len() - "name".len();
    descriptor[name_offset..].copy_from_slice(b"../x");
    let attachment: Attachment = BASE64_STANDARD_NO_PAD.encode(descriptor).parse().unwrap();
    let directory = federation.root_directory().join("downloads");
    std::fs::create_dir(&directory).unwrap();
    alice.download_attachment(&attachment, directory.join(attachment.name())).await.unwrap();
    assert_eq!(std::fs::read(directory.join(".._x")).unwrap(), b"content");
    assert!(!federation.root_directory().join("x").exists());
}

#[tokio::test]
async fn download_keeps_a_file_that_is_created_while_it_runs() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_client("alice", 0).await;
    let content = generate_content(100 * CHUNK_BYTES);
    let attachment = upload_content(&alice, &content).await.unwrap();
    let path = federation.root_directory().join("file");
    let download =
        async |options: &_| alice.download_attachment_with(&attachment, &path, options).await;
    let result =
        interrupt_transfer(download, async { std::fs::write(&path, "other").unwrap() }).await;
    assert!(matches!(result, Err(Error::FileExists(_))), "{result:?}");
    assert_eq!(std::fs::read(&path).unwrap(), b"other");

    let mut options = TransferOptions::default();
    options.overwrite = true;
    download(&options).await.unwrap();
    assert!(std::fs::read(&path).unwrap() == content);
}

#[tokio::test]
async fn failed_upload_keeps_the_attachment_that_another_call_has_completed() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_client("alice", 0).await;
    let (path, content) =
        (federation.root_directory().join("file"), generate_content(100 * CHUNK_BYTES));
    std::fs::write(&path, &content).unwrap();
    let upload = async |options: &_| alice.upload_attachment_with(&path, options).await;
    let mut attachment = None;
    let result = interrupt_transfer(upload, async {
        attachment = Some(upload_content(&alice, &content).await.unwrap());
        std::fs::write(&path, "").unwrap();
    });
    assert_eq!(result.await.unwrap_err().to_code(), "attachment_changed");
    assert!(download_content(&alice, &attachment.unwrap()).await.unwrap() == content);
}

#[tokio::test]
async fn failed_upload_keeps_an_attachment_that_is_completed_at_any_of_its_suspension_points() {
    /// Fails the second pass of an upload.
    struct ShrinkingSource(Bytes, AtomicBool);
    impl AttachmentSource for ShrinkingSource {
        fn get_length(&self) -> io::Result<u64> {
            self.0.get_length()
        }

        fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            match self.1.swap(true, Relaxed) {
                true => Err(io::ErrorKind::UnexpectedEof.into()),
                false => self.0.read_at(offset, buffer),
            }
        }
    }
    let federation = TestFederation::start(1).await;
    let alice = federation.create_client("alice", 0).await;
    // Without a key, the suspended upload could hold the profile's lock.
    let mut options = TransferOptions::default();
    options.idempotency_key = Some("key".to_owned());
    for max_poll_count in 1.. {
        let content = generate_content(100);
        let source = ShrinkingSource(content.clone(), AtomicBool::new(false));
        let (mut upload, mut poll_count) =
            (pin!(alice.upload_attachment_from(source, "name", &options)), 0);
        let early_result = apply_timeout(poll_fn(|context| {
            poll_count += 1;
            match upload.as_mut().poll(context) {
                Poll::Pending if poll_count == max_poll_count => Poll::Ready(None),
                poll => poll.map(Some),
            }
        }));
        if let Some(result) = early_result.await {
            assert_eq!(result.unwrap_err().to_code(), "attachment_changed");
            break;
        }
        let second_upload = alice.upload_attachment_from(content.clone(), "name", &options);
        let attachment = apply_timeout(second_upload).await.unwrap();
        // It succeeds if it finds no chunk missing.
        drop(apply_timeout(upload).await);
        assert!(download_content(&alice, &attachment).await.unwrap() == content);
        alice.delete_attachment(attachment.id()).await.unwrap();
    }
    assert_eq!(alice.list_attachments().await.unwrap(), []);
}
