# K1: a line counts twice if it arrives by two paths
- Class: W
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `tests/system/node/collectors.rs`: `copies_through_files_relays_and_datagrams_count_once`
- Rerun: `copy_inflation` and `identity` already passed on 0.2
- Cost: none known

In 0.1 a priority prefix or a shipper's envelope changed a line's identity. Release 0.2 had fixed it by identifying a line by its
normalised message ([counting once](../../design/counting-once.md)).
