# J3: an oversized RELP message is answered OK
- Class: L
- State: partly fixed
- Found by: a model that read the journal
- Test: `tests/system/node/inputs.rs`: `a_beats_event_with_many_members_counts_once`; `crates/hmesh-ingest/src/input/framing/long_json.rs`: `a_large_object_keeps_the_same_members_in_any_order`, `the_parser_rejects_an_event_that_cannot_be_shortened`; `tests/system/node/inputs.rs`: `a_beats_event_with_a_long_value_counts_once`; `crates/hmesh-ingest/src/input/framing/long_json.rs`: `a_long_array_keeps_its_ends_and_stays_valid`; `tests/system/node/inputs.rs`: `an_oversized_relp_message_or_a_hint_blocks_no_later_message`
- Cost: rules do not see the middle of a long string or array of such an event, nor the largest members of a large object
- Remaining: an oversized event that is no JSON, has over 64 levels, or nests about 16 long arrays is acknowledged, counted and logged like any rejected event. With `shared_host`, original lines are not synced
- Expected failure: `crates/hmesh-ingest/src/input/framing/long_json.rs`: `an_oversized_event_with_over_64_levels_keeps_its_other_members`

A long array now keeps its first 64 KiB and its last element. An object cannot be cut in the same way: a shipper may write its members in another order when it sends the event again, so the copy would be another event.

An object therefore keeps the longest prefix of its *sorted* members that fits a budget: 1 MiB at the top, half as much at each level, and at least 64 KiB. The order is standard names first, then size, then text.
By size alone, many small members would evict `message`. The names are a fixed list, because an identity must not depend on the rule pack. An event that 0.2 shortened and 0.3 cuts further has a new identity.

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
precedes the reply. `shared_host` is for hundreds of nodes on one disk, whose WALs already need all its syncs ([measurements](../../design/shared-disk.md)).
