# N241: in the dense fleet the open nodes saturate, and alerts are minutes late
- Class: P
- State: partly fixed
- Found by: [a run of 5,999 nodes on 120 machines](../../measurements/dense-and-wide-fleets.md)
- Test: none. It needs hundreds of cores, and the simulator does not model CPU time
- Cost: see the entries that [the measurements](../../measurements/dense-fleet-0.3.5.md) name
- Remaining: on 0.3.5 all 62,058 episodes of 6,000 nodes arrive, but the p99 is 21 s, and the last late alert comes 156 s after the heal. With 575 nodes these are 1.6 and 37 s

Three minutes after the load, the three open nodes of nearly every port still used a full core each, which is the limit of the protocol's thread. The machines as a whole were 36% idle after the heal.
During the load each of them sent 25 to 40 Mbit/s. No profile was taken.

The fleet had 6,000 nodes at 10% matching, and the load lasted 220 s. The unlisted episodes are 45% of all.

The windows and the rule for roles of 0.3.4 ended the collapse without faults, and the changes of 0.3.5 with them. [The measurements](../../measurements/dense-fleet-0.3.5.md) have each step.
