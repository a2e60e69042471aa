# K3: hosts behind a redundant pair of collectors never alert
- Class: W
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `tests/system/node/collectors.rs`: `ten_hosts_behind_a_redundant_pair_are_two_sources`
- Rerun: `redundant_stream` already passed on 0.2
- Cost: none known

Each collector held every event, so 0.1 saw one source. Release 0.2 had fixed it with [sources by host](../../design/sources-by-host.md).
