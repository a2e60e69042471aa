# S3: a declared line and its undeclared copy count as two toward a flood
- Class: W
- State: fixed
- Found by: the simulator, in about 1 of 200 seeds, all with `declared-hosts`
- Test: `crates/hmesh-correlate/tests/correlate/thinning.rs`: `a_line_and_its_undeclared_copy_are_one_of_the_64_events`
- Cost: none known

A node that gets a line from an input with a declared host, and again from one without, counted two of the 64 events after which it may withhold. So its scores became lower bounds
after 33 to 64 events. No episode was lost, and no release had this bug. The thinner now counts the unmasked fingerprint.
