# K13: a hot key with a lagging source saturates every node
- Class: H
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `crates/hmesh-correlate/tests/correlate/costs.rs`: `a_lagging_source_does_not_make_a_nested_rule_read_a_scan_again`
- Rerun: `hot_keys` already passed on 0.2
- Cost: none known

Each late event discarded the search's snapshot, and the whole key was read again. Release 0.2 had fixed it: a search records which
listed rules cannot complete the episode, and their events start no other.
