# T366: a refill omits a whole log if its last chunk has only expired events
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `a_refill_carries_the_current_evidence_of_a_log_that_ends_with_expired_events`
- Rerun: `refill_old_tail` failed for the tester and passes now
- Cost: for each request, a mirror reads the expired chunks at the end of a requested log, unless their whole segment has expired

The mirror took an old last chunk for an old log, but an import of old events can follow current ones. It now leaves out only the old chunks at the end.
