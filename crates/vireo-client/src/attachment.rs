//! The descriptor of an encrypted file, and its place in a message. `journal/attachments.md` has the design.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use bytes::Bytes;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use vireo_protocol::attachment::{AttachmentId, check_attachment_length};
use vireo_protocol::{AccountId, Digest, Timestamp, decode, encode};

use crate::{Error, Result};

/// An uploaded file. Whoever has this can download and decrypt it, and can attach it to another message.
///
/// [`Self::to_descriptor`] and `parse` convert it to and from text.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub(crate) owner: AccountId,
    pub(crate) key: [u8; 32],
    /// Of the length and the digests of the chunks' plaintext.
    pub(crate) digest: Digest,
    #[serde(deserialize_with = "deserialize_length")]
    pub(crate) length: u64,
    pub(crate) expires_at: Timestamp,
    #[serde(deserialize_with = "deserialize_name")]
    pub(crate) name: String,
}

impl Attachment {
    /// Returns the id. It is computed, so that no sender can give other content the same one.
    pub fn id(&self) -> AttachmentId {
        let length = self.length.to_be_bytes();
        let parts: [&[u8]; 5] =
            [b"vireo/attachment-id/1", &self.owner.0, &self.key, &self.digest.0, &length];
        let digest = Digest::compute(&parts);
        AttachmentId(std::array::from_fn(|index| digest.0[index]))
    }

    /// Returns the name that the sender has chosen, reduced to one path component without control characters.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns the length of the file in bytes.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Returns the account whose home stores the file.
    pub fn owner(&self) -> AccountId {
        self.owner
    }

    /// Returns when that home deletes the file, unless it is uploaded again.
    pub fn expires_at(&self) -> Timestamp {
        self.expires_at
    }

    /// Returns the text form, which is as secret as the file.
    pub fn to_descriptor(&self) -> String {
        BASE64_STANDARD_NO_PAD.encode(encode(self))
    }

    /// Returns the tag under which the profile stores the salt of an upload. The two do not yield the key.
    pub(crate) fn to_upload_tag(&self) -> Digest {
        Digest::compute(&[b"vireo/attachment-tag/1", &self.digest.0])
    }
}

impl FromStr for Attachment {
    type Err = Error;

    fn from_str(descriptor: &str) -> Result<Self> {
        let bytes = BASE64_STANDARD_NO_PAD.decode(descriptor).ok();
        bytes.and_then(|bytes| decode(&bytes).ok()).ok_or_else(|| {
            Error::InvalidArgument("the text is not the descriptor of an attachment".to_owned())
        })
    }
}

/// Omits the key.
impl fmt::Debug for Attachment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Attachment({}, {} bytes)", self.id(), self.length)
    }
}

/// Returns the plaintext of a message. It stays text, because a client of ae6e30d shows all of it.
pub(crate) fn join_content(content: &Bytes, attachments: &[Attachment]) -> Bytes {
    if attachments.is_empty() {
        return content.clone();
    }
    let descriptors = Vec::from_iter(attachments.iter().map(Attachment::to_descriptor));
    [&content[..], TRAILER_START.as_bytes(), descriptors.join(" ").as_bytes()].concat().into()
}

/// Reverses [`join_content`], if the message says that it `has_attachments`. A malformed trailer stays content.
pub(crate) fn split_content(plaintext: Bytes, has_attachments: bool) -> (Bytes, Vec<Attachment>) {
    let parse_trailer = || {
        let offset = plaintext.iter().rposition(|byte| *byte == b'\n')?;
        let list = str::from_utf8(&plaintext[offset..]).ok()?.strip_prefix(TRAILER_START)?;
        // The last item has any excess, and is then malformed.
        let attachments = list.splitn(MAX_MESSAGE_ATTACHMENTS, ' ').map(|text| text.parse().ok());
        Some((plaintext.slice(..offset), attachments.collect::<Option<_>>()?))
    };
    has_attachments.then(parse_trailer).flatten().unwrap_or((plaintext, Vec::new()))
}

/// Replaces what could make `name` more than one path component on any system, or disguise it.
pub(crate) fn sanitize_name(name: &str) -> String {
    let is_unsafe = |character: char| {
        character.is_control()
            || matches!(character, '/' | '\\' | ':' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    let name = name[..name.floor_char_boundary(MAX_NAME_BYTES)].replace(is_unsafe, "_");
    if name.trim_matches(['.', ' ']).is_empty() { "attachment".to_owned() } else { name }
}

fn deserialize_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    String::deserialize(deserializer).map(|name| sanitize_name(&name))
}

fn deserialize_length<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let length = u64::deserialize(deserializer)?;
    check_attachment_length(length).map(|()| length).map_err(D::Error::custom)
}

/// Maximum number of attachments of one message.
pub const MAX_MESSAGE_ATTACHMENTS: usize = 32;
pub(crate) const TRAILER_START: &str = "\n[upgrade Vireo to open attachments] ";
const MAX_NAME_BYTES: usize = 255;

#[cfg(test)]
mod tests {
    use super::*;

    fn create_attachment(name: &str, length: u64) -> Attachment {
        let (owner, digest, name) = (AccountId([1; 32]), Digest([3; 32]), name.to_owned());
        Attachment { owner, key: [2; 32], digest, length, expires_at: Timestamp(4), name }
    }

    #[test]
    fn content_is_kept_exactly_and_is_parsed_only_with_the_flag() {
        let attachments = vec![create_attachment("photo 1.jpg", 5); MAX_MESSAGE_ATTACHMENTS];
        let imitation = join_content(&"text".into(), &attachments[..1]);
        for content in [Bytes::new(), "a\n".into(), vec![0xff, b'\n', 0].into(), imitation] {
            let plaintext = join_content(&content, &attachments);
            assert_eq!(split_content(plaintext, true), (content.clone(), attachments.clone()));
            assert_eq!(split_content(content.clone(), false), (content, Vec::new()));
        }
    }

    #[test]
    fn descriptors_beyond_a_limit_stay_content() {
        for attachments in [
            vec![create_attachment("a", 5); MAX_MESSAGE_ATTACHMENTS + 1],
            vec![create_attachment("a", (1 << 30) + 1)],
        ] {
            let plaintext = join_content(&"text".into(), &attachments);
            assert_eq!(split_content(plaintext.clone(), true), (plaintext, Vec::new()));
        }
    }

    #[test]
    fn received_name_is_one_harmless_path_component() {
        let long_name = "é".repeat(200);
        for (name, expected) in [
            ("../x", ".._x"),
            ("/etc/passwd", "_etc_passwd"),
            ("C:\\x", "C__x"),
            ("..", "attachment"),
            ("", "attachment"),
            ("a\u{1b}[2J\0\u{202e}gpj.exe", "a_[2J__gpj.exe"),
            ("Résumé 2.pdf", "Résumé 2.pdf"),
            (&long_name, &long_name[..254]),
        ] {
            let received: Attachment = create_attachment(name, 0).to_descriptor().parse().unwrap();
            assert_eq!(received.name(), expected);
        }
    }
}
