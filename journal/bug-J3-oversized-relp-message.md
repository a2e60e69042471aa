# J3: an oversized RELP message is answered OK
- Class: L
- State: partly fixed
- Found by: a model that read the journal
- Test: `tests/system/node/inputs.rs`: `a_beats_event_with_a_long_value_counts_once`; `crates/hmesh-node/src/input/framing/long_json.rs`: `a_long_array_keeps_its_ends_and_stays_valid`; `tests/system/node/inputs.rs`: `an_oversized_relp_message_or_a_hint_blocks_no_later_message`; expected to fail: `tests/system/node/known_bugs.rs`: `a_beats_event_is_acknowledged_only_if_it_counts`
- Cost: rules do not see the middle of a long string or array of such an event
- Remaining: a Beats event whose objects have over 1 MiB of members even then is acknowledged, dropped and counted. With `shared_host`, original lines are not synced

A long array now keeps its first 64 KiB and its last element. An object cannot be cut in the same way: a shipper may write its members in another order when it sends the event again, so the copy would be another event. The expected failure now uses such an object.

## Before 0.3

A message over 1 MiB was skipped and answered `200 OK`, in the belief that a client would repeat it for ever. librelp's
`scrsp.c` reports an error response and discards the frame, so the answer is now `500`. The existing test expected the wrong
answer, and now expects this one.

A Beats event over 1 MiB was acknowledged and dropped. Each of its long strings now keeps about 16 KiB of its start and at least as much of its
end, and the event counts. The cut is made as the bytes arrive, and is the same on every node.

The rest has no fix. Beats has only a cumulative acknowledgement, and sends a window again until it gets one. Some event always exceeds a node's
memory. Withholding its acknowledgement would stop every later event of that shipper for good.

Original lines were never synced. They now are, before the acknowledgement, and so is a compressed segment before it replaces the original. A
failure, or a sync of over 10 s, is counted and refuses no event. CI cannot cause a power loss, so the test shows only that the sync
precedes the reply. `shared_host` is for hundreds of nodes on one disk, whose WALs already need all its syncs ([measurements](shared-disk.md)).
