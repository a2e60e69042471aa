# N85: a replay of a running flood on a vessel with release 0.2.3 alerts
- Class: W
- State: open
- Found by: a model that read the code for N62; shown in the harness only
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `a_replay_of_a_later_part_of_a_running_flood_of_release_0_2_is_no_second_source` (expected failure)
- Cost: none, since nothing has changed
- Remaining: a false alert by node, if the copy is dated over 30 s after the flooded node's newest published event

A running flood publishes its newest events only when a slice ends, and every 10 minutes. Until then, two histories look the same ashore: the flood has ended and another node has a later event, or it goes on and that event is a copy.
The mirror takes the first history for an event that is over 30 s later, and waits for the next release only for an earlier one.

Waiting for every event would remove the false alert: it is `FLOOD_MARGIN_MS` in `lookup/copies/old_vessels.rs`. It would also delay by 11 minutes every alert by node that follows such a flood in its window, which now takes 1 s ashore.
