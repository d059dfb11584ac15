//! What an envelope says about a message besides its content.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_protocol::{MessageKey, Timestamp};

use crate::message_id::HeaderId;

/// Most messages have the default, which is neither stored nor sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Attributes {
    pub is_silent: bool,
    pub expiry: Option<Expiry>,
    /// Set if the content replaces that of an earlier message.
    pub edit: Option<Edit>,
    /// Whether the plaintext ends with descriptors.
    pub has_attachments: bool,
}

impl Attributes {
    /// Returns the edited message, or else `own_id`.
    pub fn get_target_id(self, own_id: HeaderId) -> HeaderId {
        self.edit.map_or(own_id, |edit| edit.target.id)
    }

    pub fn get_expiry_time(self) -> Option<Timestamp> {
        match self.expiry? {
            Expiry::At(time) => Some(time),
            Expiry::After(_) => None,
        }
    }
}

/// When a message disappears.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Expiry {
    /// On the clock of the sender's home.
    At(Timestamp),
    /// The lifetime of a queued message, which starts when it is sealed.
    After(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Edit {
    pub target: Target,
    /// The edit with the highest revision applies, and among those the one whose content sorts last.
    pub revision: u32,
}

/// A message of a known author.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Target {
    pub id: HeaderId,
    /// Finds the message in a profile that has stored it without its id. `None` until it is sealed.
    pub key: Option<MessageKey>,
}
