//! A mirror's part in a reboot, its own or its source's, while the directory does not answer.
//! See `docs/restarts.md`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use vireo_mirror_rules::{Cipher, Mirror};
use vireo_protocol::mirror::{
    MAX_NOTE_BYTES, MirrorNote, MirrorRefusal, MirrorResponse, Reopening, SegmentHandle, SegmentId,
};
use vireo_protocol::{Blob, RelayId, SecretKey};
use vireo_storage::{
    StoreError, read_checked_file, read_uptime_ms, remove_durably, write_checked_file,
};

use crate::service::Service;

/// The file of [`Mirror::list_unsealed_segments`]. Without it, every segment counts as sealed.
pub(crate) struct UnsealedFile {
    path: PathBuf,
    cipher: Cipher,
    /// Absent if the file is unreadable.
    content: Option<Vec<(RelayId, SegmentHandle)>>,
}

impl UnsealedFile {
    /// Passes the stored segments to `rules`.
    pub fn open(directory: &Path, key: &SecretKey, rules: &mut Mirror) -> Self {
        let path = directory.join("unsealed");
        let cipher = Cipher::derive(key, SegmentId(u128::from_le_bytes(*b"unsealed list  1")));
        let content = match read_checked_file::<Blob>(&path) {
            Ok(None) => Some(Vec::new()),
            Ok(Some(ciphertext)) => cipher.decrypt_value(&ciphertext),
            Err(_) => None,
        };
        rules.suspend_segments(content.as_deref().unwrap_or_default());
        Self { path, cipher, content }
    }
}

impl Service {
    /// Call it between a seal and its answer. Blocks if the file lists a sealed segment.
    pub fn save_seals(&self) -> Result<(), StoreError> {
        let unsealed = self.disk.borrow().rules.list_unsealed_segments();
        let is_current = |stored: &Vec<_>| stored.iter().all(|segment| unsealed.contains(segment));
        if self.unsealed_file.borrow().content.as_ref().is_some_and(is_current) {
            return Ok(());
        }
        match self.write_unsealed_file() {
            // A restore must work from such a volume. The file is then as old as on a reverted disk,
            // which the writer's witnesses expose.
            Err(StoreError::Io { kind: ErrorKind::ReadOnlyFilesystem, .. }) => Ok(()),
            result => result,
        }
    }

    pub fn store_note(
        &self,
        source: RelayId,
        handle: SegmentHandle,
        note: Blob,
    ) -> anyhow::Result<MirrorResponse> {
        if note.len() > MAX_NOTE_BYTES {
            let detail =
                format!("the note has {} bytes, expected at most {MAX_NOTE_BYTES}", note.len());
            return Err(MirrorRefusal::Invalid(detail).into());
        } else if !self
            .disk
            .borrow()
            .rules
            .list_open_segments()
            .any(|open| (open.source, open.handle) == (source, handle))
        {
            return Err(MirrorRefusal::Sealed.into());
        }
        let is_listed = |stored: &Vec<_>| stored.contains(&(source, handle));
        if !self.unsealed_file.borrow().content.as_ref().is_some_and(is_listed) {
            self.write_unsealed_file()?;
        }
        self.update_client(source, |client| client.note = Some(note));
        Ok(self.read_note(source))
    }

    pub fn read_note(&self, source: RelayId) -> MirrorResponse {
        MirrorResponse::Note(MirrorNote {
            boot_id: self.disk.borrow().rules.boot_id(),
            uptime_ms: read_uptime_ms(),
            note: self.update_client(source, |client| client.note.clone()),
        })
    }

    pub fn reopen_segment(
        &self,
        source: RelayId,
        reopening: Reopening,
    ) -> anyhow::Result<MirrorResponse> {
        let last_index = self.disk.borrow_mut().rules.reopen_segment(source, reopening)?;
        self.save_seals()?;
        Ok(MirrorResponse::Reopened { last_index })
    }

    /// A full disk removes the file instead.
    fn write_unsealed_file(&self) -> Result<(), StoreError> {
        let unsealed = self.disk.borrow().rules.list_unsealed_segments();
        let UnsealedFile { path, cipher, content } = &mut *self.unsealed_file.borrow_mut();
        *content = None;
        *content = Some(match write_checked_file(path, &cipher.encrypt_value(&unsealed)) {
            Ok(()) => unsealed,
            Err(_) => remove_durably(path).map(|()| Vec::new())?,
        });
        Ok(())
    }
}
