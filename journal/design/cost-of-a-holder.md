# What a holder pays outside its index, and the speed of backlogs

## Problem

Late alerts took up to 59 s after a split with 1.2 million events ([N11](../bugs/detection/N11-late-alerts-after-a-long-split.md)), and a wiped archive copied
about 10,000 observations a second. The goals were 10 s, 300,000 a second, and about 2 µs an observation for everything but the engine and the index.

Unless stated, figures are from `perf` with DWARF stacks, on a machine of 32 cores that builds kept saturated, without link-time optimization, one run each.

## What the profiles showed

| case | finding |
| --- | --- |
| the four busiest of 24 nodes, 4,400 observations a second | Signatures and hashes were 13%, but most of that was for proofs, not for replication |
| a heal of four nodes, 1.2 million events | The backlog was only 12 to 27% of a node. The rest was the 1,600 episodes that it completed. One node checked 148,000 heads, of 12,000 chunks |
| the same | Each turn did one slice of the backlog and one of everything else, so the backlog advanced at the pace of the decisions |
| a wiped node, 393,000 entries | 5.7 s of CPU took 14.6 s. A slice of over 8 ms caused a pause, although nothing competed for the core |
| segments of the production load | 15.5 bytes an observation ashore and 20.8 at sea. The earlier figure of 25 was probably the whole directory, with verdicts and the WAL |

## Each change

| change | gain |
| --- | --- |
| A pause follows the time descheduled (wall time minus the thread's CPU time), which the driver passes in. The driver repeats slices for as long as other work took in the last turn, 2 to 12 ms | With the next three rows: the last late alert went from 25.2 to 11.2 s |
| One cache of 28,000 checked signatures for heads, proofs and verdicts; it was 400, without heads | Ed25519 went from 9.4 to 2.4% of the busiest node in the heal |
| BLAKE3 of eight short inputs at a time | A chunk's tree, for each entry: 347 to 176 ns in a loop |
| Varints without serde, and reused dictionaries and zstd contexts | ns an entry in a loop: pack 273 to 167, unpack 120 to 84, encode 234 to 168, decode 114 to 81. The host's speed varied by up to 1.6 times, and the former figures are one run |
| zstd only above 17 packed bytes an entry, not 14 | Saves about 0.25 µs ashore, for 1.4 bytes more. Not timed alone |
| Sealed chunks are checked and compressed 64 at a time as they arrive | By arithmetic, a holder of a dense port stalled 9 ms at each sync and 12 ms at each flush; now 3 ms. Not timed alone |
| Segment totals and file lengths are cached | Each message summed all segments, and each second listed all files twice: 3% of an idle node with an empty disk, and growing with age |
| A node that is catching up indexes old chunks after the copy | 868,000 entries were held after 2.1 s of CPU instead of 9.3. It is ready no sooner |
| A backlog starts a sync at 4 MB, and waits at 32 MB | At the new rate, two seconds of a copy came near the 96 MB at which a link is closed |
| A search of the withheld logs skips the chunks that it has dated before | With the cancellation of candidates by sampled verdicts, an origin used 14.7 s of CPU after the heal instead of 20.9. The last alert came no sooner |
| Holders pause once for the time descheduled, other nodes four times | Not measured. Holders had paused as long as the nodes that yield to them |

Together with the new index and engine, alternately on an idle machine, the last late alert took 7, 7 and 10 s against 0.2.3's 26, 28 and 29.
[The measurements](../measurements/earlier-disk-figures.md#a-restarted-or-wiped-archive) have the copy.

## Options that were left out

| option | why |
| --- | --- |
| checking only one head of each origin every few seconds | Chunks are not chained, so a checked head says nothing about the others. A relay could then replace the rest unnoticed. A sealed chunk's check is about 0.5 µs an observation |
| workers for signatures and compression | They save no CPU. Small batches removed the stalls without a second state for each chunk |
| sending a segment's bytes as they are | The sender took 1 µs an observation, and was not the limit. The receiver must unpack them anyway to hash them |
| dictionaries shared between chunks | About 2 bytes by arithmetic, for a new format in which damage costs more than one chunk |
| `blake3`'s hidden `hash_many` | It takes only whole blocks. An observation has 71 bytes, so half of the compressions would stay scalar |
| a `timerfd` for the driver | tokio's timer wheel causes 6 of an idle node's 20 wake-ups a second, about 0.03% of a core. A raw system call would bypass the accelerated clocks of the fault tests |
| a table of deadlines instead of four reconciliations a second | The heartbeats need those wake-ups anyway. All of the protocol is a fifth of an idle node's 0.19% of a core |

I expected SIMD to make hashing four times faster, as it had with AVX-512. With AVX2 on shared cores it is twice.

## Distance to the roofline

A copy costs the receiver 2.4 µs an entry, including the start and the verdicts: about half of it signatures and trees. By arithmetic, a signature
with a cached key would take 8 µs instead of 22, and the copy about 1 µs.

Live traffic is far from that. At 4,400 observations a second in a tree, a core node spent about 14 µs on each outside the engine and the index. Over
half is packets and wake-ups, 400 to 800 a second, and much of that is the ring's feeds. It falls with the rate, because links are paced.

After a heal, a sixth of an origin's time goes to proofs, whose chunks it hashes twice. With 1,000 nodes on one host, none of this helps
([N23](../bugs/detection/N23-acknowledgements-in-a-burst.md)).
