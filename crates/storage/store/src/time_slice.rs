//! Shortens the wait for a core of the threads that a commit passes. See `journal/data-plane.md`.

/// Lets the calling thread, which must run only briefly after each wake-up, preempt busier threads.
///
/// It needs no privilege, and changes neither the thread's share of the CPU nor the threads that it
/// starts. It has no effect before Linux 6.12, or if the operator has set a policy or a negative `nice`.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither libc nor rustix wraps these system calls")]
pub fn request_short_time_slice() {
    /// The kernel's minimum.
    const SLICE_NANOSECONDS: u64 = 100_000;
    // SAFETY: `sched_attr` has only integers, and both calls get its address and its size.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&attributes) as libc::c_uint;
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
            && attributes.sched_nice >= 0
        {
            attributes.sched_flags = libc::SCHED_FLAG_RESET_ON_FORK as u64;
            attributes.sched_runtime = SLICE_NANOSECONDS;
            // A sandbox may refuse the call, which costs only latency.
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

/// Has no effect on this system.
#[cfg(not(target_os = "linux"))]
pub fn request_short_time_slice() {}
