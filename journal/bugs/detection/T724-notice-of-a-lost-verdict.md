# T724: a vessel never lists an alert whose verdict has survived only as another vessel's notice
- Class: L
- State: fixed
- Found by: a model that ran the checker of requests on release 0.2.2, with four vessels of two nodes: 1 of 3,155 checks
- Test: `crates/hmesh-proto/src/tests/notices.rs`: `a_vessel_lists_the_alerts_that_have_survived_only_as_the_notices_of_another_vessel`
- Rerun: that test fails without the fix. The checker's run depends on timing, and was not repeated with the same faults
- Cost: for an alert of several vessels, about 40 bytes ashore for each pair of them. A vessel's new first mirror reads its notices once, 512 a second

A ring owner on the small side of a cut decided an episode of two vessels, and lost its disk 2 s later. One notice had been logged. The console got the alert from it, and it cancelled
every later decision. But [T18](T18-lost-notice.md)'s repetition of notices reads only the verdict logs of shore sites, so the other vessel never got one.

The first holder of a vessel now does the same with that vessel's notices.
