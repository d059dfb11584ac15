//! The state machines of a Vireo relay and directory. They perform no I/O: time, randomness,
//! storage and the network are arguments.
//!
//! A relay runs one or more [`Partition`]s. The runtime of each repeats these steps:
//!
//! 1. Take a batch from its [`InputQueue`], verify it, and pass each [`Input`] through
//!    [`ParkedInputs`] to [`Partition::handle`].
//! 2. Call [`Partition::poll`].
//! 3. Commit the writes of both as one atomic batch.
//! 4. Once that batch and all earlier ones are durable, act on the [`Output`]s in order.

mod account;
mod admin;
mod config;
mod damage;
mod dispatch;
mod host;
mod input;
mod lookup;
#[cfg(feature = "mutants")]
mod mutant;
mod output;
mod partition;
mod placement;
mod prefetch;
mod queue;
mod recipient;
mod restrictions;
mod rule;
mod sender;
mod store;
mod timer;
mod transaction;
mod unordered_map;

pub use admin::*;
pub use config::Config;
pub use host::*;
pub use input::*;
pub use lookup::REFRESH_LOOKUP_ID;
#[cfg(feature = "mutants")]
pub use mutant::Mutant;
pub use output::Output;
pub use partition::{CacheMiss, Context, Partition, SLOT_COUNT, get_partition_index};
pub use queue::{InputQueue, ParkedInputs, Refusal};
pub use restrictions::{Restriction, Restrictions};
pub use rule::Rule;

/// The result of a handler, which fails only if stored data is unreadable.
type Result<T = (), E = vireo_state::ReadError> = std::result::Result<T, E>;
