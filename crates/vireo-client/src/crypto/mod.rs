//! End-to-end encryption inside profile transactions. `docs/encryption.md` describes the scheme.

pub(crate) mod fallback;
pub(crate) mod inheritance;
pub(crate) mod opener;
pub(crate) mod payload;
pub(crate) mod prekeys;
pub(crate) mod ratchets;
pub(crate) mod sealer;
#[cfg(any(test, feature = "test-device"))]
#[allow(clippy::disallowed_methods)]
pub(crate) mod test_device;
#[cfg(test)]
mod tests;
