# Limits of automatic blocks

## The problem

A process may keep 10,000 entries in its response logs, and its peers accept 20,000, which bounds what a compromised node can store everywhere. An entry is a verdict.
So repeated alerts and expired blocks used up the limit ([V42](../bugs/trust/V42-block-limit-counts-verdicts.md)).

## Options

Only the last was built, so the objections are by reasoning.

| option | objection |
| --- | --- |
| raise the limits | release 0.3.3 refuses the entries, and a few more bots reach any limit |
| always delete a log at its end | a node may get an entry before the pack that gives it a longer block |
| delete an entry that a later one extends | the later alert may be muted or marked, and the earlier block must then remain |
| always delay extensions | every site would list an earlier end than the rule says, without need |
| **change nothing below 5,000 entries; above, delete ended logs at once and delay extensions** | above it, a site that is cut off has an earlier end |

- Every holder deletes an origin's ended logs once it has 5,000 of that origin's entries. A log has at most 500 entries, of lifetimes within a factor of 16, so a long block keeps no short ones stored.
- With 5,000 stored blocks, the copier counts the distinct values in force every 3 s, without those that an unblock, a console's mute or mark, or `never_block` covers. It copies no verdict that the last three cover.
- An extension is copied once it at least doubles the remaining time, which makes two or three entries for each `duration`. A verdict that is not admitted waits until its end.
- The copier runs in slices between inputs, takes the newest verdict first, and skips an expired one, or one whose episode has a block.

An episode has one block, with the earliest issue time and the latest end of its copied verdicts. A compromised node can therefore date an episode's block before an earlier unblock or into an earlier mute of its value.
