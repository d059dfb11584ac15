//! The directory's rules: admission, account registers, leases, claims, receipts and takeovers. No I/O.
//!
//! A node answers [`queries`] from its applied state. The leader runs each write as a
//! [`Transaction`] of its [`Leader`]. The node and the simulator supply the state and the [`Host`].

mod claim_delay;
mod closing;
mod error;
mod exporters;
mod exports;
mod leader;
mod leases;
mod mirror_registers;
pub mod queries;
mod receipts;
mod register;
mod register_operations;
mod relays;
mod rows;
#[cfg(test)]
mod takeover_tests;
mod takeovers;
#[cfg(test)]
mod tests;

pub use error::RequestError;
pub use leader::{Caller, Config, ConnectionId, Host, Leader, Transaction};
pub use register::{RegisterConditions, apply_register_operation};
pub use register_operations::{PreparedOperation, prepare_operations};
