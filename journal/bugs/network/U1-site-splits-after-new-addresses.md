# U1: a site splits when its nodes change their addresses
- Class: L
- State: fixed
- Found by: CI, in the namespace test `new_addresses`
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `every_member_learns_a_new_address_before_the_next_node_moves`, `running_nodes_that_move_together_find_each_other_and_store_the_addresses`
- Rerun: `new_addresses` failed 1 of 24 runs before, on a machine with a load average near 90. It now passed 48 of 48, six at once, with load averages of 35 to 60
- Cost: a probe's answer is 7 bytes longer (19 over IPv6). While a member is silent, each node lists it to one peer every 2 s

The test ended with "the vessel has several gateways". The split was real: in the kept failure, one node's write-ahead log still
had the four former addresses of its peers, and no peer had its new one. One more run of the 24 ended with two nodes that did not see each other.

There were four causes.

1. A node answers a ping from a new address with a ping of its own, and takes the address from the answer. It skipped that ping if it
   had pinged the member in the last 120 ms, although that ping had gone to the former address. Nodes that start together probe in
   the same phase, so this could repeat every second. Only return pings count toward the interval now.
2. A node did not know that it had moved, so it told only the members that it happened to probe, one a second. An answer now gives the
   ping's source address, and a node that sees it change pings every member.
3. Two nodes that had both moved asked a third for each other's address only once in 20 s, and at a start before the third knew it.
   They now ask every 2 s.
4. An address that came from a third node was not stored.

The first guess was a slow disk that delayed the stored list. The peers' lists ruled that out: they held later changes.
The test itself is unchanged.
