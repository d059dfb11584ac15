//! Client library for Vireo.

mod error;
pub mod session;

pub use error::{Error, Result};
