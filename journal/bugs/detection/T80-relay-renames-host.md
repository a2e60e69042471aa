# T80: one host that logs to two collectors raises an alert when a relay changes its host
- Class: W
- State: fixed
- Found by: the clients tester, a model
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `copies_of_withheld_events_are_no_second_source`, in its cases with the alias `relay`
- Rerun: none
- Cost: one round trip to the flooded node before the verdict, also for a witness of two hosts
- Remaining: as for every copy, the alias of a node that is not connected, or whose copy is still in transit, [cannot be known](U5b-copy-as-second-source.md)

For a witness of two hosts, the decider [asks the flooded nodes](../../design/asking-for-copies.md) of that witness. Their withheld copies give each event both names.

## Up to release 0.2.3

The test by host paired the first event at node A, under one name, with the second event at node B, under the other,
although both events had copies under both names.

The hosts of one event's copies are now its aliases. Two events pass the test only if each has a host that the other lacks.
Two simpler rules were rejected, because they lose attacks on two hosts. Ignoring events with aliases loses all hosts behind
a renaming relay. Requiring disjoint sets loses those behind a relay that gives every line the name of the previous hop.

An event with only one published copy has no aliases. Learning them from other events would cover the flood, but then one
equal line on two real hosts, followed by a flood, would hide an attack. The two cases have the same published entries.

A copy can now undo a pair of hosts. A decider does not wait for that, so that P2 holds for attacks on two hosts.

The evaluator keeps the 8 newest distinct sets of copies with aliases, and enough single copies for a later event with three
hosts. Beyond that it can miss a pair, and the test by node decides. The naive evaluator has the new clause without limits,
and agrees on the seeded cases.

Learning an alias from 32 shared events was tried. It removed the flood's false alert, but lost an attack on two hosts that had 40 equal lines, then a
flood on one and three other lines on the second. A scanner of two web servers can do that, so it was undone. Only the flooded node could tell the cases
apart, as in [T79](T79-flood-hides-host-with-same-label.md).
