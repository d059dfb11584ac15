//! Disk and clock faults.

pub(crate) mod files;
#[path = "../../preload/interface.rs"]
pub(crate) mod interface;
pub(crate) mod preload;
pub(crate) mod wall_clock;
