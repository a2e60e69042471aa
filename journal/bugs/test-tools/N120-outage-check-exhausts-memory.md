# N120: the outage benchmark exhausts the machine's memory after a long production run
- Class: P
- State: open
- Found by: `hmesh bench outage --workload production --nodes 2 --outage-minutes 1440 --shore-load-nodes 6 --duration-s 70`
- Test: none; the run takes 12 minutes
- Cost: none yet

The process printed its last row of progress, and then grew to 74 GB until the kernel killed it. The nodes had stayed under 210 MB each. The next step is the
oracle's check, whose passes should take about 6 GB. A run of 140 minutes finishes. The cause has not been traced, and it was not tried on release 0.2.3.
