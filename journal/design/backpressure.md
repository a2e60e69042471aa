# Backpressure

Two checks of release 0.2.3 failed without any fault, by load alone: [N8](../bugs/network/N8-replication-without-backpressure.md) and [N9](../bugs/inputs/N9-retry-collapse.md). All runs
below were on a shared host with a load average of 20 to 50 on 32 cores, once each. 0.2.3 was a release build and the new code a debug build, so rates do not compare.

## Replication

P4 promises two more copies 5 s after an acknowledgement. An origin with a core of its own outran peers that shared one.

| check, 40 s of load | 0.2.3 | now |
| --- | --- | --- |
| three busy loops beside the peers, one disk lost | 28 of 228 requests lost, up to 56 s old | 0 of 66 |
| one busy loop, two disks lost | not run | 0 of 119 |
| the same on a vessel | not run | 0 of 220 |

The options, of which only the last was built:

| option | problem |
| --- | --- |
| acknowledge only after two peers | adds the tree's delay to every request, and a failover to the p99 |
| use the links' byte acknowledgements | they show one hop. A leaf learns about one peer, and a relay takes entries faster than it passes them on |
| refuse when entries of 2 s ago are unconfirmed | an origin that is ten times faster has by then queued 20 s of its peers' work |
| a window of unconfirmed entries, sized by the peers' measured rate, with that age limit too | chosen. The age limit covers many moderate origins, none of which fills its window |

- **Peers confirm what they hold, not what they have synced.** Waiting for the replicas' sync, every 2 s, would need a window of 4 s of work, and forcing one would store a head
  for each origin and request. A copy in a peer's memory survives the loss of other disks, and is synced within 2.5 s. A peer whose disk fails says so.
- **Only a busy origin asks.** P9 has a margin of under one packet a second, so below 32 entries a second, and 2,000 for the site, nothing is sent.
- **Three peers are asked and two needed,** so one slow peer costs nothing in a site of four or more, unless it is the root.
- **Only an answer proves lag.** The age limit applies to what a peer has reported missing, so a cut-off node below 2,000 entries a second never pauses.
- **A stuck peer** that answers and receives nothing is dropped after 3 s. One that confirms an entry at a time would escape that, so 512 entries pass every 4 s in any case.

A wrong guess: the first version asked only the members that the view listed as responsive, and passed the checks on real processes. The simulator's new slow processor
then lost acknowledged events. Overloaded peers were *suspected* for 2 s, the window had nobody to wait for, and 25,000 entries passed. A suspect now stays until it has sent
nothing at all for 2 s, plus up to 2 s of the links' slack. Without that cap, a paused peer of an overloaded site delayed a small request by 7.5 s.

With six saturated TCP connections and slow peers, the origin ran at about 10,000 entries a second, and small HTTP requests took up to 2.5 s. What it acknowledged during
a cut is a backlog afterwards, which the window does not count. That drained at about a fifth of the live rate while the overload lasted.

Not built: a direct subscription around a slow root. It is mutual and carries the whole site, so 250 throttled origins would each add a copy of the site's traffic to
the core. The lazy repair still grafts after 1.7 s. The remedy is to rank a slow node last.

Syslog over UDP waits like the other inputs, and drops when its queue is full. Exempting it would let unacknowledged lines keep the window full, and stop all acknowledged ones.

## Requests

56 clients sent 1 MiB of failed logins each to one core, with a timeout of 30 s.

| | 0.2.3 | now |
| --- | --- | --- |
| acknowledged | 36 after 213 s | 56 after 107 s |
| timeouts; answers of 429 | 247; 0 | 0; 882 |
| stored at the peer | 1,671 MB | 427 MB |

- **Three queues:** small requests, large requests, and large batches of connections and files. In one queue, the connections, which cannot be refused, would keep it over
  3 s long, and every request would get 429.
- **The estimate only refuses early.** A matching byte costs about a hundred times as much as another, so an estimate from past requests is wrong when the traffic changes. The
  limit of 3 s on the wait is what bounds the queue. Small requests have no estimate, because their time is the sync's and says nothing about their bytes.
- **Finishing an abandoned job is not enough.** If one request needs longer than the client's timeout, as 16 MiB of matches do behind slow peers, no attempt is ever
  acknowledged. So an identical retry takes over the running or finished job. Only an *abandoned* job is shared: two live clients with equal bodies both do their work.
