//! A value that many states of the search share, with its hash computed once.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

#[derive(Clone, Debug)]
pub(super) struct Shared<T> {
    pub value: Arc<T>,
    pub hash: u64,
}

impl<T: Hash> Shared<T> {
    pub fn new(value: T) -> Self {
        Self {
            hash: BuildHasherDefault::<DefaultHasher>::new().hash_one(&value),
            value: Arc::new(value),
        }
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.hash);
    }
}
