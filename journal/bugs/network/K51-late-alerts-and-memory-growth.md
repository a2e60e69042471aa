# K51: late alerts take hours after a long outage, and memory keeps growing
- Class: P
- State: partly fixed
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-proto/src/tests/previews.rs`, including the former expected failure `an_episode_of_low_ranking_keys_on_three_vessels_precedes_their_backlogs`. The growth of memory cannot be shown in CI: it needs a run of hours
- Rerun: none; it has no check. The figures below were measured on 0.2 before its last correctness fixes
- Cost: previews are new messages on the uplink
- Remaining: under a flood of distinct keys, an episode that is left to a [preview's](../../design/previews.md) default and has no evidence ashore waits for the backlog, which may take hours. So does every late episode of a vessel with release 0.3.1 or earlier. In a run of two hours, the median node's memory and alert store were still growing
- Workaround: upgrade a vessel with release 0.3.1 or earlier

Release 0.2 sends an [outline](../../design/backlog-outlines.md) of the backlog first. After three days at 512 kbit/s, the last late alert took 81 to 194 s,
where 0.1 was extrapolated to 220 minutes.

In the [soak run](../../measurements/soak.md), the median node grew from 34 to 39 MB between minutes 30 and 120. Two causes were fixed afterwards. A shorter run
showed no difference, and two hours have not been run since.

Summaries expire by the day, so a holder's memory grows for up to two days beyond the retention period, within `mesh.summary_memory_mib`.
