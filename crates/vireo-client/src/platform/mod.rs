//! Clocks, timers, tasks and bulk cryptography: the native ones, or those of a browser's worker.
//!
//! The other differences between the two are in `session/transport` and `profile/files`.

#[cfg(target_family = "wasm")]
mod browser;
#[cfg(not(target_family = "wasm"))]
#[path = "native_crypto.rs"]
pub(crate) mod crypto;
pub mod erased;
#[cfg(not(target_family = "wasm"))]
mod native;

#[cfg(target_family = "wasm")]
pub(crate) use browser::crypto;
#[cfg(target_family = "wasm")]
pub use browser::{task, time};
#[cfg(not(target_family = "wasm"))]
pub use native::{task, time};
