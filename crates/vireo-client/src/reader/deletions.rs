//! Handles the deletion of a message by its author, or by another device of this account.

use vireo_protocol::AccountId;

use super::EntryReader;
use crate::conversations::deletion::{Reach, erase_message, mark_deletion_reported};
use crate::copies::list_other_devices;
use crate::crypto::opener::{OpenError, create_unreadable_error};
use crate::message_id::HeaderId;
use crate::payload::attributes::Target;
use crate::payload::notice::Notice;
use crate::peer::Peer;
use crate::profile::attributes::is_deletion_reported;
use crate::profile::outbox::queue_notice;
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
        if !mark_deletion_reported(self.database, author, id)? && key.is_none() {
            return Ok(EntryKind::Control);
        }
        let (id, key) = (MessageId::new(author, id), key.or(target.key));
        Ok(EntryKind::Deleted { sender: author, id, key, is_for_everyone })
    }

    /// Follows an edit of the deleted message `id`, which a device that was imported after the deletion would keep.
    pub(super) fn repeat_deletion(
        &mut self,
        author: AccountId,
        id: HeaderId,
        target: Target,
    ) -> crate::Result<()> {
        let (database, own) = (self.database, self.recipient);
        if is_deletion_reported(database, author, id)?
            && !list_other_devices(database, own.account, own.device)?.is_empty()
        {
            let notice = Notice::Deleted { author, target, is_for_everyone: false };
            queue_notice(database, own.account, notice)?;
            self.has_queued_rows = true;
        }
        Ok(())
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
