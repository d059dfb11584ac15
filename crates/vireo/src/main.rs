//! The `vireo` binary.

// The system allocator takes about a sixth of the storage path's CPU time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    vireo::run_command_line()
}
