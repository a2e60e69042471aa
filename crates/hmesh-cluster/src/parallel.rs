//! Blocking work on many members at once.

/// The work is mostly waiting for other processes, so this does not depend on the core count.
const THREAD_COUNT: usize = 16;

/// Applies `function` to each of `members` on several threads, and keeps the order.
pub fn map_parallel<T: Send>(members: &[usize], function: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let chunk_length = members.len().div_ceil(THREAD_COUNT).max(1);
    map_chunks_parallel(members, chunk_length, |chunk| {
        chunk.iter().copied().map(&function).collect()
    })
}

/// Applies `function` to each chunk of `members` on its own thread, and concatenates the results.
pub fn map_chunks_parallel<T: Send>(
    members: &[usize],
    chunk_length: usize,
    function: impl Fn(&[usize]) -> Vec<T> + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = members
            .chunks(chunk_length)
            .map(|chunk| scope.spawn(|| function(chunk)))
            .collect();
        threads.into_iter().flat_map(join_thread).collect()
    })
}

/// Returns the result of `thread`, and propagates its panic.
pub fn join_thread<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
