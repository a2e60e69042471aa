# K52: a compromised node delays decisions without bound, and hides episodes with copies
- Class: S
- State: a limit
- Found by: a model that read the documents of release 0.1
- Test: `crates/hmesh-proto/src/tests/copies.rs`: `signed_copies_hide_an_episode_without_two_hosts_only_until_their_node_is_revoked`; `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_feigned_backlog_delays_a_decision_by_at_most_the_wait`
- Cost: none
- Remaining: a compromised node can hide an episode whose events name no two hosts, by signing copies of all of them first. Revoking it with its history raises the alert

The two histories are at the end of this file. Copies that are signed after the decision can only mark the alert.

## Until 0.2.3

Release 0.2 removed the copy lookups, whose refusals restarted a timeout. A feigned backlog now delays a decision by at most 30 s, or 50 s
outside the core. Events of two hosts are two sources whoever holds copies.

The rest has no fix. Let A acknowledge events 1 and 2, and B event 3, with no two hosts among them. In one execution, the honest node C has
received all three a moment earlier, because one host logs to C, and to A and B through a load balancer. P1 forbids an alert. In another, the events
reach only A and B, and the compromised node C, whose owner has sent them, signs the same three entries at the same times. P6 needs an alert.
Every node but C receives the same inputs in both.
