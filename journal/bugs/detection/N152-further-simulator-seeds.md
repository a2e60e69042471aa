# N152: four of 250 seeds from 3000 on break a promise
- Class: W
- State: open
- Found by: the simulator, default features, on a build of the leaves shortly after a784b4a7
- Test: none. The seeds depend on timing
- Cost: none, since nothing has changed
- Remaining: two false alerts by node under overload, an unverified or missing alert after a revocation, and a wrong `retroactive` flag

| seed | violation | without leaves | what is known |
| --- | --- | --- | --- |
| 3007 | P1, a false alert by node | passes | The flooded node with every event seemed unreachable, so its withheld copies were not asked for. Two stutter faults were active in the fleet |
| 3205 | P1, a false alert by node | fails | The node with every event was saturated. The vessel lost its uplink during the request for copies, and the optional step to the owner ended |
| 3090 | P5, the console has no verified alert | fails | The decider was revoked while the console was cut off, under a short retention period. Not traced |
| 3047 | an alert lacks `retroactive` | fails | Not traced |
