# N66: the simulator demands a verified alert although no disk has its pack
- Class: P
- State: fixed
- Found by: the simulator, default seed 1464
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: `an_alert_whose_pack_is_lost_is_listed_as_unverified`
- Cost: the check of P5 accepts an unverified alert if a pack with its rule was lost with its server's disk, after the alert, and is newer than the fleet's final pack

The error was the check's. A node published a pack at 53,145 ms, and the console listed three alerts of its changed rule 30 ms later, as unverified. At 53,830 ms the only site lost all its disks, before the console had fetched the pack.
P5 requires that the console lists each alert once, which it did. Nothing could verify them any more, since the pack's signature was on no disk.

The false alerts of seeds 5030 and 5375 were first listed here, and are now [S11](S11-replay-after-a-longer-retention.md) and [S12](S12-late-report-ends-a-lag.md). In the run of 2,000 that had seed 1464, seed 597 also failed; it passes with later timing, and was not traced.
