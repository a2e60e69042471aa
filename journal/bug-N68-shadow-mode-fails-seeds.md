# N68: shadow mode fails a few simulator seeds
- Class: P
- State: open
- Found by: the simulator
- Test: none
- Cost: none, since nothing has changed
- Remaining: the [ring on summaries](summaries.md) does not confirm every verdict, and its messages may delay simulated alerts. Nodes do not run it

On f83bfa1a, default seeds 5037 and 5141 break the invariant that each verdict of the ring is a watched candidate of the summaries. On 193ab0a8, seed 139 has an alert of 22 s
over a link of 256 kbit/s, and passes with `--shadow off`. None was traced.
