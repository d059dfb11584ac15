//! The forms in which devices and relays of protocol version 3 get the newer errors, outcomes and rows.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::account_rows::{Header, KeyRecord, RowKind};
use crate::{
    AccountResponse, ApiError, Blob, ErrorCode, Event, ExpiryReason, MessageStatus, RelayFrame,
    Response, Row, TimelineEntry, decode, encode,
};

/// A value of which version 3 lacks some variants or fields.
pub trait Version3 {
    /// Replaces those with the nearest ones that it has.
    fn convert_to_version_3(&mut self);
}

impl Version3 for ExpiryReason {
    fn convert_to_version_3(&mut self) {
        if let Self::AccountSuspended | Self::RecipientBlocked = self {
            *self = Self::SenderBlocked;
        }
    }
}

impl Version3 for MessageStatus {
    fn convert_to_version_3(&mut self) {
        match self {
            Self::Expired(ExpiryReason::TimelineFull) => *self = Self::Unknown,
            Self::Expired(reason) => reason.convert_to_version_3(),
            _ => {}
        }
    }
}

impl Version3 for TimelineEntry {
    fn convert_to_version_3(&mut self) {
        match self.event {
            Event::Expired { flow, key, reason: ExpiryReason::TimelineFull } => {
                self.event = Event::Unknown { flow, key }
            }
            Event::Expired { ref mut reason, .. } => reason.convert_to_version_3(),
            _ => {}
        }
    }
}

impl Version3 for ApiError {
    fn convert_to_version_3(&mut self) {
        // Both say that the message was not saved, and that a retry would fail.
        if self.code == ErrorCode::AccountSuspended {
            self.code = ErrorCode::AccountClosed;
        }
    }
}

impl Version3 for RelayFrame {
    fn convert_to_version_3(&mut self) {
        match self {
            Self::Response { result: Err(error), .. } => error.convert_to_version_3(),
            Self::Response { result: Ok(Response::Account(response)), .. } => match response {
                AccountResponse::Saved(status) | AccountResponse::Status(status) => {
                    status.convert_to_version_3()
                }
                AccountResponse::Timeline(page) => {
                    page.entries.iter_mut().for_each(Version3::convert_to_version_3)
                }
                _ => {}
            },
            Self::Entry(entry) => entry.convert_to_version_3(),
            Self::Resolved { status, .. } => status.convert_to_version_3(),
            _ => {}
        }
    }
}

impl Version3 for Row {
    fn convert_to_version_3(&mut self) {
        let Some(value) = &mut self.value else { return };
        match self.key.first().copied().and_then(RowKind::from_repr) {
            Some(RowKind::Header) => {
                convert_value(value, |header: &mut Header| header.extensions.0.clear())
            }
            Some(RowKind::KeyRecords) => {
                convert_value(value, |record: &mut KeyRecord| record.status.convert_to_version_3())
            }
            Some(RowKind::Timeline) => convert_value(value, TimelineEntry::convert_to_version_3),
            _ => {}
        }
    }
}

/// Keeps a malformed value, which the destination refuses.
fn convert_value<T: Serialize + DeserializeOwned>(value: &mut Blob, convert: impl FnOnce(&mut T)) {
    if let Ok(mut decoded) = decode(value) {
        convert(&mut decoded);
        *value = Blob(encode(&decoded).into());
    }
}
