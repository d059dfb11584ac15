//! `LD_PRELOAD` library that injects disk and clock faults into an unmodified node.
//!
//! It interposes the C library functions that the Rust standard library uses to write, sync, rename,
//! remove and read the wall clock on 64-bit Linux. Each export has the contract of its original.
#![allow(unsafe_code)]

mod crash_point;
mod data_file;
mod interface;

use std::{
    env,
    ffi::{c_char, c_int, c_void},
    fs::File,
    io,
    os::fd::AsRawFd,
    path::PathBuf,
    ptr, slice,
    sync::{
        LazyLock, OnceLock,
        atomic::{AtomicI64, Ordering},
    },
};

use crash_point::{AT_FDCWD, pass_path_crash_point};
use data_file::DataFile;
use interface::{
    CONTROL_DIRECTORY_VARIABLE, DATA_DIRECTORY_VARIABLE, FAULT_COUNT_MASK, PROCESS_ID_SHIFT,
    SETTING_COUNT, SETTINGS_FILE_NAME, Setting,
};

/// Exports `$name`. In `$body`, `$original()` calls the interposed function with the same arguments.
macro_rules! interpose {
    ($name:ident($($argument:ident: $type:ty),*) -> $result:ty, |$original:ident| $body:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            type Function = unsafe extern "C" fn($($type),*) -> $result;
            // SAFETY: the C library defines this symbol with this signature.
            static ORIGINAL: LazyLock<Function> = LazyLock::new(|| unsafe {
                let symbol = dlsym(RTLD_NEXT, concat!(stringify!($name), "\0").as_ptr().cast());
                std::mem::transmute::<*mut c_void, Function>(symbol)
            });
            // SAFETY: the caller's arguments are passed on unchanged.
            let $original = || unsafe { ORIGINAL($($argument),*) };
            $body
        }
    };
}

/// Exports `$name`, which is a crash point if `$path`, relative to `$directory`, is a data file.
macro_rules! interpose_path {
    ($name:ident($($argument:ident: $type:ty),*), $directory:expr, $path:ident) => {
        interpose!($name($($argument: $type),*) -> c_int, |original| {
            // SAFETY: the caller provides a C string.
            unsafe { pass_path_crash_point($directory, $path) };
            original()
        });
    };
}

interpose_path!(rename(source: *const c_char, destination: *const c_char), AT_FDCWD, source);
interpose_path!(unlink(path: *const c_char), AT_FDCWD, path);
interpose_path!(unlinkat(directory: c_int, path: *const c_char, flags: c_int), directory, path);
interpose_path!(rmdir(path: *const c_char), AT_FDCWD, path);
interpose!(write(descriptor: c_int, buffer: *const c_void, length: usize) -> isize,
    |original| intercept_write(descriptor, None, length, original));
interpose!(pwrite64(descriptor: c_int, buffer: *const c_void, length: usize, offset: u64) -> isize,
    |original| intercept_write(descriptor, Some(offset), length, original));
interpose!(writev(descriptor: c_int, buffers: *const IoVector, buffer_count: c_int) -> isize, |original| {
    // SAFETY: the caller provides `buffer_count` elements.
    let vectors = unsafe { slice::from_raw_parts(buffers, buffer_count as usize) };
    intercept_write(descriptor, None, vectors.iter().map(|vector| vector.length).sum(), original)
});
interpose!(fsync(descriptor: c_int) -> c_int, |original| intercept_sync(descriptor, original));
interpose!(fdatasync(descriptor: c_int) -> c_int, |original| intercept_sync(descriptor, original));
interpose!(clock_gettime(clock: c_int, time: *mut Timespec) -> c_int, |original| {
    let result = original();
    if let (0, CLOCK_REALTIME | CLOCK_REALTIME_COARSE, Some(control)) = (result, clock, CONTROL.get()) {
        // SAFETY: the original function has just written to `time`.
        unsafe { &mut *time }.add_milliseconds(control.get_setting(Setting::ClockOffsetMs));
    }
    result
});

fn intercept_write(
    descriptor: c_int,
    offset: Option<u64>,
    length: usize,
    original: impl Fn() -> isize,
) -> isize {
    match DataFile::from_descriptor(descriptor) {
        Some(file) => {
            file.write(offset, length as u64, || check_result(original())).unwrap_or_else(set_errno)
        }
        None => original(),
    }
}

fn intercept_sync(descriptor: c_int, original: impl Fn() -> c_int) -> c_int {
    match DataFile::from_descriptor(descriptor) {
        Some(file) => {
            file.sync(|| check_result(original() as isize)).unwrap_or_else(set_errno) as c_int
        }
        None => original(),
    }
}

fn check_result(result: isize) -> io::Result<isize> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn set_errno(error: io::Error) -> isize {
    // SAFETY: the pointer is to this thread's `errno`.
    unsafe { *__errno_location() = error.raw_os_error().unwrap_or(EIO) };
    -1
}

struct Control {
    data_directory: PathBuf,
    control_directory: PathBuf,
    settings: &'static [AtomicI64; SETTING_COUNT],
}

impl Control {
    fn get_setting(&self, setting: Setting) -> i64 {
        self.settings[setting as usize].load(Ordering::SeqCst)
    }

    /// Returns whether the disk fault `setting` is active, and if so records this process in it.
    fn record_error_if_active(&self, setting: Setting) -> bool {
        let add_process_id = |value: i64| {
            let fault_count = value & FAULT_COUNT_MASK;
            (fault_count != 0)
                .then(|| i64::from(std::process::id()) << PROCESS_ID_SHIFT | fault_count)
        };
        self.settings[setting as usize]
            .fetch_update(Ordering::SeqCst, Ordering::SeqCst, add_process_id)
            .is_ok()
    }
}

static CONTROL: OnceLock<Control> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = load_control;

/// Aborts on any failure, so that a node never runs with faults silently disabled.
extern "C" fn load_control() {
    let get_path =
        |name| PathBuf::from(env::var_os(name).unwrap_or_else(|| panic!("{name} is not set")));
    let control_directory = get_path(CONTROL_DIRECTORY_VARIABLE);
    let file =
        File::options().read(true).write(true).open(control_directory.join(SETTINGS_FILE_NAME));
    let file = file.expect("cannot open the fault settings file");
    // SAFETY: the mapping is page-aligned, is never unmapped, and is only accessed atomically.
    let settings = unsafe {
        let length = size_of::<[AtomicI64; SETTING_COUNT]>();
        let address =
            mmap(ptr::null_mut(), length, PROT_READ_WRITE, MAP_SHARED, file.as_raw_fd(), 0);
        assert!(address as isize != -1, "cannot map the fault settings file");
        &*address.cast()
    };
    CONTROL.get_or_init(|| Control {
        data_directory: get_path(DATA_DIRECTORY_VARIABLE),
        control_directory,
        settings,
    });
}

#[repr(C)]
struct IoVector {
    base: *const c_void,
    length: usize,
}

#[repr(C)]
struct Timespec {
    seconds: i64,
    nanoseconds: i64,
}

impl Timespec {
    fn add_milliseconds(&mut self, milliseconds: i64) {
        let nanoseconds = self.nanoseconds + milliseconds.rem_euclid(1000) * 1_000_000;
        self.seconds += milliseconds.div_euclid(1000) + nanoseconds / 1_000_000_000;
        self.nanoseconds = nanoseconds % 1_000_000_000;
    }
}

// Declared here because a library that build.rs compiles cannot depend on the `libc` crate.
unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
    fn dlsym(handle: isize, name: *const c_char) -> *mut c_void;
    fn mmap(
        address: *mut c_void,
        length: usize,
        protection: c_int,
        flags: c_int,
        descriptor: c_int,
        offset: i64,
    ) -> *mut c_void;
}

const CLOCK_REALTIME: c_int = 0;
const CLOCK_REALTIME_COARSE: c_int = 5;
const EIO: c_int = 5;
const ENOSPC: c_int = 28;
const MAP_SHARED: c_int = 1;
const PROT_READ_WRITE: c_int = 3;
const RTLD_NEXT: isize = -1;
