# Summaries and watches

## The problem

A ring owner loads and indexes every fact of its partitions. That costs about 200 bytes an observation for three owners, a new owner needs
9 minutes at the dense fleet's load, and settlement exists only to bound that load. The plan is that sites export counters, and that an owner
fetches facts only for the keys that those do not rule out. This entry covers everything but [the switch](ring-switch.md), and describes the state before it.

All times are CPU times of one thread, on a shared AMD EPYC with two to three times as many busy threads as cores. The bytes are from
`summary_benchmark`, which runs the real tables, codecs and engine over a model of the links. It charges an 11-byte header for every change,
as if none were batched, and omits QUIC's own overhead. It has two inputs, both under the built-in pack and both unthinned:

- **week:** `hmesh bench detection`, 1.74 million observations of 55 sites. Most of its 180,000 keys are small, which is the worst case.
- **dense:** every 4,000th of 200,000 Zipf addresses, each at its full share of 160,000 observations a second in 15 sites. The sample omits
  the 2,000 busiest addresses, which would be the cheapest.

## The design, and where it left the plan

| part | choice | why |
| --- | --- | --- |
| entity | its bytes, not a hash | an IPv4 address takes 5. The owner can name the episode, so watches and verdicts need no lookup by hash |
| counter | the index's term, a measure and a slice length | leaves of different rules share it. Weights and thresholds are no part of its id, so changing them rebuilds nothing |
| counted values | the engine's own tokens, up to 64 a cell | a shorter hash would collide where the engine does not, and that understates. Further values count as distinct |
| amounts | exact at the holder; rounded up and saturated on export | a new pack can export them again under other limits |
| changes | states, merged by maximum within one feed | stored records and live changes use two channels and need no order. An overflowing queue just starts the feed again |
| a new link | drops the former holder's records at once | the plan kept them until the new ones were complete. Adding both doubles every count during the load, and a fact that only the former holder has cannot be proven |
| old slices | merge into the most that one timespan contains | a day's sum would make every steady key a candidate at each handoff. The peak is taken only of finished cells, so unlike an outline's it cannot understate |
| restart | a file for each day, and a manifest with their hashes and the counted entries | a lost file costs only that day's entries |

Holder and owner merge old slices independently, with no message. The catch is a late event: the owner may still have the fine cells, whose
rounded sum can be below the holder's rounded peak. So a late event in a merged cell always sends the whole cell.

## What each change gained

| change | week: changes; bytes of summaries | keys watched in vain |
| --- | --- | --- |
| first version: slices by each stage's own timespan, 4 significant bits | 87%; 85 B | 521 |
| a short stage inside a long rule takes the rule's slices | 62%; 54 B | 524 |
| 3 significant bits (chosen) | 55%; 49 B | 552 |
| 2 significant bits | 48%; 44 B | 710 |

The first version gave `failure_burst`, one hour inside a rule of twelve, 256 slices a day, and each new slice is a change. That rule also needs
a successful login, which rules out nearly every key, so the precision bought nothing. It also made the dense run several times slower: 54% of its time went
to sorting hot entities' cells. An owner now first sums each counter without regard to time, and sorts only for the rules that pass. The built-in
pack now has one slice a day throughout.

Ordering an entity's records newest first, so that a handoff appends, gained nothing that shows on this host: the merge of 3.7 million records
took 7.2 s before, and 6.5 and 7.3 s after. The guess that `memmove` dominated was wrong: the profile shows cache misses in the lookups.

## Fetching on demand, or watching early

An early watch starts when a key has 60% of its threshold and one more event like those that it has would complete it. Without the 60%, a rule that needs
two values would watch every key. Both policies are in `WatchStart`.

| | on demand | early (the default) |
| --- | --- | --- |
| simulator, 50 seeds with faults and no features: the witness is later than on a feed of facts by (median, p90, p99) | 39, 42, 82 ms | 0, 41, 42 ms |
| the same: watches; their bytes | 1,702; 200 kB | 2,587; 263 kB |
| week: episodes that waited for a fetch from several sites | 1,851 | 708 |
| week: bytes of watches for an observation | 17.0 | 19.4 |
| week: keys watched in vain, of 179,616 | 469 | 552 |

The simulator's rows were measured just before shadow mode was merged. Early watching saves a shore round trip for most episodes, for 4% more traffic in all. It cannot help
where the last event is of a kind that the key has not had, as in `temporal` rules, or comes from a new site. Rounding up already starts many watches early:
with 4 bits, 3,435 episodes waited on demand.

Later ranks start a watch 300 ms apart, and 600 ms later if one site has all the evidence, so that a verdict usually saves their fetch.

## Results

The current figures are in [performance](../../docs/performance.md#summaries).

- **Bytes.** The goal of 60 includes about 20 for the mirrors. The dense load meets it with a wide margin. The week misses it: 69 and the mirrors. A third of the summaries' bytes there
  are the header that the model charges, and the week has only 3 observations a second.
- **A holder's time.** About 0.39 µs an observation while the records are in the cache, and 0.9 to 1.4 µs when one process has the tables of all sites and half of the
  observations insert. The roofline for a cold record is two cache misses, about 0.2 µs; the table has up to five (day, bucket, control bytes, slot, entries).
  One flat table with prefetching is the next step.
- **Watches in vain** are mostly `noisy_address` keys that come close to its 50 events, where whole days and rounding tip the bound.

## What shadow mode found

The bound itself missed nothing, in the property tests or in the simulator. The watches had three gaps, each in 1 of 40 to 300 seeds:

1. A holder whose disk fails keeps relaying live facts and proofs, but its index is damaged and it cannot serve a page. A feed of facts survives that; a
   watch does not. The holder now answers `Postponed`. **After the switch the owner must then take another holder.**
2. A holder with a shorter retention period called a page complete although its facts had expired. It now says `Partial`.
3. An owner wrote a verdict under a rule that had been replaced meanwhile. That is the check's business, and it now skips those.

With those fixed, 300 seeds with all features broke no invariant. The watches supplied 5,652 of 5,657 witnesses, and the other checks were void or unfinished. Their delay was 0, 42 and 3,219 ms
(median, p90, p99). That tail was not examined. Rule changes, which restart the feeds, and thin links are the suspects. Shadow mode costs the simulator about 15% more CPU time.

A scripted test showed a fourth: an outline's answers bring facts that the mirror does not hold yet, so its summaries lack them. A mirror with an outlined backlog
reports itself as incomplete. The gateway must send summaries before outlines can go.

## Why the switch came later

Outlines, the fleet's watchlist, the comparison of floods and the requests for copies all read the owner's index of all facts, and each needs a replacement first.
Summaries are also not bounded in memory yet: a flood of distinct keys costs a holder about 190 bytes a key on the current day, and an owner 45 to 60 a record.
