# V133: one close of an incident with over 32 accounts and hosts sends several updates
- Class: P
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/reopening.rs`: `a_close_of_an_incident_with_many_successes_is_one_update`
- Cost: none

A regression of V64's fix. A close is split into annotations with 32 items of each list, and each was reported under its own key.

An annotation that only continues the list of successes is no longer reported. A close of over 32 alerts, sites or rules is still several updates, as in release 0.3.3.
