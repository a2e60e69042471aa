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
