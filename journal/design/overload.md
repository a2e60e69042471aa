# Overload and failure detection

## Problem

Roles move after about 1 s of silence. The first start of 6,000 nodes (50 machines of 8 cores) never settled, and
1,000 nodes on one busy machine stayed at full CPU for 10 minutes without any load. The counters showed a loop: a
starved node suspects live peers, takes itself for a delegate, and dials the whole fleet, whose handshakes starve
more nodes. The simulator has no CPU model, so thousands of seeds had shown nothing.

What I had, and why it was not enough:

- A clock that leaves out the node's own stalls. It helps a paused node, not one that runs on time while its peers
  and its socket are late.
- Lifeguard's health counter, which added at most 1 s to probes and nothing to link timeouts.

## Changes

- Every timeout grows by 8 times the fourth-highest of the last 16 probe round trips and stalls, up to 10 s.
  Heartbeats carry that slack, so a healthy node is also slower to give up on an overloaded one. The quantile keeps
  a few paused peers from slowing failover.
- Dials between sites come from token buckets, 10 a second.
- Arrivals enter the view in batches of 700 ms; failures still enter at once. Before, a cold start passed through
  dozens of views, each with its own delegates.

| 6,000 nodes, one run each | before | after |
| --- | --- | --- |
| all sites whole | some not in 3 minutes | 21 s |
| failed links and dials | 10.0 million, on the 3,041 nodes that answered | 20 |
| suspicions | 3.5 million | 109 |

The changes landed together, so I do not know the share of each.

## Cost

Slack delays real failover, and takes about 12 s to drain after an overload. It also kept alive a link whose stream
was stuck behind retransmissions while its heartbeats passed (simulator seed 409). A link is now replaced when its
live stream makes no progress for 10 s.

## The heal after five minutes

6,000 nodes failed a 300 s cut of 2,000 (afac2dc): p99 36 s, and 44 of 4,600 episodes were not listed at the end. A
60 s cut had passed. 7c1aef3 removed repeated work (notices checked twice, owners deciding what was decided), but left the
cause.

The cause showed in a model that fits one machine: all 55 sites, with 3 nodes a vessel and 16 a port, each node at 17 times
the matching rate. `hmesh bench all --rate 56 --match-percent 100 --batch-ms 200 --attack-rate 10 --duration-s 400 --cut-s
300`. Each turn of the event loop read 32 datagrams, and then did a slice of every kind of deferred work, and handled each
backlog message on arrival. So probes waited in the socket behind the backlog, delegates were suspected, and about 200
nodes took the role of 45. Slack came too late, because the lightly loaded nodes that did the suspecting saw no delay.

Now a backlog message waits in a queue, unacknowledged, and a turn reads 256 datagrams and does one slice. The pause after a
slice is four times its excess over 8 ms of wall time, which measures contention at once and costs nothing on an idle host.
The same commit cut the backlog window to 128 KiB, and resumes a long gap in a feed from the index instead of the logs.

| one run each, same seed | 3c51a29 | b33a639 |
| --- | --- | --- |
| p99 of all episodes; of those in the minute after the heal | 47 s; 62 s | 1.2 s; 1.3 s |
| last waiting verdict; last late alert | 28 s; 106 s | 8.7 s; 38 s |
| most partitions owned (3,072 needed); most links | 16,053; 22,146 | 6,392; 8,321 |
| suspicions in the worst 5 s | 1,104 | 31 |

Both runs saturated their cores at the heal, but the first had 14, four of them shared with another run, and the second 18.

At 1,000 nodes on one machine, the heal still saturates the host for about 20 s. I expected the late verdicts, which every node
checks and stores, to be most of that, and paced them outside the core. The acknowledgement p99 stayed above 2 s (2.9 s
before with a 300 s cut, 2.4 s after with 200 s). A profile then put them at 12% of the CPU time, in a flat profile.

The causes were found later: see [the shared disk](shared-disk.md).
