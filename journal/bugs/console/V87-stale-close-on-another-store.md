# V87: after a refill or failover, a stale close succeeds and closes an unseen alert
- Class: L
- State: partly fixed
- Found by: two independent tests of 0.3.3 (the second as V90)
- Test: `a_close_with_the_numbers_of_another_store_is_refused`
- Cost: a `last_sequence` above the incident's is refused too
- Remaining: a stale close without `alert_count` succeeds if two stores give the incident the same `last_sequence`
- Expected failure: `crates/hmesh-alerts/src/tests/reopening.rs`: `a_stale_close_is_refused_although_two_stores_have_the_same_last_sequence`

The guard refused only a lower `last_sequence`, but a sequence belongs to one store. After a refill, 9 to 12 of 60 stale closes passed.

It must now be equal. Two stores can still give the same number by chance, so a request can also name `alert_count`, which is the same on every server. The page sends both.
Three tests passed a number above the incident's for convenience, and now pass the incident's own.
