//! Shows the messages of a group's members, and applies the notices about its members.

use bytes::Bytes;
use vireo_protocol::MessageKey;

use super::EntryReader;
use crate::crypto::chains::{encode_notice_context, is_chain_exposed, store_inbound_chain};
use crate::crypto::opener::{OpenError, create_unreadable_error};
use crate::groups::Groups;
use crate::groups::exchange::{Admission, Reading};
use crate::payload::Payload;
use crate::payload::group::{BodyKind, GroupHeader, GroupLabel, SealedBox};
use crate::peer::Peer;
use crate::profile::groups::raise_last_key;
use crate::{EntryKind, RepairFailure};

impl<'a> EntryReader<'a> {
    /// Returns the entry for the decrypted `content` of a message to a group.
    pub(super) fn open_group_content(
        &mut self,
        peer: Peer,
        key: MessageKey,
        payload: &Payload,
        content: Bytes,
        label: &GroupLabel,
    ) -> Result<EntryKind, OpenError> {
        let (group, sender) = (label.group, peer.account);
        let changed_row_count = self.database.total_changes();
        let admission = self.to_groups().admit_message(sender, label)?;
        // The sender has not got this account's device list, which any envelope carries.
        if let Some(GroupHeader { body: BodyKind::Chain { id, .. }, .. }) =
            payload.decode_group_header()
            && is_chain_exposed(self.database, peer, id)?
        {
            self.to_groups().request_records(group, sender, Some(label.records), label.records)?;
        }
        self.has_queued_rows |= self.database.total_changes() > changed_row_count;
        let refusal = match admission {
            Admission::Granted => {
                store_inbound_chain(self.database, peer, label, self.now)?;
                raise_last_key(self.database, group, label.key.min(key))?;
                return self.open_content(peer, key, payload, Ok(content), Some(label));
            }
            // The request for the records precedes that for the message, and so does its answer.
            Admission::Undecided => {
                let reason =
                    format!("this device does not know both accounts as members of {group}");
                return self.open_content(
                    peer,
                    key,
                    payload,
                    Err(create_unreadable_error(reason)),
                    None,
                );
            }
            Admission::SenderIsNoMember => EntryKind::GroupMessageRefused { group, sender, key },
            // Without the chain, the sender's next messages would be reported as unreadable.
            Admission::ReceiverIsNoMember => {
                store_inbound_chain(self.database, peer, label, self.now)?;
                EntryKind::Control
            }
        };
        let Some(header) = payload.decode_header() else { return Ok(refusal) };
        let repairs = self.to_repairs();
        let entry = repairs.fail_repair(sender, header.id, RepairFailure::NotPermitted)?;
        // No later offer makes this device request the message.
        let is_new = repairs.accept_content(sender, header.to_original(key))?.is_some();
        Ok(if entry == EntryKind::Control && is_new { refusal } else { entry })
    }

    pub(super) fn open_group_notice(
        &mut self,
        peer: Peer,
        sealed: &SealedBox,
        reading: Reading,
    ) -> Result<EntryKind, OpenError> {
        // A device without a key for it learns of the change from the next message.
        let Some(plaintext) = self.opener.open_box(&encode_notice_context(peer), sealed)? else {
            return Ok(EntryKind::Control);
        };
        self.to_groups()
            .handle_notice(peer.account, &plaintext, reading)?
            .map_err(OpenError::Unreadable)
    }

    fn to_groups(&self) -> Groups<'a> {
        Groups { database: self.database, own: self.recipient, now: self.now }
    }
}
