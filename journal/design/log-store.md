# The log store

## Problem

Each node of a 250-node site stores 833 entries a second, in about 600 signed records, for 21 days:
1.5 billion entries in 24 million chunks of 12,000 logs. The whole process may use 1% of a core and
32 MB, and the disk target is 1.2 GB a day. An entry has 27 bytes, and a record's signature and
header about 110.

## Options

Only the chosen design was built. The other figures are arithmetic.

| layout | GB a day |
| --- | --- |
| one append-only file of records | 7.6 |
| WAL, and each chunk once in a segment | 2.1 |
| the same with zstd level 1 per chunk (chosen) | 1.20, measured |

| directory in memory | size after 21 days |
| --- | --- |
| 16 bytes a chunk | 380 MB |
| 24 bytes per log and segment, with a table on disk (chosen) | 3 MB, plus the map of logs |

A slow log's chunk is flushed before it is full. Writing it whole again at each continuation would
cost 32 times its size for a log of verdicts, so a continuation is a fragment that points to its
predecessor. In return, expiry must rewrite the chunks that span the deleted segment.

For failed writes I first designed the replay of several WAL files over whatever the segments held.
On paper it lost acknowledged data: a removed WAL could reappear after a power loss and cut a chunk
back, and after SIGKILL the page cache could show segment bytes whose `fsync` had failed. Now one WAL
file holds a snapshot and the durable length of each segment. Rotation, restart and recovery from
a failed sync are the same code: write a new WAL from memory.

## Measurements

`cargo run --release -p hmesh-store --example log_benchmark -- DIRECTORY 72` on a shared 32-core AMD
EPYC VM, with a warm page cache. The figures exclude the evidence index.

| stored | open | heap after open | random chunk read |
| --- | --- | --- | --- |
| 2 hours, 294 logs | 14 ms | 2.1 MB | 26 µs |
| 48 hours, 1,396 logs | 35 ms | 2.8 MB | 28 µs |
| 72 hours, 2,207 logs, 3.6 GB (three runs) | 30–32 ms | 3.2 MB | 26–44 µs |

An append takes 1.4–1.5 µs, its share of WAL writes and flushes included: 0.09% of a core, without the
disk thread. An entry takes 16.7 bytes. I did not fill 21 days; a linear extrapolation gives 11 MB,
and at most 0.25 s to open.

## What the tests found

The model test (random writes, expiry, full disks, failed syncs and three kinds of crash) failed on
its first seed. A chunk that grew during its flush was in both the segment and the next snapshot, and
recovery refused the overlapping record as a gap.

The protocol first told damage from expiry by whether the corruption count had changed. A second
discovery of the same damage does not change it, so that chunk would never have been repaired.
`expire` now returns the two sets separately. I found this by reading, not by a test.

The fuzz target `open_store` ran 333,000 inputs in 90 s without a failure.
