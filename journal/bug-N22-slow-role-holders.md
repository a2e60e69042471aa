# N22: slow role holders keep their roles
- Class: P
- State: open
- Found by: a tester of 0.2.3, a model
- Test: none. `hmesh bench slow` injects the fault. The simulator's `SlowProcessor` is left out of the random seeds, because they would break P2
- Cost: none
- Remaining: a role holder that is slow, but still answers its probes, delays its site's alerts by up to a minute. None is lost

The role holders of a vessel were stopped for 0.3 s at a time. That is too short for the failure detector, so they kept their roles. With 10% of the lines matching, the vessel's alerts took up to 53 s on release 0.2.3.

Since [N8](bug-N8-replication-without-backpressure.md)'s fix, a slow tree root also slows the inputs of its site's busy nodes. No fix was attempted. The intended one ranks a holder by the delay that it delivers.
