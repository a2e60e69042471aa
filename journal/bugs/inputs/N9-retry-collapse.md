# N9: clients that time out and resend get no acknowledgement
- Class: H
- State: fixed
- Found by: a tester of overload, a model
- Test: `crates/hmesh-ingest/src/pipeline/queue.rs`: `large_requests_start_in_order_and_the_rest_is_refused`, `the_work_of_many_small_requests_is_bounded_too`; `crates/hmesh-ingest/src/http/jobs.rs`: `a_job_that_outlasts_two_timeouts_answers_the_third_attempt`; `tests/system/node/http_api.rs`: `a_large_request_is_finished_after_its_client_has_gone`
- Rerun: `check_retry_collapse` had 36 of 56 requests acknowledged after 213 s on 0.2.3, with 247 timeouts. Now all are after 107 s, with none
- Cost: a request that cannot start within 3 s gets 429. A body over 128 KiB is hashed once

Admission counted only memory, and all admitted requests shared the workers, so all finished late together. A client's timeout cancelled its job, and the retry began again. See [the design](../../design/backpressure.md#requests).
