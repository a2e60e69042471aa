# The tree and the logs that it carries

## Problem

Every node of a site must hold every contribution: 833 a second in a 250-node port, from about 550 commits, each
with a 64-byte signature. A node has 1% of a core for everything.

## Choices made by arithmetic, not built both ways

- **A computed tree**, because a pruned shared tree does not settle when every node sends. A child dials its parent
  and subscribes both ways. A parent always precedes its child in hash order, so differing views cannot form a
  lasting cycle.
- **Pending positions instead of queued records.** A link remembers which entries it owes, and reads them with the
  latest head when it has room. Heads coalesce, a paused peer costs no buffer, and the tree, grafts, catch-up, the
  uplink, mirrors and the console share one code path.
- **Summaries every 2 s, not 250 ms.** Tree links are reliable streams that start with an exchange of coverage, so
  a changed tree repairs itself. The lazy path is left with split views, lying relays and disk damage.
- **The own log is the WAL.** A commit signs the chunk's head, so recovery has nothing to publish again.
- **64 entries a chunk, not 256.** A receiver takes a chunk only from its start. With 256, a vessel that reconnects
  must send about 83 KB of open chunks before its first live entry: 10 s at 64 kbit/s.
- **Lazy signature checks.** A node checks about 30 heads a second (measured) of the 550 that are signed.
- **Urgency as a loan.** A significant contribution may run four lingers ahead of a link's pace, and later messages
  wait longer. A separate budget for urgent messages could have more than doubled a small site's packets under a
  scanner.

## Measured: heads were most of the bytes

1,000 nodes on seven 8-core machines, 70 s, one run each.

| | before | heads deferred 4 s outside the core, 200 ms linger there, core decides first, chunk offsets indexed |
| --- | --- | --- |
| node traffic, p99 / max, kbit/s | 4,269 / 6,102 | 2,289 / 3,820 |
| node packets/s, median / p99 | 16.8 / 912 | 14.1 / 731 |
| node CPU, median | 1.67% | 1.41% |
| detection in a site, p50 / p99 | 148 / 271 ms | 109 / 243 ms |

I measured these changes only together. The profile separates one: skipping over length-prefixed entries was 3% of
a node's samples, and left the profile with the offsets. The rest of the profile is flat: Ed25519, allocation and
cache misses, because 143 processes share a machine.

The first run reported one missed episode, completed in a vessel 27 ms before the end. My script stopped that
machine's nodes as soon as its load ended. With a 12 s wait, no steady run has missed one.

## What failed

- A hardening change made nodes refuse unsigned entries of their own site, at the same time as heads became
  deferred. Every test passed, since their sites fit in the core and repair hid the loss. At 6,000 nodes it showed
  as 54 million drops and 35,000 grafts in a minute, with a median of 274 kbit/s a node. Drop counters found it.
- A head sent alone for a full chunk had offset 64, which the wire format reads as the next chunk.
