# V146: stale speculative watches leave an episode to the vessel's upload
- Class: P
- State: fixed
- Found by: an independent test. A regression of the fix of [V144](V144-default-of-a-quiet-counter.md), in no release
- Test: `crates/hmesh-proto/src/tests/previews.rs`: `speculative_candidates_beyond_the_watch_limit_alert_before_the_upload`
- Cost: a default again starts a watch for each key that it makes a candidate. Such a watch asks only the vessel

A vessel's preview had a default that made 10,000 stored keys candidates. Then 20 attacks, which needed its waiting evidence, alerted after 192 s. They take 2.6 s on 0.3.4.

The watches that need a default had one quota of 8,192 for all rules, classes and ranks. The first keys kept it until the default ended, and further candidates were dropped.

The quota is gone. A full queue of such watches defers its candidates, and suspensions bound the started ones, as for every other kind.
The same 20 attacks then alerted in 2.3 s. A reserved share for live candidates would still have dropped the stored ones.
