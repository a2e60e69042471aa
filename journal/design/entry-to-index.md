# From a received entry to the index

## Problem

On the dense fleet, an open node of 0.3.4 used 42 to 69% of a core on its protocol thread. Of its samples, deriving facts took 4.9%, the engine and the index 8%, and
urgency 2.2%: about 5 µs for each of 17,000 observations a second, where the limit for everything is 2 µs. Seven or eight nodes do this for each observation.
After a cut, building witnesses took a quarter of the busiest owners' time. [The allocator](allocator.md) has its own entry.

Times are the thread's CPU time in `pack_benchmark --entities 3000000 --rate 8000 --batch-lines 100 --named-share 0.3`, without link-time optimization. Builds kept the host at a load
average of 40 to 140, so the versions ran at the same time, and only those in one row can be compared. All gave the same digest of episodes.

## Each change

| change | measure | before | after |
| --- | --- | --- | --- |
| Records are prefetched for 32 postings at a time, grow once for each posting, and a bound sums only the buckets that have evidence | µs to insert a line, 3 minutes of event time | 2.56, 2.73, 2.85 | 1.65, 1.72, 1.76 |
| The usual fact is copied from the recorded bytes, and `site-local` is cached by address range | µs to derive a line | 0.97, 1.01, 1.09 | 0.39, 0.45, 0.48 |
| Minimizing a witness skips a trial whose undecayed units are below the threshold, and evaluates the others once | entries read and evaluated for 100 events of one second | 19,800 | under 600 |
| A bound reads large sketches only for an entity with evidence in a rare channel | µs to insert a line, one hour, one run | 5.60 | 4.48 |
| A snapshot's sketches are copied on write, and encoded 65,536 words at a time | longest call in the background, that hour | 577 ms | 38 ms |
| Urgency: no lookup of a term for a hot key, limits computed once, no ranks at a shore site's mirror that forwards to nobody. One late arrival for each piece. No bound at a mirror for a record at its threshold | | | not timed alone |

- **`IndexMap` cannot prefetch,** and a lookup was four dependent cache misses. `EntityMap` has the same order and indexes. Its entries are in pages, so its growth copies none.
- **The cache of `site-local` missed for every new address,** and then ran the Sigma matcher. A predicate that tests only networks is constant between their boundaries, so the range's first address
  is the cache's key. The matcher still gives every result.
- **A witness of `noisy_address` was already minimal,** and proving that took 0.8 ms: each of its 50 events was tried without. These evaluations now count as reads, so they end a decider's slice.
- **Sketches.** The built-in pack's common channels, such as blocked packets and failed logins, cannot meet most rules together. A rule collects such channels as their sketches pass 256 KiB. `noisy_address` has one channel, and still probes it.

On the dense fleet without faults, the busiest nodes of twelve ports were sampled for 10 s at two times of one run. *After* has the first two changes, the allocator, and the changes of other parts.

| samples, at 40 s and at 110 s | 0.3.4 | after |
| --- | --- | --- |
| the engine and the index | 2,010; 1,810 | 1,540; 1,230 |
| derivation | 1,120; 1,080 | 630; 610 |
| urgency, still unchanged | 500; 500 | 530; 560 |
| allocation | 1,730; 1,810 | 1,130; 1,070 |

## Stalls

The protocol thread of an open node was sampled 2,000 times a second for 86 s, in three ports of five nodes with the dense fleet's rate.

| longest stay | ms | how often |
| --- | --- | --- |
| one received batch, with a flush of the memtable or of the logs | 25 | over 5 ms twice a second |
| committing all indexes | 24 | each minute |
| expiry | 17 | each minute |
| a flush of the memtable alone | 12; 50 at a load average of 100 | every 32,768 postings |
| in uninterruptible sleep, all 15 holders, 72 s | 17 | 16 times |

None of these is near the goal of 0.5 s, so they stay. The stall that was, the snapshot's, starts only when records are evicted: after some minutes at this rate, or days at 12 lines a second.
A short run on empty disks never shows it.

## Options that were left out

| option | why |
| --- | --- |
| no records at a mirror | They nominate its watchlist while the site is at sea or cut off. Without them it would rank the first 131,072 facts in hash order. By the profile they cost about 3% of an open node's thread |
| terms directly from the observation, without facts | Derivation is now 2.7% of the process, and building facts a part of that. The summaries, watches and urgency all take facts |
| one cache line for a sketch's three probes | It moves every cell, so a saved sketch would no longer be an upper bound after an upgrade or a rollback |
| flushes and merges on another thread | They are 2% of the thread, and reads of the index are synchronous |
| a faster thinner | It takes about 4 µs for each of a node's own observations, of which the dense fleet has 33 a second |

## Wrong guesses

- That file creation and appends would block the thread. They did not, but this host's ext4 showed no waits for a journal, and other disks may.
- That two fleets in a row could be compared. The host's load moved them by 10%. Three later runs that were to time the first two changes in real nodes are void: the host withheld up to 43% of the CPU time.

## What stands in the way

In a dense run with faults, after the first two changes, the engine and the index still took 8 to 9% of the busiest nodes' samples, derivation 3.5%, and reads of the index 4%. No function but
`store_facts` itself, with its waits for memory, has over 0.7%.

- **Age.** With 3 million addresses an insert takes about 2.5 times as long after an hour as in the first minutes: the sketches, evictions and the bounds of fuller records.
- **Searches grow with history.** At 12 lines a second for 21 days they were 60% of the engine's time, and more on the day on which the weekly windows end. A fifth of theirs allocates
  the events of one second among the alternatives of `brute_force_then_login`. A key's read costs two `pread` calls for each run that passes its filter.
- One batch's searches took up to 0.4 s in that run. A node spreads them over turns, but one search may read 65,536 facts.
