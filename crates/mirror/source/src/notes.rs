//! What a running writer leaves for a process that follows a reboot: its register on its own disk,
//! and its lease in the memory of its mirrors.

use std::convert::Infallible;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use vireo_config::read_machine_tags;
use vireo_mirror_rules::Cipher;
use vireo_protocol::mirror::{
    MirrorNote, MirrorRegister, MirrorRequest, MirrorResponse, SegmentId,
};
use vireo_protocol::{Blob, Digest, RelayId, encode};
use vireo_storage::{
    StoreError, read_checked_file, read_uptime_ms, remove_durably, write_checked_file,
};

use crate::client::{Connection, MirrorError};
use crate::link::Link;
use crate::pipeline::Pipeline;
use crate::{MirrorSource, SourceNode, run_blocking};

/// The content of a note.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Note {
    /// See [`RegisterFile::read_register`].
    pub file_id: Digest,
    /// The start of the mirror on whose clock `lease` counts.
    pub mirror_boot_id: u64,
    pub lease: Blob,
    pub confirmed_index: u64,
}

/// Exists only while the last segment of its register is active and no proposal is undecided.
pub(crate) struct RegisterFile {
    path: PathBuf,
    relay: RelayId,
    /// What the file may contain.
    register: Mutex<Option<MirrorRegister>>,
    /// Held while the file changes.
    write_lock: Mutex<()>,
}

impl RegisterFile {
    pub fn new(relay: RelayId, data_directory: &Path) -> Self {
        let path = data_directory.join("mirror-register");
        Self { path, relay, register: Mutex::default(), write_lock: Mutex::default() }
    }

    pub fn get_register(&self) -> Option<MirrorRegister> {
        self.register.lock().clone()
    }

    /// Takes effect on the disk with the next [`Self::update_file`].
    pub fn set_register(&self, register: Option<MirrorRegister>) {
        *self.register.lock() = register;
    }

    /// Returns the id of the file, unless it is removed. Blocks.
    pub fn update_file(&self) -> Result<Option<Digest>, StoreError> {
        let _guard = self.write_lock.lock();
        let Some(register) = self.get_register() else {
            return remove_durably(&self.path).map(|()| None);
        };
        if self.read_register().is_none_or(|(stored, _)| stored != register) {
            write_checked_file(&self.path, &register)?;
        }
        Ok(self.read_register().map(|(_, id)| id))
    }

    /// Also returns an id that no copy of the file has: it covers the machine, the inode and its
    /// change time. The lock of the data directory then proves that the file's writer has ended. Blocks.
    pub fn read_register(&self) -> Option<(MirrorRegister, Digest)> {
        let register = read_checked_file(&self.path).ok()??;
        let metadata = self.path.metadata().ok()?;
        let [machine_tag, _] = read_machine_tags(self.relay, self.relay).0;
        let identity =
            (&register, machine_tag, metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        let id = Digest::compute(&[b"vireo/register-file/1", &encode(&identity)]);
        Some((register, id))
    }
}

impl MirrorSource {
    pub(crate) fn derive_note_cipher(&self) -> Cipher {
        Cipher::derive(&self.options.key, SegmentId(u128::from_le_bytes(*b"notes on mirrors")))
    }

    /// Keeps a current note on each mirror of each segment.
    pub(crate) async fn maintain_notes(
        &self,
        node: &impl SourceNode,
        pipeline: &Pipeline,
    ) -> Infallible {
        loop {
            let links = self.list_links();
            let wait_for_switch = async {
                while self.list_links().iter().map(Arc::as_ptr).eq(links.iter().map(Arc::as_ptr)) {
                    sleep(POLL_INTERVAL).await;
                }
            };
            let mut tasks = Vec::new();
            for link in &links {
                tasks.push(self.maintain_note(link, node, pipeline));
            }
            tokio::select! {
                () = wait_for_switch => {}
                _ = join_all(tasks), if !links.is_empty() => {}
            }
        }
    }

    async fn maintain_note(
        &self,
        link: &Link,
        node: &impl SourceNode,
        pipeline: &Pipeline,
    ) -> Infallible {
        let mut delay = POLL_INTERVAL;
        loop {
            sleep(delay).await;
            delay = OUTAGE_INTERVAL;
            let Ok(mut connection) = self.connect(&link.address).await else { continue };
            let Ok(mut clock) = connection.exchange_note(MirrorRequest::ReadNote).await else {
                // A mirror of release ae6e30d closes the connection.
                delay = RETRY_DELAY;
                continue;
            };
            link.state.lock().has_restarted = clock.boot_id != link.handle.boot_id;
            while let Ok(next) =
                self.replace_note(&mut connection, link, &clock, node, pipeline).await
            {
                clock = next;
            }
        }
    }

    /// `clock` must just have arrived. Returns the next reading once another note is due.
    async fn replace_note(
        &self,
        connection: &mut Connection,
        link: &Link,
        clock: &MirrorNote,
        node: &impl SourceNode,
        pipeline: &Pipeline,
    ) -> Result<MirrorNote, MirrorError> {
        let lease = node.export_lease(clock.uptime_ms.wrapping_sub(read_uptime_ms()).cast_signed());
        let records = self.writer_records.clone();
        let file_id = run_blocking(move || records.register_file.update_file()).await?;
        let mut due_at = Instant::now();
        if let Some((lease, file_id)) = lease.zip(file_id) {
            let confirmed_index = pipeline.update_rules(|rules| rules.confirmed_position().index);
            let note = Note { file_id, mirror_boot_id: clock.boot_id, lease, confirmed_index };
            let note = self.derive_note_cipher().encrypt_value(&note);
            connection
                .exchange_note(MirrorRequest::StoreNote { handle: link.handle, note })
                .await?;
            due_at += NOTE_INTERVAL;
        }
        let interval = if due_at > Instant::now() { OUTAGE_INTERVAL } else { POLL_INTERVAL };
        loop {
            // The mirror sends nothing unless it closes the connection, and so loses the note.
            if timeout(interval, connection.responses.receive_arrival()).await.is_ok() {
                return Err(MirrorError::UnexpectedResponse);
            }
            if Instant::now() >= due_at || !self.reaches_directory() {
                return connection.exchange_note(MirrorRequest::ReadNote).await;
            }
        }
    }
}

impl Connection {
    /// Sends a `ReadNote` or a `StoreNote`.
    pub async fn exchange_note(
        &mut self,
        request: MirrorRequest,
    ) -> Result<MirrorNote, MirrorError> {
        match timeout(NOTE_TIMEOUT, self.call(request)).await.map_err(|_| MirrorError::Silent)?? {
            MirrorResponse::Note(note) => Ok(note),
            _ => Err(MirrorError::UnexpectedResponse),
        }
    }
}

/// A reboot shortens the lease by at most this time.
const NOTE_INTERVAL: Duration = Duration::from_secs(5);
/// During an outage, a note that no longer changes shows that its writer has ended.
pub(crate) const OUTAGE_INTERVAL: Duration = Duration::from_millis(500);
const NOTE_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(5);
