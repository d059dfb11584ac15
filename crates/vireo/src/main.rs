//! The `vireo` binary.

// The system allocator takes about a sixth of the storage path's CPU time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Transparent huge pages save CPU time and cost resident memory, which matters more on a small
/// machine. See `journal/storage-speed.md`.
const MIN_CORE_COUNT_FOR_HUGE_PAGES: usize = 4;

fn main() -> std::process::ExitCode {
    if std::thread::available_parallelism().map_or(1, usize::from) < MIN_CORE_COUNT_FOR_HUGE_PAGES {
        // A sandbox may refuse the call, which costs only memory.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    vireo::run_command_line()
}
