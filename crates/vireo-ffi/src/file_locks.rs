//! Makes the bundled SQLite take open file description locks.
//!
//! Its default, POSIX locks, belong to the process. They do not exclude the host language's own copy
//! of SQLite, which then deletes the write-ahead log as its last user, and the process loses them
//! whenever it closes any descriptor of the file. Only profiles use the bundled copy.

#![allow(
    unsafe_code,
    reason = "SQLite's system calls can be replaced only through its C interface"
)]

use std::ffi::{c_int, c_void};
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};

use rusqlite::ffi::{SQLITE_OK, sqlite3_vfs_find};

/// Must be called before a profile is opened.
pub(crate) fn enable_description_locks() {
    static REPLACEMENT: Once = Once::new();
    // SAFETY: the `unix` VFS is static, no connection uses it yet, and SQLite casts each function
    // back to its own type. Linux passes a variadic pointer like a fixed one.
    REPLACEMENT.call_once(|| unsafe {
        let vfs = sqlite3_vfs_find(c"unix".as_ptr());
        let set_system_call = vfs.as_ref().and_then(|vfs| vfs.xSetSystemCall);
        let set_system_call = set_system_call.expect("the bundled SQLite has the unix VFS");
        for (name, function) in [
            (c"fcntl", call_fcntl as *const ()),
            (c"close", close_file as *const ()),
            (c"mmap", map_file as *const ()),
        ] {
            let function = std::mem::transmute::<*const (), unsafe extern "C" fn()>(function);
            assert_eq!(set_system_call(vfs, name.as_ptr(), Some(function)), SQLITE_OK);
        }
        libc::pthread_atfork(None, None, Some(close_inherited_files));
    });
}

/// By descriptor. Not behind a lock, which a forked child could not acquire.
static HAS_TAKEN_LOCK: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; 1 << 16];

fn record_lock_use(descriptor: c_int, has_taken_lock: bool) {
    if let Some(flag) = HAS_TAKEN_LOCK.get(descriptor as usize) {
        flag.store(has_taken_lock, Ordering::SeqCst);
    }
}

/// Runs in a forked child, whose descriptors would keep the locks of a parent that is killed.
extern "C" fn close_inherited_files() {
    for (descriptor, flag) in (0..).zip(&HAS_TAKEN_LOCK) {
        if flag.load(Ordering::SeqCst) {
            // SAFETY: SQLite owns the descriptor, and a child neither uses nor drops a client.
            unsafe { close_file(descriptor) };
        }
    }
}

unsafe extern "C" fn close_file(descriptor: c_int) -> c_int {
    record_lock_use(descriptor, false);
    // SAFETY: the caller owns the descriptor.
    unsafe { libc::close(descriptor) }
}

/// An inherited mapping would keep the file's locks, as a descriptor does.
unsafe extern "C" fn map_file(
    address: *mut c_void,
    length: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: libc::off_t,
) -> *mut c_void {
    // SAFETY: SQLite passes valid arguments for `mmap`, and a child never reads the mapping.
    unsafe {
        let mapping = libc::mmap(address, length, protection, flags, descriptor, offset);
        if mapping != libc::MAP_FAILED {
            libc::madvise(mapping, length, libc::MADV_DONTFORK);
        }
        mapping
    }
}

unsafe extern "C" fn call_fcntl(descriptor: c_int, command: c_int, argument: *mut c_void) -> c_int {
    // SAFETY: SQLite passes valid arguments for `fcntl`, so that of a lock command is a `flock`.
    unsafe {
        let command = match command {
            libc::F_GETLK => libc::F_OFD_GETLK,
            libc::F_SETLK => libc::F_OFD_SETLK,
            libc::F_SETLKW => libc::F_OFD_SETLKW,
            _ => return libc::fcntl(descriptor, command, argument),
        };
        record_lock_use(descriptor, true);
        (*argument.cast::<libc::flock>()).l_pid = 0;
        libc::fcntl(descriptor, command, argument)
    }
}
