//! The cores on which a thread may run. Those of the process's first thread are the *allowed* ones.
//!
//! A sandbox may refuse these calls, which costs only speed. They have no effect outside Linux.

/// Restricts the calling thread to the allowed core with `index`, if exactly `core_count` are allowed.
///
/// A thread that it starts inherits the restriction, and must call [`unpin_thread`].
pub fn pin_thread(index: usize, core_count: usize) {
    #[cfg(target_os = "linux")]
    linux::update_affinity(|cores| cores.get(index..=index).filter(|_| cores.len() == core_count));
    #[cfg(not(target_os = "linux"))]
    let _ = (index, core_count);
}

/// Lets the calling thread run on all allowed cores.
pub fn unpin_thread() {
    #[cfg(target_os = "linux")]
    linux::update_affinity(|cores| Some(cores));
}

#[cfg(target_os = "linux")]
mod linux {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    /// Gives the calling thread the cores that `select_cores` returns for the allowed ones, if any.
    pub fn update_affinity(select_cores: impl FnOnce(&[usize]) -> Option<&[usize]>) {
        let Ok(allowed) = sched_getaffinity(Some(rustix::process::getpid())) else { return };
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
        if let Some(cores) = select_cores(&cores) {
            let mut selected = CpuSet::new();
            cores.iter().for_each(|&core| selected.set(core));
            let _ = sched_setaffinity(None, &selected);
        }
    }

    #[test]
    fn thread_is_pinned_only_if_each_allowed_core_has_one() {
        let count_cores = || sched_getaffinity(None).unwrap().count() as usize;
        let core_count = count_cores();
        let thread = std::thread::spawn(move || {
            super::pin_thread(0, core_count + 1);
            assert_eq!(count_cores(), core_count);
            super::pin_thread(core_count - 1, core_count);
            assert_eq!(count_cores(), 1);
            super::unpin_thread();
            assert_eq!(count_cores(), core_count);
        });
        thread.join().unwrap();
    }
}
