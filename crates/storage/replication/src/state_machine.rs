//! The database as openraft's state machine. Its last checkpoint is the Raft snapshot.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use vireo_storage::{Database, Position};

use crate::network::ReceivedSnapshot;
use crate::types::{Entry, GroupId, LogId, SnapshotMeta, Types};

pub(crate) enum SnapshotData {
    /// The last checkpoint of a database, which is opened only when it is sent.
    Checkpoint(Database),
    Received(ReceivedSnapshot),
}

pub(crate) type Snapshot = SnapshotOf<Types, SnapshotData>;

/// What each checkpoint of a replicated database records.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointMetadata {
    pub group_id: GroupId,
    pub applied: SnapshotMeta,
}

impl CheckpointMetadata {
    /// Returns `None` for the checkpoint of an empty or unreplicated database.
    pub fn from_position(position: &Position) -> io::Result<Option<Self>> {
        let metadata = &position.metadata;
        let decoded = (!metadata.is_empty()).then(|| postcard::from_bytes(metadata)).transpose();
        decoded.map_err(|error| io::Error::other(format!("invalid checkpoint metadata: {error}")))
    }
}

pub(crate) fn decode_snapshot_meta(position: &Position) -> io::Result<SnapshotMeta> {
    let metadata = CheckpointMetadata::from_position(position)?;
    Ok(metadata.map(|metadata| metadata.applied).unwrap_or_default())
}

/// Clones share one state.
#[derive(Clone)]
pub(crate) struct StateMachine {
    database: Database,
    group_id: GroupId,
    applied: Arc<Mutex<SnapshotMeta>>,
}

impl StateMachine {
    /// Resumes from the last checkpoint of `database`, which must have applied nothing since.
    pub fn new(database: Database, group_id: GroupId) -> io::Result<Self> {
        let applied = Arc::new(Mutex::new(decode_snapshot_meta(&database.last_checkpoint())?));
        Ok(Self { database, group_id, applied })
    }

    pub fn get_applied(&self) -> SnapshotMeta {
        self.applied.lock().clone()
    }

    pub async fn apply_entries(&self, entries: Vec<Entry>) -> io::Result<()> {
        let this = self.clone();
        spawn_blocking(move || entries.into_iter().try_for_each(|entry| this.apply_entry(entry)))
            .await?
    }

    /// Blocks while the write buffer is full.
    pub fn apply_entry(&self, entry: Entry) -> io::Result<()> {
        let mut applied = self.get_applied();
        applied.last_log_id = Some(entry.log_id);
        let payload = match entry.payload {
            EntryPayload::Normal(payload) => payload.0,
            EntryPayload::Blank => Bytes::new(),
            EntryPayload::Membership(membership) => {
                applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                Bytes::new()
            }
        };
        let metadata = CheckpointMetadata { group_id: self.group_id, applied };
        let encoded = postcard::to_stdvec(&metadata).map_err(io::Error::other)?;
        let result = self.database.apply(entry.log_id.index, &payload, encoded.into());
        result.map_err(io::Error::other)?;
        *self.applied.lock() = metadata.applied;
        Ok(())
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let applied = self.get_applied();
        Ok((applied.last_log_id, applied.last_membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut chunks = entries.try_ready_chunks(MAX_APPLY_ENTRY_COUNT);
        while let Some(chunk) = chunks.try_next().await.map_err(|error| error.1)? {
            let (entries, responders): (_, Vec<_>) = chunk.into_iter().unzip();
            self.apply_entries(entries).await?;
            responders.into_iter().flatten().for_each(|responder| responder.send(()));
        }
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<SnapshotBuilder> {
        Some(SnapshotBuilder { database: self.database.clone(), writes_checkpoint: force })
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder { database: self.database.clone(), writes_checkpoint: true }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        let database = self.database.clone();
        match data {
            SnapshotData::Received(received) => received.install_into(database).await?,
            SnapshotData::Checkpoint(source) => {
                let install = move || database.install_snapshot(source.open_snapshot());
                spawn_blocking(install).await?.map_err(io::Error::other)?;
            }
        }
        *self.applied.lock() = meta.clone();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = get_last_snapshot(&self.database)?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}

pub(crate) struct SnapshotBuilder {
    database: Database,
    /// False if the last periodic checkpoint suffices.
    writes_checkpoint: bool,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        if self.writes_checkpoint {
            let database = self.database.clone();
            spawn_blocking(move || database.write_checkpoint()).await?.map_err(io::Error::other)?;
        }
        get_last_snapshot(&self.database)
    }
}

fn get_last_snapshot(database: &Database) -> io::Result<Snapshot> {
    let meta = decode_snapshot_meta(&database.last_checkpoint())?;
    Ok(Snapshot { meta, snapshot: SnapshotData::Checkpoint(database.clone()) })
}

/// Entries that share one switch to a blocking thread, and are in memory together.
const MAX_APPLY_ENTRY_COUNT: usize = 64;
