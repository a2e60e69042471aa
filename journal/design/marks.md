# Marks: one event under two identities

## Problem

An event's identity is its time and its fingerprint, and both are frozen. Three bugs had one event under two of them: a summary's repeat and its full copy
([T88](../bugs/inputs/T88-repeat-summary-beside-full-copy.md)), a line before and after a parser dates it ([N60](../bugs/rules/N60-parser-dates-a-resent-line.md)), and a line that 0.1 dated
differently ([T98](../bugs/inputs/T98-resent-line-after-upgrade.md)).

Release 0.3.1 put a mark into a repeat's entry, but facts did not show it. So a reader had to read an entry for each fact. The decider had only the 480 in its proof, `/v1/score` stopped at 512, and the console and a ring owner have no logs.

## Decision

A mark is indexed as one more fact, which has no leaf. It travels with the other facts, evaluators and bounds ignore it, and `find_surplus_entries` pairs any set of facts. The decider, `/v1/score`, the entity page,
the watchlist, the evidence of a completed alert and a backtest all call that function. A second kind of mark names the identity that a line had without its parser, or in 0.1.

| option | result |
| --- | --- |
| read every entry, in slices | not built. It costs a chunk read for each syslog fact, marked or not, and helps no reader without logs |
| a flag in the provenance | not built. It has no free bit, the hash beside the flags is part of a declared host's fingerprint, and the entry would still be read |
| marks in `derive_facts` | not built. Thinning and the test for a sampled verdict count facts, and would have changed |
| **marks in `derive_indexed_facts`, under terms of their own** | an index without marks in a time range says so from its extents, without a read. A later pack's rule shares the marks with the facts |

The checkpoint version of a site's index changed, so that the marks of 0.3.1 are indexed. The decider also takes the marks in its proof, so a feed cannot hide those.

Of a pair, the side whose node has more events is kept. Otherwise a node that got a resent part would pass for a second source.

A wrong first version gave a later line of a BIND lookup the former identity (its own time, the first line's message). That is also the identity of an equal lookup one second later. The mark now has the line's own message.

## Cost

Not measured. A marked entry is about 40 bytes longer, and has twice the facts in the index and in lookups. A key with a mark in the witness's times is read once more and held in memory: the reads are sliced, and the pairing is one
step of O(n log n). Every line that a parser dates in another second than its header is marked, and so is every such line inside a shipper's JSON without a header.

## The origin's matching stays

Until 0.3.3, only the origin handled a summary without its previous line, and one whose copies a flood withholds. So a leaf had to wait for a holder, and its timeout gave a wrong score. Readers now pair both
([T88](../bugs/inputs/T88-repeat-summary-beside-full-copy.md#a-leaf-without-an-answer)). The origin still matches with what it has within 100 ms, for three reasons:

1. Deciders of earlier releases know fewer marks.
2. A matched repeat raises no bound, so it causes no search.
3. Matching makes an event a copy on both nodes, and pairing removes it from one. The count is equal, but with three nodes the test by node can differ.
