# N242: six new seeds break a promise on 0.3.3
- Class: W
- State: open
- Found by: the simulator on ddb0ecf6: `--seed 20000 --count 600`, and `copies --seed 1000 --count 120`
- Test: none but these seeds
- Cost: none, since nothing has changed
- Remaining: four seeds with false alerts by node, and two with late alerts or findings. None is traced, and some may be N81, N160 or N161

| seed | violation |
| --- | --- |
| `copies` 1050, 1058, 1077 | P1: one node is the source of all the evidence |
| 20078 | P1: the same, and that node is the decider |
| 20081 | an episode of a lowered threshold first alerts 20 s after the fleet has converged |
| 20217 | P2: an alert across a satellite takes 53 s, and a finding 68 s |

The p99 of the 600 seeds is 9.7 s in a site, 4.5 s across shore sites, 6.6 s over a satellite and 9.7 s near a fault. In 2,000 other seeds, 0.3.2 had 6.6, 4.4, 8.7 and 7.4 s, and 14 failed seeds.
So the wider requests for copies may have lengthened the tail inside a site. The two releases were not run on the same seeds.
