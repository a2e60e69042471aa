//! Blocking work on many members at once.

/// The work is mostly waiting for other processes, so this does not depend on the core count.
const THREAD_COUNT: usize = 16;

/// Applies `function` to each of `members` on several threads, and keeps the order.
pub(crate) fn map_parallel<T: Send>(
    members: &[usize],
    function: impl Fn(usize) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = members
            .chunks(members.len().div_ceil(THREAD_COUNT).max(1))
            .map(|chunk| scope.spawn(|| chunk.iter().copied().map(&function).collect::<Vec<T>>()))
            .collect();
        threads.into_iter().flat_map(join_thread).collect()
    })
}

/// Returns the result of `thread`, and propagates its panic.
pub(crate) fn join_thread<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
