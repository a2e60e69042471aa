# The alert store, search and outputs

Measured on a shared 32-core VM with a load average of 10 to 22.

## One store for nodes and consoles

Every node stores its site's alerts, so one alert in a port is 250 inserts, and a local cluster puts 1,000
stores on one disk. A node's verdict log is already synced, so the store needs no sync for durability. But
a client follows `sequence`, and a number that a power loss erased and the node assigned again would
hide an alert from that client.

| option | outcome |
| --- | --- |
| sync every alert | correct, and the most expensive (below) |
| no sync, and a new `store_id` after an unclean stop | not built: every crash makes all clients read everything again |
| no sync, with blocks of sequences reserved ahead | not built: a lost alert returns under a second number with the same `store_id` |
| no sync, and compare the kernel's boot id | not built: a disk can lose writes without a reboot |
| **defer the synced commit until a read, 32 verdicts or 60 s** | chosen |

A number that nobody has seen may be reused freely, and nobody reads most nodes. Deferral also leaves one
durability mode: the console is the same code with a delay of zero. A node that is being followed does pay
for a sync per batch.

3,200 alerts with 2.5 KB proofs, from a throwaway program, three alternating runs:

| commit | CPU per alert | written per alert | heap added |
| --- | --- | --- | --- |
| each alert | 0.99–1.03 ms | 83 KB | 0.7–0.9 MB |
| deferred | 0.20–0.21 ms | 15.5 KB | 1.0 MB (0.2 MB when empty) |

A withdrawn alert gives up its episode id instead of being upgraded in place. Otherwise a compromised node
could hide an attack from followers: write a bad verdict first, and the genuine one would arrive under a
sequence that they had passed.

## Search

The target is 200 ms with a million alerts. Analysts search for parts of addresses, so the index is FTS5 with
trigrams. Its rowid is the incident's last sequence, so matches come out newest first and the query stops
after a page. Filters are terms of the same index; as SQL conditions they would scan when nothing matches.

The first version indexed titles, rules, tags, sites and nodes as text. I expected addresses to be the slow
case, because digits form few trigrams. The slow case was instead frequent words that never occur together:
every trigram's posting list is read to its end. Commit d0e3a1a made each such value one hashed trigram, and
resolves a word against the short list of values first. (Its message says "ten times", an estimate; the
measurement follows.) The price is that node names match only in full.

`cargo run --release -p hmesh-console --example search_benchmark -- 1000000`: 998,685 incidents, over HTTP,
warm page cache, one fill for each version, median / maximum of 5 requests in ms.

| query | all text | facets as one trigram |
| --- | --- | --- |
| incident list | 2.1 / 3.3 | 1.7 / 3.0 |
| 1,000 alerts | 8.8 / 36 | 8.4 / 24 |
| level, rule and state, rarely together | 15 / 31 | 14 / 20 |
| an absent address | 13 / 23 | 16 / 22 |
| part of a user name | 17 / 31 | 20 / 32 |
| an absent node | 128 / 198 | 0.7 / 1.5 |
| four frequent words, never together | 226 / 394 | 68 / 78 |
| the same with 100,000 alerts | 48 / 53 | 8.7 / 9.5 |

The store filled at 3,800 alerts/s and takes 5.9 KB an alert, 2.5 KB of it the proof.

## Outputs

A cursor alone lets one alert that the receiver always refuses block the rest, and skipping it loses an alert
when the refusal was a misconfiguration. So each output has a cursor and an outbox ordered by failure count,
and retries have their own backoff. Nothing is dropped; order is not kept.

Syslog has no acknowledgement, and a TCP write to a dead receiver succeeds. Each batch therefore has its own
connection, which the sender half-closes; only the receiver's orderly close confirms it. That proves that the
receiver read the batch, not that it stored it.

One run on a 10-node cluster (debug build) raised 10,005 alerts, 10,000 of them in 26 s. rsyslog over TCP and a
webhook each received exactly 10,005, the webhook's last 0.3 s after the console listed it. After a wipe, the
console was refilled in 11.5 s.

## Schema version 2: damage, clocks and size

One flipped bit gave a wrong address marked verified, or stalled the writer for ever.

| option | outcome |
| --- | --- |
| a checksum in each row | kept, as zstd's frame checksum. Alone it misses indexes, counters and the search index |
| SQLite's `cksumvfs` | not in the bundled library |
| **a VFS shim with a checksum in each page** | chosen. Zero means unchecked, so the `sqlite3` shell's backups stay valid |

Neither covers a damaged WAL frame, after which SQLite silently drops the later commits and sequences would be reused. So the last
sequence is also written to a small file, and a mismatch changes the `store_id`. Repair and migration are one routine, which
replays the readable alerts into a new file.

Expiry counts uptime. Comparing the wall clock with the monotonic one was not built: it fails if the node restarts during the step.

Bytes an alert, on a real 3-node cluster with 1,000 alerts whose proofs take 2.3 KB, one run each:

| | version 1 | compressed | compressed, proof left in the verdict log |
| --- | --- | --- | --- |
| console | 5,070 | 3,280 | |
| node | 5,091 | | 1,449 |

The search index's rowid is now time and then sequence, so that a refilled console lists in time order. The price is paid by the
API's default order, which must sort all matches: 17 ms for a word in half of 100,000 incidents (development build).
