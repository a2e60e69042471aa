# N65: in the simulator, the p99 of alerts in a site or just after a fault can exceed 5 s
- Class: P
- State: open
- Found by: the simulator
- Test: the expected failure `an_alert_by_node_is_timely_after_a_slow_member_has_stopped`. `cargo run --profile simulation -p hmesh-sim --example simulate -- --count 2000` printed "P2 is broken"
- Cost: none, since nothing has changed
- Remaining: those classes can exceed the 5 s of P2. None is lost

| seeds | build | p99 near a fault, s |
| --- | --- | --- |
| 300 default | 55e724c, before the protocol changes of 0.3.1 | 5.8 |
| 2,000 default | with the feature `saturation` | 6.3, and 5.4 in a site |
| 400 default, from 5000 | f83bfa1a | 4.0 |
| 60 default, without copied floods and bursts | f83bfa1a, with shadow mode; without | 6.5; 3.3 |
| 20 `large` | with [linear membership](../../design/linear-membership.md) and shadow mode | 7.1, of 145 samples |
| 60 default | just before a177f6a0 | 4.8 |

Bursts of true episodes on one vessel dominated the one seed that was traced (58). Seed 20 shows two successive waits for copies in a one-way cut.
Whether hearsay about members adds to the delay of `large` was not determined.

With leaves, the p99 near a fault was 6.3 s in 400 default seeds, and 3.9 s in 200 seeds with 15 of the features, `holder-loss` among them. Ten late alerts were traced, and all but one ([N151](N151-verdicts-wait-on-a-thin-link.md))
were by node and awaited copies. In several, an optional step to another site or an owner was extended, because its link flapped or was cut in one direction, or the peer had just restarted.
In one, a required step waited until the report of a site that had died was stale. Both waits prevent false alerts, so neither is shortened.
In 250 further default seeds with leaves, from 3000, the p99 was 8.1 s near a fault and 7.6 s in a site. Those were not traced.

## Four slow alerts in the 60 seeds of `random_faults_break_no_promise`

Before 0.3.3 that test failed with a p99 of 5.6 s over a satellite and 6.4 s near a fault. Two fixes brought those to 4.1 and 4.7 s. Each class has exactly as many slow alerts left as its p99 permits.
The fixes ran only against these seeds and `false_alerts`, and the commits that exposed the causes were not bisected.

| seed | slowest alert of 0.3.2, s | before, s | cause | change |
| --- | --- | --- | --- | --- |
| 10 | 3.0 | 6.4 | A demoted gateway's queued preview shared a 64 kbit/s link with its successor for 7 s. An ended upload closed its link only above 48 kB, which assumes 512 kbit/s | the limit is a second of the measured rate, from 12 to 48 kB: 3.2 s |
| 14 | 3.6 | 7.1 | A restarted owner awaited two dead ports for its first 7 s. The vessel awaited that owner, which answered its pings | a delegate stops waiting for a port with servers once its dials have failed: under 5 s |
| 23 | 7.3 | 7.1 | The only port lost its disk, and the gateway crashed before the answer arrived | none |
| 44 | 5.9 | 5.6 | A metered vessel's mirror stopped before it had the facts. The new preview and the request for copies took further round trips | none |

In 600 seeds on 0.3.3, the p99 was 9.7 s inside a site, 6.6 s over a satellite and 9.7 s just after a fault. In 2,000 others, 0.3.2 had 6.6, 8.7 and 7.4 s.
On real processes under dense faults, 33 of 117 alerts with two sources only by node took over 5 s, and up to 26 s.

## The same 60 seeds on 0.3.4

Their p99 exceeded 5 s, so in 0.3.4 that assertion was an expected failure, `the_p99_under_random_faults_is_within_its_limit`, with the same seeds and limit. The checks of every promise on these seeds still applied.
Of about 500 samples, six exceed 5 s, where 0.3.3 had two, and three are allowed. Five await copies.

| seed | 0.3.3 | 0.3.4 | cause |
| --- | --- | --- | --- |
| 23 | 7.1 s | 7.0 s | the only shore node restarts, and the vessel needs 5 s to replace its link |
| 44 | 5.6 s | 5.3 s | a mirror stutters |
| 50, twice | other targets | 6.3 and 8.2 s | the faults aimed at roles hit other hosts. A port's only running node stutters, so it awaits its paused peer until that is dead |
| 21 | other targets | 6.1 s | a port of twelve fails while the gateway is paused |
| 11 | 4.7 s | 7.4 s | a metered vessel of one node restarts with an empty disk, and answers 2.7 s later than it did. Not traced |

A shorter wait for the paused peer would pass seed 50, but permits false alerts under overload, and was not built.

On the new seeds 5000 to 5149 the two releases are level. The p99 of 0.3.3 and 0.3.4 is 3.0 and 3.2 s in a site, 3.9 and 3.2 s ashore, 5.3 s for both by satellite, and 4.9 and 4.5 s just after a fault. Of about 1,450 samples, 12 and 9 exceed 4.5 s.

## 0.3.5 hides some of it, and fixes none

The same 60 seeds now have a p99 of 4.1 s near a fault, so `the_p99_under_random_faults_is_within_its_limit` is an ordinary test again. Only seeds 23 (7.0 s) and 11 (5.7 s) exceed 5 s.
No wait for copies has changed, so another change of timing can bring the others back.

The directed test also stopped failing for a few commits. With ten times of the pause, 500 ms apart, its alert takes 3.4 to 6.2 s, and three exceed 5 s. It now runs all ten; the first is the former case.

On seeds 910000 to 910059 the p99 near a fault was 7.2 s on 0.3.4, 15.0 s with [the postponed history](../../design/mirror-history.md), and 9.2 s after its removal. It is the fifth slowest of about 460 samples.

| seed | with the postponement | cause |
| --- | --- | --- |
| 910006 | 21.6 s | the faults aimed at roles hit other hosts than on 0.3.4. One node of a port of two stutters and the other crashes, as in seed 50, and the survivor gives its peer up only after 18 s. After the removal the faults hit other hosts again, and the alert is timely |
| 910002 | 15.0 s | a required step awaits a port whose only routed node has been killed. 0.3.4 and the build after the removal wait as long (15.2 and 15.4 s), but take no sample of that episode; why not was not traced |

On the new seeds 920000 to 920099, 0.3.4 and the build after the removal are level. Their p99 is 5.9 and 5.8 s in a site, 3.7 and 3.2 s ashore, 6.5 and 6.0 s by satellite, and 6.5 and 6.0 s near a fault.
One seed fails on the new build: [V152](V152-verdicts-skip-the-only-open-node.md).
