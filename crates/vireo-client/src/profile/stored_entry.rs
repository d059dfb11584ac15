//! Decodes the entries of every profile format. Up to format 6, a message ends with its content.

use bytes::Bytes;
use rusqlite::types::{FromSql, FromSqlError, FromSqlResult, ValueRef};
use serde::Deserialize;
use vireo_protocol::{AccountId, Cursor, DeviceId, MessageKey, Timestamp, decode};

use crate::{Entry, EntryKind, MessageId};

/// A column that holds an [`Entry`] or an [`EntryKind`].
pub(crate) struct Stored<T>(pub T);

impl FromSql for Stored<Entry> {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        let bytes = value.as_blob()?;
        let decode_format_6 = |_| {
            let (cursor, appended_at, kind): (Cursor, Timestamp, Format6Kind) = decode(bytes)?;
            Ok::<_, vireo_protocol::DecodeError>(Entry { cursor, appended_at, kind: kind.into() })
        };
        decode(bytes).or_else(decode_format_6).map(Self).map_err(FromSqlError::other)
    }
}

impl FromSql for Stored<EntryKind> {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        let bytes = value.as_blob()?;
        let kind = decode(bytes).or_else(|_| decode::<Format6Kind>(bytes).map(EntryKind::from));
        kind.map(Self).map_err(FromSqlError::other)
    }
}

#[derive(Deserialize)]
enum Format6Kind {
    Message { sender: AccountId, device: DeviceId, key: MessageKey, content: Bytes },
}

impl From<Format6Kind> for EntryKind {
    fn from(Format6Kind::Message { sender, device, key, content }: Format6Kind) -> Self {
        let id = MessageId::new(sender, key.into());
        Self::Message {
            sender,
            device,
            key,
            content,
            id,
            expires_at: None,
            is_silent: false,
            group: None,
            attachments: Vec::new(),
        }
    }
}
