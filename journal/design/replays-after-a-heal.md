# Replays after a heal

## Problem

In the dense fleet on 0.3.4 (575 nodes, a cut of 180 s, one run), some senders were unacknowledged until 77 s after the heal, and the open nodes were saturated for 70 s.
I expected the heal's backlogs to be the cause. The counters of each site showed another one.

The load sends the events of the cut again, within 10 s, to each node that was cut off, as shippers do. A port's submissions rose from 9,000 to as many as 115,000 a second.
An origin's repeat filter should make that free for the site, but held only the last 28,672 to 57,344 entries, and a node had logged about 65,000 during the cut.
Each miss is logged again and evicts further entries. The ports' holders indexed five to eight times their usual rate, for which the origins' [windows](backpressure.md) make the inputs wait.
About 8 of the run's 43 million observations were replays, and the leaves' counters show that most were logged again.

That fleet has a tenth of the nodes, each with ten times the matching events. At 6,000 nodes the filter would cover 13 minutes of an average node, but only seconds of a firewall's collector.

The limit: a repeat costs its origin the parsing and a share of one chunk's check, and no other node anything.

## Options

Only the last was built.

| option | problem |
| --- | --- |
| a larger table on every node | a quiet leaf would pay for a busy one's memory after some days |
| search the stored chunks by event time | one host with a wrong clock widens the times of every chunk, and each new event then reads them |
| 22 bits of hash and a chunk in 4 bytes | 0.7% of the lookups in each generation would read and check a chunk for nothing |
| **keep full generations for 10 minutes** | chosen |

A full generation becomes a sorted array of 6 bytes an entry, with 32 bits of hash. A collision only costs a read, because the entry is compared with its stored copy anyway.
A generation knows its event times, so a new event mostly searches none. There are at most 32, and always the last one. A restart recovers the entries of 10 minutes, up to 2,048 chunks.

## Gain

Six ports of one node at 1,300 events a second, one of them cut off for 50 s, on 0.3.4 without and with this change and the first version of [the postponed history](mirror-history.md). Two runs each, with no wrong alert:

| | without | with |
| --- | --- | --- |
| facts indexed in the run, millions | 8.71, 8.34 | 7.15, 7.67 |
| acknowledgement p99, s | 2.0, 4.5 | 6.4, 1.8 |

The host was saturated by other work, and the times followed the cores that a run had, not its build. So only the counts mean something. The replay has about 0.8 million facts in its three copies.
In the dense fleet each has nine or ten. The gain there was not measured by itself.

## Cost

By arithmetic: the filter takes 0.4 MB instead of 0.7 MB below 48 entries a second, 1.7 MB at 360, and at most 6.4 MB. A busy node checks up to 2,048 signatures at its start, instead of 224.

## What remains

A replay at another node of the site is logged again, and must be: that node's copy matters to the test of two sources. So is one from over 10 minutes ago on a busy node.
