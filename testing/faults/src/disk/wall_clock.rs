//! A steppable wall clock for processes other than nodes, such as a device's commands.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::interface::Setting;
use super::preload::{PreloadControl, install_library};

/// The wall clock of the processes that are started with [`Self::build_environment`].
pub struct WallClock {
    control: PreloadControl,
    library: PathBuf,
}

impl WallClock {
    /// Creates a clock without an offset, whose files are in `directory`.
    pub fn create(directory: &Path) -> Result<Self> {
        let control = PreloadControl::create(&directory.join("data"), directory)?;
        Ok(Self { control, library: install_library(directory)? })
    }

    /// Returns the environment variables that make a process read this clock.
    pub fn build_environment(&self) -> Vec<(OsString, OsString)> {
        self.control.build_environment(&self.library)
    }

    /// Steps the clock by `offset_ms`, also in running processes.
    pub fn add_offset(&self, offset_ms: i64) {
        self.control.add_to_setting(Setting::ClockOffsetMs, offset_ms);
    }
}
