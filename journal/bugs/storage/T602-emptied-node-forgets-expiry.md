# T602: a replaced disk forgets that a shorter period had expired the originals
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `an_emptied_node_takes_no_copy_for_a_source_in_the_time_that_had_expired`, `a_rebuilt_index_takes_no_copy_for_a_source_in_the_time_that_had_expired`, `emptied_nodes_make_no_ring_owner_or_peer_take_a_copy_for_a_source_in_the_time_that_had_expired`, `copies_whose_originals_had_expired_hide_no_episode_of_new_entries`
- Rerun: `restored_copies_elsewhere:wiped` failed on 0.2.1 and passes now. `clock_step_stops_alerts`, `clock_step_with_future_event` and `refill_copy` still pass
- Cost: one more state value, and a new message, `PartlyExpired`, which 0.2.2 skips. With one constant period and correct clocks, neither is needed. After a raise, an episode without two hosts is not decided from entries of the time that had expired
- Upgrade: a node with an empty disk is protected only if the peer that fills it has been upgraded

After `retention_days` was raised, a node with an empty disk or a rebuilt index indexed every entry that had survived. Nothing told it that their originals had expired.

A node that finds that it has deleted evidence which its present period would keep now records the time of that deletion and the positions that it holds
(`replication/partial_expiry.rs`). A decider uses no witness without two hosts that has an earlier event at such a position, and searches again without those positions.
The record goes to ring owners with a feed, and to subscribers for the entries that they lack. It ends when its time has expired again. Scores and indexes are unchanged.

The first fix of [T571](T571-restored-copies.md) required two hosts below a stored time alone. After a wrong clock it stopped
live detection ([T600, T620](T600-clock-step-stops-alerts.md)), so it was undone. New events have new positions, so this record cannot do that.
Nor can one node's wrong period affect the peers that have kept the originals (`one_node_whose_retention_period_was_too_short_hides_no_episode_that_its_peers_have_kept`).

The record is sent before the entries, but on another stream. From reading, it does not cover those that overtake it after a lost packet.
