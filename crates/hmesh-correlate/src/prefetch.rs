//! A hint that lets the cache misses of a batch overlap.

/// Starts loading the cache line of `value`, on processors for which stable Rust can.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    let _address = std::ptr::from_ref(value).cast::<i8>();
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch has no observable effect.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
    }
}
