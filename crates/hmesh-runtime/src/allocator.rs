//! The global allocator: the C library's while the heap is small, and then mimalloc.
//!
//! mimalloc is faster and uses huge pages, but its size classes add a quarter to a leaf's heap. So only
//! a process whose heap has exceeded [`MAX_SMALL_HEAP_BYTES`] uses it (journal/design/allocator.md).

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mimalloc::MiMalloc;

/// A busy holder or console exceeds this within seconds. A leaf has 4 to 8 MB.
const MAX_SMALL_HEAP_BYTES: usize = 32 << 20;
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const CHECKS_PER_RELEASE: u64 = 6;

/// Never reset. A thread that has a block of mimalloc has synchronized with the thread that allocated
/// it, so a relaxed load sees true.
static IS_HEAP_LARGE: AtomicBool = AtomicBool::new(false);

/// The `#[global_allocator]` of a program that calls [`crate::run_process`].
pub struct Allocator;

#[inline]
fn is_heap_large() -> bool {
    IS_HEAP_LARGE.load(Ordering::Relaxed)
}

#[inline]
fn is_mimalloc_block(pointer: *mut u8) -> bool {
    // SAFETY: the function accepts any address, and does not dereference it.
    is_heap_large() && unsafe { mimalloc::sys::mi_any_heap_contains(pointer.cast()) }
}

// SAFETY: each block is resized and freed by the allocator that returned it, with the caller's layout.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_heap_large() {
            true => unsafe { MiMalloc.alloc(layout) },
            false => unsafe { System.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_heap_large() {
            true => unsafe { MiMalloc.alloc_zeroed(layout) },
            false => unsafe { System.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        match is_mimalloc_block(pointer) {
            true => unsafe { MiMalloc.dealloc(pointer, layout) },
            false => unsafe { System.dealloc(pointer, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        match is_mimalloc_block(pointer) {
            true => unsafe { MiMalloc.realloc(pointer, layout, new_size) },
            false => unsafe { System.realloc(pointer, layout, new_size) },
        }
    }
}

/// Returns the resident memory that no file backs, or `None` without `/proc`.
fn read_heap_bytes() -> Option<usize> {
    let statistics = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut page_counts = statistics.split(' ').skip(1).map(str::parse::<usize>);
    let (resident, shared) = (page_counts.next()?.ok()?, page_counts.next()?.ok()?);
    Some(resident.saturating_sub(shared) * rustix::param::page_size())
}

/// Selects the allocator by the size of the heap, and periodically releases free memory.
pub(crate) async fn maintain_heap() {
    for check_count in 1u64.. {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if !is_heap_large() && read_heap_bytes() > Some(MAX_SMALL_HEAP_BYTES) {
            IS_HEAP_LARGE.store(true, Ordering::Relaxed);
        }
        if check_count % CHECKS_PER_RELEASE == 0 {
            release_free_memory();
        }
    }
}

/// Returns freed pages to the system. glibc would keep the peak of a backlog for ever, and mimalloc until
/// the process is busy again.
fn release_free_memory() {
    if is_heap_large() {
        mimalloc::collect(true);
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `malloc_trim` takes no pointers, and locks each arena.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// glibc gives each thread an arena, and each arena keeps its own free memory.
pub(crate) fn limit_allocator_arenas() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes no pointers, and no other thread is running yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn blocks_from_before_and_after_the_heap_grows_are_resized_and_freed() {
        let allocate_blocks = || {
            [
                (1, 1),
                (100, 8),
                (4096, 4096),
                (2 * MAX_SMALL_HEAP_BYTES, 16),
            ]
            .map(|(size, align)| {
                let layout = Layout::from_size_align(size, align).unwrap();
                // SAFETY: the size is not zero, and the write has that size.
                unsafe {
                    let pointer = Allocator.alloc(layout);
                    pointer.write_bytes(7, size);
                    (pointer, layout)
                }
            })
        };
        let earlier_blocks = allocate_blocks();
        _ = tokio::time::timeout(CHECK_INTERVAL * 7, maintain_heap()).await;
        for (blocks, expected) in [(earlier_blocks, false), (allocate_blocks(), true)] {
            for (pointer, layout) in blocks {
                assert_eq!(is_mimalloc_block(pointer), expected, "{layout:?}");
                let grown = Layout::from_size_align(2 * layout.size(), layout.align()).unwrap();
                // SAFETY: the block has `layout` and then `grown`, and the read is within both.
                unsafe {
                    let pointer = Allocator.realloc(pointer, layout, grown.size());
                    assert_eq!(pointer.add(layout.size() - 1).read(), 7);
                    Allocator.dealloc(pointer, grown);
                }
            }
        }
    }
}
