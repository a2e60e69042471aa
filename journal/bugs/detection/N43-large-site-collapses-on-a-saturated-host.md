# N43: a site of 1,000 nodes on one saturated host does not settle
- Class: H
- State: open
- Found by: a run on real processes
- Test: none. The simulator and the harness charge no CPU for probes
- Cost: none
- Remaining: if the site's nodes lack CPU at their start, false suspicions can keep the host saturated. The checks that follow one no longer need [key exchanges](../../design/linear-membership.md#cuts-and-heals), but that is measured only in the harness. The largest site that has started on real processes since the change has 400 nodes

See [linear membership](../../design/linear-membership.md#results).
