//! Receives a snapshot's files beside the store, because openraft installs only a complete one.

use std::io;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use vireo_storage::{Database, Image, IncomingImage};

pub(crate) struct ReceivedSnapshot {
    /// `None` while a chunk is written, and after an error.
    incoming: Option<IncomingImage>,
    metadata: Bytes,
    runtime: Handle,
}

impl ReceivedSnapshot {
    pub(super) async fn create(
        database: Database,
        image: Image,
        metadata: Bytes,
        max_written_index: u64,
    ) -> io::Result<Self> {
        let incoming =
            spawn_blocking(move || database.receive_image(image, max_written_index)).await?;
        Ok(Self {
            incoming: Some(incoming.map_err(io::Error::other)?),
            metadata,
            runtime: Handle::current(),
        })
    }

    pub(super) async fn append_chunk(&mut self, chunk: Bytes) -> io::Result<()> {
        let mut incoming = self.take_incoming()?;
        let result =
            spawn_blocking(move || incoming.write_chunk(&chunk).map(|()| incoming)).await?;
        self.incoming = Some(result.map_err(io::Error::other)?);
        Ok(())
    }

    pub async fn install_into(mut self, database: Database) -> io::Result<()> {
        let (incoming, metadata) = (self.take_incoming()?, self.metadata.clone());
        let result =
            spawn_blocking(move || database.install_incoming_image(incoming, metadata)).await?;
        result.map_err(io::Error::other).inspect(|()| tracing::info!("installed a snapshot"))
    }

    fn take_incoming(&mut self) -> io::Result<IncomingImage> {
        self.incoming.take().ok_or_else(|| io::Error::other("an earlier chunk has failed"))
    }
}

/// The removal of the files must not delay heartbeats.
impl Drop for ReceivedSnapshot {
    fn drop(&mut self) {
        if let Some(incoming) = self.incoming.take() {
            self.runtime.spawn_blocking(move || drop(incoming));
        }
    }
}
