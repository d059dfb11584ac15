//! A hint to the CPU's cache. See `journal/data-plane.md`.

/// Starts to load `value` into the CPU's cache, without waiting for it. It has no other effect.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the standard library has no safe prefetch")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and the instruction faults on no address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}

const CACHE_LINE_BYTES: usize = 64;
