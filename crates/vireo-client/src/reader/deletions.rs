//! Handles the deletion of a message by its author, or by another device of this account.

use vireo_protocol::AccountId;

use super::EntryReader;
use crate::conversations::deletion::{
    Reach, erase_message, mark_deletion_reported, repeat_deletion_after_edits,
};
use crate::crypto::opener::{OpenError, create_unreadable_error};
use crate::message_id::HeaderId;
use crate::payload::attributes::Target;
use crate::peer::Peer;
use crate::{EntryKind, MessageId};

impl EntryReader<'_> {
    /// Returns the entry for the deletion, once.
    pub(super) fn open_deletion(
        &mut self,
        peer: Peer,
        author: AccountId,
        target: Target,
        is_for_everyone: bool,
    ) -> Result<EntryKind, OpenError> {
        let id = self.apply_deletion(peer, author, target, is_for_everyone)?;
        let key = self.to_repairs().end_deleted_repair(author, target.id)?;
        let is_first_notice = mark_deletion_reported(self.database, author, id)?;
        if author == self.recipient.account {
            repeat_deletion_after_edits(self.database, author, target, is_for_everyone)?;
        }
        if !is_first_notice && key.is_none() {
            return Ok(EntryKind::Control);
        }
        let (id, key) = (MessageId::new(author, id), key.or(target.key));
        Ok(EntryKind::Deleted { sender: author, id, key, is_for_everyone })
    }

    /// Returns the id under which the profile had the message.
    pub(super) fn apply_deletion(
        &mut self,
        peer: Peer,
        author: AccountId,
        target: Target,
        is_for_everyone: bool,
    ) -> Result<HeaderId, OpenError> {
        let (reach, permitted_account) = match is_for_everyone {
            true => (Reach::BothAccounts, author),
            false => (Reach::OwnAccount, self.recipient.account),
        };
        if peer.account != permitted_account {
            let reason = format!("only {permitted_account} may send this deletion of a message");
            return Err(create_unreadable_error(reason));
        }
        self.has_erased = true;
        Ok(erase_message(self.database, self.recipient, author, target, reach)?)
    }
}
