//! Kills the node just before a chosen sync, rename or removal below its data directory.

use std::{
    ffi::{CStr, OsStr, c_char, c_int},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    sync::atomic::Ordering::SeqCst,
};

use crate::{CONTROL, Control, interface::Setting};

impl Control {
    /// Does not return once the countdown has ended, in any thread.
    pub(crate) fn pass_crash_point(&self) {
        let countdown = &self.settings[Setting::CrashCountdown as usize];
        let decrement = |count| (count > 0).then_some(if count == 1 { -1 } else { count - 1 });
        if matches!(countdown.fetch_update(SeqCst, SeqCst, decrement), Ok(1) | Err(-1)) {
            raise(SIGKILL);
        }
    }
}

/// Passes a crash point if `path`, relative to the descriptor `directory`, is in the data directory.
///
/// # Safety
///
/// `path` is a C string.
pub(crate) unsafe fn pass_path_crash_point(directory: c_int, path: *const c_char) {
    let mut full_path = PathBuf::from(match directory {
        AT_FDCWD => ".".to_owned(),
        _ => format!("/proc/self/fd/{directory}"),
    });
    // SAFETY: guaranteed by the caller.
    full_path.push(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()));
    if let Some(control) = CONTROL.get()
        && let Some(Ok(parent)) = full_path.parent().map(|parent| parent.canonicalize())
        && parent.starts_with(&control.data_directory)
    {
        control.pass_crash_point();
    }
}

unsafe extern "C" {
    safe fn raise(signal: c_int) -> c_int;
}

pub(crate) const AT_FDCWD: c_int = -100;
const SIGKILL: c_int = 9;
