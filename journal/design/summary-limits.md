# Bounds on summaries and watches

## The problem

The first [summaries](summaries.md) kept everything in memory: about 190 bytes for each key of the current day at a holder, 27 for each of an older day, and 45 to 60 a record at an owner.
A scanner with spoofed addresses makes millions of keys a day. A watch ended only with a verdict, so every key that met a condition on one node stayed watched for three weeks. A save encoded a
whole day in one call, and a restart decoded all days in one. One queue carried the changes of all rules, and its overflow sent three weeks of records again. Under a rule of seconds, an owner
decoded an entity's whole day at each change. All of this was known from reading the code. Any limit had to keep the bound an upper bound.

## A holder: generations

| option | why not |
| --- | --- |
| drop weak records, and export one default for all of them | a default of one event, times 55 sites and 8 days, makes every key a candidate. Hashed defaults only move that cliff |
| spill to an index, and read a record back at its key's next event | a read on the counting path, and each save leaves another version of every busy record in the index |
| recount an evicted key from the site's index | a new owner would have to scan that index, which is the cost that summaries remove |
| **seal records into immutable files, and start a new generation** | chosen |

Owners already add the records of different feeds, so they can add generations too. Counting then never reads a file. That also removed three mechanisms: packed buckets in memory, the special case of a late event in a merged
cell, and restoring. A restart takes the last save for sealed and reads only its manifest. The price is one more record for each key that returns after its sealing. A second chance for keys with a repeated event keeps
the busy ones in memory. A closed day is sealed once it has been idle for a save interval, so that a vessel's backlog is not cut into many generations.

A save takes the set of counted entries at its start, and copies 256 KiB in each slice. What changes meanwhile is counted twice after a restart, which only overstates. A lost file is noticed when a feed needs it.

After an upgrade or a new rule, the index and the summaries need the same entries. The summaries take the slices that the index derives, and read by themselves only what is newer than those, or
what other rules need.

## An owner: the evidence index as a spill

An owner must find a key's other sites, so it needs lookups. The states of a record merge by maximum, so they can go into the existing log-structured index as postings, with no lookup at the write, and a read merges
memory and disk. That index already has filters by entity, expiry by day and checksums. Days that no live event reads go first, then entities with one record, then everything.

One trap: old slices merge into the peak of a timespan, and the maximum of two partial peaks can be below the whole peak. So a day that has spilled is not merged.

The queue of changes was as unbounded as the table during a handoff. Beyond its limit a change only marks its shard, which is scanned later. A candidate for which the watches have no room does the same.

## Watches: suspension

A watch had to stay because a saturated counter shows no further event. `Suspend` ends it, and makes the holder publish every further event of that record, so that the next one makes the episode a candidate again.

- Publishing only the *next* event was the first idea, and is wrong: that event can belong to another counter or another window of the day.
- Facts can cross the request. So once an owner has suspended a watch, it evaluates the key of each fact that arrives outside a page of a running watch.
- Polling the evicted watches in turn would have needed no message, but delays an alert by a whole cycle.
- A hard limit could starve a rule behind watches that wait for a cut-off site. A watch therefore starts after 60 s without room.

## Storms, and rules of seconds

A feed has a queue for each counter, and they share each message equally. An overflow drops the longest queue, and only its days are sent again, after the snapshot in progress.

An owner keeps a record in parts of at most 64 cells a counter, and queues changes by the size of their parts. Rolling a long record over into a new generation at the holder was considered first. It fails for an entity that
also has a daily counter, because every generation then overlaps the whole day.

## Lookups without the facts

The fleet's watchlist, and the choice of the sites to ask for copies, read the owner's index of all facts.

- **Watchlist.** Only a partition's first owner nominates, by the bound, and only keys in several sites; each site lists its own. It fetches up to 256 facts of each, and then up to 4,096 of the strongest that had more.
  Letting the console fetch would have needed no state at owners, but a node's own watchlist would have lost the keys across sites.
- **Copies.** The owner asks every site whose summaries have the key in the events' windows, unless a watch has loaded it. That is more requests than before, when it knew which site had a copy.
- The comparison of floods and the audit of copies needed nothing: they start from an episode whose condition holds, which is watched.

## Measurements on real processes

All are single runs without link-time optimization, on 32 cores with a load average of 40 to 190. Counts and CPU times mean more than wall times.

**A flood.** One of two one-node ports got 3 million distinct addresses in 76 s, between the halves of 200 password sprays. All sprays alerted, and 75 probes took at most 0.4 s. The anonymous memory of the other port, an owner and
mirror, was 347, 491 and 464 MB after 1, 2 and 3 million; that of the flooded one 512, 677 and 644 MB. The limits of 256 and 128 MiB are estimates, and omit the site's own engine. The run without limits was not made.

**Bytes.** Five ports of three nodes and two vessels, with 5,600 matching events a second, sent 320 bytes for each to other sites from empty disks, and 263 after a history of 2 million. The goal of 60 is missed.
A temporary counter of messages split the first run:

| messages | bytes for each matching event |
| --- | --- |
| proofs | 99 |
| logs to mirrors, with their verdicts | 53 |
| lookups and their answers | 35 |
| verdicts to consoles and owners | 28 |
| summaries | 22 |
| facts of watches | 3 |

So the ring's feeds are no longer the cost. Half is paid for each alert, about 120 kB, and that run had one alert for 730 events because its busy addresses were all new. A `noisy_address` alert has 50 events in 50 chunks, and an alert caused 14 proof messages.

**A handoff.** A restarted owner decided 215,000 records in 5.2 s with 4.0 s of CPU, and in another fleet 461,000 in 23 s with 8.9 s. That includes its restart as a holder. At that rate 3 million take a minute, against a goal of 10 s.
The profile is flat, with 6% in the decoding of varints, which is now inlined. Each run also fetched about as many facts as records, 220 for a watch: a sampled verdict is checked against all facts of its window.
Stopping at the verdict's own times is the next step.

## Storms across sites

Two ports of three nodes got episodes of 50 events at once. Each episode had 2.2 to 2.7 verdicts, because the first owners lagged by seconds and the others wait 300 ms a rank.

| standby owners | episodes | verdicts | CPU of all nodes, s | sent to other sites, MB | listed after, s | another rule's alerts over 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| wait by rank | 15,000 | 33,279 | 243 | 1,094 | 119 | 46 of 115 |
| also wait while 256 watches are queued and verdicts arrive (beside the first row) | 15,000 | 39,334 | 268 | 1,523 | 107 | 15 of 112 |
| wait by rank | 15,000 | 27,276 | 189 | 1,080 | 189 | 19 of 187 |
| **wait while verdicts arrive** (beside the row above) | 15,000 | 23,755 | 209 | 974 | 162 | 55 of 163 |
| as the second row | 8,000 | 21,664 | 141 | 880 | 71 | 9 of 70 |
| **wait while verdicts arrive** (beside the row above) | 8,000 | 9,763 | 73 | 368 | 51 | 0 of 55 |

The first attempt never took effect: at 200 episodes a second, a wait of 300 ms queues only 60. The rate of verdicts alone is the right signal. In the second pair the host was so slow that links failed, and in several runs one port
owned few partitions, so the pairs are noisy. The gain needs a rerun on an idle machine, and 100,000 episodes were not run.
