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

use rusqlite::ffi::{SQLITE_OK, sqlite3_vfs_find};

/// Must be called before a profile is opened.
pub(crate) fn enable_description_locks() {
    static REPLACEMENT: Once = Once::new();
    // SAFETY: the `unix` VFS is static, no connection uses it yet, and SQLite casts the function
    // back to the type of `fcntl`. Linux passes a variadic pointer like a fixed one.
    REPLACEMENT.call_once(|| unsafe {
        let vfs = sqlite3_vfs_find(c"unix".as_ptr());
        let set_system_call = vfs.as_ref().and_then(|vfs| vfs.xSetSystemCall);
        let set_system_call = set_system_call.expect("the bundled SQLite has the unix VFS");
        let function = std::mem::transmute::<Fcntl, unsafe extern "C" fn()>(call_fcntl);
        assert_eq!(set_system_call(vfs, c"fcntl".as_ptr(), Some(function)), SQLITE_OK);
    });
}

type Fcntl = unsafe extern "C" fn(c_int, c_int, *mut c_void) -> c_int;

unsafe extern "C" fn call_fcntl(descriptor: c_int, command: c_int, argument: *mut c_void) -> c_int {
    // SAFETY: SQLite passes valid arguments for `fcntl`, so that of a lock command is a `flock`.
    unsafe {
        let command = match command {
            libc::F_GETLK => libc::F_OFD_GETLK,
            libc::F_SETLK => libc::F_OFD_SETLK,
            libc::F_SETLKW => libc::F_OFD_SETLKW,
            _ => return libc::fcntl(descriptor, command, argument),
        };
        (*argument.cast::<libc::flock>()).l_pid = 0;
        libc::fcntl(descriptor, command, argument)
    }
}
