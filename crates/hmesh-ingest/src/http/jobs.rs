//! Large ingest requests run as tasks that outlive their connection. If the client times out, the
//! task finishes anyway, and an identical retry takes its response. So a request is acknowledged
//! even if it needs longer than the client's timeout, and its work is done once.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Duration;

use axum::response::Response;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3;

/// Longer than the backoff of common shippers.
const ABANDONED_JOB_LIFETIME: Duration = Duration::from_secs(600);
/// Bounds the retained responses, each of which is at most about as large as its request.
const MAX_ABANDONED_BYTES: usize = 128 << 20;

/// Identifies the content of a request.
#[derive(Clone, Copy, PartialEq)]
pub struct JobKey {
    hash: u128,
    byte_count: usize,
}

pub struct RequestJobs {
    /// Random, so that log text cannot be chosen to collide.
    seed: u64,
    /// The jobs whose clients have gone, oldest first.
    abandoned: Mutex<VecDeque<(JobKey, Instant, JoinHandle<Response>)>>,
}

/// A job that a client waits for. Dropping it abandons the job.
pub struct AwaitedJob<'a> {
    jobs: &'a RequestJobs,
    key: JobKey,
    task: Option<JoinHandle<Response>>,
}

impl Default for RequestJobs {
    fn default() -> Self {
        Self {
            seed: rand::random(),
            abandoned: Mutex::default(),
        }
    }
}

impl RequestJobs {
    /// `head` is everything besides `body` that affects the result.
    pub fn compute_key(&self, head: impl Hash, body: &[u8]) -> JobKey {
        let mut hasher = Xxh3::with_seed(self.seed);
        head.hash(&mut hasher);
        hasher.update(body);
        JobKey {
            hash: hasher.digest128(),
            byte_count: body.len(),
        }
    }

    pub fn start_job(
        &self,
        key: JobKey,
        job: impl Future<Output = Response> + Send + 'static,
    ) -> AwaitedJob<'_> {
        AwaitedJob {
            jobs: self,
            key,
            task: Some(tokio::spawn(job)),
        }
    }

    /// Takes over the abandoned job of `key`, whether it is running or finished.
    pub fn resume_job(&self, key: JobKey) -> Option<AwaitedJob<'_>> {
        let mut abandoned = self.abandoned.lock();
        abandoned.retain(|(_, abandoned_at, _)| abandoned_at.elapsed() < ABANDONED_JOB_LIFETIME);
        let index = abandoned.iter().position(|(other, ..)| *other == key)?;
        Some(AwaitedJob {
            jobs: self,
            key,
            task: abandoned.remove(index).map(|(.., task)| task),
        })
    }
}

impl AwaitedJob<'_> {
    pub async fn wait_for_response(mut self) -> Response {
        let result = self
            .task
            .as_mut()
            .expect("only this method takes the task")
            .await;
        self.task = None;
        result.expect("an ingest job panicked")
    }
}

impl Drop for AwaitedJob<'_> {
    fn drop(&mut self) {
        let Some(task) = self.task.take() else {
            return;
        };
        let mut abandoned = self.jobs.abandoned.lock();
        abandoned.push_back((self.key, Instant::now(), task));
        let mut total_bytes: usize = abandoned.iter().map(|(key, ..)| key.byte_count).sum();
        while let Some((key, ..)) = abandoned.pop_front_if(|_| total_bytes > MAX_ABANDONED_BYTES) {
            total_bytes -= key.byte_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use axum::response::IntoResponse;
    use tokio::time::{sleep, timeout};

    use super::*;

    const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);

    fn start_slow_job(jobs: &RequestJobs, key: JobKey) -> AwaitedJob<'_> {
        jobs.start_job(key, async {
            sleep(Duration::from_secs(70)).await;
            StatusCode::OK.into_response()
        })
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_that_outlasts_two_timeouts_answers_the_third_attempt() {
        let jobs = RequestJobs::default();
        let key = jobs.compute_key("/v1/events", b"lines");
        let mut job = start_slow_job(&jobs, key);
        // An identical request of a second client is its own job.
        assert!(jobs.resume_job(key).is_none());
        for _ in 0..2 {
            assert!(
                timeout(CLIENT_TIMEOUT, job.wait_for_response())
                    .await
                    .is_err()
            );
            for (head, body) in [
                ("/v1/events?time_zone=UTC", b"lines"),
                ("/v1/events", b"Lines"),
            ] {
                assert!(jobs.resume_job(jobs.compute_key(head, body)).is_none());
            }
            job = jobs.resume_job(key).unwrap();
        }
        let response = timeout(CLIENT_TIMEOUT, job.wait_for_response()).await;
        assert_eq!(response.unwrap().status(), StatusCode::OK);
        assert!(jobs.resume_job(key).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn abandoned_jobs_are_bounded_in_size_and_age() {
        let jobs = RequestJobs::default();
        let byte_count = MAX_ABANDONED_BYTES / 2;
        let keys = [0, 1, 2].map(|hash| JobKey { hash, byte_count });
        keys.iter()
            .for_each(|key| drop(start_slow_job(&jobs, *key)));
        assert_eq!(
            keys.map(|key| jobs.resume_job(key).is_some()),
            [false, true, true]
        );
        sleep(ABANDONED_JOB_LIFETIME).await;
        assert!(jobs.resume_job(keys[2]).is_none());
    }
}
