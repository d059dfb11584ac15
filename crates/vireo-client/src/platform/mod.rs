//! Clocks, timers and tasks: Tokio's, or those of a browser's worker.
//!
//! The other differences between the two are in `session/transport` and `profile/files`.

#[cfg(target_family = "wasm")]
mod browser;
pub mod erased;
#[cfg(not(target_family = "wasm"))]
mod native;

#[cfg(target_family = "wasm")]
pub use browser::{task, time};
#[cfg(not(target_family = "wasm"))]
pub use native::{task, time};
