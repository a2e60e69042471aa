# N43: a site of 1,000 nodes on one saturated host does not settle
- Class: H
- State: open
- Found by: a run on real processes
- Test: none. The simulator and the harness charge no CPU for probes
- Cost: none
- Remaining: the checks that follow a suspicion no longer need [key exchanges](../../design/linear-membership.md#cuts-and-heals), and that was not enough. With leaves, on an idle machine, three starts of 1,000 nodes were ready after 39 s, after 65 s and then stalled, and not within 130 s. None was profiled
- Workaround: keep a site to the supported 500 nodes

See [linear membership](../../design/linear-membership.md#results).

The three starts with leaves ran on one machine of 32 cores.
