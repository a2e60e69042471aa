# V29: shore nodes with empty disks serve an empty block list
- Class: L
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `shore_nodes_with_empty_disks_serve_no_list_until_they_reach_a_complete_peer`, `a_new_fleet_serves_its_list_once_every_shore_site_has_turned_out_empty`
- Cost: a new fleet answers 503 until most nodes of every configured shore site run. One appended message, `BlocksAwaited`
- Remaining: V118

Two wiped nodes that reached only each other answered 200 with an empty list, so firewalls dropped every block.

An equal hash counted as a comparison with the fleet. Only a vessel stored that it had started empty, and without `respond` a timer ended its wait (N221).

Every process now stores that state, and tells its peers. The wait ends with the commands and response logs of a peer that does not wait; ashore, a vessel does not count. Waiting shore nodes pass on which sites have a waiting majority, and stop once all have.
The same state keeps such a server from revoking an operator or a console.
