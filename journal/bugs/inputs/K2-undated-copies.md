# K2: undated or relayed lines count twice
- Class: W
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `tests/system/node/collectors.rs`: `copies_through_files_relays_and_datagrams_count_once`
- Rerun: `identity` already passed on 0.2
- Cost: none known

In 0.1 each node gave an undated line its own arrival time, and a relay's header was part of the identity. Release 0.2 had fixed it
([counting once](../../design/counting-once.md)).
