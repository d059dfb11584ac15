//! Selects the boots that an exposed copy withdraws, so that the newest store can serve again.

use serde::{Deserialize, Serialize};
use vireo_protocol::Receipt;
use vireo_state::prefixes::relay as prefixes;
use vireo_state::{Key, ReadError, RowSource, ScanLimit, State};

use crate::history::{BOOTS, INDEXES_PER_SECOND, build_boot_key};
use crate::{LeaseError, LeaseHolder};

impl LeaseHolder {
    /// Returns the boots that this store may have started after it was copied from the store that
    /// issued `evidence`. Call [`Self::handle_withdrawn_boots`] with the current list first.
    ///
    /// Evidence of an unknown boot does not show the fork, so the result then includes shared boots.
    /// Their receipts are not needed, because the directory refuses any store without `evidence`.
    pub fn list_forked_boots(
        &self,
        source: &mut impl RowSource,
        evidence: Receipt,
    ) -> Result<Vec<u64>, LeaseError> {
        let rows = BOOTS.scan(source, &[], ScanLimit::from_row_count(usize::MAX))?.decode_rows()?;
        let mut boots = Vec::from_iter(rows.into_iter().map(|(key, last_index)| {
            (last_index, u64::from_be_bytes(*key.last_chunk().expect("the key ends with the id")))
        }));
        // The index increases across boots.
        boots.sort_unstable();
        let max_index = evidence.durable_index.saturating_add(MAX_FORK_LEAD);
        let has_diverged = boots.last().is_some_and(|&(last_index, _)| last_index > max_index);
        let fork_index = match build_boot_key(evidence.boot_id).read(source)? {
            Some(_) if has_diverged => return Err(LeaseError::Diverged(evidence)),
            Some(fork_index) => Some(fork_index),
            None if has_diverged => None,
            None => {
                boots.drain(..boots.len().saturating_sub(MAX_ASSUMED_BOOT_COUNT));
                self.read_floor_index(source)?
            }
        };
        boots.retain(|&(last_index, _)| fork_index.is_some_and(|index| last_index > index));
        Ok(boots.into_iter().map(|(_, boot_id)| boot_id).collect())
    }

    /// Records that the store has replaced every withdrawn copy by `boot_id`, its current boot, which
    /// must hold a lease. Returns whether it has written.
    pub fn raise_withdrawal_floor(
        &self,
        state: &mut impl State,
        boot_id: u64,
    ) -> Result<bool, ReadError> {
        let withdrawn_count = self.withdrawn_boot_ids.len();
        let is_new = withdrawn_count > FLOOR.read(state)?.map_or(0, |floor| floor.withdrawn_count);
        if is_new {
            FLOOR.write(state, &WithdrawalFloor { withdrawn_count, boot_id });
        }
        Ok(is_new)
    }

    /// Returns `None` if any boot of this store may be the evidence of an earlier withdrawal.
    fn read_floor_index(&self, source: &mut impl RowSource) -> Result<Option<u64>, ReadError> {
        match FLOOR.read(source)? {
            Some(floor) if floor.withdrawn_count >= self.withdrawn_boot_ids.len() => {
                build_boot_key(floor.boot_id).read(source)
            }
            _ => Ok(self.withdrawn_boot_ids.is_empty().then_some(0)),
        }
    }
}

/// The boots up to `boot_id` include the evidence against the first `withdrawn_count` withdrawn
/// boots. If that were withdrawn too, the copy that it has exposed would serve again.
#[derive(Serialize, Deserialize)]
struct WithdrawalFloor {
    withdrawn_count: usize,
    boot_id: u64,
}

const FLOOR: Key<WithdrawalFloor> = Key::new(prefixes::WITHDRAWAL_FLOOR);
/// A copy that is further ahead of the store that it was copied from is not withdrawn, because
/// that store would then be the greater rollback.
const MAX_FORK_LEAD: u64 = 60 * INDEXES_PER_SECOND;
/// An eighth of what the directory stores for one relay.
const MAX_ASSUMED_BOOT_COUNT: usize = 128;

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;
    use vireo_state::MemoryState;

    use super::*;
    use crate::History;

    const RELAY: RelayId = RelayId([7; 32]);

    #[test]
    fn boots_after_the_fork_are_withdrawn_until_they_lead_by_the_maximum() {
        let (mut state, holder) = (MemoryState::default(), LeaseHolder::new(0));
        let evidence = Receipt { relay: RELAY, boot_id: 2, durable_index: 2 * INDEXES_PER_SECOND };
        start_boots(&mut state, [1]);
        for boot_id in 2..=3 + MAX_FORK_LEAD / INDEXES_PER_SECOND {
            start_boots(&mut state, [boot_id]);
            let expected = Vec::from_iter(3..=boot_id);
            assert_eq!(holder.list_forked_boots(&mut state, evidence), Ok(expected));
        }
        start_boots(&mut state, [1000]);
        let expected = LeaseError::Diverged(evidence);
        assert_eq!(holder.list_forked_boots(&mut state, evidence), Err(expected));
        let unknown = Receipt { boot_id: 2000, ..evidence };
        assert_eq!(holder.list_forked_boots(&mut state, unknown), Ok(Vec::new()));
    }

    #[test]
    fn unknown_boot_withdraws_the_last_boots_above_the_floor() {
        let (mut state, mut holder) = (MemoryState::default(), LeaseHolder::new(0));
        let evidence = Receipt { relay: RELAY, boot_id: 2000, durable_index: u64::MAX };
        start_boots(&mut state, 1..=130);
        assert_eq!(holder.list_forked_boots(&mut state, evidence), Ok(Vec::from_iter(3..=130)));

        holder.handle_withdrawn_boots(vec![1000]);
        assert_eq!(holder.list_forked_boots(&mut state, evidence), Ok(Vec::new()));
        assert_eq!(holder.raise_withdrawal_floor(&mut state, 130), Ok(true));
        start_boots(&mut state, [131, 132]);
        assert_eq!(holder.raise_withdrawal_floor(&mut state, 132), Ok(false));
        assert_eq!(holder.list_forked_boots(&mut state, evidence), Ok(vec![131, 132]));

        holder.handle_withdrawn_boots(vec![1000, 1001]);
        assert_eq!(holder.list_forked_boots(&mut state, evidence), Ok(Vec::new()));
    }

    fn start_boots(state: &mut MemoryState, boot_ids: impl IntoIterator<Item = u64>) {
        for boot_id in boot_ids {
            History::start_boot(state, RELAY, None, boot_id).unwrap();
        }
    }
}
