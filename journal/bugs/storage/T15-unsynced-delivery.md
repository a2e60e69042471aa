# T15: a verdict counts as delivered once it is in the console's memory
- Class: L
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_verdict_that_a_console_has_not_committed_does_not_expire`
- Rerun: `unsynced_delivery` failed before (2 of 50) and passes now
- Cost: format and protocol change: at most one receipt an hour for each site and holder
- Upgrade: the deliveries that 0.1 recorded are unsigned and ignored. Its verdicts expire after a 0.2 console has confirmed them

A holder recorded a delivery when its link to the console had no bytes in flight. After a long outage the nodes deleted the verdicts within
two minutes, although the console's disk was full.

A holder now asks the console for a receipt. The console signs only positions that its alert store has committed, and the holder logs that
signature (`retention/delivery.rs`). The console's own log also keeps a verdict until it is committed.
