# N152: four of 250 seeds from 3000 on break a promise
- Class: W
- State: open
- Found by: the simulator, default features, on a build of the leaves shortly after a784b4a7
- Test: none. The seeds depend on timing
- Cost: none, since nothing has changed
- Remaining: an unverified or missing alert after a revocation, in seed 3090, which passes on 0.3.2 and is not traced

| seed | violation | without leaves | what is known |
| --- | --- | --- | --- |
| 3007 | P1, a false alert by node | passes | The flooded node with every event seemed unreachable, so its withheld copies were not asked for. Two stutter faults were active in the fleet |
| 3205 | P1, a false alert by node | fails | The node with every event was saturated. The vessel lost its uplink during the request for copies, and the optional step to the owner ended |
| 3090 | P5, the console has no verified alert | fails | The decider was revoked while the console was cut off, under a short retention period. Not traced |
| 3047 | an alert lacks `retroactive` | fails | This is [N101](N101-unknown-pack-clears-retroactive.md), which is fixed |

Seeds 3007 and 3205 have the causes of [N102](N102-saturated-site-looks-cut-off.md), which is fixed. Both already passed on 0.3.2.
