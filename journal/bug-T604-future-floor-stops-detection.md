# T604: small nodes with a floor in the future decide no episode without hosts when cut off from the archives
- Class: P
- State: open
- Found by: a tester of the fixes, a model
- Test: none yet
- Rerun: `future_floor_misses_attacks` failed for the tester, and was not run again
- Cost: none
- Remaining: after events that are dated ahead have filled small nodes, a side with only such nodes decides no episode without two hosts. By the code that lasts until the heal, or for up to a day

The fix of T450 lets a full node move its floor past events that are dated ahead. Such a node deletes its peers' current evidence too, so
`may_have_deleted_copies` leaves every witness without two hosts to the archives. Before that fix the node refused events.

No fix was tried, for lack of time. The guard cannot simply be dropped, because the node may have deleted the original of a copy.
