# The parts of the protocol, and its size

In 0.1, `Mesh` had 318 methods in 51 files, and any of them could change any of its 40 fields. The aim was parts with private
state, and a smaller protocol. The first was reached and the second was not.

## Parts

A part's methods take a shared `Context` and the lower parts that they use, so a signature says what a method may touch. The first
split left the parts' tables public, and later features used that: four other modules changed the replicas directly. Three import
cycles had also formed, through `health`, `lookup` and `fleet`. A test now fixes the order of the modules. Getters and named
mutators cost about 190 lines.

`Context` and its layers (logs, links, membership, directory) still have public fields, and a `Link` stores state of several parts.

Of eight faults that were put into the parts on purpose, each failed one of the tests that build no `Mesh`.

## Size

- Lines: `hmesh-proto/src` and `hmesh-log/src`, without `tests/`, `harness/`, `fuzzing/` and inline test modules.
- Message types: the variants of `Message`, with each topic's enum in place of its wrapper, without `Unknown` and probes.
- Timing constants: `const` items named `*_MS` in the same files. An earlier count of 0.1 by an unrecorded method gave 145.

| | 0.1 (489a4a4) | before this work (85234bd) | after (88e4f92, with other changes) |
| --- | --- | --- | --- |
| lines | 17,017 | about 26,100 | 26,416 |
| message types | 47 | 60 | 58 |
| timing constants | 141 | 170 | 164 |
| of those, derived from no other | 136 | 166 | 136 |

| area, by file | 0.1 | after |
| --- | --- | --- |
| copy lookups and release demands | 988 | 0 |
| outlines | 0 | 989 |
| lookups and original lines | 145 | 998 |
| health, diagnosis, annotations | 0 | 489 |
| retention and archives | 182 | 1,002 |
| control: pack transfer and revocation | 331 | 1,218 |
| membership, roles, uplink | 2,572 | 3,657 |
| logs and codecs, now of two versions | 2,956 | 3,720 |
| replication, links, tree | 3,361 | 4,721 |
| ring and replicas | 1,869 | 2,814 |
| verdicts and alerts | 2,072 | 2,776 |
| origin | 272 | 436 |
| mesh, context, API and wire types | 2,269 | 3,596 |

Eight messages were deleted: three of copy lookups, two of stalled positions, the release demand, and two of original lines, which are
now a lookup. Nineteen were added: seven of outlines, four of pack transfer, two of lookups, `RequestSketch`, `Floor`, `Dialled`,
`Health`, `Revocation` and `Urgent`.

## Deletions that were tried

The guess was that urgent datagrams and the early upload had made three mechanisms of 0.1 redundant. Simulated p99 in ms, with 40 seeds
of `hmesh-sim`'s `failover` test:

| removed | gateway | mirror | shore site | all mirrors |
| --- | --- | --- | --- | --- |
| nothing | 2,277 | 2,791 | 2,777 | 3,701 |
| the last 32 urgent chunks go first on a new uplink | 2,278 | 2,892 | 2,753 | 3,781 |
| recent sealed chunks go first on a new uplink | 2,277 | 2,791 | 2,777 | 3,277 |
| both | 2,278 | 2,891 | 2,753 | 3,245 |
| mirrors report a silent mirror | 2,277 | 4,187 | 3,309 | 3,701 |

All three stay. The second costs time here, but this test has no backlog and no 64 kbit/s link, for which it was [built](uplink.md).
Flood markers stay too, because proofs of 0.1 contain them.
