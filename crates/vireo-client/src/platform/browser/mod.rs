//! The parts of Tokio's interface that the library uses, on the event loop of a worker.

pub(crate) mod crypto;
pub mod task;
pub mod time;
