# S11: a replay of expired events alerts while a vessel's retention period is being raised
- Class: W
- State: open
- Found by: the simulator, default seed 5030
- Test: fails: `crates/hmesh-sim/tests/simulation/false_alerts.rs`: `a_replay_of_expired_events_raises_no_alert_after_the_retention_period_grows`
- Cost: none, since nothing has changed
- Remaining: the replay and an entry that has outlived the originals count as two sources, if the mirror got that entry while the vessel still had the shorter period

Host 8, on a vessel, acknowledged one host's flood. Under a period of 60 s most of it expired, but a later chunk survived. Then every node restarts with a period of 20 minutes, and shore host 2 gets a replay.

| time | event |
| --- | --- |
| 488 s | host 0, the vessel's mirror and the key's owner, restarts from an old backup. It has lost the record of its own deletions |
| 491 s | gateway 7 still has the period of 60 s, so it has no `PartialExpiry` to send with its upload |
| 492 to 498 s | host 0 abandons the episode, because the vessel's reported period puts the surviving entry in an `Expiry` gap |
| 498.5 s | host 8 connects and reports 20 minutes. The gap ends, and no `PartialExpiry` of the vessel has replaced it |
| 501.5 s | host 0 decides from the replay and one entry of host 8. As the mirror, it has answered the request for copies itself |

Host 8 acknowledged all the events and is connected, so the checker is right.

A likely fix: when a site's reported period grows, a shore node records a `PartialExpiry` for the entries that it holds of that site from before the former period.
It was not built. It would also suppress true episodes at a mirror that still has the originals, and it needs its own tests.

The test replays the seed, so a change of timing can make it pass without a fix.
