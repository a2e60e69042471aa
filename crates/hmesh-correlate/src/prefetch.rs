//! A hint that lets the cache misses of a batch overlap.

const CACHE_LINE_BYTES: usize = 64;
/// The processor's own prefetcher follows a longer read.
const MAX_PREFETCHED_BYTES: usize = 8 * CACHE_LINE_BYTES;

#[inline(always)]
fn prefetch_address(_address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch has no observable effect.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
    }
}

/// Starts loading the cache line of `value`, on processors for which stable Rust can.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

/// Like [`prefetch_value`], for each of the first cache lines of `values`.
#[inline(always)]
pub(crate) fn prefetch_slice<T>(values: &[T]) {
    let (start, length) = (values.as_ptr().cast::<i8>(), size_of_val(values));
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    if length > 0 {
        for offset in (0..MAX_PREFETCHED_BYTES.min(misalignment + length)).step_by(CACHE_LINE_BYTES)
        {
            prefetch_address(start.wrapping_add(offset));
        }
    }
}
