# S11: a replay of expired events alerts while a vessel's retention period is being raised
- Class: W
- State: fixed
- Found by: the simulator, default seed 5030
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_survivor_that_a_mirror_got_before_a_raise_of_the_retention_period_is_no_second_source`
- Cost: an entry that had expired in its site when it arrived is no source by node after a raise of the period

Host 8, on a vessel, acknowledged one host's flood. Under a period of 60 s most of it expired, but a later chunk survived. Then every node restarts with a period of 20 minutes, and shore host 2 gets a replay.

| time | event |
| --- | --- |
| 488 s | host 0, the vessel's mirror and the key's owner, restarts from an old backup. It has lost the record of its own deletions |
| 491 s | gateway 7 still has the period of 60 s, so it has no `PartialExpiry` to send with its upload |
| 492 to 498 s | host 0 abandons the episode, because the vessel's reported period puts the surviving entry in an `Expiry` gap |
| 498.5 s | host 8 connects and reports 20 minutes. The gap ends, and no `PartialExpiry` of the vessel has replaced it |
| 501.5 s | host 0 decides from the replay and one entry of host 8. As the mirror, it has answered the request for copies itself |

Host 8 acknowledged all the events and is connected, so the checker is right.

## Fix

An original can be missing only if the copy had expired in its site when it arrived. So the receiver of such an entry records a `PartialExpiry` for it, and relays that.
If its own period has expired the entry too, it raises the time of its own deletions instead, and the raise of that period makes the record.

| rejected | reason |
| --- | --- |
| record all held entries when a site's reported period grows | it hides true episodes at a mirror that got the entries in time, with their originals |
| the sender reports its deletions in every subscription | it costs a coverage on each link of every fleet, and older vessels would not send it |
