# N83: a request for copies took 5.7 s while a link was flapping
- Class: P
- State: open
- Found by: the simulator, default seed 80, on 80cf894 with the fixes of S10, S11, N61, N63 and N64
- Test: none
- Cost: none, since nothing has changed
- Remaining: an alert by node between two shore sites took 5,736 ms, against 2,730 ms on 80cf894. It is the only one of 84 such alerts in 100 seeds above 2 s, and so their p99

A third site's link failed every 1 to 3 s, and another cut began during the request. The owner spent the whole time in `awaiting_copies`. Which step it awaited is not established.
