# N100: a flood log that has just begun looks like a lost one
- Class: W
- State: fixed
- Found by: a protocol test, after a watch had changed its timing
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `evidence_survives_its_vessel_after_five_seconds_of_contact_with_the_shore`
- Cost: none

A node records each flood log that it writes, so that it can tell those that peers return after the loss of its disk. It did so only at its next reconciliation, up to
250 ms later. A request for copies in between found flood entries of an unrecorded log, and answered that any event of the key might have been withheld and lost.
That refuted a witness by node, and the episode was missed unless it got another event. The node now records the log before it answers. No release had this race with watches;
whether a site's decider could hit it in 0.3.1 was not tested.
