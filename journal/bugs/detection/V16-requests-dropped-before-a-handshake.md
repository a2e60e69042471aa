# V16: requests for copies are dropped before a handshake, and never sent again
- Class: P
- State: fixed
- Found by: a review of 0.3.3
- Test: `crates/hmesh-proto/src/tests/copies.rs`: `a_burst_of_requests_reaches_a_member_that_had_no_link`
- Cost: none

A link keeps 65 messages until its handshake ends, and a step never sends twice on one link. So a burst of requests to a member without a link waited 27 s for its tasks to end.

A step now keeps its request while that queue is full, and sends it at the next reconciliation.
