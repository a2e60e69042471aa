# J17: acknowledgements are slow on a shared disk, and some floods are not thinned
- Class: P
- State: partly fixed
- Found by: a model that read the journal
- Test: `crates/hmesh-correlate/tests/correlate/thinning.rs`: `a_flood_with_long_gaps_is_thinned`. The acknowledgements need hundreds of nodes on one saturated disk, which CI cannot show
- Rerun: none; it has no check
- Cost: none
- Remaining: on a saturated CPU or disk, acknowledgements exceed 250 ms. A flood with gaps over 30 s, which is at most two events a minute, or of a rule that needs over 4,096 events, is sent almost whole
- Workaround: give the node spare CPU and disk bandwidth. `hmesh rules check` warns of a rule that needs over 4,096 events
- Expected failure: `a_flood_with_gaps_of_over_a_minute_is_thinned`, `a_flood_of_a_rule_that_needs_over_4096_events_is_thinned`

Three fleets on one disk had an acknowledgement p99 of 612 to 863 ms, and 1,000 nodes that saturated 32 cores had 2.7 s
([figures of 0.2](../../measurements/release-0.2-figures.md)). An acknowledgement needs a sync, so it cannot be faster than the disk.

A pause of 20 s used to end a flood and release its newest events ([thinning](../../design/thinning.md)). Those matter only after their slice, whose end has a release of its own, and the
backup keeps them durable meanwhile. So a pause is now three of the longest recent gaps, up to 3 minutes. A window that is idle for 30 to 60 s before its second event is still forgotten.
The limit of 4,096 events stays, and `rules check` warns of it. The short half-life of T12 is fixed.
