//! A hash map that can be part of a state which the model checker hashes.

use std::collections::HashMap;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};

/// The order of iteration is random. Sort its results before they affect an output.
#[derive(Clone, Debug)]
pub(crate) struct UnorderedMap<K, V>(HashMap<K, V, foldhash::fast::RandomState>);

impl<K: Eq + Hash, V> UnorderedMap<K, V> {
    /// Frees the capacity that a burst has left, which would make each iteration slow.
    pub fn shrink_if_sparse(&mut self) {
        if self.capacity() > MIN_CAPACITY.max(8 * self.len()) {
            self.0.shrink_to(2 * self.len());
        }
    }
}

impl<K, V> Default for UnorderedMap<K, V> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K, V> Deref for UnorderedMap<K, V> {
    type Target = HashMap<K, V, foldhash::fast::RandomState>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<K, V> DerefMut for UnorderedMap<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<K: Eq + Hash, V: PartialEq> PartialEq for UnorderedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<K: Eq + Hash, V: Eq> Eq for UnorderedMap<K, V> {}

impl<K: Ord + Hash, V: Hash> Hash for UnorderedMap<K, V> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut entries = Vec::from_iter(&self.0);
        entries.sort_unstable_by_key(|(key, _)| *key);
        entries.hash(hasher);
    }
}

const MIN_CAPACITY: usize = 1024;
