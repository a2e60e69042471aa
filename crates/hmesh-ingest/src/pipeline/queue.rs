//! Decides when a batch may start, so that an overloaded node finishes some instead of sharing its
//! time among all until their clients time out.
//!
//! There are three first-in, first-out queues, which share the workers evenly. So a small request
//! never waits behind large ones, and connections and files, which cannot be refused, cannot starve
//! the requests. A request that cannot start soon is refused before any work is spent on it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// A batch up to this size has at most one submission's observations, unless its lines are tiny.
pub const SMALL_BATCH_BYTES: usize = 128 << 10;
/// The small requests in progress. They must be many, because they share each sync.
const MAX_RUNNING_SMALL_BYTES: usize = 1 << 20;
/// A request's fixed cost, in bytes of input.
const REQUEST_OVERHEAD_BYTES: usize = 512;
/// A tenth of the shortest timeout of common shippers.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(3);
/// The weight that the estimate keeps at each completed request.
const ESTIMATE_DECAY: f64 = 0.75;

/// The queue is too long. The client should send the request again.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "the node is overloaded, and cannot start the request within {MAX_QUEUE_TIME:?}; send it again"
)]
pub struct Overloaded;

/// Estimates the work of the waiting large requests from the throughput of the last ones. That
/// includes matching, syncs and waits for replication, whichever is the bottleneck.
#[derive(Default)]
struct WorkEstimate {
    waiting_bytes: usize,
    /// Decayed sums over the completed requests.
    completed_bytes: f64,
    busy_seconds: f64,
    completed_at: Option<Instant>,
}

impl WorkEstimate {
    fn is_queue_too_long(&self) -> bool {
        self.waiting_bytes as f64 * self.busy_seconds
            > MAX_QUEUE_TIME.as_secs_f64() * self.completed_bytes
    }

    fn record_completion(&mut self, byte_count: usize, started_at: Instant) {
        let now = Instant::now();
        // Requests overlap, and each instant counts once.
        let busy_since = started_at.max(self.completed_at.replace(now).unwrap_or(started_at));
        self.busy_seconds = self.busy_seconds * ESTIMATE_DECAY + (now - busy_since).as_secs_f64();
        self.completed_bytes = self.completed_bytes * ESTIMATE_DECAY + byte_count as f64;
    }
}

/// A large request's part in the estimate, from its arrival until it is dropped.
struct TrackedRequest {
    estimate: Arc<Mutex<WorkEstimate>>,
    byte_count: usize,
    started_at: Option<Instant>,
}

impl Drop for TrackedRequest {
    fn drop(&mut self) {
        let mut estimate = self.estimate.lock();
        match self.started_at {
            Some(started_at) => estimate.record_completion(self.byte_count, started_at),
            None => estimate.waiting_bytes -= self.byte_count,
        }
    }
}

/// The right of one batch to run. Dropping it starts the next.
pub struct BatchPermit {
    _request: Option<TrackedRequest>,
    _permit: OwnedSemaphorePermit,
}

pub struct BatchQueues {
    /// Counts bytes. The other two count batches.
    small_requests: Arc<Semaphore>,
    large_requests: Arc<Semaphore>,
    large_stream_batches: Arc<Semaphore>,
    estimate: Arc<Mutex<WorkEstimate>>,
}

async fn acquire_permits(semaphore: &Arc<Semaphore>, count: usize) -> OwnedSemaphorePermit {
    let permit = semaphore.clone().acquire_many_owned(count as u32).await;
    permit.expect("the semaphore is never closed")
}

impl BatchQueues {
    pub fn new(worker_count: usize) -> Self {
        // One batch is parsed while another waits for its sync.
        let create_large_queue = || Arc::new(Semaphore::new(2 * worker_count));
        Self {
            small_requests: Arc::new(Semaphore::new(MAX_RUNNING_SMALL_BYTES)),
            large_requests: create_large_queue(),
            large_stream_batches: create_large_queue(),
            estimate: Arc::default(),
        }
    }

    /// Waits until a request of `byte_count` bytes may start, for at most [`MAX_QUEUE_TIME`].
    pub async fn admit_request(&self, byte_count: usize) -> Result<BatchPermit, Overloaded> {
        let mut request = None;
        let permit = if byte_count <= SMALL_BATCH_BYTES {
            acquire_permits(&self.small_requests, byte_count + REQUEST_OVERHEAD_BYTES)
        } else {
            let mut estimate = self.estimate.lock();
            if estimate.is_queue_too_long() {
                return Err(Overloaded);
            }
            estimate.waiting_bytes += byte_count;
            request = Some(TrackedRequest {
                estimate: self.estimate.clone(),
                byte_count,
                started_at: None,
            });
            acquire_permits(&self.large_requests, 1)
        };
        let permit = (timeout(MAX_QUEUE_TIME, permit).await).map_err(|_| Overloaded)?;
        if let Some(request) = &mut request {
            self.estimate.lock().waiting_bytes -= byte_count;
            request.started_at = Some(Instant::now());
        }
        Ok(BatchPermit {
            _request: request,
            _permit: permit,
        })
    }

    /// Waits until a batch of a connection or file may start. Its source is not read meanwhile.
    pub async fn admit_stream_batch(&self, byte_count: usize) -> Option<BatchPermit> {
        if byte_count <= SMALL_BATCH_BYTES {
            return None;
        }
        Some(BatchPermit {
            _request: None,
            _permit: acquire_permits(&self.large_stream_batches, 1).await,
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    const LARGE_BYTES: usize = 1 << 20;

    /// Sends `count` requests at once, each of which runs for 1.1 s. Returns, in the order of sending,
    /// whether each was admitted, and after how many milliseconds it got that answer.
    async fn send_requests(
        queues: &Arc<BatchQueues>,
        count: usize,
        byte_count: usize,
    ) -> Vec<(bool, u128)> {
        let (mut tasks, start) = (JoinSet::new(), Instant::now());
        for index in 0..count {
            let queues = queues.clone();
            tasks.spawn(async move {
                let permit = queues.admit_request(byte_count).await;
                let result = (permit.is_ok(), start.elapsed().as_millis());
                sleep(Duration::from_millis(1100)).await;
                (index, result)
            });
        }
        let mut results = tasks.join_all().await;
        results.sort();
        results.into_iter().map(|(_, result)| result).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn large_requests_start_in_order_and_the_rest_is_refused() {
        let queues = Arc::new(BatchQueues::new(1));
        let admitted = [0, 0, 1100, 1100, 2200, 2200].map(|wait_ms| (true, wait_ms));
        let results = send_requests(&queues, 20, LARGE_BYTES).await;
        assert_eq!(results[..6], admitted);
        assert_eq!(results[6..], [(false, 3000); 14]);

        // With an estimate of the throughput, most refusals need no wait.
        let results = send_requests(&queues, 20, LARGE_BYTES).await;
        assert_eq!(results[..6], admitted);
        assert_eq!(results[10..], [(false, 0); 10]);
        assert_eq!(queues.estimate.lock().waiting_bytes, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn the_work_of_many_small_requests_is_bounded_too() {
        let results = send_requests(&Arc::new(BatchQueues::new(1)), 100, 100_000).await;
        assert_eq!(
            results
                .iter()
                .filter(|(is_admitted, _)| *is_admitted)
                .count(),
            30
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_queue_delays_no_other_queue() {
        let queues = BatchQueues::new(1);
        let mut permits = Vec::new();
        for _ in 0..2 {
            permits.extend(queues.admit_stream_batch(LARGE_BYTES).await);
            permits.push(queues.admit_request(LARGE_BYTES).await.unwrap());
        }
        assert!(queues.admit_request(SMALL_BATCH_BYTES).await.is_ok());
        let third_batch = queues.admit_stream_batch(LARGE_BYTES);
        assert!(timeout(100 * MAX_QUEUE_TIME, third_batch).await.is_err());
    }
}
