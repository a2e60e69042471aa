# N82: a vessel's scores stay unavailable after a refill of a revoked key's log
- Class: P
- State: open
- Found by: the simulator, default seed 59, on 80cf894 with the fixes of S10, S11, N61, N63 and N64
- Test: none. The seed passes on 80cf894, whose timing differs
- Cost: none, since nothing has changed
- Remaining: the gateway answered no score for the last 57 s of the run

Both nodes of a vessel lose their disks at 79 s. At 102 s the site's authority is revoked with its history kept, and one node is enrolled again. At 120 s a mirror refills the vessel with 155 entries of the revoked key.
The gateway withdraws those from 118 on as refused, and requests the log's three chunks again. The cause is not established. The refill probably keeps awaiting a part of that log.
