# K52: a compromised node delays decisions without bound, and hides episodes with copies
- Class: S
- State: partly fixed
- Found by: a model that read the documents of release 0.1
- Test: `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_feigned_backlog_delays_a_decision_by_at_most_the_wait`; expected to fail: `copies.rs`: `signed_copies_hide_no_episode_of_events_without_a_host`
- Rerun: none; it has no check
- Cost: after the bounded wait, a copy can pass for a second source (T76)
- Remaining: until it is revoked, a compromised node can hide an episode whose events name no two hosts, by signing copies of all of them first

Release 0.2 removed the copy lookups, whose refusals restarted a timeout. A feigned backlog now delays a decision by at most 30 s, or 50 s
outside the core. Events of two hosts are two sources whoever holds copies.

The rest has no fix. Let A acknowledge events 1 and 2, and B event 3, with no two hosts among them. In one execution, the honest node C has
received all three a moment earlier, because one host logs to C, and to A and B through a load balancer. P1 forbids an alert. In another, the events
reach only A and B, and the compromised node C, whose owner has sent them, signs the same three entries at the same times. P6 needs an alert.
Every node but C receives the same inputs in both.
