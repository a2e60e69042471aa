# N41: after a pack raises a threshold, a replay of a vessel's flood alerts
- Class: W
- State: open
- Found by: a tester of 0.3, a model, in 5 of 5 runs on real processes
- Test: none
- Cost: none
- Remaining: a false alert by node, without any fault. The console marks it `single_source` afterwards

A vessel's node had a flood, and a pack raised a threshold from 6 to 300. A port node got 8 of those events again 14 or 45 s later, and the ring alerted after about 12 s.

The witness has hundreds of the flood's events, so the answers to its [request for copies](asking-for-copies.md) take up to 119 kB. The uplink then fails, and the request counts as answered, as in [S8](bug-S8-uplink-change-ends-request-for-copies.md).

A fix that left the witness's own entries out of the answer passed the tester's check once. It was part of [N24](bug-N24-single-source-that-lacks-withheld-events.md)'s attempt, which was not merged because a default seed of the simulator failed with it.
