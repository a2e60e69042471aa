# V96: a root that reaches all leaves but no holder keeps the only copy of its events
- Class: L
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-proto/src/tests/leaves.rs`: `the_events_of_a_root_that_reaches_only_leaves_are_stored_by_the_other_holders`
- Cost: two leaves store the site's new entries while the cut lasts
- Remaining: the later root asks its first two leaves, whether or not they reach the other root. No problem is reported
- Expected failure: `the_events_of_a_root_are_stored_although_the_first_two_leaves_do_not_reach_it`

Indirect probes kept every member alive, so the other holders formed a second tree. The leaves followed both roots and relayed nothing, and the loss of the first root's disk took all 60 of its events.

The root that ranks later now asks two leaves to subscribe to both roots (`site/tree/bridge.rs`).
