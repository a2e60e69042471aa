# V14: an alert that is marked as single-source raises an unmarked follower
- Class: W
- State: fixed
- Found by: an independent test of 0.3.3 on real processes
- Test: `crates/hmesh-proto/src/tests/alert_evidence.rs`: `an_alert_that_needs_a_marked_alert_is_marked_and_cleared_with_it`
- Cost: a console stores the ids of its marked alerts. For a follower of one, each check fetches the episode's entries from every site

The evidence of an alert has two sources by itself, and nothing passed a mark along a chain. So a login after a false alert raised a verified alert of a higher level.

The console now evaluates a follower of a marked alert without the evidence of marked alerts, and marks it if no episode is left. A change of a mark makes its followers due, so it passes along a whole chain.

Marking every follower of a marked alert would be cheaper. But an episode is decided once, so that would hide a later, real attack in the same window.
