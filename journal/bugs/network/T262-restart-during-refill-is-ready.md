# T262: a console that restarts during its refill is ready at once
- Class: W
- State: fixed
- Found by: the list of leads, after T65
- Test: `crates/hmesh-proto/src/tests/vessels.rs`: `a_console_that_restarts_during_its_refill_is_not_ready`
- Rerun: reproduced in the protocol harness only
- Cost: one more state value in the WAL, `refilling`, which 0.2.0 ignores

One stored verdict made a starting console ready. A console that starts without verdicts now records that, and clears the record once it has caught up and those verdicts are durable.
