# The evidence index

[Postings](postings.md) replaced the layout and the merge policy that this entry describes.

## Problem

The logs are ordered by origin. An exact evaluation needs one key's facts, and a handoff one partition's, out of up to
21 days. Embedded stores had been measured at 3.6 to 12 µs an entry; the budget for the whole engine is 1 µs.

## Choice

A log-structured merge tree sorted by rule, key hash and time. It is derived from the logs, so it has no WAL, and
answers damage by starting again.

- A memtable of 32,768 facts is appended to, and sorted once. Eight runs merge into one, three times, in slices.
- The origin's log and the matched rule are numbers from dictionaries that all runs share, so a merge copies bytes.
  The key hash is recomputed, not stored. A fact takes 13.2 bytes at 75 million facts.
- There is one read operation: visit a range of positions, in any order, whose end is chosen beforehand from the block
  directories. It needs no k-way merge, and a cursor is a position, which survives merges.
- A commit syncs the runs and a new manifest, renames it, and syncs again, all by polling. Large runs are synced every
  4 MiB, because acknowledgements wait behind each sync.
- Evicted sketches go to scratch files. A rebuild inserts one log after another, and so visits every hour once for each
  origin; rebuilding a sketch at each visit would read the whole index.

One tree for each hour would make expiry trivial, but a backlog that arrives interleaved with live evidence would
write a small file to hundreds of them at every flush. It was not built.

[The counter](counter.md) has the figures for the engine and the index together. Merges and commits are about 350 ns
of each fact's 800.

## What changed

- Directories were postcard vectors, and decoding them was about a fifth of the CPU time when key loads dominated.
  With fixed-width handles, searched in place, a candidate cost 56 µs instead of 66.
- Comparing sort keys before building records in the merge gained nothing measurable (315 and 317 ns a fact). The
  profile is flat: no function has over 8%.
- A range read began at the last block of the previous rule, and returned its facts under the wrong rule. Only
  the tests that scan a whole index showed it.

## Two tiers instead of three

Each tier writes every fact once more, so fan-ins of 8 and 32 were tried against 8, 8 and 8. The runs are
`correlation_benchmark --hours 12` (36 million facts) with timespans of 1, 2 and 6 hours, side by side on a busy host.

| | 8, 8, 8 | 8, 32 |
| --- | --- | --- |
| written, GB | 1.95, 1.96, 1.96 | 1.56, 1.56, 1.57 |
| merges and commits, ns a fact | 270, 297, 306 | 274, 272, 266 |
| searches, ns a fact | 138, 138, 151 | 163, 171, 192 |
| peak process memory, MB | 13.5, 17.6, 19.9 | 14.6, 16.6, 19.9 |

The first version took 5 MB more, and its longest search 49 ms instead of 12: a page of one key may take its full size from
every run. The table's version limits that to four pages in all.

It was not kept. It leaves up to 38 runs unmerged, which fails the test that bounds the number of files, and a store caches only
64 descriptors for all its indexes. The commit is "Merge index runs in two tiers instead of three".
