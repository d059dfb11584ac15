//! Checks the order of each flow, and records its ranges of shown messages for receipts.

use vireo_protocol::MessageKey;

use super::EntryReader;
use crate::Result;
use crate::crypto::opener::OpenError;
use crate::device_list::compute_incarnation;
use crate::payload::{Payload, get_key_suffix};
use crate::peer::Peer;

impl EntryReader<'_> {
    pub(super) fn advance_flow(
        &mut self,
        peer: Peer,
        key: MessageKey,
        payload: &Payload,
    ) -> Result<(), OpenError> {
        let Some(flows) = &mut self.flows else { return Ok(()) };
        let incarnation = compute_incarnation(payload.sender_devices.version);
        let last_key = flows.advance_flow(peer, key, incarnation)?;
        if payload.get_previous_key() != Some(get_key_suffix(last_key)) {
            self.close_read_range(peer)?;
        }
        Ok(())
    }

    /// `is_new` is whether the envelope with `key` has become a `Message` entry.
    pub(super) fn update_read_range(
        &mut self,
        peer: Peer,
        key: MessageKey,
        payload: &Payload,
        is_new: bool,
    ) -> Result<()> {
        let (Some(_), Some(_), Some(header)) =
            (&self.flows, payload.get_previous_key(), payload.decode_header())
        else {
            return Ok(());
        };
        let repairs = self.to_repairs();
        if !is_new && !repairs.is_shown(peer.account, header.id)? {
            return self.close_read_range(peer);
        }
        self.read_count += 1;
        let incarnation = compute_incarnation(payload.sender_devices.version);
        match self.range_ends.insert(peer, (incarnation, key)) {
            Some((last_incarnation, _)) if last_incarnation == incarnation => return Ok(()),
            Some((last_incarnation, last_key)) => {
                repairs.extend_read_range(peer, last_incarnation, last_key)?
            }
            None => {}
        }
        repairs.extend_read_range(peer, incarnation, key)
    }

    fn close_read_range(&mut self, peer: Peer) -> Result<()> {
        if let Some((incarnation, key)) = self.range_ends.remove(&peer) {
            self.to_repairs().extend_read_range(peer, incarnation, key)?;
        }
        self.to_repairs().close_read_range(peer)
    }
}
