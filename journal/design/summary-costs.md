# The CPU time of live summaries

## Problem

On the dense fleet, summaries took 14% of an open node under 0.3.4: `evaluate_entity` 5.2%, `SiteTable::add_facts` 3.7%, the visits to feeds 2.6%, and `merge_batch` 1.2%. That fleet was three minutes old.
Each change made an owner decode the entity's records of every feed and of up to 15 days, so the cost grew with the fleet's age. With a week of history it was 0.1 ms a record,
which would be 40% of a core at an owner's 4,000 records a second.

The limit is two or three overlapping cache misses for a record or a posting, about 0.3 µs.

## Measurements

`cargo run --profile quick -p hmesh-store --example summary_benchmark -- --stride 15 --hours 0.03 --live-after-days 0`, and `7`. It takes every candidate for decided at once.
The versions ran at the same time on a saturated host, which made all of them up to twice as slow. Times are in µs, each of one run.

| version | count an observation | merge a record | evaluate it | evaluate, after 7 days |
| --- | --- | --- | --- | --- |
| 0.3.4 | 1.57, 1.64, 1.51 | 3.0, 3.1, 2.9 | 8.0, 8.2, 7.8 | 95, 103 |
| cached totals | 1.69, 1.72, 1.55 | 4.0, 4.1, 3.7 | 1.2, 1.2, 1.1 | 1.6, 2.6, 2.7 |
| and prefetching, at holder and owner | 1.12, 1.27, 1.25 | 2.8, 3.3, 3.2 | 1.2, 1.3, 1.3 | 3.1, 2.6 |
| the same, in a later series | 1.50, 1.30, 1.39 | 3.6, 3.2, 3.6 | 1.4, 1.2, 1.4 | |
| and one map for a holder's day | 0.97, 1.16, 1.32 | 3.0, 3.4, 4.5 | 1.2, 1.4, 1.6 | |

All versions returned the same number of candidates. The last gain is close to the noise.

- **Cached totals.** An owner keeps each counter's sum for an entity with several records, and adds every arriving body to it. A body is a state, so that overstates, until a
  rule seems possible and the records are read again. A rule is also skipped if all windows that its cells reach are decided. Rules under about 6 hours read few records, and use no cache.
- **Defaults.** The first version bypassed the cache while any preview had a default, which is most of a fault. The defaults are now added to the cached sums.
- **Feeds.** A holder looked up each fact in the three feeds of its partition. A set of the watched entities now comes first, and a site without feeds skips it all.
  In the dense fleet's profile the visits fell from 2.6% of the samples to 1.6% of a smaller total. A queue also sorts its changes by counter only beyond one message, which was not timed.
- **Prefetching** gained less than expected with a map for each partition: the map's header and its page table were two more misses ahead of the prefetch.

A property test first demanded every candidate of an owner that evaluates only once. It failed without the cache too: candidates without an episode depend on the order of the changes. It now checks the oracle's episodes.

## Fewer records: not built

There are still 1.1 records for each observation. In a slice they averaged under 10 bytes, which extrapolates to about 11 of the dense fleet's 275 bytes between sites, without the headers of their packets. An owner's 4,000 a second now take about 2% of a core.

| idea | why not |
| --- | --- |
| send a standby its changes later, merged | the changes come from the many keys with few events in each site, which rarely change twice in seconds. Each link also carries first-rank partitions, so it saves no packet |
| no feed for the third owner | at most 4 B an observation, and a second failure would wait for a whole load |
| no records for a decided key | its later windows and other rules need them, and its counters saturate soon anyway |
| coarser rounding | [measured before](summaries.md#what-each-change-gained): a tenth fewer bytes, and 29% more keys watched in vain |

## What remains

Merging a record takes about 3 µs on that host, mostly in dependent misses: the shard, its page, the list of records and the body. A key that is undecided, and whose sums meet a rule that its exact bound does not, still
has its records read at each change. So has every change of an earlier day, as in a new feed's snapshot.
