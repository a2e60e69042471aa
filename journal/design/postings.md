# One posting for each entity

## Problem

Under the built-in pack a line gives 4.2 facts, and the [index](evidence-index.md) stored each with its own entity, time, fingerprint and source: 70 bytes
a line, against a roofline of 8. Deriving them took 2 µs, twice as long as indexing them. Runs spanned any times, so expiry rewrote them, and a read of one
key looked into each. A node without an index was not ready until it had read all its logs, so a change of the format would have stopped a site's detection.

All times are CPU times of `pack_benchmark` on a saturated machine. The same binary varies by 30% between runs there, so only large differences count.

## What a posting holds

| option | for | against |
| --- | --- | --- |
| the recorded fields, with `derive_facts` on read | a new rule may count another recorded field without reading the logs | Ring owners, answers to requests for copies, and proofs insert facts and have no observation, so the index needs a second kind of entry. Feeds, urgency and bounds need the facts on insert anyway. A read costs 95 ns more for each fact of `ip_risk` and 262 ns for `scan_then_login`, where a scan costs 81 and 149 |
| **the derived values, by term** | one kind of entry, and the engine's interface stays | a new way to group or count reads the logs again |

Only the second was built; the cost of the first is that of `Rule::derive_facts` for a hot entity. The first would also have kept the derivation from the logs, for a new `group-by`.

A *term* is a detection rule with a *projection*: the fields of the entity, `site-local`, and the counted values. It names no correlation, so `ip_risk` and
`noisy_address` share theirs, and so does a rule of a later pack. Adding, renaming or narrowing a correlation over known terms reads no log. A ring owner's
facts are selected by rule and time, so it stores a term for each leaf, and one rule never sees what was loaded for another.

The entity hash is that of the key's entity bytes alone, and the ring's partition is its leading bits. Every derivation id changed with it. So a shore ignores
the outlines of an older vessel, and an owner and a holder of different releases exchange no facts, where they would have disagreed about the partitions.

## The block

A posting is a payload index, a control byte, the fingerprint, an origin number and a sequence number: 10 to 12 bytes. The payload is the set of terms and their
distinct values, and a block stores each one once. Postings are sorted by time within an entity, and not by their terms, so that a page is a range of time.
A mask in each block's handle lets a rare rule skip the blocks of a scanner.

The price is that a pass over one rule examines the other rules' postings. `address_rotation` has 7,211 of 15 million facts, and its pass takes 28 ms, or
3.9 µs a fact. One pass over all rules takes 82 ns a fact, so a feed's scan now reads all its rules at once.

## Days

Runs of different days are never merged. A day that is being written is merged in tiers of 8, and then into one run. A short merge interrupts a long one, and
each slice copies at most 240 KiB. Expiry deletes files; only a disk budget that cuts into an eighth of the index rewrites one.

Each run has a Bloom filter of one byte for each entity, up to 512 KiB. On 21 days:

| µs to read all facts of | without filters | with |
| --- | --- | --- |
| a rare address (2.8 facts) | 125 | 12.6 |
| an address without events | 127 | 4.6 |

A filter in each directory block was rejected on paper: for rare entities it is five times as long as the block whose read it saves.

## Each change's gain

| change | before | after |
| --- | --- | --- |
| postings: bytes for each line | 70 | 16.3 |
| postings: µs in the index's own functions, three alternating runs | 0.88 to 0.92 | 0.44 to 0.55 |
| each projection derived once, direct encoding, and a cache of `site-local`: µs, the same runs | 1.9 to 2.05 | 0.92 to 0.99 |
| of that, the encoding and the cache: derivation's time relative to the unchanged inserts | 0.50 | 0.29 |

The index's functions exclude `memmove` and the kernel. Deriving each projection once halves the calls, but gained little by itself, because `site-local`
was already evaluated once for an observation, and dominated: it formatted the address, parsed it again, and ran the matcher.

A deferred insert sorted its facts by rule, which split every posting of a backlog again. No test noticed, since the answers were right; one now checks the size.

## The rebuild

A rebuild is now the derivation of all rules, which already went newest first, with gaps and without blocking readiness. Only the last five minutes are indexed
before the node is ready. Checkpoints record the entries that remain. A feed's scan waits for the rebuild to reach its times, and is not postponed as for a
new rule, because its owner would count the site as loaded.

Three nodes of release 0.2.3 with 1.5 million events of 21 days were started with this code. They were ready in 4.0 s, their indexes went from 110 to 28 MB, and
their 3,581 alerts stayed the same. With the indexes deleted once more, ten new episodes alerted in 50 to 200 ms during the 11 s of the rebuild.

## On real nodes

| `hmesh bench steady --workload production` | logs, with verdicts and withheld events | index | ring index |
| --- | --- | --- | --- |
| 0.2.3, `--aged-millions 1.5`, 3 nodes | 19 | 73 | 61 |
| `--aged-millions 3`, 5 nodes | 20.8 | 17.5 | 13 |
| `--duration-s 200 --rate 600 --match-percent 80`, 7 nodes, 650,000 published | 25 | 15.4 | 10 |

These are bytes for each event, so the sum of 38 to 40 misses the goal of 35. After SIGKILL, a node with the 3 million events was ready in 2.1 to 2.7 s.
A real port has 500 times as many. What a start reads grows by 56 bytes for each 256 KiB of index, and by the filters; that size was not run.

## Distance to the roofline

The roofline's posting has no fingerprint, one entity, and a position in the order of arrival: 8 bytes. Here the fingerprint takes 4 of 12, and the log position 4 to 5.

- Number the postings' log positions within each run, by origin and offset, to save about one byte, and pack the payload index with the control byte for another.
- Store a line's fingerprint only in the posting of its first entity. The others would need a second read.
- Derivation builds 4.2 facts that the index turns back into terms. Once feeds and urgency take postings, it can emit terms directly.
- The cost of a line on day 21 is 1.6 to 2.3 times that of hour 2 at 2 lines a second, and more on the day on which the weekly windows end. Derivation is flat, and
  merges and commits stay at 0.2 µs. The growth is in the records of entities, which outgrow the processor's caches, and in the evaluation of searches.

## The prediction of a full disk

One node with a budget of 128 MiB got 200 matching lines a second, under a clock that ran 50 times as fast. At minute 140 it had 92 MB, about 16 of them in the ring's
index, which the prediction leaves out. `hmesh_storage_filling_seconds` then predicted minute 225, and the documented 40 bytes for each event give minute 233. At minute 30
it predicted 127, because the original lines were still growing toward their eighth of the budget. The run ended before the disk was full.
