//! Transparent huge pages, which save a busy node 6 to 9% of its CPU time and cost 35 MiB or more.
//! See `journal/storage-memory.md`.

/// Sets whether this process and its later children get huge pages. Resident pages do not change.
/// A process that has inherited the refusal of huge pages keeps it.
#[cfg(target_os = "linux")]
pub fn allow_huge_pages(is_allowed: bool) {
    use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

    static WAS_DISABLED: std::sync::OnceLock<bool> = std::sync::OnceLock::new();
    // A sandbox may refuse these calls, which costs only memory.
    if !WAS_DISABLED.get_or_init(|| transparent_huge_pages_are_disabled() == Ok(true)) {
        let _ = disable_transparent_huge_pages(!is_allowed);
    }
}

/// Has no effect on this system.
#[cfg(not(target_os = "linux"))]
pub fn allow_huge_pages(_: bool) {}
