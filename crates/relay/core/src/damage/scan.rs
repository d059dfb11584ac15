//! Scans of a key range that contains unreadable data.

use vireo_state::ScanLimit;

use crate::Result;
use crate::store::{Key, Page};
use crate::transaction::Transaction;

impl Transaction<'_> {
    /// Like `scan_prefix`, but reports damage and returns every readable row.
    pub fn scan_readable_rows<T>(
        &mut self,
        prefix: &Key<T>,
        after: &[u8],
        row_count: usize,
    ) -> Result<Page<T>> {
        let limit = ScanLimit::from_row_count(row_count);
        self.scan_prefix(prefix, after, limit).or_else(|error| {
            self.report_damage(error)?;
            Ok(prefix.scan_readable(self.state, after, limit))
        })
    }

    /// Like `scan_prefix`, for a `prefix` that is known to have `total_row_count` rows.
    ///
    /// If that many are readable, a damaged block in their key range holds none of them.
    pub fn scan_counted_rows<T>(
        &mut self,
        prefix: &Key<T>,
        total_row_count: u64,
        after: &[u8],
        limit: ScanLimit,
    ) -> Result<Page<T>> {
        if total_row_count == 0 {
            return Ok(Page::new(Vec::new(), limit));
        }
        self.scan_prefix(prefix, after, limit).or_else(|error| {
            let rows = prefix.scan_readable(self.state, &[], RECOUNT_LIMIT).rows;
            if rows.len() as u64 != total_row_count {
                return Err(error);
            }
            self.report_damage(error)?;
            let rows = rows.into_iter().filter(|(key, _)| &key[..] > after);
            Ok(Page::new(limit.collect_rows(rows), limit))
        })
    }
}

/// Bounds the delay that one recount causes to the partition's other accounts.
const RECOUNT_LIMIT: ScanLimit = ScanLimit { row_count: 1024, byte_count: 4 << 20 };
