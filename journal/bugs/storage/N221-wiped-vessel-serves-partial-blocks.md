# N221: a wiped vessel serves an empty and then a partial list of blocks
- Class: P
- State: fixed
- Found by: wiping all disks of a vessel with about 200 automatic blocks, on real processes
- Test: `a_wiped_vessel_serves_no_list_until_it_has_all_automatic_blocks`, `a_wiped_vessel_serves_no_list_until_it_has_all_manual_blocks`
- Cost: a new or wiped vessel serves no block until it has reached the shore. In a fleet without blocks, its nodes answer 503 for about the first 15 s of that contact

A node took its list for complete once it had caught up with any peer, and the peers on board were empty too. A firewall then dropped its blocks.

A vessel's node that starts with an empty disk now stores that it awaits the shore's blocks. The wait ends when it has the control records and the response logs of a shore node,
or of a node on board that does not wait. `CaughtUp` on a response scope carries that state, and is repeated only if the fleet has a block or a rule with `respond`.

Without `respond`, a timer of 10 s also ended the wait. [V29](../trust/V29-empty-block-list.md) replaced it with a message, on every process.
