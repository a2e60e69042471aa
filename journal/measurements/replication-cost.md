# The cost of replicating a contribution

## Problem

Every node of a site verifies, stores and indexes all of the site's contributions. With 10% of events matching, that is
8,300 a second in a site of 250, and the median node used 4.7% of a core. A fleet of 1,000 on 32 cores needed about
40% less. The profile was flat, and signatures were its largest part.

## Result

The cut is about a quarter, so the goal is missed. All runs are `hmesh bench steady --attack-rate 1` with one site,
under `perf record`, on a shared AMD EPYC VM. One binary's median varied from 2.58 to 3.00% between runs.

| median node, % of a core | before | after |
| --- | --- | --- |
| 250 nodes, 10% matching, 40 s (one run each; after: with `codegen-units = 1`) | 3.99 | 2.95 |
| 50 nodes, 50% matching, 20 s (the same rate; alternating) | 3.64, 3.70, 3.60 | 2.85, 2.90, 2.85 |
| 50 nodes, 5% matching, 30 s (the reference rate; alternating) | 1.53, 1.70, 1.53 | 1.60, 1.47, 1.47 |

In the first row, the busiest node went from 12.3 to 8.9%. In the second, median memory went from 28.1 to 27.7 MB, and
in the third from 22.0 to 22.4 MB. At the reference rate the gain is within the noise: wake-ups, syncs and packets
dominate there.

## Each change

The changes were not run one by one, because most are smaller than the noise. Each figure is the CPU time of the changed
functions in the three alternating pairs at 50%, in ns per contribution and node.

| change | functions | before | after |
| --- | --- | --- | --- |
| batches of 16 signatures, and the AVX-512 backend | signature checks | 953–975 | 420–445 |
| Merkle levels in SIMD lanes | all BLAKE3 | 384–409 | 138–149 |
| wire encoding in segments, instead of zstd | segment flush | 187–208 | 67–73 |
| UDP segmentation offload | transport | 675–700 | 593–616 |
| reused and preallocated buffers | allocator | 419–450 | 354–377 |
| one copy of each entry, short varints inline | decoding and forwarding | 187–192 | 140–153 |
| the same varints | index insert (one pair) | 288 | 241 |
| precomputed significance (one pair) | `get_significance` | 55 | 26 |
| | all processes, with the load generator | 5,827–6,161 | 4,878–5,054 |

Segments also shrank by 2 to 4%. The wire format did not change.

| µs a signature, best of 60 in a loop | alone | batch of 4 | 16 | 128 |
| --- | --- | --- | --- | --- |
| ed25519-zebra 4, AVX2 | 43 | 27 | 22 | 20 |
| ed25519-zebra 5, AVX2 | 42 | 28 | 25 | 25 |
| ed25519-zebra 5, AVX-512 IFMA | 27 | 18 | 15 | 14 |

The AVX-512 backend is compiled only with the flag in `.cargo/config.toml`, which a `RUSTFLAGS` variable overrides.

A full chunk used to be checked on arrival. It now waits for 15 others, or until it is stored (about 2 s), evicted or
proven. Meanwhile it is provisional and is forwarded, as an open chunk always was. A failed batch is repeated singly.

## What failed or was left out

| option | finding |
| --- | --- |
| mimalloc, jemalloc (preloaded, one run each) | 3.21 and 2.96% against 3.00%, and 2.4 to 2.7 MB more memory |
| `codegen-units = 1` | 2.79 and 2.90% against 2.85 and 2.90%, and 1 MB less memory. A clean build took 25 CPU minutes |
| `blake2s_simd`, whose many-input interface is stable | 44 ns a hash, against 93 for single BLAKE3 and 9 for its unstable many-input interface |
| reading the index memtable sequentially before its flush | 210 against 226–241 ns, while unchanged functions also got 5 to 10% faster. Committed as "Preload the index memtable's bytes before a flush", and removed. The reference-rate runs above included it |
| cached decompressed keys (not built) | would save 4.4 of 15 µs, or 2% in all, but zebra's batch takes only compressed keys, so the batch equation would be ours |
| one encoding for all children (not built) | each link has its own dictionaries, and all forwarding is now under 2% |
| a key's sketch cells in one cache line (not built) | by arithmetic, the additional false candidates cost about what the cache misses do |

I expected offload to halve the transport's cost. Most of `sendmsg` is waking the receiver, once a message either way,
and quinn's work is per packet.

## What remains

In the 250-node run: the index with its merges 8%, the bounds 4%, signatures 9%, the transport 12%, the allocator 8%,
storage 6%, and 28% outside the protocol (ingest, `fdatasync`, `epoll_wait` and the load generator). No single item gives
the missing 14 points. Not sending every contribution to every node would; see
[broadcast or owners](../design/broadcast-or-owners.md).

## The disk was the next limit

With the changes above, 1,000 nodes at 10% finished but failed: p99 6.6 s, with no idle CPU and 15% I/O wait. Nodes outside the
core now keep whole chunks of their peers' evidence out of the WAL, and write the rest every 10 s; the core's nine or more
copies satisfy P4. Three runs of 4a796ec on another machine of the same kind passed with a p99 of 2.5, 4.0 and 3.1 s. That
revision also paces the reporting of verdicts, so the gain is not this change's alone.

## Batches outside the core

Much of the remaining cost is per origin and message. Routine evidence now leaves the core once a second instead of five times,
and other nodes store it only in whole chunks or at a checkpoint. In a site of 250 at 10%, the median node went from 3.51 to 3.12%
of a core (one run each). Their scores lag by up to a second more. [The shared disk](../design/shared-disk.md) has the steps.

## Wake-ups, packets and verdicts

At 10%, a node's event loop slept about 41 times a second, and each wake-up starts with cold caches. `strace` showed timers that
fired at deadlines long since moved, a flush timer shortly after a request, and two packets in reply to one batch. And 5% of the
load's contributions are significant, so evidence still left the core about five times a second.

Runs in sequence were too noisy: in a site of 250 the median node fell from 2.64 to 2.42%, while the profile had 3% more samples.
So both binaries ran at once on the same 11 cores, each with a site of 160 in tmpfs, for 30 s. The one that starts first costs
about 12% more in unchanged functions, for an unknown reason, so the order alternated. The last two rows of the second table
were added after these runs.

| | before | after |
| --- | --- | --- |
| median node at 10%, % of a core | 1.83, 1.83, 1.87, 1.73 | 1.70, 1.67, 1.70, 1.57 |
| busiest node | 6.87, 6.86, 7.00, 6.26 | 6.73, 6.50, 6.56, 6.13 |
| load generator | 46, 46, 43, 38 | 30, 30, 28, 24 |
| median node's sleeps a second | 40–43 | 32–33 |
| median node's sent packets a second | 17.0–18.4 | 13.4–13.9 |
| samples of all processes, four pairs | 98,551 | 85,808 (by pair 6, 22, 3 and 19% fewer) |
| samples of parsing and matching, which did not change | 3,358 | 3,356 |
| median node at 1%, % of a core | 0.83, 0.87 | 0.80, 0.83 |

The changes were not run one by one. These are the samples of the functions that each affects, in the same four pairs.

| change | functions | before | after |
| --- | --- | --- | --- |
| the generator writes HTTP to a socket instead of using reqwest | the generator | 10,942 | 6,916 |
| one significant change a second precedes the batch, in bursts of 16 | `route_message`, `flush_links` | 27,533 | 24,254 |
| [larger packets, shared buffers and acknowledgements](../design/transport.md#packets-inside-a-site) | `poll_next_event` | 12,041 | 11,278 |
| timers are replaced instead of reset; a flush goes up to half a linger early | `epoll_wait` | 3,871 | 3,131 |
| a cache of the last 400 signatures in proofs | `report_verdicts`, `is_decided` | 3,008 | 2,575 |
| certificates are decoded as byte strings | | | not measured |
| the emulation caches its last address lookup | | | not measured |

Batching all significant evidence was no cheaper within the noise, and delayed it in quiet sites too. Either variant let a node
outside the core take a copy for a second source while the original waited for its batch. P1 permits that alert, but it was new for
significant evidence. Those nodes now evaluate after 1 s instead of 0.3 s, and wait 0.7 s less by rank.

Left out, with their shares of node CPU in a profile of 1,000 nodes:

| option | finding |
| --- | --- |
| trusting a sampled verdict's score outside the core | 1.2%, but a false sample could then cancel the standbys |
| checking a verdict's log head in its proof's batch | at most 1%; verdict entries would have to be provisional |
| buffering the matched lines | 0.5%, but a killed process would lose lines |
| larger SQLite commits | the commit is a quarter of the store's 1.8% |
| an incremental Merkle root when signing | the signature is most of the 1.2% |
| `timerfd`, since tokio's timer wheel wakes once more before a distant deadline | Linux only; the gain was not measured |

The generator's own HTTP client (297c935) was later replaced by hyper's connection type, which is shorter. Its cost was not profiled again.
