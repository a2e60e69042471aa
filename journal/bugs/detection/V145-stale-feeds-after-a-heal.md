# V145: owners keep the stale feeds of a cut for up to 50 s after its heal
- Class: H
- State: fixed
- Found by: the dense fleet with faults, whose late alerts peaked 25 to 30 s after the heal. The cause is from reading the code, and shown for shore sites in the protocol's harness
- Test: `crates/hmesh-proto/src/tests/summaries.rs`: `after_a_heal_the_owners_soon_leave_the_mirrors_of_a_port_for_its_server`
- Cost: the feeds of a returned site start again within 2 s of each other, and no longer within 29 s

During a cut, an owner takes the other side's feeds from mirrors on its own side. After the heal those lack the whole cut's evidence. The owner left them at the second of two reviews,
which were 5 to 25 s apart, and an episode of 15 sites waited for the last of its feeds.

Reviews are now under a second apart while the holder receives a backlog, or stands in for a shore site that is live again.
