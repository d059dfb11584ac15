//! Spools a snapshot to disk, because openraft installs only a complete one.

use std::io;
use std::path::Path;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use tokio::fs::File;
use tokio::io::AsyncSeekExt;
use tokio_util::codec::Framed;
use vireo_storage::{Database, StoreError};
use vireo_transport::FrameCodec;

use super::MAX_FRAME_BYTES;

/// Chunks in an unnamed file, which a crash or a drop removes. The chunks carry a checksum.
pub(crate) struct ReceivedSnapshot(Framed<File, FrameCodec<Bytes>>);

impl ReceivedSnapshot {
    pub(super) fn create_in(data_directory: &Path) -> io::Result<Self> {
        let file = File::from_std(tempfile::tempfile_in(data_directory)?);
        Ok(Self(Framed::new(file, FrameCodec::new(MAX_FRAME_BYTES))))
    }

    pub(super) async fn append_chunk(&mut self, chunk: Bytes) -> io::Result<()> {
        Ok(self.0.send(chunk).await?)
    }

    pub async fn install_into(mut self, database: Database) -> io::Result<()> {
        self.0.get_mut().rewind().await?;
        let runtime = tokio::runtime::Handle::current();
        let chunks = std::iter::from_fn(move || runtime.block_on(self.0.next()))
            .map(|chunk| chunk.map_err(|error| StoreError::InvalidSnapshot(error.to_string())));
        let result = tokio::task::spawn_blocking(move || database.install_snapshot(chunks)).await?;
        result.map_err(io::Error::other).inspect(|()| tracing::info!("installed a snapshot"))
    }
}
