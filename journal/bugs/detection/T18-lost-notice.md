# T18: a vessel never lists an alert whose notice was lost
- Class: L
- State: fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-proto/src/tests/notices.rs`: `a_vessel_lists_the_alerts_whose_notices_were_lost_with_its_mirrors`
- Rerun: `vessel_misses_alerts` failed before (at the third crash) and passes now (12 crashes)
- Cost: protocol change: about 40 bytes ashore for each alert and vessel. A new first holder reads its site's verdicts once, 512 a second

The decider sent a notice once, and nothing repeated it if the mirror or the decider crashed.

The first holder of the decider's site now goes through that site's verdict logs, asks a holder of each vessel whether it has the episode,
and sends the notice until it has (`ring/notifier.rs`). The work follows from the logs, so it survives any crash.
