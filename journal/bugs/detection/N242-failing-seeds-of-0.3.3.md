# N242: six new seeds break a promise on 0.3.3
- Class: W
- State: partly fixed
- Found by: the simulator on ddb0ecf6: `--seed 20000 --count 600`, and `copies --seed 1000 --count 120`
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: the expected failure `a_restart_raises_no_episode_that_was_given_up_as_expired`, `events_that_a_node_did_not_record_make_no_stream_ordered`; `crates/hmesh-sim/tests/simulation/false_alerts.rs`: the expected failure `no_site_is_left_out_of_a_request_for_copies_in_a_failover`
- Cost: none
- Remaining: the three seeds of `copies` with false alerts by node, seed 20081 with a late alert, and seed 20217 with a late finding

| seed | violation |
| --- | --- |
| `copies` 1050, 1058, 1077 | P1: one node is the source of all the evidence |
| 20078 | P1: the same, and that node is the decider |
| 20081 | an episode of a lowered threshold first alerts 20 s after the fleet has converged |
| 20217 | P2: an alert across a satellite takes 53 s, and a finding 68 s |

The p99 of the 600 seeds is 9.7 s in a site, 4.5 s across shore sites, 6.6 s over a satellite and 9.7 s near a fault. In 2,000 other seeds, 0.3.2 had 6.6, 4.4, 8.7 and 7.4 s, and 14 failed seeds.
So the wider requests for copies may have lengthened the tail inside a site. The two releases were not run on the same seeds.

| seed | cause |
| --- | --- |
| 20078 | a bug of the check, [N140](N140-copies-of-events-that-no-rule-recorded.md). Fixed |
| 20081 | deciders that [did not know the time](../../design/deferred-candidates.md#a-decider-that-does-not-know-the-time). Partly fixed: the time of a member can still be up to 10 minutes behind |
| `copies` 1050 | the shore answers for a vessel whose mirror has just failed. Inferred, and probably [N161](N161-mirror-answers-before-its-backlog.md) |
| `copies` 1058 | after a one-way cut, a new owner gives a site up as silent after 248 ms, and does not ask the vessel with the originals |
| `copies` 1077 | a node of a vessel that has restarted takes the owner for unreachable without a probe |

The seeds that fail on 0.3.4 are in [V125](V125-missed-episode-of-two-vessels.md) and [V127](V127-untraced-seeds-of-0.3.4.md).

The fix for the seeds of `copies` is that only a site's own node may say that it has no copies, and that only unanswered probes exclude a site. It costs each witness by node a satellite round trip, and is not built.
