//! End-to-end encryption inside profile transactions. `docs/encryption.md` describes the scheme.

pub(crate) mod chains;
pub(crate) mod chunks;
pub(crate) mod cipher;
pub(crate) mod ephemerals;
pub(crate) mod fallback;
pub(crate) mod identity_keys;
pub(crate) mod inheritance;
mod lookahead;
pub(crate) mod opener;
pub(crate) mod prekey_retention;
pub(crate) mod prekeys;
pub(crate) mod ratchets;
pub(crate) mod sealed_box;
pub(crate) mod sealer;
pub(crate) mod settings;
mod shared_bodies;
#[cfg(test)]
mod tests;
