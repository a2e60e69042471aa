# K22: a large rule pack fills a vessel's link
- Class: H
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-proto/src/tests/pack_transfer.rs`: `a_large_pack_crosses_once_in_either_direction_and_a_changed_line_costs_little`
- Rerun: `pack_size` passes
- Cost: none known

Every link fetched the whole pack at once, and began again after each interruption. Release 0.2 sends one compressed, resumable copy through the gateway ([pack transfer](../../design/pack-transfer.md)).
