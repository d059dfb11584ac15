//! The totals of each slot. Every message changes them twice, so a tick writes each row once.

use vireo_protocol::AccountId;

use super::{Key, SlotCounters, build_counter_deltas_key, build_counters_key};
use crate::Result;
use crate::partition::get_slot;
use crate::transaction::Transaction;

/// A new value of a row of counters, which is stored at the end of the next poll.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CounterWrite {
    slot: u8,
    row: CounterRow,
    counters: SlotCounters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum CounterRow {
    Totals,
    /// Takes the changes, modulo 2^64, while `Totals` is unreadable.
    Deltas,
}

impl CounterRow {
    fn build_key(self, slot: u8) -> Key<SlotCounters> {
        match self {
            Self::Totals => build_counters_key(slot),
            Self::Deltas => build_counter_deltas_key(slot),
        }
    }
}

impl Transaction<'_> {
    pub fn read_counters(&mut self, slot: u8, row: CounterRow) -> Result<SlotCounters> {
        match self.counter_writes.iter().rfind(|write| (write.slot, write.row) == (slot, row)) {
            Some(write) => Ok(write.counters),
            None => self.read_or_default(&row.build_key(slot)),
        }
    }

    pub fn write_counters(&mut self, slot: u8, row: CounterRow, counters: SlotCounters) {
        self.counter_writes.push(CounterWrite { slot, row, counters });
    }

    /// Adds to the totals of the account's slot, whose row all of the slot's accounts depend on.
    pub fn adjust_counters(
        &mut self,
        account: AccountId,
        account_delta: i64,
        message_delta: i64,
    ) -> Result {
        let (slot, mut row) = (get_slot(account), CounterRow::Totals);
        let mut counters = self.read_counters(slot, row).or_else(|error| {
            self.report_damage(error)?;
            row = CounterRow::Deltas;
            self.read_counters(slot, row)
        })?;
        counters.account_count = counters.account_count.wrapping_add_signed(account_delta);
        counters.pending_message_count =
            counters.pending_message_count.wrapping_add_signed(message_delta);
        self.write_counters(slot, row, counters);
        Ok(())
    }

    /// Stores the last value of each row that has changed.
    pub fn store_counters(&mut self) {
        let mut is_stored = [[false; crate::SLOT_COUNT]; 2];
        while let Some(CounterWrite { slot, row, counters }) = self.counter_writes.pop() {
            if !std::mem::replace(&mut is_stored[row as usize][usize::from(slot)], true) {
                self.write_row(&row.build_key(slot), &counters);
            }
        }
    }
}
