# T169: an emptied vessel does not list an alert that only the ring could decide
- Class: P
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `an_emptied_vessel_lists_the_alert_of_its_own_evidence`
- Rerun: `wiped_vessel_lists_alert` listed 0 of 20 on 0.2.0, and lists 20 of 20
- Cost: as T74

Notices are sent only for verdicts of several sites, because a vessel decides its own episodes. An emptied one lacked the evidence.

It is now [refilled](../rules/T74-emptied-vessel-site-local-episodes.md), and so decides them.
