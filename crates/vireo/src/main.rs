//! The `vireo` binary.

fn main() -> std::process::ExitCode {
    vireo::run_command_line()
}
