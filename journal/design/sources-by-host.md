# Two sources by host, floods, and two releases

## Problem

Six hosts that each sent one event to both of two collectors raised no alert, because either collector held all of the
evidence. One host's 600 events, sent to two collectors, raised one, because the two thinned the flood differently.

## Choice

**By host** needs two copies that differ in event, node and host. The evaluator moves forward in time, so it needs the
pair whose older member is newest. A new copy excludes one node and one host. Keeping at most two copies for each node and
for each host, five in all, therefore always keeps the newest partner. Names and addresses have a list each.

The witness keeps that pair's copies, also through minimization. A decider whose witness has a pair waits neither for a
backlog nor for a derivation, since no copy can undo it.

**The flooded node.** The first version recorded each host of each flooded node, and covered only events after the flood
entry. That misses an event which one node published before the other's first flood entry. The clause only matters when the
test by host has failed. Then any event that the flooded node lacks names a host that it reported, or no host. So the state
is the newest flood entry of each node, and a second test by node over the hostless events.

That makes the test depend on old facts. A hot key's search starts with a short lookback, which could miss the flood
entry, so a short sweep accepts only sources that no flood can undo. A feed server could forge a flood entry to hide an
episode, so owners audit those entries like copies.

**Two releases.** Release 0.1 keeps a line's milliseconds, and 0.2 dates it at the start of its second, so groups by
millisecond never met. Now a contribution counts if it makes its version's group of that second the larger one. That needs
no lookahead. Groups are by listed rule and value: by rule alone, a `value_sum` could count a large amount twice.

## What failed

- **Ignoring a repeat for the sources.** If the 0.1 node has everything and the other lacks one event, the counted events
  come from both nodes, and neither seems to hold all. The test by node now runs once for each version within a second.
- **Starting a sweep inside a second.** It saw the 0.1 copies without their originals, and raised a false alert. The
  property test found that at seed 12. Sweeps start at whole seconds.
- **One group for all listed rules** of an `event_count` or `value_sum`. A 0.1 event of one rule and a 0.2 event of another, in one second,
  counted as one. Pairing events that share a rule, in arrival order, can count three events as four, so groups merge instead.
- **A witness of single milliseconds** can lack the repeats that made its later events count. It is then read by whole seconds.

## Limits

- In `event_count` and `value_sum`, an event that matches two listed rules merges their groups for that second, or it could count
  twice. Only the larger version of the merged group need count.
- One event counts twice there if the two releases acknowledged it under packs in which it matches no common listed rule.
- Of a larger 0.1 group, the first events count at the start of the second, so they expire up to a second early.

## Checks

The naive evaluator transcribes the contract's clauses. The engine agrees with it on 6,000 random rules with hosts, flood
entries, caps, `and`/`or` and nesting, and on 2,000 with `site-local`. That comparison also found that a capped score lost
its relative precision after many half-lives.
