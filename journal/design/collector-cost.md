# The cost of a collector, against syslog-ng, rsyslog and rsigma

## Problem

Side by side, 0.2.3 equalled syslog-ng at 1% matching and was half as fast at 10%. It was slower than `rsigma engine eval` on
SigmaHQ's rules, although the docs claimed 5 times on generated ones. At the usual rate, 333 lines a second with one to a segment, it
took more of a core than rsyslog, and no benchmark had that case. The roofline is about 0.5 µs for a line that matches nothing, and 10 µs
for one that matches.

`hmesh bench ingest` now has every case, the peers and exact match counts. [The docs](../../docs/performance.md#ingest) have the final
table. The figures for single changes below are from a host that was loaded to twice its cores: CPU time of alternating runs, or callgrind's
instructions. Compare them only within a row.

## Light traffic

A wake-up of a sleeping virtual CPU costs 60 to 200 µs, and a line 2. Sleeping in the reader's task saves nothing: the socket stays in
the runtime's edge-triggered epoll, so every segment still wakes the process.

| design | outcome |
| --- | --- |
| `SO_RCVLOWAT` during a pause | not built: UDP ignores it, and each of many slow connections would need its own poll in every pause |
| a second epoll for each input, which the runtime stops watching during a pause | built. One mechanism for TCP, TLS, UDP and RELP, at a cost that follows the active sockets. 3.2 to 1.2% of a core |
| ending the pause with the runtime's timer | replaced. `strace` showed two wake-ups in most pauses: a deadline that crosses a 64 ms slot of the timer wheel is first moved to a finer level. A `timerfd` has one |

What a pause can break, and the answer to each:

- **A line after silence.** Pauses begin only after 8 reads in a row without one.
- **Bulk traffic.** The pause shrinks so that a batch stays near 32 KiB, and ends at 64. The first version only shrank it, and then paused
  for 1 to 2 ms between the windows of a saturated RELP client whose syncs were slow.
- **A RELP client with a small window** would send one window in each pause: 25 messages a second for a window of 1. RELP does not announce
  the window, and comparing rates before and during a pause cannot tell a blocked client from a slow one. Four batches in a row of the connection's
  largest size suggest it. The first version then stopped pausing for a minute, and the benchmark's even rate triggered that in 2 of 15 runs (3.3% of a core
  instead of 1.2). Now a trial of two pauses decides, which only a blocked client passes. With real rsyslog and the first version, windows of 1, 8, 128 and 1,024 carried
  as much as under 0.2.3.
- **UDP** drops what exceeds the socket's buffer, which is 416 KiB under the usual `rmem_max`. The pause is limited to the time that the buffer
  holds 150,000 datagrams a second, so without the `sysctl` UDP gains little. A loss comes before a saving.

| delay, ms | 0 | 20 | 40 | 100 | 250 |
| --- | --- | --- | --- | --- | --- |
| % of a core over TCP, on a quiet host | 3.39 | 1.73 | 1.22 | 0.90 | 0.72 |
| p99 from the line to the alert, 3 nodes, ms | 158 | 174 | 189 | 249 | 395 |

The delay adds to the p99 almost in full. A large fleet's p99 is 250 ms without it, against a goal of 300, so the default is 40, although 100 would meet
the goal of a third of rsyslog's cost. The first proposal was 250. `ingest.max_read_delay_ms` keeps the choice.

## The matcher

The plan was a guard before the matcher: for each rule, a necessary condition on cheap fields. Built instead is its limit, partial evaluation.
An event's *shape* is the names that it has and its values of 18 classifying fields. For each new shape the real evaluator decides every atom that the
shape fixes, and the rest is compiled with its own triggers. This needs no second semantics, handles negation, `null` and routing by `logsource`, which a
guard of positive literals cannot, and does not look at raw text or tags, so a pack's own parsers need no hook.

| ns to match one event, fastest of 30 passes | before | shapes |
| --- | --- | --- |
| built-in pack, generated lines | 853 | 482 |
| built-in pack, real lines | 246 | 147 |
| SigmaHQ's rules, JSON | 2,241 | 685 |
| 2,000 generated rules, JSON | 198 | 247 |

The last row is the price: those rules already had good triggers, and now pay for the shape's lookup.

After that, finding the names that rules read was the largest function, at about 100 instructions a field. Rewriting the loop with a bit set and
without byte copies gained nothing (8,563 to 8,682 instructions a line). Caching the result for each sequence of names, and only comparing, gave 8,138,
and a tenth less for JSON. In time that was 458 to 430 ns and 723 to 565 in a small program, but within the noise in the whole executable.

Checks: seeded tests against a naive evaluator and against the general program, the fuzz target `match_shapes`, and a dump of the fields,
time, fingerprints and matches of four packs for 70,599 lines, 10,599 of them real or from bug reports. It equals that of commit 55e724c.

## JSON

Classifying an object asks for about a hundred names, each by a scan, and merging an embedded line sorted the names. A lazy hash index of the
names took parsing from 3,130 to 1,810 ns. Its first hash, of the first, middle and last byte, collided on `winlog.event_data.*`; the last four bytes,
inlined lookups and no rebuild for Zeek gave 1,520. `zlib-rs` had been built without detection of the CPU, so Beats ran a scalar Adler-32.

## One sync

The original lines had their own file and `fdatasync`, on another thread. A small batch's lines now also go into one of 64 state values of the
store, which the WAL covers, so no format changed. The file is synced when the slots are used up, or for more than 8 KiB. `strace` shows one sync for
each RELP window instead of two. Its own gain was not isolated. RELP as a whole gained only a tenth: a sync's cycle is mostly wake-ups,
signing and broadcast. TCP and Beats also take up to 1 MiB in a batch instead of 256 KiB, from the same pool of permits.

## The thinner

Each fact looked its window up in a B-tree up to six times: 3.1% of the node at 10% matching. One hash lookup takes 1.6%. The table keeps the order
of insertion, so the simulator stays deterministic under a random seed of the hasher.

## An alert's lines

Each page of 64 keys scanned every segment in its time range, and compared every record with every key. A lookup now keeps an index of the segments
that it has read for 10 s. For 200 lines among 10,000, and 2,000 among 100,000: 12 and 133 ms, against 16 and 305 in 0.2.3.

## Not built

| idea | why not |
| --- | --- |
| fields parsed only when a rule reads them | the built-in pack reads the addresses, ports, actions and names, which are the work. What it does not read is under 3% of the profile; the public suffix lookup is 0.2% |
| one derivation for the thinner and the index | both together are about 6% at 10% matching, so this saves at most 3%, and under 1% at 1%. It would pass facts around the log, which is the only source of the index |
| one pass for the regular expressions of a DNS name | they are 4% in all |
| skipping a parser by the line's tag | it missed real failures |

## Distance to the roofline

| | 0.2.3 | now | roofline |
| --- | --- | --- | --- |
| a line that matches nothing | 2.5 µs | 1.9 | 0.5 |
| one that matches, from the runs at 0 and 10% | 37 µs | 23 | 10 |

An earlier measurement gave 5 to 6 µs and 66 on a noisier host, and an early prototype's gain of 4 to 5 times probably came from skipping parsers by tag, and from having no engine. So most goals are missed.
A line takes about 8,100 instructions, and the profile is flat: 1,700 in the matcher, 2,000 in the header, time and dispatch, and the rest in the formats and the patterns.
Halving that needs a parser that scans each line once, with the exact behaviour of today's. Over RELP, each sync's cycle of wake-ups, signature and
broadcast costs about 0.8 ms, which is three times its 128 lines. The batches of 1 MiB have a cost too: their two buffers are allocated anew, and the page faults
are about 8% of a TCP run without matches. Reusing them is the next step.
