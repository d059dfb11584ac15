//! The partitions' runtime. [`runner`] is the task that a relay and an export share.

mod held_outputs;
mod host;
mod input_queue;
mod loads;
mod pacing;
mod release;
mod runner;
mod serving;

pub(crate) use self::input_queue::{Completion, SharedQueue, wait_for_barriers};
pub(crate) use self::release::Releaser;
pub(crate) use self::runner::{Batch, Role, Runner};
pub(crate) use self::serving::ServingRole;
