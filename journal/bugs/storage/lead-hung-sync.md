# Lead: a sync that hangs has no timeout
- Class: H
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/read_errors.rs`: `a_sync_that_hangs_fails_its_submissions_until_it_completes`
- Rerun: no check exists
- Cost: a node answers 503 once a sync has taken 30 s

Senders waited without end, and the node kept its roles. After 30 s the sync now counts as failed, until it completes. It was shown only in the unit test.
