//! Point reads that never wait for a checkpoint or a compaction.
//!
//! `lsm-tree` holds the lock on its table list through four fsyncs whenever the list changes, and
//! its own `get` takes that lock. See `journal/storage-speed.md`.

use lsm_tree::table::filter::standard_bloom::Builder;
use lsm_tree::{AbstractTree, AnyTree, InternalValue, SeqNo};

/// Returns the newest entry of a key. A closure, because the table list's type has no public name.
pub(super) type Lookup =
    Box<dyn Fn(&[u8]) -> lsm_tree::Result<Option<InternalValue>> + Send + Sync>;

/// Returns a lookup in the tables that `tree` has now.
pub(super) fn create_lookup(tree: &AnyTree) -> Lookup {
    let version = tree.current_version();
    Box::new(move |key| {
        let key_hash = Builder::get_hash(key);
        let newest_runs_first = version.iter_levels().flat_map(|level| level.iter());
        newest_runs_first
            .filter_map(|run| run.get_for_key(key))
            .find_map(|table| table.get(key, SeqNo::MAX, key_hash).transpose())
            .transpose()
    })
}
