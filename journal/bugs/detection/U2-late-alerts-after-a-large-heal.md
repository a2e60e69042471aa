# U2: after a cut of 6,000 nodes, late alerts take up to 168 s
- Class: P
- State: partly fixed
- Found by: the benchmark of release 0.2, run by a model
- Test: none. It needs 6,000 nodes on 72 machines, which CI cannot run. The simulator cannot show it either: the hosts were saturated, and its computation takes no time
- Rerun: it does not show with 1,000 nodes on an idle machine: after a cut of 50 s, the last late alert took 3.6 to 3.9 s ([figures](../../measurements/verification.md))
- Cost: none
- Remaining: after the heal of large split ports on saturated hosts, late alerts exceed P6's 30 s. None is lost

After a cut of 180 s, 157 alerts took over 30 s. Every node of a split port indexes the other side's backlog at once. Of the 32 alerts
that took over 60 s, 27 had evidence in one port, whose open nodes shared a machine that stayed saturated (docs/performance.md).

The causes of [N11](N11-late-alerts-after-a-long-split.md) are fixed, and holders pause less on a saturated host. Every node of a port still indexes the
whole backlog, and 6,000 nodes have not been run since.

On 0.3.0, late alerts took up to 105 s among 6,000 nodes at 1% matching. That run has not been repeated.
