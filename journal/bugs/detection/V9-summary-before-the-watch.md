# V9: the ring counts a repeat summary beside its full copies
- Class: W
- State: fixed
- Found by: an independent test of 0.3.3 on real processes
- Test: `crates/hmesh-proto/src/tests/other_identities.rs`: `the_ring_pairs_a_run_whose_first_line_precedes_its_watch`
- Cost: one round trip to the sites that have the key, if a mark of the witness refers to a time that the watch has not loaded

Five events in a minute gave an alert with the score 8. Pairing reads back to a summary's first line, which can precede the rule's horizon by any time. The ring's index had only the watched times, so nothing was paired.

The decider now sends its witness's marks to the holders of the sites that have the key in those times. They return the facts of the nodes that the marks name, and the decider pairs them with its own. [Aliases and marks](../../design/aliases-and-marks.md) has the design.
