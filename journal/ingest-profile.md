# Where a node's ingest time goes

## Problem

The goal is three times rsigma's events per CPU second. The first run of `hmesh bench-ingest` gave 6.1 times at 1,000
events a request, but 1.9 at 128 and 1.0 at 33.

## Two faults of the benchmark

- Parsing seemed to cost 500 ns, with UTF-8 validation at 7% of the profile. The lines were scattered heap strings, so
  this was cache misses. From one buffer, as in a request, it is 175 ns.
- The profile showed `accept4` and `shutdown`: the cluster's client opens a connection for each request. With
  keep-alive, the ratios at 128 and 33 were 2.4 and 1.6 (a later run, under different background load).

## Profile

`perf record` of the node, 20 rules. The machine was heavily oversubscribed, which inflates the kernel's share.

| share of samples | JSON, 33 a request | RELP, 128 | JSON, 1,000 a request |
| --- | --- | --- | --- |
| kernel | 51% | 45% | 38% |
| of which fdatasync | 24% | 24% | 13% |
| largest function in user space | 1.8% | 2.4% | 6.8% (the JSON scanner) |

Small batches pay for durability and wake-ups, which rsigma does not have. No function in user space stands out. One
sequential client also gives group commit nothing to merge. Delaying the sync would only slow such a client.

## Tried

| change | result |
| --- | --- |
| the matcher changes in rule-matcher.md | 48% fewer instructions in matching 20 rules; kept |
| parse bodies up to 1 MiB on the event loop, for up to half its time, to save the hand-off to a worker | 704, 820 and 909 thousand events per CPU second, against 735, 862 and 769 (alternating, busy machine). Within the noise, and it takes time from the mesh's timers; dropped |

Not tried: syncing on the event loop. It saves two wake-ups, but a slow disk would then stop the heartbeats.
