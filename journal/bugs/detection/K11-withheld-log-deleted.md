# K11: a raised threshold finds the withheld events deleted
- Class: L
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `crates/hmesh-proto/src/tests/withheld.rs`: `a_raised_threshold_publishes_what_it_needs_of_an_open_or_closed_log`
- Rerun: `flood_durability` already passed on 0.2
- Cost: none known

0.1 deleted a withheld log after 10 minutes. Release 0.2 had fixed it by keeping closed logs and thinning them again for a new pack.
[T70](T70-withheld-deleted-before-pack.md) is the same mistake after a long outage.
