//! The directory's rules: admission, account registers, leases, claims, receipts, takeovers and its
//! own repair. No I/O.
//!
//! A node answers [`queries`] from its applied state. The leader runs each write as a
//! [`Transaction`] of its [`Leader`]. The node and the simulator supply the state and the [`Host`].

mod absent_relays;
mod addresses;
mod audit_log;
mod claim_delay;
mod closing;
mod closures;
mod continuity;
mod deferrals;
mod device_lists;
mod error;
mod exporters;
mod exports;
mod fleets;
mod history;
mod leader;
mod leases;
mod losses;
mod mirror_registers;
pub mod queries;
mod receipts;
mod register;
mod register_operations;
mod relays;
mod repair;
#[cfg(test)]
mod repair_tests;
mod rows;
mod settings;
mod snapshots;
#[cfg(test)]
mod takeover_tests;
mod takeovers;
#[cfg(test)]
mod tests;
mod voter_clocks;
mod wait_reasons;
mod witnesses;

pub use absent_relays::read_absent_relays;
pub use addresses::{is_binding_lost, read_account_binding, read_binding, read_domain};
pub use audit_log::{read_audit_log, read_audit_sequence};
pub use closures::read_closure;
pub use device_lists::read_device_list;
pub use error::RequestError;
pub use fleets::read_fleet;
pub use history::{is_rollback_evidence, read_receipt};
pub use leader::{Caller, Config, ConnectionId, Host, Leader, Transaction};
pub use losses::LOSS_DELAY;
pub use receipts::read_receipt_page;
pub use register::{RegisterConditions, apply_register_operation};
pub use register_operations::{PreparedOperation, prepare_operations};
pub use repair::{RELAY_CONTACT_TIMEOUT, check_request, read_repair, read_requested_report};
pub use settings::read_settings;
pub use snapshots::{is_segment_current, read_snapshot_sequence, read_snapshots};
pub use voter_clocks::VoterClocks;
pub use witnesses::{HistoryCheck, read_confirmed_term};
