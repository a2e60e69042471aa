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
[broadcast or owners](broadcast-or-owners.md).

## The disk was the next limit

With the changes above, 1,000 nodes at 10% finished but failed: p99 6.6 s, with no idle CPU and 15% I/O wait. Nodes outside the
core now keep whole chunks of their peers' evidence out of the WAL, and write the rest every 10 s; the core's nine or more
copies satisfy P4. Three runs of 4a796ec on another machine of the same kind passed with a p99 of 2.5, 4.0 and 3.1 s. That
revision also paces the reporting of verdicts, so the gain is not this change's alone.

## Batches outside the core

Much of the remaining cost is per origin and message. Routine evidence now leaves the core once a second instead of five times,
and other nodes store it only in whole chunks or at a checkpoint. In a site of 250 at 10%, the median node went from 3.51 to 3.12%
of a core (one run each). Their scores lag by up to a second more. [The shared disk](shared-disk.md) has the steps.
