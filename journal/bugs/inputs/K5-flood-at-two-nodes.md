# K5: one host's flood at two nodes raises a false alert
- Class: W
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `tests/system/node/collectors.rs`: `a_flood_of_one_host_at_two_collectors_is_one_source`
- Rerun: `redundant_stream` already passed on 0.2
- Cost: none known

The two nodes withheld different events, so neither seemed to hold all. Release 0.2 had fixed it: a flooded node counts as holding
every event of the hosts that it reported ([thinning](../../design/thinning.md)).
