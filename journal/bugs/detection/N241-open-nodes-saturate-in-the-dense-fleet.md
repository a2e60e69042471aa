# N241: in the dense fleet the open nodes saturate, and alerts are minutes late
- Class: P
- State: open
- Found by: [a run of 5,999 nodes on 120 machines](../../measurements/dense-and-wide-fleets.md)
- Test: none. It needs hundreds of cores, and the simulator does not model CPU time
- Cost: none, since nothing has changed
- Remaining: 27,686 of 62,063 episodes were not listed 180 s after the load. Whether all of them arrive in the end is not known

Three minutes after the load, the three open nodes of nearly every port still used a full core each, which is the limit of the protocol's thread. The machines as a whole were 36% idle after the heal.
During the load each of them sent 25 to 40 Mbit/s. No profile was taken.

The fleet had 6,000 nodes at 10% matching, and the load lasted 220 s. The unlisted episodes are 45% of all.
