# One record for each entity

## Problem

The engine's cost for a line grew with age: in 3146c7f, from 10 µs in hour 2 to 76 µs in hours 6 to 8 of a 250-node port. Two bounded caches filled up.

- The bounds were count-min sketches over two whole timespans, so they were loose by a factor of 2 and got noisier.
- The watches, which mute decided and refuted keys, overflowed at 35,000. Each evicted key was a candidate again, and was read from its start.

`pack_benchmark` now prints the cost by age, checks a sample of addresses against the oracle, and prints a digest of all episodes. Every version
below gave the same digests. Times are the thread's CPU time on a shared VM with a load average of 40 to 1,300, one run each. Reads are deterministic.
[The measurements](../measurements/earlier-disk-figures.md#a-holder-by-age) have the later figures.

## Options

Only the last was built. The others were rejected on paper.

| option | finding |
| --- | --- |
| a larger budget for watches | A trial measured 34 µs at hour 8. The sketches of 300,000 busy keys still fill their 4 MB |
| exact records only for keys that pass the sketches | It keeps spilling, per-period rebuilds and the separate top keys, and adds a tier |
| exact counts for each entity and period | Exact for late events too, but 2 to 3 times the memory, and 504 periods for a busy key of a one-hour rule |
| counts shared by all rules of a detection rule | A ring owner gets facts, not observations, and a rule's fields or aliases may differ |
| **one record for each entity, with "facts later than t" for each channel** | 16 bytes a channel: 7 slices of a fifth of the horizon, and one count for all older ones |

The bound of an insert counts every fact from one horizon before it, with no upper end. So it holds in any order of arrival, and needs no periods. An evicted
record moves to sketches, and a restart or a changed rule leaves facts *uncounted* until a rebuild. Both only raise the bound.

## Each change's gain

| change | workload | before | after |
| --- | --- | --- | --- |
| records; top keys on request | 833 lines/s, hour 1: inserts, with the old index | 4.2 µs | 2.5 µs |
| the same, and a shortfall that mutes all three failure leaves | hours 6 to 8: candidates; reads for a line | 632,761; 59 | 29,056; 4.8 |
| that shortfall alone | 3 lines/s, a week: futile searches | 44,598 in 200 hours | 4,253 in 168 |
| 16 buckets for the groups of a nested rule | 833 lines/s, hours 6 to 8: reads for a line | 4.8 | 0.52 |
| a lookback by count, thinned by leaf, and a cache of one search's reads | 3 lines/s, the day of a weekly boundary: reads; searching | 15.2; 7.6 µs | 5.3; 3.3 µs |
| a budget of 128 MB, which ends the evictions; a decided window skips the bound | 100 lines/s, days 7 to 9: inserts | 4.7 to 6.6 µs | 1.9 to 2.1 µs |

The boundary's "before" includes futile searches that the buckets removed: 11.2 reads and 4.7 µs were left for the lookback. The new index was added between
the first two rows, and its gain is not in this table. A record also remembers that the sketches lack its entity; that was not measured by itself.

## Costs

- **Memory.** 300,000 addresses take 100 to 125 MB where the old engine had 74. With 100 million addresses it is 166 MB after two hours, against 74, at 5.8 µs a line against 12.7.
- **Late facts have loose bounds.** A fact that is later than a fifth of its horizon is bounded by its key's whole history. Under a short rule, a long backlog
  therefore gives more candidates than before, until the queue's limit switches to one pass over the index. This was not measured.
- **A clock far in the future** moves a record's slices ahead, so that key's bound is loose and its searches rely on shortfalls.
- **A restart** loads the last snapshot, 0.2 s for 300,000 records, and reads the times inserted since: up to 33 million facts, or more after a late one.

## Wrong guesses

- That failed searches of `noisy_address` near its threshold would dominate. 98% were of `brute_force_then_login`, whose bound ignored that the
  failures and the login had different users.
- That a probe of 96 facts reads 96. The index returns whole blocks, and the search then evaluated all of them.
- That 96 MB fits 300,000 addresses. It did for four days at 100 lines a second, and then every fact probed the sketches.

## Storms

`noisy_address` had 10,000 episodes of 50 events at once, in two ports of three nodes, all decided by the ring. Each node used 1.0 to 1.2 ms of CPU for an alert, and
the console 0.9 ms. Searching is 5% of that. Half is building proofs: an owner proves all 50 facts, each with a chunk read, two Merkle trees and a signature, and its
verdict then keeps two chunks. Proving only those two would be ten times cheaper, but a feed server could then make an honest owner close a window on invented facts.

| | verdicts for 10,000 episodes |
| --- | --- |
| before | 16,453 |
| a sampled verdict is checked on arrival; an owner used to keep only the last 1,024 | 14,923 |
| and lower ranks wait while the higher ones' verdicts keep arriving (not kept) | 11,355 and 13,185 |

The rest of the duplicates are races: an owner that has finished its own episodes starts on those of a slower one, in the same order. The last row saved up to a
fifth of the CPU, but `a_storm_s_unacknowledged_verdicts_leave_room_for_another_rule` failed with it, and one run stalled for 20 s. Neither cause was found.
Taking the other ranks' episodes from the end of the queue would need no waiting.

100,000 episodes took 324 s on a host with a load average over 100: 140,820 verdicts, 1.7 to 2.2 ms on each node for an alert, and at most 202 MB. The last tenth
took 150 s, and 42 of another rule's 335 alerts took over 5 s. That run was not profiled. The goal of 60 s is missed.

## The watchlist and the backtest

Nominating keys no longer costs inserts anything. Evaluating the nominees still takes 0.2 s of CPU in six nodes, so the API reuses an answer for 20 times as long as it took.
The backtest sorts each key's facts by time, and evaluates batches of keys in parallel with a small index each. 98,000 observations took 3.8 s and
0.7 s of CPU, and 980,000 took 24.7 and 6.1. Neither had an alert, and the former code used as much CPU at 490,000, so an earlier finding of 16 times the time for 10 times the data was not reproduced.

## Distance to the roofline

The roofline is 0.4 to 1.7 µs without searches. Inserting a line takes 1.7 µs, of which the index has about a sixth. Next:

- Prefetch the records of a batch. Live batches are small, so this helps only backlogs.
- At a window boundary, read only the rare leaves of a capped rule, and start from the previous window's witness.
- Keep a chunk's leaf hashes between its check and its proof: a tenth of a storm's CPU.
